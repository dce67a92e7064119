package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.recovery.ClusterRecovery;
import io.tallystream.cluster.recovery.RecordExporter;
import io.tallystream.protocol.TimelineStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tally cluster resolve-fork}. */
@Command(
    name = "resolve-fork",
    description =
        "Continue from the ledger nodes' copy of the metadata log, after coordinators were lost or restored. No published batch changes.",
    footer = "  tally cluster resolve-fork --directory my-cluster")
final class ClusterResolveForkCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;
  @Mixin private ConfirmationOption confirmation;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Stop waiting for the resolution after this long. Default: 10m.")
  private Duration timeout = Duration.ofMinutes(10);

  @ArgGroup(
      exclusive = false,
      heading = "To first save the unpublished records, which the resolution does not need:%n")
  private @Nullable ExportOptions exportOptions;

  @Override
  public Integer call() throws IOException {
    PrintWriter progress = command.commandLine().getErr();
    ClusterConfig config = directoryOption.openCluster().getConfig();
    ClusterRecovery recovery = new ClusterRecovery(config);
    TimelineStatus fork = recovery.waitForResolvableFork();
    if (!fork.forked()) {
      progress.printf(
          "The history has not forked since timeline %d was resolved, so nothing was changed.%n",
          fork.historyNumber());
      return ExitCode.SUCCESS;
    }
    fork.disagreements().forEach(disagreement -> progress.printf("%s.%n", disagreement));
    confirmation.requireConfirmation(
        "The coordinators will continue from the latest copy of the metadata log, and any others that still run will be fenced. Continue?",
        progress);
    if (exportOptions != null) {
      exportOptions.exportRecords(
          config, new RecordExporter(config, /* afterBatch= */ Optional.empty()), progress);
    }
    Optional<TimelineStatus> result = recovery.resolveFork(fork.historyNumber(), timeout);
    if (result.isEmpty()) {
      progress.println(
          "The fork is resolved, but the archive has fenced the cluster, so it still refuses input and reads; see 'tally cluster status'.");
      return ExitCode.SUCCESS;
    }
    TimelineStatus resolved = result.get();
    progress.printf(
        "The fork is resolved: timeline %d has reached batch %d, and no published batch has changed. If workers were restored too, the senders must resend what those had not published.%n",
        resolved.historyNumber(), resolved.batch());
    return ExitCode.SUCCESS;
  }
}
