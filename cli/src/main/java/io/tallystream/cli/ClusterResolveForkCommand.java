package io.tallystream.cli;

import io.tallystream.cluster.ClusterRecovery;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.protocol.HistoryStatus;
import io.tallystream.protocol.proto.ForkResolution;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Optional;
import java.util.concurrent.Callable;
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
    ForkResolution resolution =
        exportOptions.exportRecords(config, Optional.of(fork), progress).resolution();
    recovery.resolveFork(fork.historyNumber(), resolution);
    progress.println("The fork is resolved. Send the exported records; each id is billed once.");
    if (resolution.hasHold()) {
      progress.println(
          "Billing is held. Repeat the abandoned commands, have the senders resend, and send any earlier export with --keep-hold. Sending records.csv then ends the hold.");
    }
    return ExitCode.SUCCESS;
  }
}
