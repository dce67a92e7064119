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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdSorterTest {
  private static final Schema SCHEMA = Schema.of(Field.ofString("line"));

  private record Row(long sequence, String line) {}

  /** The rows after the first 3,000 repeat ids. */
  @ParameterizedTest
  @ValueSource(ints = {3_010, 6_000})
  void returnsLongRunsInIdOrderAndRepeatedIdsInFileOrder(int rowCount) throws IOException {
    StringBuilder file = new StringBuilder("site_id,stream_id,sequence,line\n");
    List<Row> expected = new ArrayList<>();
    for (long index = 0; index < rowCount; index++) {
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
      while (spool.getRecordCount() < rowCount) {
        spool.writeChunk(reader.readChunk(300, 50));
      }
      assertThat(spool.getGapCount()).isGreaterThan(IdSorter.MIN_GAP_COUNT);
      sorter.distributeRecords();
      while (sorter.hasNextChunk()) {
        Chunk chunk = sorter.readChunk();
        runCount += chunk.runs().size();
        int chunkStart = sorted.size();
        for (Run run : chunk.runs()) {
          for (int index = 0; index < run.rowCount(); index++) {
            sorted.add(
                new Row(
                    run.firstSequence() + index,
                    chunk.records().getString(0, run.firstRow() + index)));
          }
        }
        // The sort is stable, so it keeps the order in which equal ids are sent.
        sorted.subList(chunkStart, sorted.size()).sort(Comparator.comparingLong(Row::sequence));
      }
    }

    assertThat(sorted).isEqualTo(expected);
    assertThat(runCount).isLessThan(rowCount / 75);
  }
}
