package io.tallystream.engine;

import io.tallystream.engine.operator.RowBatch;
import java.util.Arrays;
import java.util.BitSet;

/**
 * What has changed in a partition since its last checkpoint image. An increment can describe new
 * values and appended rows; any other change requires a full image.
 */
final class ImageChanges {
  /** One bit per row. {@link BitSet#set} took 13 ns per row, since it serializes cache misses. */
  private long[] changedBits = new long[0];

  private boolean incrementPossible;
  private int imageRowCount;
  private long imageOutputHash;

  boolean isIncrementPossible() {
    return incrementPossible;
  }

  int getImageRowCount() {
    return imageRowCount;
  }

  long getImageOutputHash() {
    return imageOutputHash;
  }

  /** Returns the changed rows below {@link #getImageRowCount}. */
  BitSet getChangedRows() {
    BitSet changedRows = BitSet.valueOf(changedBits);
    changedRows.clear(imageRowCount, Integer.MAX_VALUE);
    return changedRows;
  }

  /** Marks {@code rows}, whose indexes are below {@code rowLimit}. */
  void markRows(RowSet rows, int rowLimit) {
    if (incrementPossible) {
      changedBits = RowBatch.ensureLength(changedBits, (rowLimit >>> 6) + 1);
      long[] bits = changedBits;
      int[] members = rows.getMembers();
      for (int index = rows.getSize() - 1; index >= 0; index--) {
        bits[members[index] >>> 6] |= 1L << members[index];
      }
    }
  }

  void requireFullImage() {
    incrementPossible = false;
  }

  /** Starts to track the changes after an image of {@code state}. */
  void recordImage(StateTables state) {
    Arrays.fill(changedBits, 0);
    incrementPossible = true;
    imageRowCount = state.table.getRowCount();
    imageOutputHash = state.outputHash;
  }
}
