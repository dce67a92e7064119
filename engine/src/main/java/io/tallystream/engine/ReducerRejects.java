package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.engine.operator.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** The records that a reducer rejected in one batch, in the order of their ranges, and why. */
final class ReducerRejects {
  /** A fetched record, decoded and in the encoded output. */
  private static final int HEAP_BYTES_PER_RECORD = 100;

  /** A reason is a string here, and is in the dictionary, the output and a message. */
  private static final int HEAP_BYTES_PER_REASON_CHARACTER = 4;

  private final List<String> reasons = new ArrayList<>();
  private final Map<String, String> distinctReasons = new HashMap<>();
  private int[] rangeIndexes = new int[0];
  private int[] recordIndexes = new int[0];

  void addRecord(int rangeIndex, int recordIndex, String reason) {
    int index = reasons.size();
    rangeIndexes = RowBatch.ensureLength(rangeIndexes, index + 1);
    recordIndexes = RowBatch.ensureLength(recordIndexes, index + 1);
    rangeIndexes[index] = rangeIndex;
    recordIndexes[index] = recordIndex;
    reasons.add(distinctReasons.computeIfAbsent(reason, text -> text));
  }

  boolean isEmpty() {
    return reasons.isEmpty();
  }

  /** Returns roughly the heap that these rejects take while their output is built. */
  long estimateHeapBytes() {
    return (long) HEAP_BYTES_PER_RECORD * reasons.size()
        + HEAP_BYTES_PER_REASON_CHARACTER
            * distinctReasons.keySet().stream().mapToLong(String::length).sum();
  }

  SortedMap<Integer, int[]> listRecordIndexes() {
    SortedMap<Integer, int[]> indexesByRange = new TreeMap<>();
    for (int start = 0, end; start < reasons.size(); start = end) {
      end = findRangeEnd(start);
      indexesByRange.put(rangeIndexes[start], Arrays.copyOfRange(recordIndexes, start, end));
    }
    return indexesByRange;
  }

  /** Appends the records, which {@link RecordExtractor} encoded, and their reasons. */
  void appendRejects(Map<Integer, ByteSlice> recordsByRange, RejectBuffer rejects) {
    for (int start = 0, end; start < reasons.size(); start = end) {
      end = findRangeEnd(start);
      int rangeIndex = rangeIndexes[start];
      ByteSlice encoded =
          Objects.requireNonNull(
              recordsByRange.get(rangeIndex), () -> "no records of range=" + rangeIndex);
      rejects.addRecords(encoded, reasons.subList(start, end));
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
