package io.tallystream.cluster.job;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.job.LookupTable;
import io.tallystream.engine.DistinctKeys;
import io.tallystream.engine.LookupChunks;
import io.tallystream.formats.FieldValues;
import io.tallystream.formats.RowReader;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.LookupChunk;
import java.io.IOException;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Streams one version of a lookup table to a cluster. Nothing takes effect before the last chunk,
 * so a file with an error changes nothing.
 */
public final class LookupTableUpload {
  /**
   * The outcome of a load.
   *
   * @param version the batch in which the content takes effect
   */
  public record Result(String table, long rowCount, long version) {}

  /** What becomes of the table's present rows. */
  public enum Mode {
    /** Keeps those whose key is not loaded. */
    MERGE,
    /** Replaces them, unless the load lacks one of their keys or has no rows. */
    REPLACE,
    /** Deletes them, whichever keys are loaded. */
    REPLACE_ALLOWING_SHRINK
  }

  /** Checks the changes of a load before they take effect. */
  interface ChangeCheck {
    /**
     * Throws {@link MalformedDataException} if the load's row {@code loadedIndex} may not replace
     * that row.
     */
    void checkChange(Columns presentRows, int presentIndex, int loadedIndex);

    /** Runs after every {@link #checkChange}, and throws if the other rows may not be added. */
    void checkAdditions(DistinctKeys loadedKeys) throws IOException;
  }

  private static final int TARGET_CHUNK_BYTES = 4 << 20;

  /** Few enough rows that the longest strings keep a chunk below the payload limit. */
  private static final int ROWS_PER_READ = 8;

  private final JobClient client;
  private final long jobVersionNumber;
  private final LookupTable table;

  /** Throws a configuration error unless the cluster's job joins a table of that name. */
  public LookupTableUpload(JobClient client, String tableName) {
    this.client = client;
    JobStatus status = client.getStatus();
    jobVersionNumber = status.version();
    table =
        CommandValidator.findTable(
            status.lookupTables().stream().map(JobStatus.Table::toDefinition).toList(), tableName);
  }

  public LookupTable getTable() {
    return table;
  }

  /**
   * Sends all rows of {@code reader}.
   *
   * @throws MalformedDataException if a key is listed twice, or {@code mode} forbids the loss of
   *     rows
   */
  public Result uploadRows(RowReader reader, Mode mode) throws IOException {
    return uploadRows(reader, mode, null);
  }

  Result uploadRows(RowReader reader, Mode mode, @Nullable ChangeCheck check) throws IOException {
    DistinctKeys keys = new DistinctKeys(table);
    String loadId = UUID.randomUUID().toString();
    Columns rows = new Columns(table.getSchema(), 0);
    long rowCount = 0;
    for (int chunkIndex = 0; ; chunkIndex++) {
      boolean last = readChunk(reader, rows);
      int repeatedRow = keys.addKeys(rows);
      if (repeatedRow >= 0) {
        throw new MalformedDataException(
            "row %d repeats the key %s; list each key once"
                .formatted(rowCount + repeatedRow + 1, formatKey(rows, repeatedRow)));
      }
      rowCount += rows.getRowCount();
      if (last) {
        checkPresentRows(keys, rowCount, mode, check);
      }
      LookupChunk chunk =
          LookupChunks.encodeChunk(table, rows, client.getPartitionCount())
              .setJobVersionNumber(jobVersionNumber)
              .setLoadId(loadId)
              .setChunkIndex(chunkIndex)
              .setLast(last)
              .setMerge(mode == Mode.MERGE)
              .build();
      long batch = client.submitCommand(JobCommands.createLookupChunk(chunk));
      if (last) {
        return new Result(table.name(), rowCount, batch);
      }
    }
  }

  private void checkPresentRows(
      DistinctKeys keys, long rowCount, Mode mode, @Nullable ChangeCheck check) throws IOException {
    if (rowCount == 0) {
      long presentCount =
          mode == Mode.REPLACE_ALLOWING_SHRINK ? 0 : client.openTable(table.name()).countRows();
      if (mode == Mode.REPLACE || (mode == Mode.MERGE && presentCount == 0)) {
        throw createShrinkError(presentCount, "has none");
      }
    } else if (mode == Mode.REPLACE || check != null) {
      LookupTableReader present = client.openTable(table.name());
      long presentCount = present.countRows();
      present.readRows(
          rows -> {
            int[] loadedIndexes = keys.findKeys(rows);
            for (int rowIndex = 0; rowIndex < loadedIndexes.length; rowIndex++) {
              if (loadedIndexes[rowIndex] < 0 && mode == Mode.REPLACE) {
                throw createShrinkError(presentCount, "lacks the key " + formatKey(rows, rowIndex));
              } else if (loadedIndexes[rowIndex] >= 0 && check != null) {
                check.checkChange(rows, rowIndex, loadedIndexes[rowIndex]);
              }
            }
          });
      if (check != null) {
        check.checkAdditions(keys);
      }
    }
  }

  private MalformedDataException createShrinkError(long presentCount, String problem) {
    return new MalformedDataException(
        "nothing was changed, because lookup table \"%s\" has %d rows and the load %s; use --merge to add or change rows, or --allow-shrink to delete those that it lacks"
            .formatted(table.name(), presentCount, problem));
  }

  private String formatKey(Columns rows, int rowIndex) {
    return IntStream.range(0, table.keyFields().size())
        .mapToObj(
            fieldIndex ->
                table.keyFields().get(fieldIndex).name()
                    + "="
                    + FieldValues.formatCell(rows, fieldIndex, rowIndex))
        .collect(Collectors.joining(", "));
  }

  /** Replaces {@code rows} by the next chunk, and returns whether the input has ended. */
  private static boolean readChunk(RowReader reader, Columns rows) throws IOException {
    rows.clear();
    long byteCount = 0;
    while (byteCount < TARGET_CHUNK_BYTES) {
      int firstRow = rows.getRowCount();
      reader.readRows(rows, ROWS_PER_READ);
      if (rows.getRowCount() == firstRow) {
        return true;
      }
      for (int fieldIndex = 0; fieldIndex < rows.getSchema().getFieldCount(); fieldIndex++) {
        boolean isString = rows.getSchema().getField(fieldIndex).type() == FieldType.STRING;
        for (int rowIndex = firstRow; rowIndex < rows.getRowCount(); rowIndex++) {
          byteCount += isString ? 2 + rows.getUtf8(fieldIndex, rowIndex).length() : Long.BYTES;
        }
      }
    }
    return false;
  }
}
