package io.tallystream.formats;

import static io.tallystream.formats.Samples.formatRows;
import static io.tallystream.formats.Samples.parseRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class TextFormatTest {
  private static final String ROW =
      """
      {"subscriber_id":"000000000000000001","event_time":"2026-01-31T23:59:59.250Z","volume":9223372036854775807,"rating_group":3,"day":"2026-01-01","note":"é, \\"x\\"\\ny"}
      """;

  @Property
  void readsWhatItWrites(@ForAll TextFormat format) throws IOException {
    String written = formatRows(format, parseRows(TextFormat.JSON_LINES, ROW + ROW));
    assertThat(formatRows(TextFormat.JSON_LINES, parseRows(format, written))).isEqualTo(ROW + ROW);
  }

  @Property
  void parsesTimestampsLikeTheJdk(
      @ForAll @LongRange(min = -30_000_000_000L, max = 200_000_000_000L) long epochSecond,
      @ForAll @IntRange(max = 999_999_999) int nanos,
      @ForAll @IntRange(min = -18 * 60, max = 18 * 60) int offsetMinutes) {
    Instant expected = Instant.ofEpochSecond(epochSecond, nanos);
    char[] text =
        DateTimeFormatter.ISO_OFFSET_DATE_TIME
            .format(expected.atOffset(ZoneOffset.ofTotalSeconds(offsetMinutes * 60)))
            .toCharArray();
    assertThat(Timestamps.parseEpochMillis(text, 0, text.length))
        .isEqualTo(expected.toEpochMilli());
  }

  @Property(tries = 3000)
  void reportsAnyCorruptionWithLineNumber(
      @ForAll TextFormat format, @ForAll @IntRange(max = 10_000) int index, @ForAll byte value)
      throws IOException {
    byte[] file = formatRows(format, parseRows(TextFormat.JSON_LINES, ROW + ROW)).getBytes(UTF_8);
    file[index % file.length] = value;
    try {
      assertThat(parseRows(format, file).getRowCount()).isEqualTo(2);
    } catch (MalformedDataException refusal) {
      assertThat(refusal).hasMessageStartingWith("line ");
    }
  }

  @Property(tries = 50)
  void writesJsonAcrossBufferBoundaries(@ForAll @IntRange(max = 9000) int noteLength)
      throws IOException {
    String text = ROW.replace("é", "n".repeat(noteLength)).repeat(40);
    assertThat(formatRows(TextFormat.JSON_LINES, parseRows(TextFormat.JSON_LINES, text)))
        .isEqualTo(text);
  }

  @Test
  void csvOutputNeutralizesFormulas() throws IOException {
    Columns rows = parseRows(TextFormat.CSV, "subscriber_id,event_time,volume,note\n1,0,1,=1+1");
    assertThat(formatRows(TextFormat.CSV, rows)).endsWith(",'=1+1\r\n");
  }

  @Test
  void findsFormatByContentType() {
    assertThat(TextFormat.findByContentType("Text/CSV; charset=utf-8")).contains(TextFormat.CSV);
    assertThat(TextFormat.findByContentType("text/plain")).isEmpty();
  }
}
