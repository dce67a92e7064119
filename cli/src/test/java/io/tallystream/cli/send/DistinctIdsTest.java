package io.tallystream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.TextFormat;
import io.tallystream.protocol.site.IdRange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DistinctIdsTest {
  private static final Schema SCHEMA = Schema.of(Field.ofString("line"));
  private static final int ROW_COUNT = 3_000;

  /** The files are ascending, sent twice over, shuffled, and one id for each stream. */
  @ParameterizedTest
  @CsvSource({"1,3000", "1,750", "617,1400", "1,1"})
  void readsEachIdOnceAndCountsRepetitionsAcrossChunks(int step, int sequenceCount)
      throws IOException {
    StringBuilder file = new StringBuilder("site_id,stream_id,sequence,line\n");
    Set<String> expected = new TreeSet<>();
    for (long index = 0; index < ROW_COUNT; index++) {
      String id = (index % 2) + "," + (index / 2 * step % sequenceCount);
      expected.add(id);
      file.append("1,").append(id).append(",text\n");
    }
    RecordReader reader =
        new RecordReader(
            TextFormat.CSV, new ByteArrayInputStream(file.toString().getBytes(UTF_8)), SCHEMA);
    List<String> actual = new ArrayList<>();
    try (ChunkSpool spool = new ChunkSpool(SCHEMA)) {
      while (spool.getRecordCount() < ROW_COUNT) {
        spool.writeChunk(reader.readChunk(300, 50));
      }
      try (DistinctIds ids = new DistinctIds(spool, 200)) {
        while (ids.hasNextPage()) {
          for (IdRange range : ids.readPage()) {
            for (long offset = 0; offset < range.count(); offset++) {
              actual.add(range.streamId() + "," + (range.firstSequence() + offset));
            }
          }
        }
        assertThat(ids.getRepeatCount()).isEqualTo(ROW_COUNT - expected.size());
      }
    }
    assertThat(actual.stream().sorted().toList()).isEqualTo(List.copyOf(expected));
  }
}
