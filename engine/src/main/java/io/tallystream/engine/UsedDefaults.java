package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.LookupTable;
import io.tallystream.engine.operator.LookupDefaults;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.table.RowHashTable;
import java.util.ArrayList;
import java.util.Arrays;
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
    int[] rowIndexes = addedRows.stream().toArray();
    List<EncodedRows> pages = new ArrayList<>();
    for (int start = 0; start < rowIndexes.length; start += PAGE_ROW_COUNT) {
      pages.add(
          encodeDefaults(
              Arrays.copyOfRange(
                  rowIndexes, start, Math.min(rowIndexes.length, start + PAGE_ROW_COUNT))));
    }
    return pages;
  }

  private EncodedRows encodeDefaults(int[] rowIndexes) {
    int keyFieldCount = definition.keyFields().size();
    Columns keys = new Columns(new Schema(definition.keyFields()), rowIndexes.length);
    state.getRows().gatherRows(rowIndexes, rowIndexes.length, keys);
    Columns defaults = LookupDefaults.createRow(definition);
    Columns rows = new Columns(definition.getSchema(), rowIndexes.length);
    rows.addRows(rowIndexes.length);
    for (int rowIndex = 0; rowIndex < rowIndexes.length; rowIndex++) {
      for (int fieldIndex = 0; fieldIndex < rows.getSchema().getFieldCount(); fieldIndex++) {
        if (fieldIndex < keyFieldCount) {
          rows.copyCell(fieldIndex, rowIndex, keys, fieldIndex, rowIndex);
        } else {
          rows.copyCell(fieldIndex, rowIndex, defaults, fieldIndex - keyFieldCount, 0);
        }
      }
    }
    return RowCodec.encodeRows(rows);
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
