package io.tallystream.cli.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.cli.ExitCode;
import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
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
      "  tally ledger follow -d my-cluster --from-batch 42 --cursor feed.cursor"
    })
final class LedgerFollowCommand extends ReadCommand {
  // The file types of stat(2).
  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int PIPE_TYPE = 0x1000;
  private static final int REGULAR_FILE_TYPE = 0x8000;
  private static final int SOCKET_TYPE = 0xC000;

  private static final String BATCH_FIELD = "ledger_batch";
  private static final int PAGE_ROW_COUNT = 10_000;
  private static final int PAGE_STRING_BYTES = 4 << 20;

  private interface PageWriter {
    void writePage(byte[] page, boolean firstOfBatch) throws IOException, InterruptedException;
  }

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
          "Save the first batch that the reader may not be done with. If the file exists, it replaces --from-batch.")
  private @Nullable Path cursorFile;

  private final ByteArrayOutputStream lines = new ByteArrayOutputStream();
  private @Nullable RowPrinter printer;

  LedgerFollowCommand() {
    super(RowPrinter.Format.JSONL);
  }

  @Override
  int runCommand(LedgerConnection ledger) throws IOException, InterruptedException {

    long visibleBatch = ledger.waitForBatch(0);
    FeedCursor cursor =
        new FeedCursor(ledger, cursorFile, fromBatch == null ? visibleBatch + 1 : fromBatch);
    long batch = cursor.getNextBatch();
    if (batch < 1) {
      throw createUsageError("--from-batch=%d must be at least 1".formatted(batch));
    }
    cursor.checkHistory(visibleBatch);
    cursor.saveNextBatch(batch);
    printNote("Following from batch " + batch + ".");
    int outputType = cursorFile == null ? 0 : findOutputType();
    if (outputType == SOCKET_TYPE) {
      throw createUsageError(
          "--cursor cannot tell how far the reader of a socket has come; make standard output a pipe or a file");
    }
    Optional<ProcessHandle> filter =
        outputType == PIPE_TYPE
            ? ShellPipeline.findFilter(ProcessHandle.current())
            : Optional.empty();
    if (filter.isPresent()) {
      throw createUsageError(
          "--cursor cannot tell which rows are stored, because the reader (pid=%d) pipes them to another command; append the output to a file, or resume with --from-batch and the highest stored %s. If the reader stores the rows itself, redirect its output"
              .formatted(filter.get().pid(), BATCH_FIELD));
    }
    OutputStream output = openStandardOutput();
    // On either end of a pipe, available() is the FIONREAD ioctl.
    FeedOutput pipe =
        outputType == PIPE_TYPE
            ? new FeedOutput(
                output, new FileInputStream(FileDescriptor.out)::available, getTimeout())
            : null;
    // Only by taking later rows does the reader of a pipe show that it is done with a batch.
    boolean unconfirmed = false;
    for (; batch <= toBatch; batch++) {
      while (visibleBatch < batch) {
        visibleBatch = ledger.waitForBatch(batch);
        cursor.checkHistory(visibleBatch);
      }
      long currentBatch = batch;
      boolean printed =
          printBatch(
              ledger,
              batch,
              (page, first) -> {
                if (pipe == null || !first) {
                  output.write(page);
                  return;
                }
                if (pipe.startLines(page)) {
                  cursor.saveNextBatch(currentBatch);
                }
                pipe.writeRest();
              });
      unconfirmed |= printed && pipe != null;
      if (outputType == REGULAR_FILE_TYPE) {
        FileDescriptor.out.sync();
      }
      if (!unconfirmed) {
        cursor.saveNextBatch(batch + 1);
      }
    }

    cursor.checkHistory(ledger.waitForBatch(0));
    return ExitCode.SUCCESS;
  }

  /** Returns whether the batch has any output. */
  private boolean printBatch(LedgerConnection ledger, long batch, PageWriter writer)
      throws IOException, InterruptedException {
    boolean objectPerBatch = getFormat() == RowPrinter.Format.JSON;
    boolean printed = false;
    try (LedgerConnection.RowSource source =
        ledger.downloadRows("/v1/batches/" + batch + "/rows")) {
      Columns page = new Columns(source.schema(), 0);
      if (printer == null || objectPerBatch) {
        printer =
            new RowPrinter(getFormat(), appendFields(page, BATCH_FIELD).getSchema(), batch, lines);
      }
      boolean hasMorePages = true;
      while (hasMorePages) {
        page.clear();
        while (hasMorePages
            && page.getRowCount() < PAGE_ROW_COUNT
            && page.getStringByteCount() < PAGE_STRING_BYTES) {
          hasMorePages = source.readPage(page);
        }
        Columns rows = appendFields(page, BATCH_FIELD);
        Arrays.fill(rows.getColumn(rows.getSchema().getFieldCount() - 1), batch);
        printer.printRows(rows);
        if (objectPerBatch && !hasMorePages) {
          printer.finishOutput();
        }
        if (lines.size() > 0) {
          writer.writePage(lines.toByteArray(), !printed);
          lines.reset();
          printed = true;
        }
      }
    }
    return printed;
  }

  /** Returns the file type of the standard output, or 0 if the platform does not tell. */
  private static int findOutputType() {
    try {
      return (Integer) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & FILE_TYPE_MASK;
    } catch (IOException | UnsupportedOperationException unknown) {
      return 0;
    }
  }
}
