package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.recovery.ClusterRecovery;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tally cluster end-hold}. */
@Command(
    name = "end-hold",
    description = "End a hold on billing that resolve-fork began under release 0.3.0 or earlier.",
    footer = "  tally cluster end-hold --directory my-cluster")
final class ClusterEndHoldCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Option(
      names = "--keep-windows-open",
      description =
          "Bill all input, but close no window and expire no key until end-hold runs without this option.")
  private boolean keepWindowsOpen;

  @Override
  public Integer call() {

    ClusterRecovery recovery = new ClusterRecovery(directoryOption.openCluster().getConfig());

    recovery.endHold(keepWindowsOpen);
    command.commandLine().getErr().println("Billing is not held.");
    return ExitCode.SUCCESS;
  }
}
