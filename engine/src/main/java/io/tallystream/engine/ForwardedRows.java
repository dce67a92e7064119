package io.tallystream.engine;

import io.tallystream.api.data.BitPacking;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.engine.operator.RowDigest;
import io.tallystream.protocol.CompletionIds;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Merges the blocks of {@link ForwardBuffer} into the plan order of their records, so that no
 * result depends on the partition count.
 */
final class ForwardedRows {
  private final Columns rows;
  private final int[] shuffleFields;
  private long[] recordKeys = new long[0];
  private final int[] sortedRows;
  private final Map<Long, Long> completionStreamIdsByRecordKey = new HashMap<>();
  private int position;

  ForwardedRows(Program stage, List<ByteSlice> blocks, int rangeCount) {
    rows = new Columns(stage.pipeline.source().getInputSchema(), 0);
    shuffleFields = Program.getFieldIndexes(rows.getSchema(), stage.shuffleSchema.fields());
    int[] blockStarts = new int[blocks.size() + 1];
    for (int index = 0; index < blocks.size(); index++) {
      if (blocks.get(index).length() > 0) {
        readBlock(blocks.get(index), rangeCount);
      }
      blockStarts[index + 1] = rows.getRowCount();
    }
    sortedRows = mergeBlocks(blockStarts, 0, blocks.size());
  }

  long[] getRecordKeys() {
    return Arrays.copyOf(recordKeys, rows.getRowCount());
  }

  boolean hasCompletions() {
    return !completionStreamIdsByRecordKey.isEmpty();
  }

  /** Returns 0 unless the record is a completion. */
  long getCompletionStreamId(long recordKey) {
    return hasCompletions() ? completionStreamIdsByRecordKey.getOrDefault(recordKey, 0L) : 0;
  }

  /** Returns the digest of a record's rows, as the stream id of its completion holds it. */
  int computeDigest(long recordKey) {
    int start = 0;
    for (int end = sortedRows.length; start < end; ) {
      int middle = (start + end) >>> 1;
      if (recordKeys[sortedRows[middle]] < recordKey) {
        start = middle + 1;
      } else {
        end = middle;
      }
    }
    Columns selected = new Columns(rows.getSchema(), 1);
    while (start < sortedRows.length && recordKeys[sortedRows[start]] == recordKey) {
      selected.appendRow(rows, sortedRows[start++]);
    }
    return CompletionIds.getArgument(RowDigest.computeOrderedDigest(selected, 0));
  }

  boolean hasRows() {
    return position < sortedRows.length;
  }

  /**
   * Appends the next {@code minCount} rows and the rest of the last one's record to {@code target},
   * in the shuffle schema, and returns their record keys.
   */
  long[] readRows(Columns target, int minCount) {
    int start = position;
    position = Math.min(sortedRows.length, start + minCount);
    while (hasRows() && recordKeys[sortedRows[position]] == recordKeys[sortedRows[position - 1]]) {
      position++;
    }
    int[] selected = Arrays.copyOfRange(sortedRows, start, position);
    gatherRows(rows, shuffleFields, selected, target);
    long[] keys = new long[selected.length];
    Arrays.setAll(keys, index -> recordKeys[selected[index]]);
    return keys;
  }

  /** Appends the {@code fields} of the rows at {@code rowIndexes} to {@code target}. */
  static void gatherRows(Columns source, int[] fields, int[] rowIndexes, Columns target) {
    int firstRow = target.addRows(rowIndexes.length);
    for (int field = 0; field < fields.length; field++) {
      long[] sourceCells = source.getColumn(fields[field]);
      long[] targetCells = target.getColumn(field);
      if (target.getSchema().getField(field).type() == FieldType.STRING) {
        for (int index = 0; index < rowIndexes.length; index++) {
          target.copyCell(field, firstRow + index, source, fields[field], rowIndexes[index]);
        }
      } else {
        for (int index = 0; index < rowIndexes.length; index++) {
          targetCells[firstRow + index] = sourceCells[rowIndexes[index]];
        }
      }
    }
  }

  private void readBlock(ByteSlice block, int rangeCount) {
    ByteReader reader = new ByteReader(block);
    long maxCount = Math.max(ReduceTask.MAX_EQUAL_ROW_COUNT, 8L * block.length());
    int count = reader.readCount((int) Math.min(Integer.MAX_VALUE, maxCount));
    if (count == 0) {
      throw new MalformedDataException("a forwarded block has bytes, but rowCount=0");
    }
    int firstRow = rows.getRowCount();
    rows.readRows(reader, count);
    long[] rangeIndexes = new long[count];
    recordKeys = RowBatch.ensureLength(recordKeys, rows.getRowCount());
    BitPacking.readColumn(reader, rangeIndexes, 0, count);
    BitPacking.readColumn(reader, recordKeys, firstRow, count);
    for (int index = 0; index < count; index++) {
      long recordIndex = recordKeys[firstRow + index];
      if (rangeIndexes[index] < 0
          || rangeIndexes[index] >= rangeCount
          || recordIndex < 0
          || recordIndex > Integer.MAX_VALUE) {
        throw new MalformedDataException(
            "a forwarded row has rangeIndex=%d and recordIndex=%d, with rangeCount=%d"
                .formatted(rangeIndexes[index], recordIndex, rangeCount));
      }
      recordKeys[firstRow + index] |= rangeIndexes[index] << 32;
    }
    if (reader.getRemaining() > 0) {
      long[] streamIds = new long[count];
      BitPacking.readColumn(reader, streamIds, 0, count);
      for (int index = 0; index < count; index++) {
        if (streamIds[index] != 0) {
          completionStreamIdsByRecordKey.put(recordKeys[firstRow + index], streamIds[index]);
        }
      }
    }
  }

  /** Returns the rows of the blocks from {@code start} to {@code end}, each of which is sorted. */
  private int[] mergeBlocks(int[] blockStarts, int start, int end) {
    if (end - start <= 1) {
      return IntStream.range(blockStarts[start], blockStarts[end]).toArray();
    }
    int[] left = mergeBlocks(blockStarts, start, (start + end) >>> 1);
    int[] right = mergeBlocks(blockStarts, (start + end) >>> 1, end);
    int[] merged = new int[left.length + right.length];
    int leftIndex = 0;
    int rightIndex = 0;
    while (leftIndex < left.length && rightIndex < right.length) {
      int leftRow = left[leftIndex];
      int rightRow = right[rightIndex];
      // The sign bit selects the row, because a branch would often be mispredicted.
      int takesRight = (int) ((recordKeys[rightRow] - recordKeys[leftRow]) >>> 63);
      merged[leftIndex + rightIndex] = leftRow + takesRight * (rightRow - leftRow);
      leftIndex += 1 - takesRight;
      rightIndex += takesRight;
    }
    System.arraycopy(left, leftIndex, merged, leftIndex + rightIndex, left.length - leftIndex);
    System.arraycopy(
        right, rightIndex, merged, left.length + rightIndex, right.length - rightIndex);
    return merged;
  }
}
