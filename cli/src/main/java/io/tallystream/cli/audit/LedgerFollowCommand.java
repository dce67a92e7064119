package io.tallystream.cli.audit;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cli.ExitCode;
import io.tallystream.cluster.Json;
import io.tallystream.runtime.process.OwnerOnlyFiles;
import java.io.IOException;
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
          "Save the position here after each batch. If the file exists, it replaces --from-batch.")
  private @Nullable Path cursorFile;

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
    for (RowPrinter printer = null; batch <= toBatch; batch++) {
      while (visibleBatch < batch) {
        visibleBatch = ledger.waitForBatch(batch);
      }
      Columns rows =
          appendFields(ledger.readTable("/v1/batches/" + batch + "/rows").rows(), "ledger_batch");
      Arrays.fill(rows.getColumn(rows.getSchema().getFieldCount() - 1), batch);
      if (getFormat() == RowPrinter.Format.JSON) {
        printTable(batch, rows);
      } else {
        printer =
            printer == null
                ? new RowPrinter(getFormat(), rows.getSchema(), batch, openStandardOutput())
                : printer;
        printer.printRows(rows);
      }
      saveCursor(clusterId, batch + 1);
    }
    return ExitCode.SUCCESS;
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
