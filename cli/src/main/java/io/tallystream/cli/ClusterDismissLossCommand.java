package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.disks.DiskClient;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tally cluster dismiss-loss}. */
@Command(
    name = "dismiss-loss",
    description =
        "End the alarm input_possibly_lost, once the senders have resent its period or you accept the loss.",
    footer = "  tally cluster dismiss-loss 1 --directory my-cluster")
final class ClusterDismissLossCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Parameters(paramLabel = "NUMBER", description = "The number of the possible loss in the alarm.")
  private int number;

  @Option(
      names = "--schema-only",
      description =
          "Keep the alarm, and only state that the restored job has every input field, so that unknown fields are ignored again.")
  private boolean schemaOnly;

  @Override
  public Integer call() {
    DiskClient client = new DiskClient(directoryOption.openRunningCluster().getConfig());
    if (schemaOnly) {
      client.confirmSchema(number);
      command.commandLine().getErr().println("Unknown fields are ignored again.");
    } else {
      client.dismissLoss(number);
      command.commandLine().getErr().println("Possible loss " + number + " is dismissed.");
    }
    return ExitCode.SUCCESS;
  }
}
