package io.tallystream.archive.records;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/** Orders rows by one field. Rows with equal values keep their order. */
final class RowSorter {
  private static final int DIGIT_BITS = 11;
  private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

  private RowSorter() {}

  /** Returns the row indexes in ascending order of the field's stored values or UTF-8 bytes. */
  static int[] sortRows(Columns rows, int field) {
    int[] order = IntStream.range(0, rows.getRowCount()).toArray();
    if (rows.getSchema().getField(field).type() != FieldType.STRING) {
      return sortByRadix(Arrays.copyOf(rows.getColumn(field), order.length), order);
    }
    IntArrays.mergeSort(
        order,
        (left, right) -> compareBytes(rows.getUtf8(field, left), rows.getUtf8(field, right)));
    return order;
  }

  private static int compareBytes(ByteSlice left, ByteSlice right) {
    return Arrays.compareUnsigned(
        left.array(),
        left.offset(),
        left.offset() + left.length(),
        right.array(),
        right.offset(),
        right.offset() + right.length());
  }

  private static int[] sortByRadix(long[] unsortedValues, int[] unsortedOrder) {
    LongSummaryStatistics range = Arrays.stream(unsortedValues).summaryStatistics();
    long minimum = range.getMin();
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(range.getMax() - minimum);
    long[][] values = {unsortedValues, new long[unsortedValues.length]};
    int[][] orders = {unsortedOrder, new int[unsortedValues.length]};
    int source = 0;
    for (int shift = 0; shift < bitCount; shift += DIGIT_BITS, source ^= 1) {
      int[] offsets = new int[DIGIT_MASK + 2];
      for (long value : values[source]) {
        offsets[((int) ((value - minimum) >>> shift) & DIGIT_MASK) + 1]++;
      }
      Arrays.parallelPrefix(offsets, Integer::sum);
      for (int index = 0; index < unsortedValues.length; index++) {
        long value = values[source][index];
        int targetIndex = offsets[(int) ((value - minimum) >>> shift) & DIGIT_MASK]++;
        values[source ^ 1][targetIndex] = value;
        orders[source ^ 1][targetIndex] = orders[source][index];
      }
    }
    return orders[source];
  }
}
