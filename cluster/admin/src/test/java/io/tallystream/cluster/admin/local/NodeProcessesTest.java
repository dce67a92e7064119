package io.tallystream.cluster.admin.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessesTest {
  @TempDir Path root;

  @Test
  void findsProcessFromItsOwnOrMovedDirectoryButNotFromACopy() throws IOException {
    ClusterConfig config =
        new ClusterTemplate().createConfig(root.resolve("original/cluster.conf"));
    String marker = NodeCommand.getProcessMarker(config, "worker-0");
    Process process =
        new ProcessBuilder(
                "sh", "-c", "echo; read line", marker, config.file().toString(), "worker-0")
            .start();
    try {
      assertThat(process.getInputStream().read()).isEqualTo('\n');
      for (String name : List.of("original", "copy")) {
        Path runDirectory = Files.createDirectories(root.resolve(name).resolve("run"));
        Files.writeString(runDirectory.resolve("worker-0.pid"), process.pid() + "\n");
      }
      Predicate<String> findsProcess =
          name -> new NodeProcesses(root.resolve(name), config).findProcess("worker-0").isPresent();

      assertThat(findsProcess).accepts("original").rejects("copy");
      Files.move(root.resolve("original"), root.resolve("moved"));
      assertThat(findsProcess).accepts("moved");
    } finally {
      process.destroy();
    }
  }
}
