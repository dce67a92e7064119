package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.table.RowHashTable;

/**
 * A dense copy of the rows that a batch updates, in the order of the table, which is also that of
 * the changelog. The pass that copies them takes the batch's only cache miss per row: keys are
 * compared and aggregates applied on the copy. The table must have no strings. Not thread-safe.
 */
final class SortedRows {
  private final RowSet members = new RowSet();
  private final Columns copy;
  private int[] sortedRows = new int[0];
  private int[] ranks = new int[0];

  /** {@code copy} has the fields of the table. */
  SortedRows(Columns copy) {
    this.copy = copy;
  }

  /** Returns, for each row of the copy, its index in the table. */
  int[] getSortedRows() {
    return sortedRows;
  }

  /** Returns, for each key, the index of its row in the copy. */
  int[] getRanks() {
    return ranks;
  }

  /** Copies the rows of {@code keys}, and otherwise acts as {@link RowHashTable#findOrAddRows}. */
  void loadRows(RowHashTable table, Columns keys, int[] rowIndexes, BuiltInAggregates builtIns) {
    int keyCount = keys.getRowCount();
    int firstNewRow = table.getRowCount();
    sortedRows = RowBatch.ensureLength(sortedRows, keyCount);
    ranks = RowBatch.ensureLength(ranks, keyCount);
    table.findCandidateRows(keys, rowIndexes);
    int presentCount = copyRows(table, rowIndexes, keyCount);
    boolean hasMismatch = false;
    for (int field = 0; field < table.getKeyFieldCount(); field++) {
      hasMismatch |=
          removeMismatches(keys.getColumn(field), copy.getColumn(field), rowIndexes, keyCount);
    }
    if (presentCount == keyCount && !hasMismatch) {
      return;
    }
    table.resolveAbsentRows(keys, rowIndexes);
    builtIns.initializeRows(table.getRows(), firstNewRow);
    if (hasMismatch) {
      copyRows(table, rowIndexes, keyCount);
    } else {
      appendNewRows(table, firstNewRow, rowIndexes, keyCount);
    }
  }

  /** Returns how many of {@code rowIndexes} are not absent. */
  private int copyRows(RowHashTable table, int[] rowIndexes, int keyCount) {
    int rowCount = members.rankRows(table.getRowCount(), rowIndexes, keyCount, sortedRows, ranks);
    copy.clear();
    table.getRows().gatherRows(sortedRows, rowCount, copy);
    int presentCount = keyCount;
    for (int index = 0; index < keyCount; index++) {
      presentCount += rowIndexes[index] >> 31;
    }
    return presentCount;
  }

  private boolean removeMismatches(long[] expected, long[] actual, int[] rowIndexes, int keyCount) {
    boolean hasMismatch = false;
    for (int index = 0; index < keyCount; index++) {
      if (rowIndexes[index] != RowHashTable.ABSENT && actual[ranks[index]] != expected[index]) {
        rowIndexes[index] = RowHashTable.ABSENT;
        hasMismatch = true;
      }
    }
    return hasMismatch;
  }

  private void appendNewRows(RowHashTable table, int firstNewRow, int[] rowIndexes, int keyCount) {
    int shift = copy.getRowCount() - firstNewRow;
    table.getRows().exportRows(firstNewRow, table.getRowCount() - firstNewRow, copy);
    for (int index = 0; index < keyCount; index++) {
      if (rowIndexes[index] >= firstNewRow) {
        ranks[index] = rowIndexes[index] + shift;
        sortedRows[ranks[index]] = rowIndexes[index];
      }
    }
  }
}
