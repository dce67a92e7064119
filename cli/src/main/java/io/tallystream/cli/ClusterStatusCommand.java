package io.tallystream.cli;

import io.tallystream.cluster.Json;
import io.tallystream.cluster.LocalClusterStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tally cluster status}. */
@Command(
    name = "status",
    description = "Show the leader, the visible batch and every node. Works without a leader.",
    footer = "  tally cluster status --directory my-cluster --json")
final class ClusterStatusCommand implements Runnable {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean json;

  @Override
  public void run() {
    LocalClusterStatus status = directoryOption.openCluster().getStatus();
    command
        .commandLine()
        .getOut()
        .println(json ? Json.formatJson(status) : StatusText.formatStatus(status));
  }
}
