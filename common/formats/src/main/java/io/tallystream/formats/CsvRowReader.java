package io.tallystream.formats;

import static io.tallystream.formats.FieldNames.UNKNOWN_FIELD;
import static io.tallystream.formats.FieldNames.createLineError;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.RecordType;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads CSV with a header row. Title rows above the header and empty rows are skipped. */
final class CsvRowReader implements RowReader {
  private final Schema schema;
  private final FieldNames names;
  private final CsvHeader header;
  private final int[] absentFields;
  private final RowBuffer row;
  private final InputStream content;
  private @Nullable Iterator<RowBuffer> rows;

  CsvRowReader(InputStream input, FieldNames names) throws IOException {
    this.names = names;
    schema = names.getSchema();
    byte[] prefix = input.readNBytes(CsvHeader.SEARCH_BYTES);
    header = CsvHeader.findHeader(prefix, names);
    absentFields =
        IntStream.range(0, schema.getFieldCount())
            .filter(field -> Arrays.stream(header.fieldIndexes()).noneMatch(each -> each == field))
            .toArray();
    row = new RowBuffer(header);
    content = new SequenceInputStream(new ByteArrayInputStream(prefix), input);
  }

  @Override
  public boolean readRow(Columns target) throws IOException {
    try {
      if (rows == null) {
        rows =
            header.skipTitleRows(
                CsvHeader.createParserBuilder(header.delimiter()).build(row, content));
      }
      while (rows.hasNext()) {
        rows.next();
        if (row.lineNumber > header.lineNumber() && row.valueColumnCount > 0) {
          parseRow(target);
          return true;
        }
      }
      return false;
    } catch (UncheckedIOException failure) {
      throw Objects.requireNonNull(failure.getCause());
    } catch (CsvParseException invalid) {
      Throwable cause = Objects.requireNonNullElse(invalid.getCause(), invalid);
      if (cause instanceof Error error) {
        throw error;
      }
      throw createLineError(row.lineNumber, "invalid CSV: " + cause.getMessage());
    } catch (MalformedDataException invalid) {
      throw createLineError(row.lineNumber, invalid.getMessage());
    }
  }

  @Override
  public long getLineNumber() {
    return row.lineNumber;
  }

  /** Exports of rejects by earlier releases do not quote padding. */
  private boolean hasRemovablePadding(int columnIndex) {
    int start = row.offsets[columnIndex];
    int end = row.offsets[columnIndex + 1];
    return !row.quotedColumns[columnIndex]
        && !names.isRejectExport()
        && start < end
        && (FieldValues.isPadding(row.text[start]) || FieldValues.isPadding(row.text[end - 1]));
  }

  private void parseRow(Columns target) {
    int[] fieldIndexes = header.fieldIndexes();
    if (row.valueColumnCount > header.namedColumnCount()) {
      throw new MalformedDataException(
          "the row has %d values but the header names %d; quote a value that contains the delimiter"
              .formatted(row.valueColumnCount, header.namedColumnCount()));
    }
    if (row.hasLineBreak) {
      checkLineBreaks();
    }
    int rowIndex = target.addRows(1);
    for (int columnIndex = 0; columnIndex < fieldIndexes.length; columnIndex++) {
      if (fieldIndexes[columnIndex] != UNKNOWN_FIELD) {
        parseColumn(target, fieldIndexes[columnIndex], rowIndex, columnIndex);
      }
    }
    if (row.columnCount < header.namedColumnCount()) {
      throw new MalformedDataException(
          "the row has %d values but the header names %d, so its values may be in the wrong columns"
              .formatted(row.columnCount, header.namedColumnCount()));
    }
    if (row.columnCount != fieldIndexes.length && allowsEmptyLastValue()) {
      throw new MalformedDataException(
          "the row has %d values but the header has %d, counting empty ones at the end, so its values may be in the wrong columns; quote a value that contains the delimiter, and end the header and the rows alike"
              .formatted(row.columnCount, fieldIndexes.length));
    }
    for (int fieldIndex : absentFields) {
      target.setLong(fieldIndex, rowIndex, names.getAbsentValue(fieldIndex));
    }
    if (header.exactValuesColumn() >= 0) {
      ExactValues.checkRow(row.getValue(header.exactValuesColumn()), schema, target, rowIndex);
    }
    if (names.isRejectExport()) {
      header
          .rejectedIdColumns()
          .forEach(
              (columnIndex, name) ->
                  names.getRejectedId().setField(name, row.getValue(columnIndex)));
    }
  }

  /** If so, an empty last value cannot be told from a trailing delimiter. */
  private boolean allowsEmptyLastValue() {
    int fieldIndex = header.fieldIndexes()[header.namedColumnCount() - 1];
    return fieldIndex == UNKNOWN_FIELD
        || schema.getField(fieldIndex).optional()
        || schema.getField(fieldIndex).type() == FieldType.STRING;
  }

  private void checkLineBreaks() {
    int columnCount = Math.min(row.columnCount, header.fieldIndexes().length);
    for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
      String value = row.getValue(columnIndex);
      if (EnclosedRows.containsRows(value, columnIndex, header, schema)) {
        throw new MalformedDataException(
            "the quote that opens column %d encloses later rows: %s; double each quote in a value, and quote that value"
                .formatted(columnIndex + 1, FieldValues.quoteText(value)));
      }
    }
  }

  private void parseColumn(Columns target, int fieldIndex, int rowIndex, int columnIndex) {
    if (columnIndex >= row.columnCount) {
      throw new MalformedDataException(
          "%s is missing: the row has %d values but the header names %d"
              .formatted(
                  schema.getField(fieldIndex).name(), row.columnCount, header.namedColumnCount()));
    }
    if (schema.getField(fieldIndex).type() == FieldType.STRING) {
      FieldValues.parseCell(target, fieldIndex, rowIndex, readString(fieldIndex, columnIndex));
    } else {
      FieldValues.parseCell(
          target,
          fieldIndex,
          rowIndex,
          row.text,
          row.offsets[columnIndex],
          row.offsets[columnIndex + 1]);
    }
  }

  private String readString(int fieldIndex, int columnIndex) {
    int start = row.offsets[columnIndex];
    int end = row.offsets[columnIndex + 1];
    if (hasRemovablePadding(columnIndex)) {
      start = FieldValues.findValueStart(row.text, start, end);
      end = FieldValues.findValueEnd(row.text, start, end);
    }
    String value = new String(row.text, start, end - start);
    boolean escapedColumn = names.isRejectExport() || header.escapedColumns()[columnIndex];
    if (!(escapedColumn && value.startsWith("'"))
        && value.indexOf(FormulaEscape.REPLACEMENT_CHARACTER) >= 0) {
      throw new MalformedDataException(
          "%s=%s contains U+FFFD, the replacement character, or bytes that are not valid UTF-8; save the file as UTF-8, or use JSON Lines for a value with that character"
              .formatted(schema.getField(fieldIndex).name(), FieldValues.quoteText(value)));
    }
    return escapedColumn ? FormulaEscape.unescapeValue(value) : value;
  }

  /** Collects one row's values without creating strings. */
  private static final class RowBuffer extends CsvCallbackHandler<RowBuffer> {
    private final int[] offsets;
    private final boolean[] escapedColumns;
    private final boolean[] quotedColumns;
    private char[] text = new char[256];
    private long lineNumber;
    private int columnCount;
    private boolean hasLineBreak;

    /** The number of columns up to the last one that is not blank. */
    private int valueColumnCount;

    RowBuffer(CsvHeader header) {
      escapedColumns = header.escapedColumns();
      quotedColumns = new boolean[escapedColumns.length];
      offsets = new int[escapedColumns.length + 1];
    }

    String getValue(int columnIndex) {
      return new String(
          text, offsets[columnIndex], offsets[columnIndex + 1] - offsets[columnIndex]);
    }

    @Override
    protected void beginRecord(long startingLineNumber) {
      lineNumber = startingLineNumber;
      columnCount = 0;
      valueColumnCount = 0;
      hasLineBreak = false;
    }

    @Override
    protected void addField(char[] source, int offset, int length, boolean quoted) {
      columnCount++;
      for (int index = offset; index < offset + length; index++) {
        if (!FieldValues.isPadding(source[index])) {
          valueColumnCount = columnCount;
          break;
        }
      }
      for (int index = offset; quoted && index < offset + length; index++) {
        hasLineBreak |= source[index] == '\n' || source[index] == '\r';
      }
      if (columnCount >= offsets.length) {
        return;
      }
      quotedColumns[columnCount - 1] = quoted;
      if (quoted && escapedColumns[columnCount - 1]) {
        valueColumnCount = columnCount;
      }
      int start = offsets[columnCount - 1];
      int end = start + length;
      if (end > MAX_VALUE_LENGTH) {
        throw new MalformedDataException("the row exceeds " + MAX_VALUE_LENGTH + " characters");
      }
      if (end > text.length) {
        text = Arrays.copyOf(text, 2 * end);
      }
      System.arraycopy(source, offset, text, start, length);
      offsets[columnCount] = end;
    }

    @Override
    protected RowBuffer buildRecord() {
      return this;
    }

    @Override
    protected RecordType getRecordType() {
      return RecordType.DATA;
    }

    @Override
    protected int getFieldCount() {
      return columnCount;
    }

    @Override
    protected void setComment(char[] source, int offset, int length) {}

    @Override
    protected void setEmpty() {}
  }
}
