package io.tallystream.cli;

import io.tallystream.cli.send.SendCommand;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.local.LaunchOptions;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.admin.local.Ports;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.cluster.node.NodeMain;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.runtime.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Runs one batch through a small cluster inside this JVM, so that the classes of every role and of
 * the commands are loaded. The launcher script saves them as a class data archive, which shortens
 * each start and is shared by all nodes of a machine. The argument is an empty directory.
 */
public final class ClassArchiveTraining {
  private static final int MAX_STATUS_POLLS = 200;
  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final String RECORDS =
      """
      site_id,stream_id,sequence,subscriber_id,event_time,uplink_bytes,downlink_bytes
      1,1,0,001,2026-01-01T00:00:00Z,1,2
      """;

  private ClassArchiveTraining() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[0]);
    ClusterTemplate template =
        new ClusterTemplate()
            .setLedgerShardCount(2)
            .setPartitionCount(3)
            .setBatchInterval(Duration.ofMillis(50));
    template.setBasePort(Ports.findFreeRange(template.getPortCount()));
    LocalCluster cluster = LocalCluster.createCluster(directory, template, LaunchOptions.DEFAULT);
    ClusterConfig config = cluster.getConfig();
    for (NodeSpec node : config.spec().nodes()) {
      NodeMain.startNode(config, node);
    }
    Path file = Files.writeString(directory.resolve("records.csv"), RECORDS);
    runCommand(new SendCommand(), file.toString(), "--directory", arguments[0], "--timeout", "10s");
    for (int pollCount = 0;
        pollCount < MAX_STATUS_POLLS && !isBatchReleased(cluster);
        pollCount++) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    NodeHttpClient httpClient = new NodeHttpClient(config, Principal.Kind.READER);
    for (String path : List.of("/ready", "/metrics", "/v1/totals")) {
      httpClient.fetchText(config.getNode("ledger-0"), path);
    }
    System.exit(runCommand(new ClusterCommand(), "status", "--directory", arguments[0], "--json"));
  }

  private static boolean isBatchReleased(LocalCluster cluster) {
    var report = cluster.getStatus().leaderReport();
    return report != null && report.path("released_batch").asLong() > 0;
  }

  /** The root command would load the benchmark harness, which nodes do not have. */
  private static int runCommand(Object command, String... arguments) {
    return TallyCommand.createCommandLine(command).execute(arguments);
  }
}
