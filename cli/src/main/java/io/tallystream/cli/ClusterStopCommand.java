package io.tallystream.cli;

import io.tallystream.cluster.Json;
import io.tallystream.cluster.LocalCluster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tally cluster stop}. */
@Command(
    name = "stop",
    description = "Stop every node, paused ones too. The data stays.",
    footer = "  tally cluster stop --directory my-cluster")
final class ClusterStopCommand implements Runnable {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Option(names = "--node", paramLabel = "NAME", description = "Stop only this node.")
  private @Nullable String nodeName;

  @Option(names = "--json", description = "Print the cluster's status as JSON.")
  private boolean json;

  @Override
  public void run() {
    LocalCluster cluster = directoryOption.openCluster();
    if (nodeName == null) {
      cluster.stopCluster();
    } else {
      cluster.stopNode(nodeName);
    }
    command
        .commandLine()
        .getErr()
        .printf("Stopped %s.%n", nodeName == null ? "all nodes" : nodeName);
    if (json) {
      command.commandLine().getOut().println(Json.formatJson(cluster.getStatus()));
    }
  }
}
