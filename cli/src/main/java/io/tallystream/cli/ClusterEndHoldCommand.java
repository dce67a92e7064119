package io.tallystream.cli;

import io.tallystream.cluster.config.ConfigurationException;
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
    description = "Continue billing after resolve-fork, without sending its export.",
    footer = "  tally cluster end-hold --directory my-cluster")
final class ClusterEndHoldCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Option(
      names = "--keep-windows-open",
      description =
          "Bill all input, but close no window and expire no key until the export is sent.")
  private boolean keepWindowsOpen;

  @Option(
      names = "--skip-missing-ids",
      description =
          "Only let the next abandoned command proceed without the records that must be resent before it. If they arrive later, they are billed after it.")
  private boolean skipMissingIds;

  @Override
  public Integer call() {
    if (skipMissingIds && keepWindowsOpen) {
      throw new ConfigurationException("--skip-missing-ids excludes --keep-windows-open");
    }
    ClusterRecovery recovery = new ClusterRecovery(directoryOption.openCluster().getConfig());
    if (skipMissingIds) {
      recovery.skipMissingIds();
      command
          .commandLine()
          .getErr()
          .println(
              "The next command awaits no resends. If it did, postpone the period closes until the export is sent; their totals then include their abandoned adjustments.");
      return ExitCode.SUCCESS;
    }
    recovery.endHold(keepWindowsOpen);
    command.commandLine().getErr().println("Billing is not held.");
    return ExitCode.SUCCESS;
  }
}
