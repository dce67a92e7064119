package io.tallystream.cli;

import io.tallystream.cluster.ClusterRecovery;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code tally cluster end-hold}. */
@Command(
    name = "end-hold",
    description = "Continue billing after resolve-fork, without sending its export.",
    footer = "  tally cluster end-hold --directory my-cluster")
final class ClusterEndHoldCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Override
  public Integer call() {
    new ClusterRecovery(directoryOption.openCluster().getConfig()).endHold();
    command.commandLine().getErr().println("Billing is not held.");
    return ExitCode.SUCCESS;
  }
}
