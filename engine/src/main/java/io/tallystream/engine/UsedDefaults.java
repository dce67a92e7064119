package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.LookupTable;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.table.RowHashTable;
import java.util.BitSet;
import java.util.List;

/** The keys of a partition's state that were computed with a lookup table's defaults. */
final class UsedDefaults {
  private static final int PAGE_ROW_COUNT = 1024;

  private final RowHashTable state;
  private final LookupTable definition;
  private final BitSet defaultedRows;

  /** Finds the rows of {@code state} whose key {@code table} lacks. */
  UsedDefaults(RowHashTable state, LookupTable definition, RowHashTable table) {
    this.state = state;
    this.definition = definition;
    defaultedRows = findAbsentRows(table);
  }

  /** Returns a row of defaults for each of those keys that {@code loadedTable} has. */
  List<EncodedRows> encodeRestoredRows(RowHashTable loadedTable) {
    BitSet addedRows = findAbsentRows(loadedTable);
    addedRows.flip(0, state.getRowCount());
    addedRows.and(defaultedRows);
    return JoinedRows.encodeRows(
        state,
        addedRows,
        definition,
        new RowHashTable(definition.getSchema(), definition.keyFields().size()));
  }

  private BitSet findAbsentRows(RowHashTable table) {
    BitSet absentRows = new BitSet();
    Columns keys = new Columns(new Schema(definition.keyFields()), PAGE_ROW_COUNT);
    int[] matches = new int[PAGE_ROW_COUNT];
    for (int firstRow = 0; firstRow < state.getRowCount(); firstRow += PAGE_ROW_COUNT) {
      keys.clear();
      state
          .getRows()
          .exportRows(firstRow, Math.min(PAGE_ROW_COUNT, state.getRowCount() - firstRow), keys);
      table.findRows(keys, matches);
      for (int index = 0; index < keys.getRowCount(); index++) {
        absentRows.set(firstRow + index, matches[index] == RowHashTable.ABSENT);
      }
    }
    return absentRows;
  }
}
