package io.tallystream.engine.testkit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.EncodedRows;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;

/** Converts between table cells and {@code Long}, {@code Instant}, {@code LocalDate} and String. */
final class RowValues {
  private RowValues() {}

  static void appendRow(List<Object> values, Columns target) {
    Schema schema = target.getSchema();
    if (values.size() != schema.getFieldCount()) {
      throw new IllegalArgumentException(
          "values=%s must have one element for each of the %d fields"
              .formatted(values, schema.getFieldCount()));
    }
    Columns row = new Columns(schema, 1);
    row.addRows(1);
    for (int fieldIndex = 0; fieldIndex < values.size(); fieldIndex++) {
      setCell(row, fieldIndex, values.get(fieldIndex));
    }
    target.appendRow(row, 0);
  }

  static List<List<Object>> decodeRows(Schema schema, EncodedRows encoded) {
    Columns columns = new Columns(schema, 0);
    RowCodec.appendRows(encoded, columns);
    List<List<Object>> rows = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < columns.getRowCount(); rowIndex++) {
      List<Object> values = new ArrayList<>();
      for (int fieldIndex = 0; fieldIndex < schema.getFieldCount(); fieldIndex++) {
        long cell = columns.getLong(fieldIndex, rowIndex);
        values.add(
            switch (schema.getField(fieldIndex).type()) {
              case INTEGER -> cell;
              case TIMESTAMP -> Instant.ofEpochMilli(cell);
              case DATE -> LocalDate.ofEpochDay(cell);
              case DIGITS -> Digits.decodeDigits(cell);
              case STRING -> columns.getString(fieldIndex, rowIndex);
            });
      }
      rows.add(List.copyOf(values));
    }
    return rows;
  }

  private static void setCell(Columns row, int fieldIndex, Object value) {
    Field field = row.getSchema().getField(fieldIndex);
    FieldType type = field.type();
    if (type == FieldType.STRING && value instanceof String text) {
      row.setString(fieldIndex, 0, text);
    } else if (type == FieldType.DIGITS && value instanceof String digits) {
      row.setLong(fieldIndex, 0, Digits.encodeDigits(digits));
    } else if (type == FieldType.TIMESTAMP && value instanceof Instant time) {
      row.setLong(fieldIndex, 0, time.toEpochMilli());
    } else if (type == FieldType.DATE && value instanceof LocalDate date) {
      row.setLong(fieldIndex, 0, date.toEpochDay());
    } else if (type == FieldType.INTEGER && value instanceof Long number) {
      row.setLong(fieldIndex, 0, number);
    } else {
      throw new IllegalArgumentException(
          "%s=%s is not a value of type %s".formatted(field.name(), value, type));
    }
    if (!field.accepts(
        type == FieldType.STRING
            ? row.getUtf8(fieldIndex, 0).length()
            : row.getLong(fieldIndex, 0))) {
      throw new IllegalArgumentException(
          "%s=%s is outside the field's range".formatted(field.name(), value));
    }
  }
}
