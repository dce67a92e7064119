package io.tallystream.formats;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A table with aligned columns, for terminals. It holds all of its rows in memory. */
public final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;

  public TextTable(List<String> headings) {
    widths = new int[headings.size()];
    addRow(headings);
  }

  public static TextTable fromColumns(Columns source) {
    TextTable table = new TextTable(source.getSchema().fields().stream().map(Field::name).toList());
    for (int rowIndex = 0; rowIndex < source.getRowCount(); rowIndex++) {
      int row = rowIndex;
      table.addRow(
          IntStream.range(0, table.widths.length)
              .mapToObj(fieldIndex -> FieldValues.formatCell(source, fieldIndex, row))
              .toList());
    }
    return table;
  }

  /** Adds one value per heading. Control characters, which a terminal would execute, become ?. */
  public void addRow(List<String> values) {
    List<String> cells = values.stream().map(value -> value.replaceAll("\\p{Cc}", "?")).toList();
    for (int columnIndex = 0; columnIndex < widths.length; columnIndex++) {
      widths[columnIndex] = Math.max(widths[columnIndex], cells.get(columnIndex).length());
    }
    rows.add(cells);
  }

  /** Returns the headings and rows, each followed by a line feed. */
  public String formatTable() {
    StringBuilder text = new StringBuilder();
    for (List<String> cells : rows) {
      StringBuilder line = new StringBuilder();
      for (int columnIndex = 0; columnIndex < widths.length; columnIndex++) {
        String cell = cells.get(columnIndex);
        line.append(cell).append(" ".repeat(widths[columnIndex] - cell.length() + 2));
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString();
  }
}
