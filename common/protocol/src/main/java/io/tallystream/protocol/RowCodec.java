package io.tallystream.protocol;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.protocol.proto.EncodedRows;
import java.util.function.Consumer;

/** Converts between {@link Columns} and {@link EncodedRows}. */
public final class RowCodec {
  private RowCodec() {}

  public static EncodedRows encodeRows(Columns rows) {
    return encodeRows(
        rows, output -> rows.writeRows(0, rows.getRowCount(), /* compact= */ true, output));
  }

  /** Encodes {@code rows} by {@code writeRows}, in one of the layouts of {@link Columns}. */
  public static EncodedRows encodeRows(Columns rows, Consumer<ByteWriter> writeRows) {
    int rowCount = rows.getRowCount();
    if (rowCount == 0) {
      return EncodedRows.getDefaultInstance();
    }
    ByteWriter output = new ByteWriter(rows.getSchema().getFieldCount() * (4 * rowCount + 20));
    writeRows.accept(output);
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

  /** Appends the rows at the first {@code count} of the ascending {@code rowIndexes}. */
  public static void appendSelectedRows(
      EncodedRows encoded, int[] rowIndexes, int count, Columns target) {
    target.readSelectedRows(
        new ByteReader(ByteStrings.toSlice(encoded.getColumns())),
        encoded.getRowCount(),
        rowIndexes,
        count);
  }
}
