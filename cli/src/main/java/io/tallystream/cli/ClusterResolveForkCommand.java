package io.tallystream.cli;

import io.tallystream.api.data.Columns;
import io.tallystream.cli.send.AcceptedIds;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.recovery.ClusterRecovery;
import io.tallystream.cluster.recovery.RecordExporter;
import io.tallystream.protocol.HistoryStatus;
import io.tallystream.protocol.proto.ForkResolution;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code tally cluster resolve-fork}. */
@Command(
    name = "resolve-fork",
    description =
        "Export what the copies that disagree with the metadata log hold, abandon them, and continue the log's history.",
    footer = {
      "  tally cluster resolve-fork --directory my-cluster --output abandoned",
      "  tally send --directory my-cluster abandoned/records.csv"
    })
final class ClusterResolveForkCommand implements Callable<Integer> {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  private static final int RUN_COUNT_FIELD = 3;

  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;
  @Mixin private ExportOptions exportOptions;
  @Mixin private ConfirmationOption confirmation;

  @Override
  public Integer call() throws IOException {
    PrintWriter progress = command.commandLine().getErr();
    ClusterConfig config = directoryOption.openCluster().getConfig();
    ClusterRecovery recovery = new ClusterRecovery(config);
    HistoryStatus fork = recovery.waitForResolvableFork();
    fork.disagreements().forEach(disagreement -> progress.printf("%s.%n", disagreement));
    progress.printf(
        "Job upgrades, lookup table loads, period closes and dismissals after batch %d are abandoned too.%n",
        fork.batch());
    confirmation.requireConfirmation(
        "The totals will return to batch %d of the metadata log, and later records must be sent again. Abandon these copies?"
            .formatted(fork.batch()),
        progress);
    RecordExporter.Summary summary =
        exportOptions.exportRecords(
            config, Optional.of(fork), /* afterBatch= */ Optional.empty(), progress);
    ForkResolution resolution = summary.resolution();
    recovery.resolveFork(fork.historyNumber(), resolution);
    progress.println("The fork is resolved. Send the exported records; each id is billed once.");
    boolean canRepeatCloses =
        waitForEarlierUsage(config, summary, progress) || resolution.getHold().getAwaitsCloses();
    if (!summary.abandonedCommands().isEmpty()) {
      progress.printf(
          "The audit trail lists these abandoned commands, to be repeated in this order: %s.%n",
          String.join("; ", summary.abandonedCommands()));
    }
    if (!summary.missingIdsFileNames().isEmpty()) {
      progress.printf(
          "Usage from before some of them must be resent: %s. Such a command is refused, and names its file, until those records are billed.%n",
          String.join(", ", summary.missingIdsFileNames()));
    }
    if (!summary.hasDismissedIds()) {
      progress.println(
          "The dismissed rejects are too many to be remembered, so those that are valid by now are billed.");
    }
    if (!summary.hasOpenRejectIds() || !summary.unlistedBatches().isEmpty()) {
      progress.println(
          "Open rejects of the abandoned batches that are valid by now are billed, because they are too many or in no audit trail. Send no reject export from before the fork.");
    } else if (summary.rejectCount() > 0) {
      progress.printf(
          "Rejects of the abandoned batches are rejected again, also open ones, and mostly as corrected_before_fork; %s has their first reasons.%n",
          RecordExporter.REJECTS_FILE);
    }
    if (resolution.getHold().getPlansAllInput()) {
      progress.println(
          "No window closes and no key expires for now. Have the senders resend, and send any earlier export with --keep-hold. Sending records.csv then ends the hold.");
    } else if (resolution.hasHold()) {
      progress.printf(
          "Billing is held. Repeat the abandoned commands%s, have the senders resend, and send any earlier export with --keep-hold. Sending records.csv then ends the hold.%n",
          canRepeatCloses ? "" : " except period closes");
    }
    if (!canRepeatCloses) {
      progress.println(
          "Do not repeat a period close yet: usage that preceded it may be unbilled, and would be charged again as an adjustment. Close the period once the export and the resends are billed. Its totals then include its abandoned adjustments, so compare them with the invoices.");
    }
    return ExitCode.SUCCESS;
  }

  /**
   * Waits for the exempt blocks, and returns whether all usage before the last close is planned.
   */
  private static boolean waitForEarlierUsage(
      ClusterConfig config, RecordExporter.Summary summary, PrintWriter progress) {
    AcceptedIds acceptedIds = new AcceptedIds(config, null);
    try {
      if (summary.resolution().getHold().getStagesCount() > 0) {
        waitUntilPlanned(
            acceptedIds,
            summary.exemptRuns(),
            PROGRESS_TIMEOUT.plusMillis(3 * config.spec().batchIntervalMillis()));
      }
      return summary
          .runsBeforeLastUpgrade()
          .filter(runs -> countUnplannedIds(acceptedIds, runs) == 0)
          .isPresent();
    } catch (ConfigurationException missingCredential) {
      progress.printf(
          "Cannot ask the leader which ids are planned: %s%n", missingCredential.getMessage());
      return false;
    }
  }

  /** Returns once all ids of {@code runs} are in a plan, or none was added for {@code timeout}. */
  private static void waitUntilPlanned(AcceptedIds acceptedIds, Columns runs, Duration timeout) {
    while (true) {
      long previousCount = countUnplannedIds(acceptedIds, runs);
      if (previousCount == 0
          || !Polling.waitUntil(
              timeout, () -> countUnplannedIds(acceptedIds, runs) < previousCount)) {
        return;
      }
    }
  }

  private static long countUnplannedIds(AcceptedIds acceptedIds, Columns runs) {
    return IntStream.range(0, runs.getRowCount())
            .mapToLong(row -> runs.getLong(RUN_COUNT_FIELD, row))
            .sum()
        - acceptedIds.countIds(runs, PROGRESS_TIMEOUT).orElse(0);
  }
}
