package io.tallystream.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class OptionalFieldsTest {
  private static final Schema SCHEMA =
      Schema.of(
          Field.ofDigits("callee").asOptional(),
          Field.ofInteger("priority", 1, 5).asOptional(),
          Field.ofInteger("seconds"));

  @ParameterizedTest
  @CsvSource({
    "surchage,false",
    "surchrage,false",
    "Sur-Charge,false",
    "imeii,false",
    "imsi,true",
    "operator,true"
  })
  void refusesOnlySimilarNamesBesideAnAbsentAppendedField(String name, boolean accepted) {
    Schema schema =
        Schema.of(
            Field.ofInteger("seconds"),
            Field.ofInteger("surcharge").asOptional().withAdded(true),
            Field.ofDigits("imei").asOptional().withAdded(true));
    Map.of(
            TextFormat.CSV, "seconds,%s,other\n60,5,a\n",
            TextFormat.JSON_LINES, "{\"seconds\":60,\"%s\":5,\"other\":1}\n")
        .forEach(
            (format, template) -> {
              Throwable failure =
                  catchThrowable(() -> readFirstRow(format, template.formatted(name), schema));
              if (accepted) {
                assertThat(failure).isNull();
              } else {
                assertThat(failure).hasMessageContainingAll(name, "misspelling");
              }
            });
  }

  @Test
  void refusesFieldNameInMergedHeaderCell() {
    Schema schema = SCHEMA.appendFields(List.of(Field.ofInteger("a"), Field.ofInteger("b")));
    assertThatThrownBy(
            () -> readFirstRow(TextFormat.CSV, "priority,,,\n,seconds,a,b\n3,60,1,2\n", schema))
        .hasMessageContaining("priority is above the header");
  }

  private static void readFirstRow(TextFormat format, String text, Schema schema)
      throws IOException {
    format
        .openReader(new ByteArrayInputStream(text.getBytes(UTF_8)), schema)
        .readRow(new Columns(schema, 1));
  }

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
