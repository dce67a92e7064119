package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.local.ClusterResizer;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tally cluster remove-worker}. */
@Command(
    name = "remove-worker",
    description =
        "Move a worker's sites, partitions and copies to the others, then remove it. The worker may be dead.",
    footer = "  tally cluster remove-worker worker-3 --directory my-cluster")
final class ClusterRemoveWorkerCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Parameters(paramLabel = "NAME", description = "The worker.")
  private String workerName;

  @Option(
      names = "--accept-loss",
      description =
          "Remove a worker that is lost for good although it may hold the only copy of acknowledged records, which are then never billed.")
  private boolean acceptLoss;

  @Override
  public Integer call() throws IOException {
    command.commandLine().getErr().printf("Draining %s...%n", workerName);
    new ClusterResizer(directoryOption.directory)
        .removeWorker(workerName, acceptLoss, command.commandLine().getErr()::println);
    command.commandLine().getErr().printf("Removed %s.%n", workerName);
    return ExitCode.SUCCESS;
  }
}
