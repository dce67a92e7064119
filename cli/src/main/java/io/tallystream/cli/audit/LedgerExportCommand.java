package io.tallystream.cli.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.EventOutput;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.process.Json;
import io.tallystream.protocol.TimelineStatus;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.events.EventFeed;
import java.io.IOException;
import java.io.OutputStream;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tally ledger export}. */
@Command(
    name = "export",
    description = "Write every key's totals as of one batch, as CSV by default.",
    footer = {
      "  tally ledger export -d my-cluster --output totals.csv",
      "  tally ledger export -d my-cluster --period 2026-01-01 --adjustments-after-batch 0"
    })
final class LedgerExportCommand extends ReadCommand {
  static final String PERIOD_FIELD = "billing_period";
  static final String ADJUSTMENT_FIELD = "adjustment_batch";

  @Mixin private OutputOption outputOption;
  @Mixin private OutputNameOption outputName;
  @Mixin private InvoiceRegistrar.Overrides overrides;

  @Option(
      names = "--period",
      paramLabel = "DATE",
      description = "Only the rows of the billing period that starts on this day.")
  private @Nullable LocalDate period;

  @Option(
      names = "--adjustments-after-batch",
      paramLabel = "N",
      description =
          "Write the adjustments of all periods after batch N, and none up to it. N is the position or the batch that the previous invoice's export printed, or 0. With --period, the export is an invoice, which the cluster logs.")
  private @Nullable String invoicedPosition;

  private @Nullable Long invoicedBatch;

  LedgerExportCommand() {
    super(RowPrinter.Format.CSV);
  }

  @Override
  int runCommand(LedgerConnection ledger) throws IOException, InterruptedException {
    invoicedBatch =
        invoicedPosition == null
            ? null
            : Long.valueOf(InvoicePositions.parseBatch(invoicedPosition));
    Optional<EventOutput> events = outputName.findEventOutput(ledger);
    if (events.isPresent()) {
      return exportEvents(new LedgerEvents(ledger, events.get()));
    }
    checkOptions(ledger);
    // A position is printed only once its file is durable.
    outputOption
        .writeOutput(
            output ->
                period != null && invoicedBatch != null
                    ? exportInvoice(ledger, period, invoicedBatch, output)
                    : exportTotals(ledger, output))
        .forEach(this::printNote);
    return ExitCode.SUCCESS;
  }

  /** Returns the notes to print. */
  private List<String> exportTotals(LedgerConnection ledger, OutputStream output)
      throws IOException, InterruptedException {
    try (LedgerConnection.RowSource source = openRows(ledger, formatFirstPath())) {
      Optional<String> positionNote = Optional.empty();
      if (invoicedPosition != null) {
        checkPosition(ledger, source.batch());
        positionNote = Optional.of(formatPositionNote(ledger, source.batch()));
      }
      RowPrinter printer = new RowPrinter(getFormat(), source.schema(), source.batch(), output);
      printRows(source, source.batch(), printer);
      printer.finishOutput();
      return Stream.concat(Stream.of(formatCount(printer, source.batch())), positionNote.stream())
          .toList();
    }
  }

  /** Returns the notes to print. */
  private List<String> exportInvoice(
      LedgerConnection ledger, LocalDate invoicedPeriod, long afterBatch, OutputStream output)
      throws IOException, InterruptedException {
    checkPosition(ledger, ledger.waitForBatch(0));
    InvoiceRegistrar.Result registered =
        new InvoiceRegistrar(ledger, outputName, overrides, getTimeout())
            .registerInvoice(invoicedPeriod, afterBatch);
    long batch = registered.invoice().lastBatch();
    String positionNote = formatPositionNote(ledger, batch);
    RowPrinter printer;
    try (LedgerConnection.RowSource source = openRows(ledger, formatFirstPath())) {
      printer = new RowPrinter(getFormat(), source.schema(), batch, output);
      printRows(source, batch, printer);
    }
    try (LedgerConnection.RowSource source = openRows(ledger, formatAdjustmentsPath(afterBatch))) {
      printRows(source, batch, printer);
    }
    printer.finishOutput();
    List<String> notes = new ArrayList<>(List.of(formatCount(printer, batch)));
    if (!registered.logged()) {
      notes.add(
          "This invoice was not compared with earlier ones. The cluster logs invoices only after 'tally cluster finalize-upgrade'.");
    }
    if (!registered.omittedPeriods().isEmpty()) {
      notes.add(
          "The closed periods from %s have usage that is on no invoice. Export each of them before a later period."
              .formatted(String.join(", ", registered.omittedPeriods())));
    }
    notes.add(positionNote);
    return notes;
  }

  private LedgerConnection.RowSource openRows(LedgerConnection ledger, String path)
      throws IOException, InterruptedException {
    return outputOption.openRows(ledger, outputName.addParameter(path));
  }

  private void checkPosition(LedgerConnection ledger, long visibleBatch)
      throws InterruptedException {
    if (Objects.requireNonNull(invoicedBatch) > visibleBatch) {
      throw createUsageError(
          "--adjustments-after-batch=%d is after the visible batch %d"
              .formatted(invoicedBatch, visibleBatch));
    }
    fetchPositions(ledger).checkPosition(Objects.requireNonNull(invoicedPosition));
  }

  private static String formatPositionNote(LedgerConnection ledger, long batch)
      throws InterruptedException {
    return "Next invoice: --adjustments-after-batch "
        + fetchPositions(ledger).formatPosition(batch);
  }

  private static InvoicePositions fetchPositions(LedgerConnection ledger)
      throws InterruptedException {
    TimelineStatus timeline =
        Json.convertJson(ledger.readJson(Role.COORDINATOR, "/v1/history"), TimelineStatus.class);
    if (timeline.forked()) {
      throw new ClusterException(
          "the history has forked; run 'tally cluster resolve-fork', and repeat the command");
    }
    return new InvoicePositions(timeline);
  }

  private static String formatCount(RowPrinter printer, long batch) {
    return "Exported %d rows as of batch %d.".formatted(printer.getRowCount(), batch);
  }

  private int exportEvents(LedgerEvents events) throws IOException, InterruptedException {
    if (period != null || invoicedBatch != null) {
      throw createUsageError("--period and --adjustments-after-batch select totals, not events");
    }
    outputOption.writeOutput(output -> writeEvents(events, output)).forEach(this::printNote);
    return ExitCode.SUCCESS;
  }

  /** Returns the notes to print. */
  private List<String> writeEvents(LedgerEvents events, OutputStream output)
      throws IOException, InterruptedException {
    EventFeed.Page first = events.readOldestPage();
    RowPrinter printer =
        new RowPrinter(getFormat(), first.rows().getSchema(), first.lastBatch(), output);
    events.visitPages(first, page -> printer.printRows(page.rows()));
    printer.finishOutput();
    List<String> notes = new ArrayList<>();
    notes.add(
        "Exported %d events as of batch %d.".formatted(printer.getRowCount(), first.lastBatch()));
    if (first.expiredBatch() > 0) {
      notes.add("Events up to batch %d are no longer retained.".formatted(first.expiredBatch()));
    }
    return notes;
  }

  private void checkOptions(LedgerConnection ledger) {
    if (period == null && invoicedBatch == null) {
      return;
    }
    List<String> names = outputName.listKeyNames(ledger);
    if ((period != null && !names.contains(PERIOD_FIELD))
        || (invoicedBatch != null && !names.contains(ADJUSTMENT_FIELD))) {
      throw createUsageError(
          "--period needs the key field %s, and --adjustments-after-batch needs %s; the job's key fields are %s"
              .formatted(PERIOD_FIELD, ADJUSTMENT_FIELD, names));
    }
  }

  private String formatFirstPath() {
    if (period == null) {
      return invoicedBatch == null ? "/v1/totals" : formatAdjustmentsPath(invoicedBatch);
    }
    return "/v1/totals?"
        + PERIOD_FIELD
        + "="
        + period
        + (invoicedBatch == null ? "" : "&" + ADJUSTMENT_FIELD + "=0");
  }

  private static String formatAdjustmentsPath(long afterBatch) {
    return "/v1/totals?min." + ADJUSTMENT_FIELD + "=" + (afterBatch + 1);
  }

  /**
   * A source after {@code batch} has only adjustments and rows of a closed period. They never
   * change, so it suffices to drop the later adjustments.
   */
  private static void printRows(LedgerConnection.RowSource source, long batch, RowPrinter printer)
      throws IOException {
    if (source.batch() < batch) {
      throw new IOException(
          "the ledger was restored to batch=%d during the export".formatted(source.batch()));
    }
    Columns selected = new Columns(source.schema(), 0);
    for (Columns page = new Columns(source.schema(), 0); source.readPage(page); page.clear()) {
      if (source.batch() == batch) {
        printer.printRows(page);
        continue;
      }
      long[] adjustmentBatches = page.getColumn(source.schema().getFieldIndex(ADJUSTMENT_FIELD));
      selected.clear();
      for (int row = 0; row < page.getRowCount(); row++) {
        if (adjustmentBatches[row] <= batch) {
          selected.appendRow(page, row);
        }
      }
      printer.printRows(selected);
    }
  }
}
