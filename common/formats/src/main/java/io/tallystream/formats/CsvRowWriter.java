package io.tallystream.formats;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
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
  private final boolean reversible;
  private final CsvWriter writer;
  private final String[] values;

  /** With {@code marksColumns}, the header names the columns whose values are escaped. */
  CsvRowWriter(OutputStream output, Schema schema, boolean marksColumns) {
    this.schema = schema;
    boolean rejectExport = schema.findFieldIndex(FormulaEscape.REJECT_EXPORT_FIELD) >= 0;
    reversible = marksColumns || rejectExport;
    values = new String[schema.getFieldCount() + (rejectExport ? 1 : 0)];
    writer =
        CsvWriter.builder().quoteStrategy(new PaddingQuoteStrategy(marksColumns)).build(output);
    for (int fieldIndex = 0; fieldIndex < schema.getFieldCount(); fieldIndex++) {
      Field field = schema.getField(fieldIndex);
      values[fieldIndex] =
          marksColumns && field.type() == FieldType.STRING
              ? FormulaEscape.markColumnName(field.name())
              : field.name();
    }
    if (rejectExport) {
      values[values.length - 1] = ExactValues.selectColumnName(schema);
    }
    writer.writeRecord(values);
  }

  @Override
  public void writeRow(Columns source, int rowIndex) throws IOException {
    for (int fieldIndex = 0; fieldIndex < schema.getFieldCount(); fieldIndex++) {
      String value = FieldValues.formatCell(source, fieldIndex, rowIndex);
      boolean text = schema.getField(fieldIndex).type() == FieldType.STRING;
      values[fieldIndex] = text ? FormulaEscape.escapeValue(value, reversible) : value;
    }
    if (values.length > schema.getFieldCount()) {
      values[values.length - 1] = ExactValues.formatCell(schema, values);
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

  /** Quotes the values that a reader would trim, or skip as an empty row. */
  private record PaddingQuoteStrategy(boolean quotesEmptyValues) implements QuoteStrategy {
    @Override
    public boolean quoteEmpty(int lineNumber, int fieldIndex) {
      return quotesEmptyValues;
    }

    @Override
    public boolean quoteValue(int lineNumber, int fieldIndex, String value) {
      return !value.isEmpty()
          && (FieldValues.isPadding(value.charAt(0))
              || FieldValues.isPadding(value.charAt(value.length() - 1)));
    }
  }
}
