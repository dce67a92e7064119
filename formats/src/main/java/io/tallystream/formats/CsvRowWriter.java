package io.tallystream.formats;

import de.siegmar.fastcsv.writer.CsvWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** Writes RFC 4180 CSV with a header row. */
final class CsvRowWriter implements RowWriter {
  private final Schema schema;
  private final CsvWriter writer;
  private final String[] values;

  CsvRowWriter(OutputStream output, Schema schema) {
    this.schema = schema;
    values = new String[schema.getFieldCount()];
    writer = CsvWriter.builder().build(output);
    writer.writeRecord(schema.fields().stream().map(Field::name).toList());
  }

  @Override
  public void writeRow(Columns source, int rowIndex) throws IOException {
    for (int fieldIndex = 0; fieldIndex < values.length; fieldIndex++) {
      String value = FieldValues.formatCell(source, fieldIndex, rowIndex);
      boolean text = schema.getField(fieldIndex).type() == FieldType.STRING;
      values[fieldIndex] = text ? FormulaEscape.escapeValue(value) : value;
    }
    try {
      writer.writeRecord(values);
    } catch (UncheckedIOException failure) {
      throw Objects.requireNonNull(failure.getCause());
    }
  }

  @Override
  public void flush() throws IOException {
    writer.flush();
  }
}
