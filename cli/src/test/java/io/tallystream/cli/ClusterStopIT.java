package io.tallystream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.admin.local.Ports;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.protocol.config.NodeSpec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterStopIT {
  @TempDir Path directory;

  @Test
  void failsIfNodeAcceptsConnectionsButCannotBeQueried() throws IOException {
    ClusterTemplate template = new ClusterTemplate();
    template.setBasePort(Ports.findFreeRange(template.getPortCount()));
    Path file = Files.writeString(directory.resolve("cluster.conf"), template.formatConfig());
    NodeSpec node = ClusterConfig.readFile(file).getNode("worker-1");

    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(node.host(), node.httpPort()));
      Tally.Result result = Tally.runTally("cluster", "stop", "--directory", directory);

      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.errors()).contains("may still be running", "worker-1");
    }
  }
}
