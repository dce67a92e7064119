package io.tallystream.cli.audit;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cli.ExitCode;
import io.tallystream.cluster.Json;
import io.tallystream.runtime.process.OwnerOnlyFiles;
import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tally ledger follow}. */
@Command(
    name = "follow",
    description = {
      "Print the totals that each batch changes, in batch order, as JSON Lines by default.",
      "It never skips a batch: it fails if the next one is past the row history."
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

  record Cursor(String clusterId, long nextBatch) {}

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
    String clusterId = ledger.getConfig().spec().clusterId();
    long visibleBatch = ledger.waitForBatch(0);
    long batch =
        cursorFile != null && Files.exists(cursorFile)
            ? readCursor(cursorFile, clusterId)
            : fromBatch == null ? visibleBatch + 1 : fromBatch;
    if (batch < 1) {
      throw createUsageError("--from-batch=%d must be at least 1".formatted(batch));
    }
    saveCursor(clusterId, batch);
    printNote("Following from batch " + batch + ".");
    int outputType = cursorFile == null ? 0 : findOutputType();
    if (outputType == SOCKET_TYPE) {
      throw createUsageError(
          "--cursor cannot tell how far the reader of a socket has come; make standard output a pipe or a file");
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
                  saveCursor(clusterId, currentBatch);
                }
                pipe.writeRest();
              });
      unconfirmed |= printed && pipe != null;
      if (outputType == REGULAR_FILE_TYPE) {
        FileDescriptor.out.sync();
      }
      if (!unconfirmed) {
        saveCursor(clusterId, batch + 1);
      }
    }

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

  private void saveCursor(String clusterId, long nextBatch) throws IOException {
    if (cursorFile != null) {
      OwnerOnlyFiles.writeText(
          cursorFile, Json.formatJson(new Cursor(clusterId, nextBatch)) + "\n");
    }
  }

  private static long readCursor(Path file, String clusterId) throws IOException {
    String problem = "%s is not a cursor of cluster %s".formatted(file, clusterId);
    try {
      JsonNode cursor = Json.parseJson(Files.readString(file));
      if (!cursor.path("cluster_id").asText().equals(clusterId)
          || cursor.path("next_batch").asLong() < 1) {
        throw new MalformedDataException(problem);
      }
      return cursor.path("next_batch").asLong();
    } catch (JsonProcessingException invalid) {
      throw new MalformedDataException(problem, invalid);
    }
  }
}
