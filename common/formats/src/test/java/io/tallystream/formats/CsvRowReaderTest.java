package io.tallystream.formats;

import static io.tallystream.formats.Samples.formatRows;
import static io.tallystream.formats.Samples.parseRows;
import static io.tallystream.formats.TextFormat.CSV;
import static io.tallystream.formats.TextFormat.JSON_LINES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.tallystream.api.data.MalformedDataException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvRowReaderTest {
  private static final String HEADER = "subscriber_id,event_time,volume\n";
  private static final String ROW = "007,2026-01-31T23:59:59Z,12\n";
  private static final String CLEAN = HEADER + ROW;
  private static final String EXPECTED =
      """
      {"subscriber_id":"007","event_time":"2026-01-31T23:59:59Z","volume":12,"rating_group":0,"day":"1970-01-01","note":""}
      """;

  static Stream<String> listEquivalentFiles() {
    return Stream.of(
        CLEAN,
        CLEAN.strip(),
        "\ufeff" + CLEAN,
        CLEAN.replace("\n", "\r\n"),
        CLEAN.replace("\n", "\r"),
        CLEAN.replace(',', ';'),
        CLEAN.replace(',', '\t'),
        CLEAN.replace(",", " , "),
        CLEAN.replace("\n", ",,\n"),
        HEADER + ROW.replace("\n", ",\n"),
        HEADER.replace("\n", ",\n") + ROW,
        "\uffffTitle\n" + CLEAN,
        "\n" + HEADER + "\n,,\n  \n" + ROW + "\n\n",
        "Usage report, January\n\n" + CLEAN.replace(',', ';'),
        "\"Usage\" report for 5\" tablets\n" + CLEAN,
        "Volume\n" + CLEAN,
        "Tuvara Mobile | Usage | North | January 2026,,\n" + CLEAN,
        "Usage report, Friday, January 30, 2026;;\n" + CLEAN.replace(',', ';'),
        "\"Usage report, Friday, January 30, 2026\",,\n" + CLEAN,
        HEADER + "007,2026-01-31 23:59:59 UTC,12.0\n",
        HEADER + "007,2026-01-31T23:59:59 Z,12.00\n",
        HEADER + "007,2026-02-01 00:59:59 +01:00,12\n",
        HEADER + "007,2026-02-01 00:59:59.000000000999 +0100,12\n",
        HEADER + "007,2026-01-31T23:59:59.000999999999Z,12\n",
        "subscriber_id,event_time,volume,rating_group,day,note,x\n007,1769903999000,12,,,,\"a\nb,c,d,e,f,g,h\"\n",
        HEADER + "007,20260131T235959Z,12\n",
        HEADER + "007,20260201T005959.000+0100,12\n",
        "VOLUME,Event Time,\"Subscriber_Id\"\n\"12\",1769903999000,007\n",
        "subscriber_id,event_time,volume,rating_group\n007,2026-02-01 00:59:59+01,12,\n",
        "x,subscriber_id,event_time,volume,rating_group,day,note\n\"a\nb\",007,1769903999000,12,,,\n");
  }

  @ParameterizedTest
  @MethodSource("listEquivalentFiles")
  void readsVariantLikeCleanFile(String file) throws IOException {
    assertThat(formatRows(JSON_LINES, parseRows(CSV, file))).isEqualTo(EXPECTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2016-12-31T23:59:60Z", "20170101T005960.5+0100"})
  void keepsLeapSecondInItsDay(String time) throws IOException {
    assertThat(formatRows(JSON_LINES, parseRows(CSV, HEADER + "1," + time + ",1")))
        .contains("2016-12-31T23:59:59.999Z");
  }

  @Test
  void readsUtf16WithByteOrderMark() throws IOException {
    byte[] file = CLEAN.replace(',', '\t').getBytes(StandardCharsets.UTF_16);
    assertThat(formatRows(JSON_LINES, parseRows(CSV, file))).isEqualTo(EXPECTED);
  }

  static Stream<Arguments> listInvalidFiles() {
    String noteHeader = HEADER.strip() + ",note\n";
    String groupHeader = HEADER.strip() + ",rating_group";
    return Stream.of(
        arguments("", "line 1: no header row"),
        arguments(ROW, "line 1: no header row"),
        arguments(ROW + CLEAN, "line 1: a row of 3 values precedes the header on line 2"),
        arguments(ROW.replace(',', ';') + CLEAN, "line 1: a row of 3 values precedes"),
        arguments('"' + ROW.strip() + "\",,\n" + CLEAN, "line 1: a row of 3 values precedes"),
        arguments("007,today,none\n" + CLEAN, "line 1: a row of 3 values precedes"),
        arguments("007;2026-01-31T23:59:59Z;n/a\n" + CLEAN, "line 1: a row of 3 values precedes"),
        arguments("\"007,today,12\",,\n" + CLEAN, "line 1: a row of 3 values precedes"),
        arguments("unknown\ttoday\t12\n" + CLEAN, "line 1: a row of 3 values precedes"),
        arguments("007 | today | none\n" + CLEAN, "line 1: a row of 3 values precedes"),
        arguments(
            "unknown | 2026-01-31T23:59:59Z | -12\n" + CLEAN, "line 1: a row of 3 values precedes"),
        arguments("Title\n\nsubscriber_id,volume\n", "line 3: missing event_time"),
        arguments(HEADER.strip() + ",Volume\n", "line 1: volume appears twice"),
        arguments(HEADER.strip() + ",rating_grp\n", "line 1: unknown field \"rating_grp\""),
        arguments("Title\r\n" + CLEAN + "\n1,0,abc\n", "line 5: volume=\"abc\" must be an integer"),
        arguments(noteHeader + "1,0,1,\"a\nb\"\n1,0,-1,\n", "line 4: volume=\"-1\""),
        arguments(HEADER + "1,0,9223372036854775808", "line 2: volume=\"9223372036854775808\""),
        arguments(HEADER + "1,0,1.000", "line 2: volume=\"1.000\""),
        arguments(HEADER + "1,0,1.50", "line 2: volume=\"1.50\""),
        arguments(HEADER + "1,0,9007199254740992.0", "line 2: volume="),
        arguments(HEADER + "1.0,0,1", "line 2: subscriber_id="),
        arguments(
            "subscriber_id,event_time,rating_group,volume,day,note,duration\n1,0,1,2,,\n",
            "line 2: the row has 6 values but the header names 7"),
        arguments(
            "subscriber_id,event_time,note,volume\n1,0,\"Tab,1\n1,0,x,10\n1,0,Tab 10\",100\n",
            "line 2: the quote that opens column 3 encloses later rows"),
        arguments(
            noteHeader + "1,0,1,\"Tab\r\n1,0,10,Tab 10\"\r\n",
            "line 2: the quote that opens column 4 encloses later rows"),
        arguments(
            groupHeader + "\n1,0,1,200,\n", "line 2: the row has 5 values but the header has 4"),
        arguments(
            groupHeader + ",\n1,0,1,7,\n1,0,7,\n",
            "line 3: the row has 4 values but the header has 5"),
        arguments(
            CLEAN.replace(',', ';') + CLEAN,
            "line 1: a row of 3 values precedes the header on line 3"),
        arguments(
            noteHeader + "1,0,1,\",\n1,0,2,x,\n1,0,3,\",\n",
            "line 2: the quote that opens column 4 encloses later rows"),
        arguments(
            "subscriber_id,event_time,note,volume\n1,0,\",1,\n1,0,\",3,\n",
            "line 2: the quote that opens column 3 encloses later rows"),
        arguments(noteHeader + "1,0,1,a\ufffd", "line 2: note=\"a\ufffd\" contains U+FFFD"),
        arguments(HEADER + "1,0,", "line 2: volume=\"\""),
        arguments(HEADER + "1,0", "line 2: volume is missing"),
        arguments(HEADER + "1,0,1,234", "line 2: the row has 4 values but the header names 3"),
        arguments(HEADER.strip() + ",\n1,0,1,234", "line 2: the row has 4 values"),
        arguments(
            HEADER + "2.62011E+14,0,1",
            "line 2: subscriber_id=\"2.62011E+14\" must be 1 to 18 digits; scientific notation"),
        arguments(HEADER + "1234567890123456789,0,1", "line 2: subscriber_id="),
        arguments(HEADER + "1,2026-01-31T23:59:59,1", "line 2: event_time=\"2026-01-31T23:59:59\""),
        arguments(HEADER + "1,20260131T235959,1", "line 2: event_time="),
        arguments(HEADER + "1,2026-02-30T00:00:00Z,1", "line 2: event_time="),
        arguments(noteHeader + "1,0,1,\"unclosed\n1,0,1,\n", "line 2: invalid CSV"),
        arguments(HEADER + "1,0," + "1".repeat(2 << 20), "line 2: invalid CSV"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("listInvalidFiles")
  void refusesInvalidFile(String file, String expectedMessage) {
    assertThatThrownBy(() -> parseRows(CSV, file))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageStartingWith(expectedMessage);
  }

  @Test
  void refusesTextInAnotherEncoding() {
    byte[] file = (HEADER.strip() + ",note\n1,0,1,café").getBytes(StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> parseRows(CSV, file))
        .hasMessageContainingAll("line 2: note=", "UTF-8");
  }

  static Stream<Arguments> listStringCells() {
    return Stream.of(
        arguments(" alice\u00a0", "alice"),
        arguments(" \"a, b\" ", "a, b"),
        arguments("\" alice \"", " alice "),
        arguments("'+49", "'+49"),
        arguments("\uffff", "\uffff"));
  }

  @ParameterizedTest
  @MethodSource("listStringCells")
  void removesOnlyPaddingOutsideQuotes(String cell, String expected) throws IOException {
    assertThat(parseRows(CSV, HEADER.strip() + ",note\n1,0,1," + cell + "\n").getString(5, 0))
        .isEqualTo(expected);
  }
}
