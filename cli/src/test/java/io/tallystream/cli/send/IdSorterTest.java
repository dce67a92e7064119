package io.tallystream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import io.tallystream.formats.TextFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdSorterTest {
  private static final Schema SCHEMA = Schema.of(Field.ofString("line"));
  private static final int ROW_COUNT = 3_010;

  private record Row(long sequence, String line) {}

  /** The last ten rows repeat ids. */
  @Test
  void returnsLongRunsInIdOrderAndRepeatedIdsInFileOrder() throws IOException {
    StringBuilder file = new StringBuilder("site_id,stream_id,sequence,line\n");
    List<Row> expected = new ArrayList<>();
    for (long index = 0; index < ROW_COUNT; index++) {
      Row row = new Row(index * 617 % 3_000, "line" + index);
      expected.add(row);
      file.append("1,1,%d,%s\n".formatted(row.sequence(), row.line()));
    }
    expected.sort(Comparator.comparingLong(Row::sequence));
    RecordReader reader =
        new RecordReader(
            TextFormat.CSV, new ByteArrayInputStream(file.toString().getBytes(UTF_8)), SCHEMA);

    List<Row> sorted = new ArrayList<>();
    int runCount = 0;
    try (ChunkSpool spool = new ChunkSpool(SCHEMA);
        IdSorter sorter = new IdSorter(spool, 200)) {
      while (spool.getRecordCount() < ROW_COUNT) {
        spool.writeChunk(reader.readChunk(300, 50));
      }
      assertThat(spool.getGapCount()).isGreaterThan(IdSorter.MIN_GAP_COUNT);
      sorter.distributeRecords();
      while (sorter.hasNextChunk()) {
        Chunk chunk = sorter.readChunk();
        runCount += chunk.runs().size();
        for (Run run : chunk.runs()) {
          for (int index = 0; index < run.rowCount(); index++) {
            sorted.add(
                new Row(
                    run.firstSequence() + index,
                    chunk.records().getString(0, run.firstRow() + index)));
          }
        }
      }
    }

    assertThat(sorted).isEqualTo(expected);
    assertThat(runCount).isLessThan(40);
  }
}
