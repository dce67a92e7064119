package io.tallystream.engine;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.PartitionOutput;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A partition's output before the records that its reducer rejected have been fetched.
 *
 * @param rows the output without the parts that {@code summary} holds
 * @param reasonsByRange by range index and record index, why the reducer rejected a record
 */
record PendingOutput(
    PartitionOutput rows,
    BatchSummary summary,
    SortedMap<Integer, SortedMap<Integer, String>> reasonsByRange)
    implements ReduceResult {
  @Override
  public SortedMap<Integer, List<Integer>> getRejectedRecordIndexes() {
    SortedMap<Integer, List<Integer>> recordIndexes = new TreeMap<>();
    reasonsByRange.forEach(
        (rangeIndex, reasons) -> recordIndexes.put(rangeIndex, List.copyOf(reasons.keySet())));
    return recordIndexes;
  }

  @Override
  public PartitionOutput completeOutput(Map<Integer, ByteSlice> recordsByRange) {
    PartitionOutput.Builder output = summary.toBuilder().mergeFrom(rows);
    if (reasonsByRange.isEmpty()) {
      return output.build();
    }
    Columns rejects = new Columns(summary.getRejectSchema(), 0);
    int reasonField = rejects.getSchema().getFieldCount() - 1;
    RowCodec.appendRows(output.getRejects(), rejects);
    reasonsByRange.forEach(
        (rangeIndex, reasons) -> {
          ByteSlice records =
              Objects.requireNonNull(
                  recordsByRange.get(rangeIndex), () -> "no records of range=" + rangeIndex);
          int rowIndex = rejects.getRowCount();
          rejects.readRows(new ByteReader(records), reasons.size());
          for (String reason : reasons.values()) {
            rejects.setString(reasonField, rowIndex++, reason);
          }
        });
    return output.setRejects(RowCodec.encodeRows(rejects)).build();
  }
}
