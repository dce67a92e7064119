package io.tallystream.cli.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.KeyHash;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.ledger.audit.RejectExport.AddedField;
import io.tallystream.protocol.proto.RejectFilter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tally ledger rejects}. */
@Command(
    name = "rejects",
    description = {
      "Write the open rejects, as CSV by default, ready to be corrected and sent again.",
      "Each has an id derived from the rejected record's, so it is billed once however often it is sent.",
      "A record that may already be billed, such as a sequence_conflict, keeps its id and is not billed."
    },
    footer = {
      "  tally ledger rejects -d my-cluster --output rejects.csv",
      "  tally send rejects.csv -d my-cluster"
    })
final class LedgerRejectsCommand extends ReadCommand {
  /** Beyond this many rows, a repeated record may be listed again, which bills nothing twice. */
  private static final int MAX_REMEMBERED_ROW_COUNT = 500_000;

  /** The id that a row is sent under, and a hash of its values. */
  private record RowKey(long siteId, long streamId, long sequence, long valueHash) {}

  @Mixin private OutputOption outputOption;
  @Mixin private RejectFilterOptions filterOptions;

  @Option(
      names = "--include-closed",
      description = "Also write the corrected and dismissed rejects that are still stored.")
  private boolean includeClosed;

  @Option(
      names = "--bill-anyway",
      description =
          "Give new ids to the records of --site and --reason that may already be billed, so that sending them bills them.")
  private boolean billAnyway;

  @Option(
      names = "--allow-unarchived",
      description =
          "Also give new ids to rejects that the archive lacks. After a restore, their resent records may be billed beside the corrections.")
  private boolean allowsUnarchived;

  private final Set<RowKey> writtenRows = new HashSet<>();
  private long ownIdCount;
  private long unarchivedCount;

  LedgerRejectsCommand() {
    super(RowPrinter.Format.CSV);
  }

  @Override
  int runCommand(LedgerConnection ledger) throws IOException, InterruptedException {
    RejectFilter filter = filterOptions.createFilter();
    if (billAnyway && !(filter.hasSiteId() && filter.hasReason())) {
      throw createUsageError("--bill-anyway can bill usage twice, so it needs --site and --reason");
    }
    String path =
        filterOptions.formatPath()
            + (includeClosed ? "&include_closed=1" : "")
            + (billAnyway ? "&bill_anyway=1" : "")
            + (allowsUnarchived ? LedgerConnection.ALLOW_UNARCHIVED_PARAMETER : "");
    outputOption
        .writeOutput(
            output -> {
              try (LedgerConnection.RowSource source = outputOption.openRows(ledger, path)) {
                return writeRejects(source, output);
              }
            })
        .forEach(this::printNote);
    return ExitCode.SUCCESS;
  }

  /** Returns the notes to print. */
  private List<String> writeRejects(LedgerConnection.RowSource source, OutputStream output)
      throws IOException {
    RowPrinter printer = new RowPrinter(getFormat(), source.schema(), source.batch(), output);
    for (Columns page = new Columns(source.schema(), 0); source.readPage(page); page.clear()) {
      printer.printRows(selectNewRows(page, source.firstUnarchivedBatch()));
    }
    printer.finishOutput();
    List<String> notes = new ArrayList<>();
    notes.add(
        "Exported %d rejected records as of batch %d."
            .formatted(printer.getRowCount(), source.batch()));
    if (printer.getRowCount() > 0) {
      notes.add(
          "To dismiss these and no later ones, run 'tally ledger dismiss' with the same selection and --to-batch %d."
              .formatted(Math.min(filterOptions.createFilter().getLastBatch(), source.batch())));
    }
    if (ownIdCount > 0) {
      notes.add(
          "%d of them may already be billed, so they keep their ids and sending them bills nothing. Export them with --bill-anyway, or dismiss them."
              .formatted(ownIdCount));
    }
    if (unarchivedCount > 0) {
      notes.add(
          "%d of them are in batches that a restore would lose, from batch %d on, so they keep their ids and sending them bills nothing. Export them again after 'tally archive resume' and 'tally backup', or add --allow-unarchived."
              .formatted(unarchivedCount, source.firstUnarchivedBatch()));
    }
    return notes;
  }

  /** The correction of a rejected completion has the same stream id, and another sequence. */
  static boolean hasOwnId(Columns page, int row) {
    return page.getLong(1, row) == page.getLong(AddedField.STREAM_ID.getIndex(page), row)
        && page.getLong(2, row) == page.getLong(AddedField.SEQUENCE.getIndex(page), row);
  }

  /** Drops the repeats of a record, which one correction resolves together with the first. */
  private Columns selectNewRows(Columns page, long firstUnarchivedBatch) {
    long[] hashes = new long[page.getRowCount()];
    int reasonField = AddedField.BATCH.getIndex(page) - 1;
    KeyHash.hashRows(page, reasonField, 0, hashes.length, 0, hashes);
    Columns selected = new Columns(page.getSchema(), hashes.length);
    for (int row = 0; row < hashes.length; row++) {
      RowKey key =
          new RowKey(page.getLong(0, row), page.getLong(1, row), page.getLong(2, row), hashes[row]);
      if (includeClosed || !writtenRows.contains(key)) {
        if (writtenRows.size() < MAX_REMEMBERED_ROW_COUNT) {
          writtenRows.add(key);
        }
        selected.appendRow(page, row);
        if (firstUnarchivedBatch > 0
            && page.getLong(AddedField.BATCH.getIndex(page), row) >= firstUnarchivedBatch) {
          unarchivedCount++;
        } else if (hasOwnId(page, row)) {
          ownIdCount++;
        }
      }
    }
    return selected;
  }
}
