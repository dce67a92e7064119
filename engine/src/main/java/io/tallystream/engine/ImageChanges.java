package io.tallystream.engine;

import java.util.BitSet;

/**
 * What has changed in a partition since its last checkpoint image. An increment can describe new
 * values and appended rows; any other change requires a full image.
 */
final class ImageChanges {
  private final BitSet changedRows = new BitSet();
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
    changedRows.clear(imageRowCount, Integer.MAX_VALUE);
    return changedRows;
  }

  void markRows(RowSet rows) {
    int[] members = rows.getMembers();
    for (int index = 0; incrementPossible && index < rows.getSize(); index++) {
      changedRows.set(members[index]);
    }
  }

  void requireFullImage() {
    incrementPossible = false;
  }

  /** Starts to track the changes after an image of {@code state}. */
  void recordImage(StateTables state) {
    changedRows.clear();
    incrementPossible = true;
    imageRowCount = state.table.getRowCount();
    imageOutputHash = state.outputHash;
  }
}
