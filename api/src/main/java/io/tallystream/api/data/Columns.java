package io.tallystream.api.data;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A growable table with one primitive array per field. Not thread-safe.
 *
 * <p>A string cell holds {@code offset << 32 | length} into the table's UTF-8 heap. Encoded, each
 * field is one {@link BitPacking} column; a string field packs its lengths and appends its bytes.
 * With adjacent repetitions, it is instead a marker, a column of 0 for a repetition and otherwise
 * the length plus 1, and the bytes of the cells that are no repetition.
 */
public final class Columns {
  /** Follows the other markers that take the place of a column's width. */
  private static final int REPEATED_STRINGS_MARKER = LengthClasses.MARKER + 1;

  private final Schema schema;
  private final boolean[] stringFields;
  private final long[][] values;
  private final ByteWriter stringHeap = new ByteWriter(0);
  private int capacity;
  private int rowCount;

  public Columns(Schema schema, int initialCapacity) {
    this.schema = schema;
    capacity = initialCapacity;
    values = new long[schema.getFieldCount()][initialCapacity];
    stringFields = new boolean[values.length];
    for (int fieldIndex = 0; fieldIndex < values.length; fieldIndex++) {
      stringFields[fieldIndex] = schema.getField(fieldIndex).type() == FieldType.STRING;
    }
  }

  public Schema getSchema() {
    return schema;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the size of the text that was stored since the table was last cleared. */
  public int getStringByteCount() {
    return stringHeap.getLength();
  }

  public void clear() {
    rowCount = 0;
    stringHeap.clear();
  }

  /** Appends {@code count} rows, whose cells the caller must set, and returns the first index. */
  public int addRows(int count) {
    int firstRow = rowCount;
    rowCount = Math.addExact(rowCount, count);
    if (rowCount > capacity) {
      capacity = Math.max(rowCount, capacity * 2);
      for (int fieldIndex = 0; fieldIndex < values.length; fieldIndex++) {
        values[fieldIndex] = Arrays.copyOf(values[fieldIndex], capacity);
      }
    }
    return firstRow;
  }

  /** Keeps the first {@code count} rows. */
  public void truncateRows(int count) {
    rowCount = Math.min(rowCount, count);
  }

  /** Returns a field's backing array, which is valid until rows are added. */
  public long[] getColumn(int fieldIndex) {
    return values[fieldIndex];
  }

  public long getLong(int fieldIndex, int rowIndex) {
    return values[fieldIndex][rowIndex];
  }

  public void setLong(int fieldIndex, int rowIndex, long value) {
    values[fieldIndex][rowIndex] = value;
  }

  public ByteSlice getUtf8(int fieldIndex, int rowIndex) {
    long cell = values[fieldIndex][rowIndex];
    return stringHeap.asSlice((int) (cell >>> 32), (int) cell);
  }

  public void setUtf8(int fieldIndex, int rowIndex, ByteSlice text) {
    values[fieldIndex][rowIndex] = (long) stringHeap.getLength() << 32 | text.length();
    stringHeap.writeBytes(text);
  }

  public String getString(int fieldIndex, int rowIndex) {
    ByteSlice text = getUtf8(fieldIndex, rowIndex);
    return new String(text.array(), text.offset(), text.length(), StandardCharsets.UTF_8);
  }

  /** Throws {@link MalformedDataException} if UTF-8 cannot encode {@code text}. */
  public void setString(int fieldIndex, int rowIndex, String text) {
    setUtf8(fieldIndex, rowIndex, Utf8.encodeText(text));
  }

  /** Copies one cell of {@code source} into a field of the same type. */
  public void copyCell(
      int fieldIndex, int rowIndex, Columns source, int sourceField, int sourceRow) {
    if (stringFields[fieldIndex]) {
      setUtf8(fieldIndex, rowIndex, source.getUtf8(sourceField, sourceRow));
    } else {
      values[fieldIndex][rowIndex] = source.values[sourceField][sourceRow];
    }
  }

  /** Appends one row of {@code source}, which has the same field types. */
  public void appendRow(Columns source, int sourceRow) {
    int rowIndex = addRows(1);
    for (int fieldIndex = 0; fieldIndex < values.length; fieldIndex++) {
      copyCell(fieldIndex, rowIndex, source, fieldIndex, sourceRow);
    }
  }

  /** Encodes {@code count} rows from {@code firstRow}. The caller stores the row count. */
  public void writeRows(int firstRow, int count, ByteWriter output) {
    writeRows(firstRow, count, false, output);
  }

  /**
   * As {@link #writeRows(int, int, ByteWriter)}; with {@code compact}, columns of skewed numbers
   * take less space, in a layout that only this class reads.
   */
  public void writeRows(int firstRow, int count, boolean compact, ByteWriter output) {
    for (int fieldIndex = 0; fieldIndex < values.length; fieldIndex++) {
      writeField(fieldIndex, firstRow, count, compact, output);
    }
  }

  /**
   * Encodes all rows compactly, and stores equal values of the last field, a string, once. Only
   * {@link #readRows} reads the result.
   */
  public void writeRowsWithRepetitions(ByteWriter output) {
    writeLeadingFields(output);
    StringDictionary.writeColumn(this, values.length - 1, output);
  }

  /**
   * As {@link #writeRowsWithRepetitions}, in the layout that output hashes of plan version 2 cover.
   */
  public void writeRowsWithAdjacentRepetitions(ByteWriter output) {
    writeLeadingFields(output);
    int lastField = values.length - 1;
    long[] cells = values[lastField];
    long[] codes = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      codes[row] = row > 0 && repeatsPreviousString(cells, row) ? 0 : (int) cells[row] + 1L;
    }
    output.writeByte(REPEATED_STRINGS_MARKER);
    BitPacking.writeColumn(codes, 0, rowCount, true, output);
    for (int row = 0; row < rowCount; row++) {
      if (codes[row] > 0) {
        output.writeBytes(getUtf8(lastField, row));
      }
    }
  }

  /** Returns whether {@code count} encoded rows have no compact column. */
  public static boolean isPlainLayout(Schema schema, ByteReader input, int count) {
    for (Field field : schema.fields()) {
      if (field.added()
          || AddedColumns.hasMarker(input)
          || input.peekByte() == LengthClasses.MARKER
          || input.peekByte() == REPEATED_STRINGS_MARKER
          || input.peekByte() == StringDictionary.MARKER) {
        return false;
      }
      if (field.type() == FieldType.STRING) {
        long[] lengths = new long[count];
        BitPacking.readColumn(input, lengths, 0, count);
        input.skip(Arrays.stream(lengths).sum());
      } else {
        BitPacking.skipColumn(input, count);
      }
    }
    return true;
  }

  /** Decodes and appends {@code count} rows. The caller bounds {@code count}. */
  public void readRows(ByteReader input, int count) {
    readRows(input, count, schema);
  }

  /** As {@link #readRows(ByteReader, int)}, with the added fields of {@code storedSchema}. */
  public void readRows(ByteReader input, int count, Schema storedSchema) {
    int firstRow = addRows(count);
    for (int fieldIndex = 0; fieldIndex < values.length; fieldIndex++) {
      if (!AddedColumns.seekColumn(storedSchema.getField(fieldIndex), input, count)) {
        Arrays.fill(values[fieldIndex], firstRow, rowCount, 0);
        continue;
      }
      if (stringFields[fieldIndex] && input.peekByte() == REPEATED_STRINGS_MARKER) {
        readRepeatedStrings(fieldIndex, firstRow, input);
        continue;
      }
      if (stringFields[fieldIndex] && input.peekByte() == StringDictionary.MARKER) {
        StringDictionary.readColumn(input, this, fieldIndex, firstRow);
        continue;
      }
      long[] column = values[fieldIndex];
      BitPacking.readColumn(input, column, firstRow, count);
      if (stringFields[fieldIndex]) {
        int start = input.skip(0);
        long heapShift = (long) stringHeap.getLength() - start;
        for (int rowIndex = firstRow; rowIndex < rowCount; rowIndex++) {
          column[rowIndex] |= (input.skip(column[rowIndex]) + heapShift) << 32;
        }
        stringHeap.writeBytes(input.getArray(), start, input.skip(0) - start);
      }
    }
  }

  /**
   * Appends some of {@code count} encoded rows, without decoding the others: those at the first
   * {@code selectedCount} of {@code rowIndexes}, which are ascending and below {@code count}.
   */
  public void readSelectedRows(ByteReader input, int count, int[] rowIndexes, int selectedCount) {
    int firstRow = addRows(selectedCount);
    for (int fieldIndex = 0; fieldIndex < values.length; fieldIndex++) {
      if (!AddedColumns.seekColumn(schema.getField(fieldIndex), input, count)) {
        Arrays.fill(values[fieldIndex], firstRow, rowCount, 0);
        continue;
      }
      if (!stringFields[fieldIndex]) {
        BitPacking.readSelectedValues(
            input, count, rowIndexes, selectedCount, values[fieldIndex], firstRow);
        continue;
      }
      long[] lengths = new long[count];
      BitPacking.readColumn(input, lengths, 0, count);
      for (int rowIndex = 0, index = 0; rowIndex < count; rowIndex++) {
        int start = input.skip(lengths[rowIndex]);
        if (index < selectedCount && rowIndexes[index] == rowIndex) {
          ByteSlice text = new ByteSlice(input.getArray(), start, (int) lengths[rowIndex]);
          setUtf8(fieldIndex, firstRow + index++, text);
        }
      }
    }
  }

  private void writeLeadingFields(ByteWriter output) {
    for (int fieldIndex = 0; fieldIndex < values.length - 1; fieldIndex++) {
      writeField(fieldIndex, 0, rowCount, true, output);
    }
  }

  private void writeField(
      int fieldIndex, int firstRow, int count, boolean compact, ByteWriter output) {
    if (schema.getField(fieldIndex).added()) {
      AddedColumns.writeMarker(schema.getField(fieldIndex), output);
    }
    if (stringFields[fieldIndex]) {
      writeStrings(fieldIndex, firstRow, count, output);
    } else {
      BitPacking.writeColumn(values[fieldIndex], firstRow, count, compact, output);
    }
  }

  private boolean repeatsPreviousString(long[] cells, int row) {
    byte[] heap = stringHeap.asSlice().array();
    int start = (int) (cells[row] >>> 32);
    int previousStart = (int) (cells[row - 1] >>> 32);
    return cells[row] == cells[row - 1]
        || Arrays.equals(
            heap,
            start,
            start + (int) cells[row],
            heap,
            previousStart,
            previousStart + (int) cells[row - 1]);
  }

  private void readRepeatedStrings(int fieldIndex, int firstRow, ByteReader input) {
    long[] cells = values[fieldIndex];
    input.skip(1);
    BitPacking.readColumn(input, cells, firstRow, rowCount - firstRow);
    for (int row = firstRow; row < rowCount; row++) {
      if (cells[row] != 0) {
        int start = input.skip(cells[row] - 1);
        setUtf8(fieldIndex, row, new ByteSlice(input.getArray(), start, (int) cells[row] - 1));
      } else if (row > firstRow) {
        cells[row] = cells[row - 1];
      } else {
        throw new MalformedDataException("the first string of a column is a repetition");
      }
    }
  }

  private void writeStrings(int fieldIndex, int firstRow, int count, ByteWriter output) {
    long[] lengths = new long[count];
    for (int index = 0; index < count; index++) {
      lengths[index] = (int) values[fieldIndex][firstRow + index];
    }
    BitPacking.writeColumn(lengths, 0, count, output);
    for (int index = 0; index < count; index++) {
      output.writeBytes(getUtf8(fieldIndex, firstRow + index));
    }
  }
}
