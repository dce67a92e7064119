package io.tallystream.engine.operator;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.KeyHash;

/**
 * A 64-bit hash of a table's content that does not depend on the order of its rows: the sum, over
 * the rows, of a mixed polynomial of the cells. That takes one multiplication per cell.
 */
public final class RowDigest {
  private static final int GROUP_SIZE = 256;
  private static final long MULTIPLIER = 0xA0761D6478BD642FL;

  private RowDigest() {}

  public static long computeDigest(Columns rows) {
    return sumRowHashes(rows, 0, /* isOrdered= */ false);
  }

  /**
   * Also covers the index of each row, counted from {@code firstRowIndex}. The sum over consecutive
   * chunks does not depend on their sizes.
   */
  public static long computeOrderedDigest(Columns rows, long firstRowIndex) {
    return sumRowHashes(rows, firstRowIndex, /* isOrdered= */ true);
  }

  private static long sumRowHashes(Columns rows, long firstRowIndex, boolean isOrdered) {
    int rowCount = rows.getRowCount();
    long[] hashes = new long[Math.min(rowCount, GROUP_SIZE)];
    long sum = rowCount;
    for (int start = 0; start < rowCount; start += GROUP_SIZE) {
      int count = Math.min(GROUP_SIZE, rowCount - start);
      for (int index = 0; isOrdered && index < count; index++) {
        hashes[index] = firstRowIndex + start + index;
      }
      for (int fieldIndex = 0; fieldIndex < rows.getSchema().getFieldCount(); fieldIndex++) {
        addColumn(rows, fieldIndex, start, count, hashes);
      }
      for (int index = 0; index < count; index++) {
        sum += KeyHash.combineHash(MULTIPLIER, hashes[index]);
        hashes[index] = 0;
      }
    }
    return sum;
  }

  private static void addColumn(Columns rows, int fieldIndex, int start, int count, long[] hashes) {
    if (rows.getSchema().getField(fieldIndex).type() == FieldType.STRING) {
      for (int index = 0; index < count; index++) {
        hashes[index] =
            KeyHash.combineBytes(hashes[index], rows.getUtf8(fieldIndex, start + index));
      }
    } else {
      long[] column = rows.getColumn(fieldIndex);
      for (int index = 0; index < count; index++) {
        hashes[index] = hashes[index] * MULTIPLIER + column[start + index];
      }
    }
  }
}
