package io.tallystream.formats;

import static io.tallystream.formats.FieldNames.UNKNOWN_FIELD;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Recognizes a CSV value that consists of other rows. A writer that does not escape quotes produces
 * one when a value starts with a quote and a later row's value in that column ends with one.
 */
final class EnclosedRows {
  private EnclosedRows() {}

  /**
   * Returns whether the first line of {@code value} reads as the end of a row, from {@code
   * columnIndex} on, and its last line as the start of another.
   */
  static boolean containsRows(String value, int columnIndex, CsvHeader header, Schema schema) {
    String delimiter = Pattern.quote(String.valueOf(header.delimiter()));
    String[] lines = value.split("\r\n|\r|\n", -1);
    List<String> cells = new ArrayList<>(List.of(lines[lines.length - 1].split(delimiter, -1)));
    if (lines.length == 1 || cells.size() != columnIndex + 1) {
      return false;
    }
    cells.remove(columnIndex);
    Collections.addAll(cells, lines[0].split(delimiter, -1));
    while (cells.size() > header.fieldIndexes().length && cells.get(cells.size() - 1).isBlank()) {
      cells.remove(cells.size() - 1);
    }
    if (cells.size() < Math.max(2, header.namedColumnCount())
        || cells.size() > header.fieldIndexes().length) {
      return false;
    }
    Columns row = new Columns(schema, 1);
    row.addRows(1);
    try {
      for (int cellIndex = 0; cellIndex < cells.size(); cellIndex++) {
        int fieldIndex = header.fieldIndexes()[cellIndex];
        if (fieldIndex != UNKNOWN_FIELD && schema.getField(fieldIndex).type() != FieldType.STRING) {
          FieldValues.parseCell(row, fieldIndex, 0, cells.get(cellIndex));
        }
      }
      return true;
    } catch (MalformedDataException ordinaryText) {
      return false;
    }
  }
}
