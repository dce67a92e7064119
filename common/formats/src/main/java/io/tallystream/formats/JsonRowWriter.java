package io.tallystream.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/**
 * Writes one JSON object per line. Integers are numbers, and all other types are strings. So is an
 * integer that a tool with 64-bit floating-point numbers would round, if it is part of a record's
 * id, or in an export of rejects, which is edited and sent again.
 *
 * <p>A full read of the ledger writes gigabytes, so the text between the values is precomputed
 * instead of passing through a generator; see journal/wide-workloads.md.
 */
final class JsonRowWriter implements RowWriter {
  private static final int BUFFER_BYTES = 4096;
  private static final int MAX_NUMBER_BYTES = 22;
  private static final long MAX_EXACT_DOUBLE = (1L << 53) - 1;

  private final OutputStream output;
  private final FieldType[] types;
  private final boolean[] quotesLargeIntegers;

  /** The text before each value, and then the text that ends a row. */
  private final byte[][] separators;

  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int length;

  JsonRowWriter(OutputStream output, Schema schema) {
    this.output = output;
    types = schema.fields().stream().map(Field::type).toArray(FieldType[]::new);
    boolean isRejectExport = schema.findFieldIndex(FormulaEscape.REJECT_EXPORT_FIELD) >= 0;
    List<String> idNames = JobSchemas.RECORD_ID_FIELDS.stream().map(Field::name).toList();
    boolean hasId = idNames.stream().allMatch(name -> schema.findFieldIndex(name) >= 0);
    quotesLargeIntegers = new boolean[types.length];
    separators = new byte[types.length + 1][];
    String quote = "";
    for (int fieldIndex = 0; fieldIndex < types.length; fieldIndex++) {
      quotesLargeIntegers[fieldIndex] =
          isRejectExport || (hasId && idNames.contains(schema.getField(fieldIndex).name()));
      String prefix = fieldIndex == 0 ? "{" : quote + ",";
      quote = types[fieldIndex] == FieldType.INTEGER ? "" : "\"";
      // A field name has no character that needs an escape.
      separators[fieldIndex] =
          (prefix + '"' + schema.getField(fieldIndex).name() + "\":" + quote).getBytes(UTF_8);
    }
    separators[types.length] = ((types.length == 0 ? "{" : quote) + "}\n").getBytes(UTF_8);
  }

  @Override
  public void writeRow(Columns source, int rowIndex) throws IOException {
    for (int fieldIndex = 0; fieldIndex < types.length; fieldIndex++) {
      writeBytes(separators[fieldIndex]);
      long value = source.getLong(fieldIndex, rowIndex);
      switch (types[fieldIndex]) {
        case INTEGER -> writeInteger(value, quotesLargeIntegers[fieldIndex]);
        case DIGITS -> {
          // The stored form has a leading 1, which goes where the opening quote is.
          int quoteIndex = length - 1;
          length = NumberOutput.outputLong(value, buffer, quoteIndex);
          buffer[quoteIndex] = '"';
        }
        case TIMESTAMP, DATE, STRING ->
            writeBytes(
                JsonStringEncoder.getInstance()
                    .quoteAsUTF8(FieldValues.formatCell(source, fieldIndex, rowIndex)));
      }
    }
    writeBytes(separators[types.length]);
  }

  @Override
  public void flush() throws IOException {
    drainBuffer();
    output.flush();
  }

  private void writeInteger(long value, boolean quotesIfLarge) {
    if (quotesIfLarge && (value > MAX_EXACT_DOUBLE || value < -MAX_EXACT_DOUBLE)) {
      buffer[length] = '"';
      length = NumberOutput.outputLong(value, buffer, length + 1);
      buffer[length++] = '"';
    } else {
      length = NumberOutput.outputLong(value, buffer, length);
    }
  }

  /** Leaves space for a number in the buffer. A separator always fits in an empty one. */
  private void writeBytes(byte[] bytes) throws IOException {
    if (length + bytes.length + MAX_NUMBER_BYTES > buffer.length) {
      drainBuffer();
    }
    if (bytes.length + MAX_NUMBER_BYTES > buffer.length) {
      output.write(bytes);
    } else {
      System.arraycopy(bytes, 0, buffer, length, bytes.length);
      length += bytes.length;
    }
  }

  private void drainBuffer() throws IOException {
    output.write(buffer, 0, length);
    length = 0;
  }
}
