package io.tallystream.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecordReaderTest {
  private static final Schema SCHEMA = Schema.of(Field.ofInteger("volume"));

  private static RecordReader openReader(String file) throws IOException {
    return new RecordReader(TextFormat.CSV, new ByteArrayInputStream(file.getBytes(UTF_8)), SCHEMA);
  }

  @Test
  void refusesUnknownFieldOnlyWithStrictMarker() throws IOException {
    String header = "site_id,stream_id,sequence,volume,";
    assertThatThrownBy(() -> openReader(header + "fee,'tallystream_strict\n1,1,0,7,5,\"\""))
        .hasMessageContaining("the job lacks the exported field \"fee\"");
    for (String suffix : List.of("fee\n1,1,0,7,5", "'tallystream_strict\n1,1,0,7,\"\"")) {
      assertThat(openReader(header + suffix).readChunk(10, 10).runs())
          .containsExactly(new Run(1, 1, 0, 0, 1));
    }
  }

  @Test
  void refusesIncompleteId() {
    assertThatThrownBy(() -> openReader("site_id,volume\n1,7").readChunk(10, 10))
        .hasMessageStartingWith("line 2: missing stream_id, sequence");
  }

  @Test
  void reportsPartialIdsBeforeItNumbersTheRows() throws IOException {
    RecordReader reader = openReader("site_id,volume\n5,7\n6,8");
    List<Long> siteIds = new ArrayList<>();
    reader.allowMissingIds((rows, rowIndex) -> siteIds.add(rows.getLong(1, rowIndex)));
    assertThat(reader.readChunk(10, 10).runs())
        .containsExactly(new Run(RecordReader.NO_ID, RecordReader.NO_ID, 0, 0, 2));
    assertThat(siteIds).containsExactly(5L, 6L);
  }

  @Test
  void ownIdsWinOverAssignedOnes() throws IOException {
    RecordReader reader = openReader("site_id,stream_id,sequence,volume\n1,2,3,7");
    reader.allowMissingIds((rows, rowIndex) -> {});
    assertThat(reader.readChunk(10, 10).runs()).containsExactly(new Run(1, 2, 3, 0, 1));
  }

  @Test
  void refusesDifferentRecordsWithOneId() {
    String file = "site_id,stream_id,sequence,volume\n22,1,0,5\n22,1,1,6\n\n22,1,0,700";
    assertThatThrownBy(() -> openReader(file).readChunk(10, 10))
        .hasMessageStartingWith(
            "line 5: site_id=22, stream_id=1, sequence=0 has volume=\"700\" here and \"5\" on line 2");
  }

  @Test
  void readsExportOfRejectsAsItWasWritten() throws IOException {
    String file = "site_id,stream_id,sequence,key,rejected_batch\n1,1,0,'+999,4\n1,1,1,''=1,5";
    RecordReader reader =
        new RecordReader(
            TextFormat.CSV,
            new ByteArrayInputStream(file.getBytes(UTF_8)),
            Schema.of(Field.ofString("key")));
    Chunk chunk = reader.readChunk(10, 10);
    assertThat(chunk.records().getString(0, 0)).isEqualTo("+999");
    assertThat(chunk.records().getString(0, 1)).isEqualTo("'=1");
  }

  @Test
  void skipsExportedRejectsThatKeepTheirOwnIds() throws IOException {
    String csv =
        """
        site_id,stream_id,sequence,volume,rejected_batch,rejected_stream_id,rejected_sequence
        1,5,0,10,3,5,0
        1,5,0,20,4,5,0
        1,9,0,30,4,5,0
        1,5,2,40,4,5,1
        """;
    String json =
        """
        {"site_id":1,"stream_id":5,"sequence":0,"volume":10,"rejected_batch":3,"rejected_stream_id":5,"rejected_sequence":0}
        {"site_id":1,"stream_id":"5","sequence":0,"volume":20,"rejected_batch":4,"rejected_stream_id":"5","rejected_sequence":0}
        {"site_id":1,"stream_id":9,"sequence":0,"volume":30,"rejected_batch":4,"rejected_stream_id":5,"rejected_sequence":0}
        {"site_id":1,"stream_id":5,"sequence":2,"volume":40}
        """;
    for (RecordReader reader :
        List.of(
            openReader(csv),
            new RecordReader(
                TextFormat.JSON_LINES, new ByteArrayInputStream(json.getBytes(UTF_8)), SCHEMA))) {
      assertThat(reader.readChunk(10, 10).runs())
          .containsExactly(new Run(1, 5, 2, 0, 1), new Run(1, 9, 0, 1, 1));
      assertThat(reader.getSkippedRejectCount()).isEqualTo(2);
    }
  }

  @Test
  void leavesOutASourceErrorThatIsNotFilledIn() throws IOException {
    RecordReader reader =
        openReader(
            """
            site_id,stream_id,sequence,volume,reason,rejected_batch,rejected_stream_id,rejected_sequence
            1,9,0,0,source_error: text,3,5,0
            1,9,1,7,source_error: text,3,5,1
            1,9,2,0,late,3,5,2
            """);
    assertThat(reader.readChunk(10, 10).runs()).containsExactly(new Run(1, 9, 1, 0, 2));
    assertThat(reader.getSkippedRejectCount()).isEqualTo(1);
  }

  @Test
  void leavesOutAnUnfilledSourceErrorWithPaddedCells() throws IOException {
    String file =
        """
        site_id,stream_id,sequence,volume,reason,accepted_record,rejected_batch,rejected_stream_id,rejected_sequence
        1, 9, 0, 0, source_error: text, , 3, 5, 0
        1, 9, 1, 10, source_error: text, placeholders: volume=10, 3, 5, 1
        1, 9, 2, 0, source_error: , , 3, 5, 2
        1, 9, 3, 7, source_error: text, , 3, 5, 3
        """;
    RecordReader reader = openReader(file);
    assertThat(reader.readChunk(10, 10).runs()).containsExactly(new Run(1, 9, 3, 0, 1));
    assertThat(reader.getSkippedRejectCount()).isEqualTo(3);
  }

  @Test
  void leavesOutAnUnfilledSourceErrorOfAnEarlierSchema() throws IOException {
    Schema upgraded =
        Schema.of(
            Field.ofInteger("widened", 0, 100),
            Field.ofDigits("device").asOptional().withAdded(true),
            Field.ofInteger("rat_type", 1, 9).asOptional().withAdded(true));
    String file =
        """
        site_id,stream_id,sequence,widened,device,rat_type,reason,rejected_batch,rejected_stream_id,rejected_sequence,accepted_record
        1,9,0,0,,0,source_error: text,3,5,0,
        1,9,1,10,,0,source_error: text,3,5,1,placeholders: widened=10
        1,9,2,1,,0,source_error: text,3,5,2,placeholders: widened=10
        1,9,3,10,,0,source_error: text,3,5,3,
        """;
    Columns stored = new Columns(upgraded, 1);
    stored.setLong(0, stored.addRows(1), 10);
    assertThat(PlaceholderValues.formatList(stored, 0, 0, 3)).isEqualTo("placeholders: widened=10");
    RecordReader reader =
        new RecordReader(TextFormat.CSV, new ByteArrayInputStream(file.getBytes(UTF_8)), upgraded);
    assertThat(reader.readChunk(10, 10).runs()).containsExactly(new Run(1, 9, 2, 0, 2));
    assertThat(reader.getSkippedRejectCount()).isEqualTo(2);
  }

  @Test
  void leavesOutAnUnfilledSourceErrorWithoutAListAfterAWidenedRange() throws IOException {
    Field amount = Field.ofInteger("amount");
    Field appended = Field.ofInteger("rat_type", 1, 9).asOptional().withAdded(true);
    String file =
        """
        site_id,stream_id,sequence,account,amount,rat_type,reason,rejected_batch,rejected_stream_id,rejected_sequence,accepted_record
        1,9,0,1000,0,0,source_error: of version 0,3,5,0,
        1,9,1,500,0,5,source_error: of a later version,3,5,1,
        1,9,2,1001,0,0,source_error: filled,3,5,2,
        1,9,3,500,7,0,source_error: filled,3,5,3,
        1,9,4,500,0,0,source_error: filled,3,5,4,placeholders: account=1000
        1,9,5,500,0,0,,3,5,5,
        """;
    RecordReader reader =
        new RecordReader(
            TextFormat.CSV,
            new ByteArrayInputStream(file.getBytes(UTF_8)),
            Schema.of(Field.ofInteger("account", 1, 9999), amount, appended));
    reader.setInitialSchema(Schema.of(Field.ofInteger("account", 1000, 9999), amount));
    assertThat(reader.readChunk(10, 10).runs()).containsExactly(new Run(1, 9, 2, 0, 4));
    assertThat(reader.getSkippedRejectCount()).isEqualTo(2);
  }

  @Test
  void groupsInterleavedRecordsIntoBoundedRuns() throws IOException {
    String file =
        """
        site_id,stream_id,sequence,volume
        2,1,10,0
        1,1,6,1
        2,1,11,2
        1,1,5,3
        2,1,12,4
        1,1,6,1
        1,2,7,6
        """;
    RecordReader reader = openReader(file);

    Chunk chunk = reader.readChunk(100, 2);

    assertThat(chunk.runs())
        .containsExactly(
            new Run(1, 1, 5, 0, 2),
            new Run(1, 1, 6, 2, 1),
            new Run(1, 2, 7, 3, 1),
            new Run(2, 1, 10, 4, 2),
            new Run(2, 1, 12, 6, 1));
    assertThat(chunk.records().getColumn(0)).containsExactly(3, 1, 1, 6, 0, 2, 4);
    assertThat(reader.readChunk(100, 2).runs()).isEmpty();
  }

  @Test
  void boundsTheCellsOfAChunkOfWideRecords() throws IOException {
    Schema schema =
        new Schema(
            IntStream.range(0, 1_000)
                .mapToObj(index -> Field.ofInteger("f" + index).asOptional())
                .toList());
    byte[] file = ("site_id,stream_id,sequence\n" + "1,1,0\n".repeat(10_000)).getBytes(UTF_8);
    RecordReader reader = new RecordReader(TextFormat.CSV, new ByteArrayInputStream(file), schema);

    int rowCount = reader.readLines(1 << 19).rows().getRowCount();

    assertThat(rowCount).isBetween(5_000, 8_000);
    assertThat(reader.readLines(1 << 19).rows().getRowCount()).isEqualTo(10_000 - rowCount);
  }

  @Test
  void omitsLastAddedFieldsThatTheInputDoesNotName() throws IOException {
    Schema schema =
        SCHEMA.evolveSchema(
            SCHEMA.appendFields(
                List.of(Field.ofInteger("fee").asOptional(), Field.ofString("zone").asOptional())));
    Map<String, Integer> fieldCountsByColumn = Map.of("other", 1, "fee", 2, "zone", 3);

    for (Map.Entry<String, Integer> expected : fieldCountsByColumn.entrySet()) {
      String file = "site_id,stream_id,sequence,volume,%s\n1,1,0,7,0".formatted(expected.getKey());
      RecordReader reader =
          new RecordReader(TextFormat.CSV, new ByteArrayInputStream(file.getBytes(UTF_8)), schema);

      assertThat(reader.readChunk(10, 10).records().getSchema().fields())
          .isEqualTo(schema.fields().subList(0, expected.getValue()));
    }
  }
}
