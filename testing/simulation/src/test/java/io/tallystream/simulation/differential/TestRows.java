package io.tallystream.simulation.differential;

import io.tallystream.api.data.*;
import java.util.*;

/** Converts between {@link Columns} and lists of Long and String values. */
final class TestRows {
  private TestRows() {}

  static Columns createColumns(Schema schema, Collection<List<Object>> rows) {
    Columns columns = new Columns(schema, rows.size());
    for (List<Object> row : rows) {
      int rowIndex = columns.addRows(1);
      for (int fieldIndex = 0; fieldIndex < row.size(); fieldIndex++) {
        if (row.get(fieldIndex) instanceof String text) {
          columns.setString(fieldIndex, rowIndex, text);
        } else {
          columns.setLong(fieldIndex, rowIndex, (Long) row.get(fieldIndex));
        }
      }
    }
    return columns;
  }

  static List<List<Object>> listRows(Columns columns) {
    List<List<Object>> rows = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < columns.getRowCount(); rowIndex++) {
      List<Object> row = new ArrayList<>();
      for (Field field : columns.getSchema().fields()) {
        row.add(
            field.type() == FieldType.STRING
                ? columns.getString(row.size(), rowIndex)
                : (Object) columns.getLong(row.size(), rowIndex));
      }
      rows.add(row);
    }
    return rows;
  }

  static long drawExtremeValue(Random random) {
    long[] values = {
      0, -1, 1, Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong(), 1L << random.nextInt(64)
    };
    return values[random.nextInt(values.length)];
  }
}
