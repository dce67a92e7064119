package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.credentials.RevocationPublisher;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.admin.local.LocalClusterStatus;
import io.tallystream.cluster.process.Json;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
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
final class ClusterStatusCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster = directoryOption.openCluster();
    LocalClusterStatus status = cluster.getStatus();
    command
        .commandLine()
        .getOut()
        .println(
            json
                ? Json.formatJson(status)
                : StatusText.formatStatus(status, directoryOption.getDirectory()));
    List<String> outdatedNodes =
        cluster.getConfig().credentialsDirectory() == null
            ? List.of()
            : RevocationPublisher.listOutdatedNodes(cluster.getConfig());
    if (!outdatedNodes.isEmpty()) {
      command
          .commandLine()
          .getErr()
          .printf(
              "tally: %s lack revocations of this directory; run 'tally credentials revoke --upload'%n",
              String.join(", ", outdatedNodes));
    }
    return ExitCode.SUCCESS;
  }
}
