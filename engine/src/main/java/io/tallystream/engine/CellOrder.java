package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import java.util.Arrays;

/** Orders two cells of one type: strings by their bytes, and all others by their numbers. */
final class CellOrder {
  private CellOrder() {}

  static int compareCells(
      Columns left, int leftField, int leftRow, Columns right, int rightField, int rightRow) {
    if (left.getSchema().getField(leftField).type() != FieldType.STRING) {
      return Long.compare(left.getLong(leftField, leftRow), right.getLong(rightField, rightRow));
    }
    ByteSlice first = left.getUtf8(leftField, leftRow);
    ByteSlice second = right.getUtf8(rightField, rightRow);
    return Arrays.compareUnsigned(
        first.array(),
        first.offset(),
        first.offset() + first.length(),
        second.array(),
        second.offset(),
        second.offset() + second.length());
  }
}
