package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.job.LookupTable;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.LookupChunk;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Builds the chunks in which a lookup table travels to its partitions. */
public final class LookupChunks {
  private LookupChunks() {}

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
    int rowCount = rows.getRowCount();
    int[] keyFields = IntStream.range(0, table.keyFields().size()).toArray();
    int[] partitions = new int[rowCount];
    KeyHash.computePartitions(
        rows, keyFields, 0, rowCount, partitionCount, new long[rowCount], partitions);
    SortedMap<Integer, Columns> rowsByPartition = new TreeMap<>();
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      rowsByPartition
          .computeIfAbsent(partitions[rowIndex], partition -> new Columns(rows.getSchema(), 0))
          .appendRow(rows, rowIndex);
    }
    LookupChunk.Builder chunk = LookupChunk.newBuilder().setTableName(table.name());
    rowsByPartition.forEach(
        (partition, partitionRows) ->
            chunk.addPartitions(
                LookupChunk.PartitionRows.newBuilder()
                    .setPartition(partition)
                    .setRows(RowCodec.encodeRows(partitionRows))));
    return chunk;
  }
}
