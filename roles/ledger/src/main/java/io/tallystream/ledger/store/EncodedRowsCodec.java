package io.tallystream.ledger.store;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.EncodedRows;

/** Converts the wire form of rows to and from the sink's form and columns. */
public final class EncodedRowsCodec {
  private EncodedRowsCodec() {}

  public static PackedRows toPacked(EncodedRows rows) {
    return rows.getRowCount() == 0
        ? PackedRows.EMPTY
        : new PackedRows(rows.getRowCount(), ByteStrings.toSlice(rows.getColumns()));
  }

  public static EncodedRows toEncoded(PackedRows rows) {
    return EncodedRows.newBuilder()
        .setRowCount(rows.rowCount())
        .setColumns(ByteStrings.wrapSlice(rows.bytes()))
        .build();
  }

  public static Columns decodeRows(EncodedRows rows, Schema schema) {
    Columns decoded = new Columns(schema, 0);
    toPacked(rows).decodeInto(decoded);
    return decoded;
  }

  /** Appends a row to {@code target}, none of whose fields is a string. */
  public static void appendValues(Columns target, long... values) {
    int rowIndex = target.addRows(1);
    for (int fieldIndex = 0; fieldIndex < values.length; fieldIndex++) {
      target.setLong(fieldIndex, rowIndex, values[fieldIndex]);
    }
  }
}
