package io.tallystream.protocol;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.protocol.proto.EncodedRows;

/** Converts between {@link Columns} and {@link EncodedRows}. */
public final class RowCodec {
  private RowCodec() {}

  public static EncodedRows encodeRows(Columns rows) {
    int rowCount = rows.getRowCount();
    if (rowCount == 0) {
      return EncodedRows.getDefaultInstance();
    }
    ByteWriter output = new ByteWriter(rows.getSchema().getFieldCount() * (4 * rowCount + 20));
    rows.writeRows(0, rowCount, /* compact= */ true, output);
    return EncodedRows.newBuilder()
        .setRowCount(rowCount)
        .setColumns(ByteStrings.wrapSlice(output.asSlice()))
        .build();
  }

  /** Decodes {@code encoded} and appends its rows. The caller bounds the row count. */
  public static void appendRows(EncodedRows encoded, Columns target) {
    if (encoded.getRowCount() != 0) {
      target.readRows(
          new ByteReader(ByteStrings.toSlice(encoded.getColumns())), encoded.getRowCount());
    }
  }
}
