package io.tallystream.ledger.store;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.PackedRows;
import java.util.ArrayList;
import java.util.List;

/** Selects the rows with at least {@code value} in a key field that is not a string. */
public record KeyMinimum(int fieldIndex, long value) {
  public static final KeyMinimum NONE = new KeyMinimum(0, Long.MIN_VALUE);

  public List<PackedRows> selectRows(Schema schema, List<PackedRows> chunks) {
    if (equals(NONE)) {
      return chunks;
    }
    List<PackedRows> selected = new ArrayList<>();
    Columns rows = new Columns(schema, 0);
    Columns matches = new Columns(schema, 0);
    for (PackedRows chunk : chunks) {
      chunk.decodeInto(rows);
      matches.clear();
      for (int row = 0; row < rows.getRowCount(); row++) {
        if (rows.getLong(fieldIndex, row) >= value) {
          matches.appendRow(rows, row);
        }
      }
      selected.add(PackedRows.encodeRows(matches));
    }
    return selected;
  }
}
