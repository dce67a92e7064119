package io.tallystream.cli.audit;

import static io.tallystream.ledger.store.EncodedRowsCodec.appendValues;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.job.JobClient;
import io.tallystream.ledger.audit.RejectExport.AddedField;
import io.tallystream.protocol.proto.RejectFilter;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tally ledger dismiss}. */
@Command(
    name = "dismiss",
    description = {
      "Close open rejects without billing them, so that they can be deleted. It cannot be undone.",
      "'tally ledger rejects' with the same options lists them. Give --to-batch the batch that it prints, so that later rejects stay open."
    },
    footer = {
      "  tally ledger dismiss -d my-cluster --site 17 --reason sequence_conflict --to-batch 4711",
      "  tally ledger dismiss -d my-cluster --to-batch 4711"
    })
final class LedgerDismissCommand extends ReadCommand {
  private static final RejectFilter ALL_REJECTS =
      RejectFilter.newBuilder().setLastBatch(Long.MAX_VALUE).build();

  @Mixin private RejectFilterOptions filterOptions;

  @Option(names = "--all", description = "Dismiss every open reject.")
  private boolean all;

  @Option(
      names = "--allow-unarchived",
      description =
          "Also dismiss rejects that the archive lacks. A restore loses the dismissal, and may bill their resent records.")
  private boolean allowsUnarchived;

  LedgerDismissCommand() {
    super(RowPrinter.Format.TABLE);
  }

  @Override
  int runCommand(LedgerConnection ledger) throws IOException, InterruptedException {
    RejectFilter filter = filterOptions.createFilter();
    if (all != filter.equals(ALL_REJECTS)) {
      throw createUsageError("give either --all or options that select rejects, such as --site");
    }
    long count = 0;
    long lastBatch;
    // The leader refuses a filter that reaches an unarchived batch, even one without a match.
    long lastRejectedBatch = 0;
    try (LedgerConnection.RowSource source = ledger.openRows(filterOptions.formatPath())) {
      lastBatch = Math.min(filter.getLastBatch(), source.batch());
      for (Columns page = new Columns(source.schema(), 0); source.readPage(page); page.clear()) {
        count += page.getRowCount();
        int batchField = AddedField.BATCH.getIndex(page);
        for (int row = 0; row < page.getRowCount(); row++) {
          lastRejectedBatch = Math.max(lastRejectedBatch, page.getLong(batchField, row));
        }
      }
    }
    long batch = lastBatch;
    if (count > 0) {
      JobClient client =
          new JobClient(
              ledger.getConfig(),
              getTimeout().plusMillis(ledger.getConfig().spec().batchIntervalMillis()));
      batch =
          client.dismissRejects(
              filter.toBuilder().setLastBatch(lastRejectedBatch).build(), allowsUnarchived);
      ledger.waitUntilVisible(batch);
      client.checkCommandsKept(batch);
    }
    Columns result =
        new Columns(Schema.of(Field.ofInteger("dismissed"), Field.ofInteger("to_batch")), 1);
    appendValues(result, count, lastBatch);
    printTable(batch, result);
    return ExitCode.SUCCESS;
  }
}
