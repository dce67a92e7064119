package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.table.RowHashTable;

/** Encodes the rows of a change of a lookup table. */
final class LookupRows {
  private LookupRows() {}

  /**
   * Drops repeated keys if the rows would take under one bit each: release 0.4.0 refuses such rows,
   * and every release limits their count.
   */
  static EncodedRows encodeRows(Columns rows, int keyFieldCount) {
    EncodedRows encoded = RowCodec.encodeRows(rows);
    if (encoded.getRowCount() <= (long) Byte.SIZE * encoded.getColumns().size()) {
      return encoded;
    }
    RowHashTable table = new RowHashTable(rows.getSchema(), keyFieldCount);
    table.putRows(rows, new int[rows.getRowCount()]);
    Columns distinctRows = new Columns(rows.getSchema(), table.getRowCount());
    table.getRows().exportRows(0, table.getRowCount(), distinctRows);
    return RowCodec.encodeRows(distinctRows);
  }
}
