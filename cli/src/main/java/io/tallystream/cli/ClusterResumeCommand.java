package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.recovery.ClusterRecovery;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tally cluster resume}. */
@Command(
    name = "resume",
    description =
        "Let a majority of the coordinators elect a leader after a restart, without one that is gone.",
    footer = "  tally cluster resume --directory my-cluster --without coordinator-2")
final class ClusterResumeCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;
  @Mixin private ConfirmationOption confirmation;

  @Option(
      names = "--without",
      required = true,
      split = ",",
      paramLabel = "NAME",
      description = "A coordinator that does not answer; repeatable.")
  private List<String> absentNames;

  @Override
  public Integer call() throws IOException {
    PrintWriter progress = command.commandLine().getErr();
    ClusterRecovery recovery = new ClusterRecovery(directoryOption.openCluster().getConfig());
    recovery.checkAbsent(absentNames);
    confirmation.requireConfirmation(
        "This is safe only if no other coordinator's data directory was restored, emptied or damaged. Is that so?",
        progress);
    recovery.resumeWithout(absentNames);
    progress.printf(
        "Resumed without %s. Repeat this after any coordinator restarts, until it is replaced.%n",
        String.join(", ", absentNames));
    return ExitCode.SUCCESS;
  }
}
