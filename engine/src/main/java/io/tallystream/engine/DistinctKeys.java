package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.LookupTable;
import io.tallystream.table.RowHashTable;

/** Refuses a key that one load of a lookup table lists twice. */
public final class DistinctKeys {
  private final RowHashTable keys;

  public DistinctKeys(LookupTable table) {
    keys = new RowHashTable(new Schema(table.keyFields()), table.keyFields().size());
  }

  /**
   * Returns, for each of {@code rows}, the index of its key among those added, or {@link
   * RowHashTable#ABSENT}.
   */
  public int[] findKeys(Columns rows) {
    int[] keyIndexes = new int[rows.getRowCount()];
    keys.findRows(rows, keyIndexes);
    return keyIndexes;
  }

  /**
   * Adds the keys of {@code rows}, and returns the index of the first row that repeats one, or -1.
   */
  public int addKeys(Columns rows) {
    int firstNewRow = keys.getRowCount();
    int[] rowIndexes = new int[rows.getRowCount()];
    keys.findOrAddRows(rows, rowIndexes);
    for (int index = 0; index < rowIndexes.length; index++) {
      if (rowIndexes[index] != firstNewRow + index) {
        return index;
      }
    }
    return -1;
  }
}
