package io.tallystream.formats;

import static io.tallystream.formats.Samples.parseRows;
import static io.tallystream.formats.TextFormat.JSON_LINES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonRowReaderTest {
  private static final String ROW = "{\"subscriber_id\":\"007\",\"event_time\":5,\"volume\":12}\n";

  @Test
  void readsNumbersAndStrings() throws IOException {
    Columns rows =
        parseRows(
            JSON_LINES,
            "\ufeff"
                + ROW
                + "\r\n{\"volume\":\"9223372036854775807\",\"rating_group\":null,"
                + "\"event_time\":\"1970-01-01T01:00:01.5+01:00\",\"subscriber_id\":7}");
    assertThat(rows.getRowCount()).isEqualTo(2);
    assertThat(FieldValues.formatCell(rows, 0, 0)).isEqualTo("007");
    assertThat(FieldValues.formatCell(rows, 0, 1)).isEqualTo("7");
    assertThat(rows.getColumn(1)).startsWith(5, 1500);
    assertThat(rows.getColumn(2)).startsWith(12, Long.MAX_VALUE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"subscriber_id":1,"event_time":0,"volume":1.5}           | volume="1.5" must be an integer
          {"subscriber_id":1,"event_time":0,"volume":null}          | volume="null"
          {"subscriber_id":-1,"event_time":0,"volume":1}            | subscriber_id="-1"
          {"subscriber_id":1,"event_time":0,"volume":1,"note":2}    | note="2" must be text
          {"subscriber_id":1,"event_time":0}                        | missing volume
          {"subscriber_id":1,"event_time":0,"volume":1,"volume":2}  | volume appears twice
          {"subscriber_id":1,"event_time":0,"volume":1,"group":[2]} | unknown field "group"
          {"subscriber_id":007}                                     | invalid JSON at field "subscriber_id"
          {"subscriber_id":1,                                       | invalid JSON
          [{"subscriber_id":1}]                                     | expected one JSON object per line
          // note                                                   | invalid JSON: JSON Lines has no comments
          {"subscriber_id":1,"event_time":0,"volume":1e3}           | volume="1e3"
          garbage                                                   | invalid JSON
          """)
  void refusesInvalidLine(String line, String expectedMessage) {
    assertThatThrownBy(() -> parseRows(JSON_LINES, ROW + "\n" + line + "\n" + ROW))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageStartingWith("line 3: " + expectedMessage);
  }

  @Test
  void refusesDeepNesting() {
    assertThatThrownBy(() -> parseRows(JSON_LINES, "{\"x\":" + "[".repeat(100_000)))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("nesting depth");
  }
}
