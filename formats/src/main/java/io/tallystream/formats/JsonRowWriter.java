package io.tallystream.formats;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.NumberOutput;
import com.fasterxml.jackson.core.io.SerializedString;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import java.io.IOException;
import java.io.OutputStream;

/** Writes one JSON object per line. Integers are numbers, and all other types are strings. */
final class JsonRowWriter implements RowWriter {
  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder().rootValueSeparator("").build();

  private final JsonGenerator generator;
  private final SerializedString[] names;
  private final FieldType[] types;
  private final byte[] digits = new byte[20];

  JsonRowWriter(OutputStream output, Schema schema) throws IOException {
    generator = FACTORY.createGenerator(output);
    names =
        schema.fields().stream()
            .map(field -> new SerializedString(field.name()))
            .toArray(SerializedString[]::new);
    types = schema.fields().stream().map(Field::type).toArray(FieldType[]::new);
  }

  @Override
  public void writeRow(Columns source, int rowIndex) throws IOException {
    generator.writeStartObject();
    for (int fieldIndex = 0; fieldIndex < names.length; fieldIndex++) {
      generator.writeFieldName(names[fieldIndex]);
      switch (types[fieldIndex]) {
        case INTEGER -> generator.writeNumber(source.getLong(fieldIndex, rowIndex));
        case DIGITS -> {
          // The stored form has a leading 1.
          int length = NumberOutput.outputLong(source.getLong(fieldIndex, rowIndex), digits, 0);
          generator.writeRawUTF8String(digits, 1, length - 1);
        }
        case TIMESTAMP, DATE, STRING ->
            generator.writeString(FieldValues.formatCell(source, fieldIndex, rowIndex));
      }
    }
    generator.writeEndObject();
    generator.writeRaw('\n');
  }

  @Override
  public void flush() throws IOException {
    generator.flush();
  }
}
