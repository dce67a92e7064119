package io.tallystream.api.data;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A layout of a string column with few distinct values: a marker, their count (varint), the length
 * (varint) and bytes of each, and a packed column with the XOR of each row's index among them and
 * the previous row's.
 */
final class StringDictionary {
  static final int MARKER = LengthClasses.MARKER + 2;

  private StringDictionary() {}

  static void writeColumn(Columns rows, int fieldIndex, ByteWriter output) {
    long[] cells = rows.getColumn(fieldIndex);
    long[] indexes = new long[rows.getRowCount()];
    List<ByteSlice> texts = new ArrayList<>();
    Map<ByteBuffer, Integer> indexesByText = new HashMap<>();
    for (int row = 0; row < indexes.length; row++) {
      if (row > 0 && cells[row] == cells[row - 1]) {
        indexes[row] = indexes[row - 1];
        continue;
      }
      ByteSlice text = rows.getUtf8(fieldIndex, row);
      indexes[row] = indexesByText.computeIfAbsent(text.asByteBuffer(), unused -> texts.size());
      if (indexes[row] == texts.size()) {
        texts.add(text);
      }
    }
    for (int row = indexes.length - 1; row > 0; row--) {
      indexes[row] ^= indexes[row - 1];
    }
    output.writeByte(MARKER);
    output.writeVarLong(texts.size());
    for (ByteSlice text : texts) {
      output.writeVarLong(text.length());
      output.writeBytes(text);
    }
    BitPacking.writeColumn(indexes, 0, indexes.length, /* compact= */ true, output);
  }

  /** Decodes the cells of a field from {@code firstRow} to the last of {@code rows}. */
  static void readColumn(ByteReader input, Columns rows, int fieldIndex, int firstRow) {
    input.skip(1);
    int rowCount = rows.getRowCount() - firstRow;
    long[] cells = rows.getColumn(fieldIndex);
    long[] distinctCells = new long[checkBelow("size", input.readVarLong(), rowCount + 1L)];
    for (int index = 0; index < distinctCells.length; index++) {
      rows.setUtf8(
          fieldIndex,
          firstRow,
          input.readSlice(
              checkBelow("string length", input.readVarLong(), input.getRemaining() + 1L)));
      distinctCells[index] = cells[firstRow];
    }
    BitPacking.readColumn(input, cells, firstRow, rowCount);
    for (int row = firstRow, index = 0; row < rows.getRowCount(); row++) {
      index = checkBelow("index", index ^ cells[row], distinctCells.length);
      cells[row] = distinctCells[index];
    }
  }

  private static int checkBelow(String name, long value, long limit) {
    if (Long.compareUnsigned(value, limit) >= 0) {
      throw new MalformedDataException(
          "expected a dictionary's %s=%d to be below %d".formatted(name, value, limit));
    }
    return (int) value;
  }
}
