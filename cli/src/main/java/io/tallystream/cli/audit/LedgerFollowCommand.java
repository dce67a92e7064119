package io.tallystream.cli.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.EventOutput;
import io.tallystream.cli.common.ExitCode;
import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tally ledger follow}. */
@Command(
    name = "follow",
    description = {
      "Print the totals that each batch changes, in batch order, as JSON Lines by default.",
      "It never skips a batch: it fails if the next one is past the row history, or a restore has replaced an earlier one."
    },
    footer = {
      "  tally ledger follow -d my-cluster",
      "  tally ledger follow -d my-cluster --from-batch 42 --cursor feed.cursor >> feed.jsonl"
    })
final class LedgerFollowCommand extends ReadCommand {
  private static final Path STANDARD_OUTPUT = Path.of("/dev/stdout");
  private static final String BATCH_FIELD = "ledger_batch";
  private static final int PAGE_ROW_COUNT = 10_000;
  private static final int PAGE_STRING_BYTES = 4 << 20;

  @Option(
      names = "--from-batch",
      paramLabel = "N",
      description = "The first batch. Default: the next one to become visible.")
  private @Nullable Long fromBatch;

  @Option(names = "--to-batch", paramLabel = "N", description = "Stop after this batch.")
  private long toBatch = Long.MAX_VALUE;

  @Option(
      names = "--cursor",
      paramLabel = "FILE",
      description =
          "Save the next batch, once standard output, which must be a file, is synced. If FILE exists, it replaces --from-batch.")
  private @Nullable Path cursorFile;

  @Mixin private OutputNameOption outputName;

  private final ByteArrayOutputStream lines = new ByteArrayOutputStream();
  private @Nullable RowPrinter printer;

  LedgerFollowCommand() {
    super(RowPrinter.Format.JSONL);
  }

  @Override
  int runCommand(LedgerConnection ledger) throws IOException, InterruptedException {
    if (getFormat() == RowPrinter.Format.PARQUET) {
      throw createUsageError("--format=parquet needs an output that ends; use csv, jsonl or json");
    }
    if (cursorFile != null && !Files.isRegularFile(STANDARD_OUTPUT)) {
      throw createUsageError(
          "--cursor needs a file as standard output, because it cannot tell which rows another program has stored; append the output to a file with >>, or resume with --from-batch and the highest stored "
              + BATCH_FIELD);
    }
    Optional<EventOutput> events = outputName.findEventOutput(ledger);
    long visibleBatch = ledger.waitForBatch(0);
    FeedCursor cursor =
        new FeedCursor(
            ledger,
            outputName.getName(),
            cursorFile,
            fromBatch == null ? visibleBatch + 1 : fromBatch);
    long batch = cursor.getNextBatch();
    if (batch < 1) {
      throw createUsageError("--from-batch=%d must be at least 1".formatted(batch));
    }
    cursor.checkHistory(visibleBatch);
    cursor.saveNextBatch(batch);
    printNote("Following from batch " + batch + ".");
    OutputStream output = openStandardOutput();
    if (cursorFile != null && endsWithPartialLine()) {
      output.write('\n');
    }
    for (; batch <= toBatch; batch++) {
      while (visibleBatch < batch) {
        visibleBatch = ledger.waitForBatch(batch);
        cursor.checkHistory(visibleBatch);
      }
      if (events.isPresent()) {
        LedgerEvents feed = new LedgerEvents(ledger, events.get());
        feed.visitPages(
            feed.readFirstPage(batch - 1, batch),
            page -> printPage(page.rows(), page.lastBatch(), page.isLast(), output));
      } else {
        printBatch(ledger, batch, output);
      }
      if (cursorFile != null) {
        FileDescriptor.out.sync();
      }
      cursor.saveNextBatch(batch + 1);
    }

    cursor.checkHistory(ledger.waitForBatch(0));
    return ExitCode.SUCCESS;
  }

  private void printBatch(LedgerConnection ledger, long batch, OutputStream output)
      throws IOException, InterruptedException {

    try (LedgerConnection.RowSource source =
        ledger.downloadRows(outputName.addParameter("/v1/batches/" + batch + "/rows"))) {
      Columns page = new Columns(source.schema(), 0);

      boolean hasMorePages = true;
      while (hasMorePages) {
        page.clear();
        while (hasMorePages
            && page.getRowCount() < PAGE_ROW_COUNT
            && page.getStringByteCount() < PAGE_STRING_BYTES) {
          hasMorePages = source.readPage(page);
        }
        printPage(page, batch, !hasMorePages, output);
      }
    }
  }

  private void printPage(Columns page, long batch, boolean endsBatch, OutputStream output)
      throws IOException {
    Columns rows = appendFields(page, BATCH_FIELD);
    Arrays.fill(rows.getColumn(rows.getSchema().getFieldCount() - 1), batch);
    if (printer == null) {
      printer = new RowPrinter(getFormat(), rows.getSchema(), batch, lines);
    }
    printer.printRows(rows);
    if (endsBatch && getFormat() == RowPrinter.Format.JSON) {
      printer.finishOutput();
      printer = null;
    }
    lines.writeTo(output);
    lines.reset();
  }

  /** A crash or a full disk can leave a partial line, which must not absorb the next row. */
  private static boolean endsWithPartialLine() throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(STANDARD_OUTPUT.toFile(), "r")) {
      file.seek(Math.max(0, file.length() - 1));
      return file.length() > 0 && file.read() != '\n';
    } catch (FileNotFoundException writeOnly) {
      return Files.size(STANDARD_OUTPUT) > 0;
    }
  }
}
