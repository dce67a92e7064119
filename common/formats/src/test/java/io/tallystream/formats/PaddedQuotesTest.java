package io.tallystream.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.ContentHash.Prefix;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release 0.1 read a quote after a space as text, and derived record ids from that text. */
class PaddedQuotesTest {
  private static final Schema SCHEMA = Schema.of(Field.ofString("value"));

  @ParameterizedTest
  @CsvSource({"2, UTF-8", "30000, UTF-8", "30000, UTF-16"})
  void recognizesFileThatVersionOneSent(int rowCount, Charset charset) throws IOException {
    List<String> values =
        IntStream.range(0, rowCount).mapToObj(index -> " \"a\"\"" + index + "\" ").toList();
    String text = "title\nvalue\n" + String.join("\r\n\n", values) + "\nappended";

    assertThat(hashFile(text.getBytes(charset), values).findKnownPrefix().map(Prefix::rowCount))
        .contains((long) rowCount);
  }

  @Test
  void readsAppendedRowsThatVersionOneRefused() throws IOException {
    byte[] file = "value\n\"a\nb\"\n \"c\"\n\"d\" \n \"e,\"\n".getBytes(StandardCharsets.UTF_8);

    ContentHash hash = hashFile(file, List.of("a\nb", " \"c\""));

    assertThat(hash.findKnownPrefix().map(Prefix::rowCount)).contains(2L);
    assertThat(hash.getRowCount()).isEqualTo(4);
  }

  private static ContentHash hashFile(byte[] file, List<String> sentValues) throws IOException {
    RowDigest digest = new RowDigest();
    Columns rows = new Columns(RecordReader.appendIdFields(SCHEMA), 0);
    for (String value : sentValues) {
      int rowIndex = rows.addRows(1);
      FieldValues.parseCell(rows, 0, rowIndex, value);
      for (int fieldIndex = 1; fieldIndex < rows.getSchema().getFieldCount(); fieldIndex++) {
        rows.setLong(fieldIndex, rowIndex, RecordReader.NO_ID);
      }
      digest.addRow(rows, rowIndex);
    }
    RecordReader reader = new RecordReader(TextFormat.CSV, new ByteArrayInputStream(file), SCHEMA);
    ContentHash hash =
        reader.allowMissingIds(LongSet.of(digest.computeHash().getLong() & Long.MAX_VALUE));
    reader.readLines(100_000);
    return hash;
  }
}
