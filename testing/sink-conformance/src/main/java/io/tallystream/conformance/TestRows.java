package io.tallystream.conformance;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.PackedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Schemas for sink tests, and rows as lists of a {@link Long} or {@link String} per field. */
public final class TestRows {
  /** A numeric key and one total. */
  public static final JobSchemas SIMPLE_SCHEMAS =
      new JobSchemas(
          Schema.of(Field.ofInteger("amount")),
          Schema.of(Field.ofInteger("account"), Field.ofInteger("total")),
          1,
          1);

  /** A composite key, every field type, and names that are SQL keywords or likely column names. */
  public static final JobSchemas WIDE_SCHEMAS =
      new JobSchemas(
          Schema.of(Field.ofString("text"), Field.ofTimestamp("batch")),
          Schema.of(
              Field.ofString("user"),
              Field.ofDigits("partition"),
              Field.ofDate("order"),
              Field.ofTimestamp("batch"),
              Field.ofInteger("f0"),
              Field.ofString("select")),
          3,
          2);

  private static final List<String> STRINGS =
      List.of(
          "",
          "a",
          "A",
          "a ",
          "NULL",
          "'); --",
          "{\"x\",y}",
          "\\000",
          "\0",
          "tab\tline\n",
          "é€😀",
          "exactly8",
          "long ".repeat(40));
  private static final List<String> DIGITS =
      List.of("0", "00", "7", "007", "262010000000001", "999999999999999999");

  private TestRows() {}

  /** Returns a row whose values include each field's extremes and often repeat. */
  public static List<Object> createRandomRow(Schema schema, Random random) {
    List<Object> row = new ArrayList<>();
    for (Field field : schema.fields()) {
      row.add(
          switch (field.type()) {
            case STRING -> STRINGS.get(random.nextInt(STRINGS.size()));
            case DIGITS -> Digits.encodeDigits(DIGITS.get(random.nextInt(DIGITS.size())));
            case DATE, TIMESTAMP, INTEGER -> {
              long[] extremes = {field.minimum(), field.maximum(), Math.max(-1, field.minimum())};
              int choice = random.nextInt(8);
              yield choice < extremes.length
                  ? extremes[choice]
                  : (long) random.nextInt(field.type() == FieldType.DATE ? 3 : 500);
            }
          });
    }
    return row;
  }

  public static Columns toColumns(Schema schema, List<List<Object>> rows) {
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

  public static PackedRows packRows(Schema schema, List<List<Object>> rows) {
    return rows.isEmpty() ? PackedRows.EMPTY : PackedRows.encodeRows(toColumns(schema, rows));
  }

  public static List<List<Object>> unpackRows(Schema schema, List<PackedRows> chunks) {
    Columns columns = new Columns(schema, 0);
    chunks.forEach(chunk -> chunk.appendTo(columns));
    List<List<Object>> rows = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < columns.getRowCount(); rowIndex++) {
      List<Object> row = new ArrayList<>();
      for (int fieldIndex = 0; fieldIndex < schema.getFieldCount(); fieldIndex++) {
        boolean string = schema.getField(fieldIndex).type() == FieldType.STRING;
        row.add(
            string
                ? columns.getString(fieldIndex, rowIndex)
                : columns.getLong(fieldIndex, rowIndex));
      }
      rows.add(row);
    }
    return rows;
  }
}
