package io.tallystream.cli.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.EventOutput;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.process.Json;
import io.tallystream.protocol.TimelineStatus;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.events.EventFeed;
import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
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
  private static final String PERIOD_FIELD = "billing_period";
  private static final String ADJUSTMENT_FIELD = "adjustment_batch";

  @Mixin private OutputOption outputOption;
  @Mixin private OutputNameOption outputName;

  @Option(
      names = "--period",
      paramLabel = "DATE",
      description = "Only the rows of the billing period that starts on this day.")
  private @Nullable LocalDate period;

  @Option(
      names = "--adjustments-after-batch",
      paramLabel = "N",
      description =
          "Write the adjustments of all periods after batch N, and none up to it. N is the position or the batch that the previous invoice's export printed, or 0.")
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
    outputOption.writeOutput(
        output -> {
          RowPrinter printer;
          long batch;
          Optional<String> nextPosition;
          try (LedgerConnection.RowSource source =
              outputOption.openRows(ledger, outputName.addParameter(formatFirstPath()))) {
            batch = source.batch();
            if (invoicedBatch != null && invoicedBatch > batch) {
              throw createUsageError(
                  "--adjustments-after-batch=%d is after the visible batch %d"
                      .formatted(invoicedBatch, batch));
            }
            nextPosition = checkPosition(ledger, batch);
            printer = new RowPrinter(getFormat(), source.schema(), batch, output);
            printRows(source, batch, printer);
          }
          if (period != null && invoicedBatch != null) {
            try (LedgerConnection.RowSource source =
                outputOption.openRows(
                    ledger, outputName.addParameter(formatAdjustmentsPath(invoicedBatch)))) {
              printRows(source, batch, printer);
            }
          }
          printer.finishOutput();
          printNote("Exported %d rows as of batch %d.".formatted(printer.getRowCount(), batch));
          nextPosition.ifPresent(
              position -> printNote("Next invoice: --adjustments-after-batch " + position));
        });
    return ExitCode.SUCCESS;
  }

  /**
   * Checks {@code --adjustments-after-batch}, if given, and returns the position of {@code batch}.
   */
  private Optional<String> checkPosition(LedgerConnection ledger, long batch)
      throws InterruptedException {
    if (invoicedPosition == null) {
      return Optional.empty();
    }
    InvoicePositions positions =
        new InvoicePositions(
            Json.convertJson(
                ledger.readJson(Role.COORDINATOR, "/v1/history"), TimelineStatus.class));
    positions.checkPosition(invoicedPosition);
    return Optional.of(positions.formatPosition(batch));
  }

  private int exportEvents(LedgerEvents events) throws IOException, InterruptedException {
    if (period != null || invoicedBatch != null) {
      throw createUsageError("--period and --adjustments-after-batch select totals, not events");
    }
    outputOption.writeOutput(
        output -> {
          EventFeed.Page first = events.readPage(Optional.empty());
          RowPrinter printer =
              new RowPrinter(getFormat(), first.rows().getSchema(), first.lastBatch(), output);
          events.visitPages(first, page -> printer.printRows(page.rows()));
          printer.finishOutput();
          printNote(
              "Exported %d events as of batch %d."
                  .formatted(printer.getRowCount(), first.lastBatch()));
          if (first.expiredBatch() > 0) {
            printNote(
                "Events up to batch %d are no longer retained.".formatted(first.expiredBatch()));
          }
        });
    return ExitCode.SUCCESS;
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
   * A source after {@code batch} has only adjustments. They never change, so it suffices to drop
   * the later ones.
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
