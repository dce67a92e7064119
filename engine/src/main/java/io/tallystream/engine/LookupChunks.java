package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.job.LookupTable;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.LookupChunk;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Builds the chunks in which a lookup table travels to its partitions. */
public final class LookupChunks {
  private static final int MAX_ROW_COUNT = 1 << 20;

  private LookupChunks() {}

  /**
   * Throws {@link MalformedDataException} unless every row is valid, has its own key and is in that
   * key's partition.
   */
  public static void checkChunk(LookupChunk chunk, LookupTable table, int partitionCount) {
    Columns rows = new Columns(table.getSchema(), 0);
    long rowCount = 0;
    DistinctKeys keys = new DistinctKeys(table);
    for (LookupChunk.PartitionRows part : chunk.getPartitionsList()) {
      rowCount += Integer.toUnsignedLong(part.getRows().getRowCount());
      if (rowCount > MAX_ROW_COUNT) {
        throw new MalformedDataException("a chunk has at most %d rows".formatted(MAX_ROW_COUNT));
      }
      rows.clear();
      RowCodec.appendRows(part.getRows(), rows);
      checkValues(rows);
      if (keys.addKeys(rows) >= 0) {
        throw new MalformedDataException(
            "partition=%d lists a key twice".formatted(part.getPartition()));
      }
      if (IntStream.of(computePartitions(table.keyFields().size(), rows, partitionCount))
          .anyMatch(partition -> partition != part.getPartition())) {
        throw new MalformedDataException(
            "partition=%d has a key of another one".formatted(part.getPartition()));
      }
    }
  }

  /**
   * Returns a chunk of {@code rows}, grouped by partition. The caller sets the load's fields.
   *
   * @param rows in the schema of {@code table}; of two rows with one key, the later one counts
   */
  public static LookupChunk.Builder encodeChunk(
      LookupTable table, Columns rows, int partitionCount) {
    if (!rows.getSchema().equals(table.getSchema())) {
      throw new MalformedDataException(
          "rows do not have the schema of lookup table \"%s\"".formatted(table.name()));
    }
    return groupRows(rows, table.keyFields().size(), partitionCount).setTableName(table.name());
  }

  /** Returns a chunk of {@code rows}, grouped by the partition of their first fields. */
  static LookupChunk.Builder groupRows(Columns rows, int partitionFieldCount, int partitionCount) {
    int rowCount = rows.getRowCount();
    int[] partitions = computePartitions(partitionFieldCount, rows, partitionCount);
    SortedMap<Integer, Columns> rowsByPartition = new TreeMap<>();
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      rowsByPartition
          .computeIfAbsent(partitions[rowIndex], partition -> new Columns(rows.getSchema(), 0))
          .appendRow(rows, rowIndex);
    }
    LookupChunk.Builder chunk = LookupChunk.newBuilder();
    rowsByPartition.forEach(
        (partition, partitionRows) ->
            chunk.addPartitions(
                LookupChunk.PartitionRows.newBuilder()
                    .setPartition(partition)
                    .setRows(RowCodec.encodeRows(partitionRows))));
    return chunk;
  }

  /**
   * Returns the rows of {@code part} that belong to {@code partition} of {@code stage}. A chunk
   * divides the range of key hashes among all of the job's partitions, and a stage divides it among
   * its own.
   */
  static Optional<EncodedRows> selectStageRows(
      LookupChunk.PartitionRows part, LookupTable table, Program stage, int partition) {
    long stagePartition = (long) partition - stage.firstPartition;
    long chunkPartition = part.getPartition();
    if ((chunkPartition + 1) * stage.partitionCount <= stagePartition * stage.jobPartitionCount
        || (stagePartition + 1) * stage.jobPartitionCount
            <= chunkPartition * stage.partitionCount) {
      return Optional.empty();
    }
    RowBatch rows = new RowBatch(table.getSchema());
    RowCodec.appendRows(part.getRows(), rows.getColumns());
    int[] partitions =
        computePartitions(table.keyFields().size(), rows.getColumns(), stage.partitionCount);
    rows.retainRows(rowIndex -> partitions[rowIndex] == stagePartition);
    return Optional.of(RowCodec.encodeRows(rows.getColumns()));
  }

  private static int[] computePartitions(
      int partitionFieldCount, Columns rows, int partitionCount) {
    int rowCount = rows.getRowCount();
    int[] keyFields = IntStream.range(0, partitionFieldCount).toArray();
    int[] partitions = new int[rowCount];
    KeyHash.computePartitions(
        rows, keyFields, 0, rowCount, partitionCount, new long[rowCount], partitions);
    return partitions;
  }

  private static void checkValues(Columns rows) {
    for (int fieldIndex = 0; fieldIndex < rows.getSchema().getFieldCount(); fieldIndex++) {
      Field field = rows.getSchema().getField(fieldIndex);
      for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
        if (!field.accepts(
            field.type() == FieldType.STRING
                ? rows.getUtf8(fieldIndex, rowIndex).length()
                : rows.getLong(fieldIndex, rowIndex))) {
          throw new MalformedDataException(
              "a value of %s is outside its range".formatted(field.name()));
        }
      }
    }
  }
}
