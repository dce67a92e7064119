package io.tallystream.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OptionalFieldsTest {
  private static final Schema SCHEMA =
      Schema.of(
          Field.ofDigits("callee").asOptional(),
          Field.ofInteger("priority", 1, 5).asOptional(),
          Field.ofInteger("seconds"));

  @ParameterizedTest
  @EnumSource
  void omittedValuesAreValidAndSurviveAnExport(TextFormat format) throws IOException {
    Columns rows = new Columns(SCHEMA, 2);
    TextFormat.CSV
        .openReader(new ByteArrayInputStream("seconds\n60\n".getBytes(UTF_8)), SCHEMA)
        .readRow(rows);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    RowWriter writer = format.openWriter(output, SCHEMA);
    writer.writeRows(rows);
    writer.flush();
    format.openReader(new ByteArrayInputStream(output.toByteArray()), SCHEMA).readRow(rows);

    for (int fieldIndex = 0; fieldIndex < 2; fieldIndex++) {
      Field field = SCHEMA.getField(fieldIndex);
      assertThat(rows.getColumn(fieldIndex)).containsExactly(0, 0);
      assertThat(field.accepts(0)).isTrue();
      assertThat(Aggregate.min(field).outputField().accepts(0)).isTrue();
    }
    assertThat(Field.ofInteger("priority", 3, 5).asOptional().acceptsRange(0, 5)).isFalse();
  }
}
