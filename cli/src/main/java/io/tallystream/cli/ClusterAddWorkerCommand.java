package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.local.ClusterResizer;
import io.tallystream.protocol.config.Role;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tally cluster add-worker}. */
@Command(
    name = "add-worker",
    description = "Add a worker to a running cluster. Partitions and sites then move to it.",
    footer = {
      "  tally cluster add-worker --directory my-cluster",
      "  tally cluster add-worker worker-9 --directory production"
    })
final class ClusterAddWorkerCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Parameters(
      arity = "0..1",
      paramLabel = "NAME",
      description =
          "A running worker that cluster.conf lists. Default: start a new one on this machine.")
  private @Nullable String workerName;

  @Override
  public Integer call() throws IOException {
    workerName = new ClusterResizer(directoryOption.directory).addNode(Role.WORKER, workerName);
    command.commandLine().getErr().printf("Added %s.%n", workerName);
    return ExitCode.SUCCESS;
  }
}
