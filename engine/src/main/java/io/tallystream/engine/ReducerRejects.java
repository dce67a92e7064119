package io.tallystream.engine;

import java.util.IdentityHashMap;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.engine.operator.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** The records that a reducer rejected in one batch, in the order of their ranges, and why. */
final class ReducerRejects {
  private final List<ByteSlice> reasons = new ArrayList<>();
  private int[] rangeIndexes = new int[0];
  private int[] recordIndexes = new int[0];

  /** Records with one reason should pass the same instance. */
  void addRecord(int rangeIndex, int recordIndex, ByteSlice reason) {
    int index = reasons.size();
    rangeIndexes = RowBatch.ensureLength(rangeIndexes, index + 1);
    recordIndexes = RowBatch.ensureLength(recordIndexes, index + 1);
    rangeIndexes[index] = rangeIndex;
    recordIndexes[index] = recordIndex;
    reasons.add(reason);
  }

  boolean isEmpty() {
    return reasons.isEmpty();
  }

  SortedMap<Integer, int[]> listRecordIndexes() {
    SortedMap<Integer, int[]> indexesByRange = new TreeMap<>();
    for (int start = 0, end; start < reasons.size(); start = end) {
      end = findRangeEnd(start);
      indexesByRange.put(rangeIndexes[start], Arrays.copyOfRange(recordIndexes, start, end));
    }
    return indexesByRange;
  }

  /** Appends the records, which {@link RecordExtractor} encoded, and their reasons to a table. */
  void appendRejects(Map<Integer, ByteSlice> recordsByRange, Columns rejects) {
    Columns records =
        new Columns(RecordExtractor.getRecordSchema(rejects.getSchema()), reasons.size());
    for (int start = 0, end; start < reasons.size(); start = end) {
      end = findRangeEnd(start);
      int rangeIndex = rangeIndexes[start];
      ByteSlice encoded =
          Objects.requireNonNull(
              recordsByRange.get(rangeIndex), () -> "no records of range=" + rangeIndex);
      records.readRows(new ByteReader(encoded), end - start);
    }
    int firstRow = rejects.addRows(reasons.size());
    int reasonField = records.getSchema().getFieldCount();
    for (int field = 0; field < reasonField; field++) {
      RowBatch.copyColumn(records, field, rejects, field, firstRow, reasons.size());
    }
    long[] cells = rejects.getColumn(reasonField);
    IdentityHashMap<ByteSlice, Long> cellsByReason = new IdentityHashMap<>();
    for (int index = 0; index < reasons.size(); index++) {
      Long cell = cellsByReason.get(reasons.get(index));
      if (cell != null) {
        cells[firstRow + index] = cell;
      } else {
        rejects.setUtf8(reasonField, firstRow + index, reasons.get(index));
        cellsByReason.put(reasons.get(index), cells[firstRow + index]);
      }
    }
  }

  private int findRangeEnd(int start) {
    int end = start + 1;
    while (end < reasons.size() && rangeIndexes[end] == rangeIndexes[start]) {
      end++;
    }
    return end;
  }
}
