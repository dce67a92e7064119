package io.tallystream.client;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Collects records by field name, and checks each against the schema. Not thread-safe. */
public final class RecordBatch {
  private final Columns columns;

  public RecordBatch(Schema schema) {
    columns = new Columns(schema, 16);
  }

  /**
   * Appends one record. An integer field takes a {@code Long} or an {@code Integer}, a timestamp an
   * {@code Instant}, a date a {@code LocalDate}, and a digits or string field a {@code String}.
   *
   * @throws IllegalArgumentException if a field is unknown, missing or invalid; nothing is added
   */
  public RecordBatch addRecord(Map<String, ?> valuesByField) {
    Schema schema = columns.getSchema();
    for (String name : valuesByField.keySet()) {
      if (schema.findFieldIndex(name) < 0) {
        throw new IllegalArgumentException(
            "field %s must be one of %s"
                .formatted(name, schema.fields().stream().map(Field::name).toList()));
      }
    }
    Columns row = new Columns(schema, 1);
    row.addRows(1);
    for (int fieldIndex = 0; fieldIndex < schema.getFieldCount(); fieldIndex++) {
      setCell(row, fieldIndex, valuesByField.get(schema.getField(fieldIndex).name()));
    }
    columns.appendRow(row, 0);
    return this;
  }

  public Columns getColumns() {
    return columns;
  }

  /** Describes a value of the rows that its field does not accept, if there is one. */
  static Optional<String> findInvalidValue(Columns records, int firstRow, int rowCount) {
    for (int fieldIndex = 0; fieldIndex < records.getSchema().getFieldCount(); fieldIndex++) {
      Field field = records.getSchema().getField(fieldIndex);
      long[] column = records.getColumn(fieldIndex);
      for (int rowIndex = firstRow; rowIndex < firstRow + rowCount; rowIndex++) {
        // A string cell has its length in the low half.
        long value = field.type() == FieldType.STRING ? (int) column[rowIndex] : column[rowIndex];
        if (!field.accepts(value)) {
          return Optional.of("row %d: %s".formatted(rowIndex, describeInvalidValue(field, value)));
        }
      }
    }
    return Optional.empty();
  }

  private static String describeInvalidValue(Field field, long value) {
    if (field.type() == FieldType.DIGITS) {
      return "%s=%d must be a 1 followed by 1 to 18 digits".formatted(field.name(), value);
    }
    String name = field.type() == FieldType.STRING ? field.name() + " length" : field.name();
    return "%s=%d must be between %d and %d"
        .formatted(name, value, field.minimum(), field.maximum());
  }

  private static void setCell(Columns row, int fieldIndex, @Nullable Object value) {
    Field field = row.getSchema().getField(fieldIndex);
    if (value == null) {
      if (!field.optional()) {
        throw new IllegalArgumentException(field.name() + " is required");
      }
      return;
    }
    long checkedValue;
    if (field.type() == FieldType.STRING && value instanceof String text) {
      row.setString(fieldIndex, 0, text);
      checkedValue = row.getUtf8(fieldIndex, 0).length();
    } else {
      checkedValue = convertToLong(field, value);
      row.setLong(fieldIndex, 0, checkedValue);
    }
    if (!field.accepts(checkedValue)) {
      throw new IllegalArgumentException(describeInvalidValue(field, checkedValue));
    }
  }

  private static long convertToLong(Field field, Object value) {
    if (field.type() == FieldType.INTEGER && (value instanceof Long || value instanceof Integer)) {
      return ((Number) value).longValue();
    } else if (field.type() == FieldType.TIMESTAMP && value instanceof Instant instant) {
      return instant.toEpochMilli();
    } else if (field.type() == FieldType.DATE && value instanceof LocalDate date) {
      return date.toEpochDay();
    } else if (field.type() == FieldType.DIGITS && value instanceof String text) {
      try {
        return Digits.encodeDigits(text);
      } catch (MalformedDataException exception) {
        throw new IllegalArgumentException(field.name() + "=" + exception.getMessage(), exception);
      }
    }
    throw new IllegalArgumentException(
        "%s has type %s and cannot hold a %s"
            .formatted(field.name(), field.type(), value.getClass().getSimpleName()));
  }
}
