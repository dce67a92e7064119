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
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventTimeSorterTest {
  private static final Schema SCHEMA =
      Schema.of(Field.ofTimestamp("time"), Field.ofInteger("index"));

  /** Three sites follow each other with the times 0 to 999, except for one misdated record. */
  @ParameterizedTest
  @ValueSource(longs = {100, 900, 1_000_000})
  void noChunkPrecedesTheTimesOfAnEarlierOne(long misdatedMillis) throws IOException {
    StringBuilder file = new StringBuilder("site_id,stream_id,sequence,time,index\n");
    for (int index = 0; index < 3_000; index++) {
      file.append(
          "%d,1,%d,%d,%d\n"
              .formatted(
                  index / 1_000,
                  index % 1_000,
                  index == 100 ? misdatedMillis : index % 1_000,
                  index));
    }
    RecordReader reader =
        new RecordReader(
            TextFormat.CSV, new ByteArrayInputStream(file.toString().getBytes(UTF_8)), SCHEMA);
    List<Long> indexes = new ArrayList<>();
    try (ChunkSpool spool = new ChunkSpool(SCHEMA);
        EventTimeSorter sorter = new EventTimeSorter(spool, 200, 2_000)) {
      while (spool.getRecordCount() < 3_000) {
        spool.writeChunk(reader.readChunk(700, 50));
      }
      sorter.distributeRecords();

      long latestMillis = 0;
      while (sorter.hasNextChunk()) {
        long watermarkMillis = latestMillis;
        Chunk chunk = sorter.readChunk();
        for (Run run : chunk.runs()) {
          for (int offset = 0; offset < run.rowCount(); offset++) {
            long index = chunk.records().getLong(1, run.firstRow() + offset);
            assertThat(run.siteId() * 1_000 + run.firstSequence() + offset).isEqualTo(index);
            assertThat(index % 1_000).isGreaterThanOrEqualTo(watermarkMillis);
            latestMillis = Math.max(latestMillis, index % 1_000);
            indexes.add(index);
          }
        }
      }
    }
    assertThat(indexes.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, 3_000).boxed().toList());
  }
}
