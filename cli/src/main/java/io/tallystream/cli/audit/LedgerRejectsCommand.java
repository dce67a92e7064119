package io.tallystream.cli.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.cli.ExitCode;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.ledger.audit.CorrectionIds;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tally ledger rejects}. */
@Command(
    name = "rejects",
    description = {
      "Write the rejected records, as CSV by default, ready to be corrected and sent again.",
      "Each has an id derived from the rejected record's, so it is billed once however often it is sent."
    },
    footer = {
      "  tally ledger rejects -d my-cluster --output rejects.csv",
      "  tally send rejects.csv -d my-cluster"
    })
final class LedgerRejectsCommand extends ReadCommand {
  @Mixin private OutputOption outputOption;

  @Option(
      names = "--from-batch",
      paramLabel = "N",
      description = "Default: the first batch in the audit trail.")
  private @Nullable Long fromBatch;

  @Option(names = "--to-batch", paramLabel = "N", description = "Default: the visible batch.")
  private long toBatch = Long.MAX_VALUE;

  LedgerRejectsCommand() {
    super(RowPrinter.Format.CSV);
  }

  @Override
  int runCommand(LedgerConnection ledger) throws IOException, InterruptedException {
    LedgerConnection.Table totals = ledger.readTable("/v1/audit/totals");
    long firstBatch =
        Objects.requireNonNullElse(fromBatch, totals.getLong("first_retained_batch", 0));
    long lastBatch = Math.min(toBatch, totals.batch());
    Columns noRejects =
        new Columns(JobLoader.loadJob(ledger.getConfig().job()).getSchemas().getRejectSchema(), 0);
    outputOption.writeOutput(
        output -> {
          RowPrinter printer =
              new RowPrinter(
                  getFormat(), deriveCorrections(noRejects, 0).getSchema(), lastBatch, output);
          for (long batch = firstBatch; batch <= lastBatch; batch++) {
            printer.printRows(
                deriveCorrections(
                    ledger.readTable("/v1/batches/" + batch + "/rejects").rows(), batch));
          }
          printer.finishOutput();
          printNote(
              "Exported %d rejected records of batches %d to %d."
                  .formatted(printer.getRowCount(), firstBatch, lastBatch));
        });
    return ExitCode.SUCCESS;
  }

  private static Columns deriveCorrections(Columns rejects, long batch) {
    int addedField = rejects.getSchema().getFieldCount();
    int streamField = rejects.getSchema().findFieldIndex("stream_id");
    int sequenceField = rejects.getSchema().findFieldIndex("sequence");
    Columns corrections =
        appendFields(rejects, "rejected_batch", "rejected_stream_id", "rejected_sequence");
    for (int row = 0; row < rejects.getRowCount(); row++) {
      CorrectionIds.CorrectionId id = CorrectionIds.deriveId(rejects, row);
      corrections.setLong(streamField, row, id.streamId());
      corrections.setLong(sequenceField, row, id.sequence());
      corrections.setLong(addedField, row, batch);
      corrections.setLong(addedField + 1, row, rejects.getLong(streamField, row));
      corrections.setLong(addedField + 2, row, rejects.getLong(sequenceField, row));
    }
    return corrections;
  }
}
