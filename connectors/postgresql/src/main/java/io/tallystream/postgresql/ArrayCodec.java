package io.tallystream.postgresql;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.PackedRows;
import java.nio.ByteBuffer;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.postgresql.core.Oid;

/**
 * Converts between a field of {@link Columns} and PostgreSQL's binary form of a one-dimensional
 * array: dimension count, flags, element type, length and lower bound, then each element after its
 * length. Unlike {@link java.sql.Array}, it makes no object per element.
 */
final class ArrayCodec {
  /** The size of a {@code bigint} element in the binary form. */
  static final int ELEMENT_BYTES = Integer.BYTES + Long.BYTES;

  private static final int LENGTH_OFFSET = 3 * Integer.BYTES;
  private static final int HEADER_BYTES = 5 * Integer.BYTES;

  private ArrayCodec() {}

  /**
   * Returns the select list that {@link #readRows} expects, with {@code slice} after each array.
   */
  static String formatSelectList(Schema schema, String slice) {
    return SqlFields.joinFields(
        schema.getFieldCount(), index -> "array_send(f" + index + slice + ")");
  }

  /**
   * Returns the rows of the one table row that the {@code FROM} clause selects, if there is one.
   */
  static PackedRows queryChunk(
      Session session, Schema schema, String fromClause, Object... parameters) throws SQLException {
    List<PackedRows> chunks =
        session.queryRows(
            row -> PackedRows.encodeRows(readRows(row, new Columns(schema, 0))),
            "SELECT " + formatSelectList(schema, "") + " FROM " + fromClause,
            parameters);
    return chunks.isEmpty() ? PackedRows.EMPTY : chunks.get(0);
  }

  /** Returns about how much space the rows take in a table, before compression. */
  static long estimateStoredBytes(Columns rows) {
    long byteCount = 0;
    for (int fieldIndex = 0; fieldIndex < rows.getSchema().getFieldCount(); fieldIndex++) {
      byteCount +=
          getEncodedBytes(rows, fieldIndex)
              - (isString(rows, fieldIndex) ? 0 : (long) Integer.BYTES * rows.getRowCount());
    }
    return rows.getRowCount() == 0 ? 0 : byteCount;
  }

  static int getEncodedBytes(Columns rows, int fieldIndex) {
    if (!isString(rows, fieldIndex)) {
      return Math.addExact(HEADER_BYTES, Math.multiplyExact(ELEMENT_BYTES, rows.getRowCount()));
    }
    int byteCount = HEADER_BYTES;
    for (int row = 0; row < rows.getRowCount(); row++) {
      byteCount = Math.addExact(byteCount, Integer.BYTES + rows.getUtf8(fieldIndex, row).length());
    }
    return byteCount;
  }

  static void writeArray(Columns rows, int fieldIndex, ByteBuffer output) {
    boolean string = isString(rows, fieldIndex);
    output
        .putInt(1)
        .putInt(0)
        .putInt(string ? Oid.BYTEA : Oid.INT8)
        .putInt(rows.getRowCount())
        .putInt(1);
    long[] column = rows.getColumn(fieldIndex);
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (string) {
        ByteSlice text = rows.getUtf8(fieldIndex, row);
        output.putInt(text.length()).put(text.array(), text.offset(), text.length());
      } else {
        output.putInt(Long.BYTES).putLong(column[row]);
      }
    }
  }

  /**
   * Replaces the rows of {@code target} with those of the non-empty arrays in the leading columns.
   */
  static Columns readRows(ResultSet source, Columns target) throws SQLException {
    target.clear();
    for (int fieldIndex = 0; fieldIndex < target.getSchema().getFieldCount(); fieldIndex++) {
      ByteBuffer input = ByteBuffer.wrap(source.getBytes(fieldIndex + 1));
      if (fieldIndex == 0) {
        target.addRows(input.getInt(LENGTH_OFFSET));
      }
      input.position(HEADER_BYTES);
      boolean string = isString(target, fieldIndex);
      long[] column = target.getColumn(fieldIndex);
      for (int row = 0; row < target.getRowCount(); row++) {
        int length = input.getInt();
        if (string) {
          target.setUtf8(fieldIndex, row, new ByteSlice(input.array(), input.position(), length));
          input.position(input.position() + length);
        } else {
          column[row] = input.getLong();
        }
      }
    }
    return target;
  }

  private static boolean isString(Columns rows, int fieldIndex) {
    return rows.getSchema().getField(fieldIndex).type() == FieldType.STRING;
  }
}
