package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.LookupTable;
import io.tallystream.engine.operator.LookupDefaults;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.table.RowHashTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The rows of a lookup table that keys of a partition's state join. */
final class JoinedRows {
  private static final int PAGE_ROW_COUNT = 1024;

  private JoinedRows() {}

  /** Returns a row of {@code table}, or else of defaults, for each of {@code stateRows}. */
  static List<EncodedRows> encodeRows(
      RowHashTable state, BitSet stateRows, LookupTable definition, RowHashTable table) {
    int[] rowIndexes = stateRows.stream().toArray();
    List<EncodedRows> pages = new ArrayList<>();
    for (int start = 0; start < rowIndexes.length; start += PAGE_ROW_COUNT) {
      int[] page =
          Arrays.copyOfRange(
              rowIndexes, start, Math.min(rowIndexes.length, start + PAGE_ROW_COUNT));
      Columns keys = new Columns(new Schema(definition.keyFields()), page.length);
      state.getRows().gatherRows(page, page.length, keys);
      pages.add(encodePage(keys, definition, table));
    }
    return pages;
  }

  private static EncodedRows encodePage(Columns keys, LookupTable definition, RowHashTable table) {
    int keyFieldCount = definition.keyFields().size();
    int[] matches = new int[keys.getRowCount()];
    table.findRows(keys, matches);
    Columns defaults = LookupDefaults.createRow(definition);
    Columns rows = new Columns(definition.getSchema(), matches.length);
    for (int rowIndex = 0; rowIndex < matches.length; rowIndex++) {
      if (matches[rowIndex] != RowHashTable.ABSENT) {
        table.getRows().exportRows(matches[rowIndex], 1, rows);
        continue;
      }
      rows.addRows(1);
      for (int fieldIndex = 0; fieldIndex < rows.getSchema().getFieldCount(); fieldIndex++) {
        if (fieldIndex < keyFieldCount) {
          rows.copyCell(fieldIndex, rowIndex, keys, fieldIndex, rowIndex);
        } else {
          rows.copyCell(fieldIndex, rowIndex, defaults, fieldIndex - keyFieldCount, 0);
        }
      }
    }
    return LookupRows.encodeRows(rows, keyFieldCount);
  }
}
