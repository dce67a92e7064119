package io.tallystream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.TextFormat;
import io.tallystream.protocol.StreamKey;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordPrefixesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "1,1,0,a/2,1,0,b 1,1,0,a/2,1,0,b/1,1,1,c 7 true",
        "1,1,0,a 1,1,0,a/1,1,1,b 8 true",
        "a/b a/b/c 7 true",
        "a/b a/b/c 8 false",
        "a/b a/b 7 false",
        "a/b a 7 false",
        "a/b x/b/c 7 false",
        "1,1,0,a 2,1,0,a/2,1,1,b 7 false"
      })
  void replacesOnlyTheHoldOfAPrefixWithTheSameIds(
      String earlierFile, String laterFile, long laterSiteId, boolean expected) throws IOException {
    try (RecordPrefixes earlier = readFile(earlierFile);
        RecordPrefixes later = readFile(laterFile)) {
      assertThat(
              later.isPrefixHold(
                  earlier.deriveHoldId(new StreamKey(7, 1)), new StreamKey(laterSiteId, 1)))
          .isEqualTo(expected);
    }
  }

  private static RecordPrefixes readFile(String file) throws IOException {
    String header = file.contains(",") ? "site_id,stream_id,sequence,value/" : "value/";
    byte[] text = (header + file).replace('/', '\n').getBytes(UTF_8);
    RecordReader reader =
        new RecordReader(
            TextFormat.CSV, new ByteArrayInputStream(text), Schema.of(Field.ofString("value")));
    reader.allowMissingIds((rows, rowIndex) -> {});
    RecordPrefixes prefixes = new RecordPrefixes();
    prefixes.addRecords(reader.readLines(1).rows());
    prefixes.addRecords(reader.readLines(10).rows());
    return prefixes;
  }
}
