package io.tallystream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Window;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import io.tallystream.formats.TextFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowOrderTest {
  private static final Field TIME = Field.ofTimestamp("time");
  private static final long MIN_VALID_MILLIS = 10_000;
  private static final long MAX_VALID_MILLIS = 1_000_000;
  private static final int STREAM_COUNT = 3;
  private static final int STREAM_ROW_COUNT = 500;

  @ParameterizedTest
  @CsvSource({"100,100,0,0", "100,100,250,0", "100,100,250,250", "130,40,90,30"})
  void noRowClosesAWindowOfALaterRow(
      long sizeMillis, long slideMillis, long latenessMillis, int disorderMillis)
      throws IOException {
    Window window = new Window(TIME, sizeMillis, slideMillis, latenessMillis);
    Chunk chunk = createChunk(disorderMillis);
    EventTimeOrder order = new EventTimeOrder(MIN_VALID_MILLIS, 0, disorderMillis, 0);
    Map<Long, Long> nextSequencesByStream = new HashMap<>();
    long watermarkMillis = 0;

    for (Run run : new WindowOrder(window, order).interleaveRuns(chunk)) {
      assertThat(run.firstSequence())
          .isEqualTo(nextSequencesByStream.getOrDefault(run.streamId(), 0L));
      nextSequencesByStream.put(run.streamId(), run.firstSequence() + run.rowCount());
      for (int row = run.firstRow(); row < run.firstRow() + run.rowCount(); row++) {
        long timeMillis = chunk.records().getLong(0, row);
        if (timeMillis >= MIN_VALID_MILLIS && timeMillis <= MAX_VALID_MILLIS) {
          long firstStartMillis = window.getLastStart(timeMillis - sizeMillis) + slideMillis;
          assertThat(window.isClosed(firstStartMillis, watermarkMillis)).isFalse();
          watermarkMillis = Math.max(watermarkMillis, timeMillis);
        }
      }
    }

    assertThat(nextSequencesByStream.values())
        .hasSize(STREAM_COUNT)
        .containsOnly((long) STREAM_ROW_COUNT);
  }

  /** The streams start at different times. Their first and some later rows have invalid times. */
  private static Chunk createChunk(int disorderMillis) throws IOException {
    Random random = new Random(1);
    StringBuilder file = new StringBuilder("site_id,stream_id,sequence,time\n");
    for (int streamId = 0; streamId < STREAM_COUNT; streamId++) {
      for (int sequence = 0; sequence < STREAM_ROW_COUNT; sequence++) {
        long timeMillis =
            MIN_VALID_MILLIS
                + 1000L * streamId
                + 7L * sequence
                + random.nextInt(disorderMillis + 1);
        if (sequence % 50 == 0) {
          timeMillis = random.nextBoolean() ? 1 : 2 * MAX_VALID_MILLIS;
        }
        file.append("1,%s,%s,%s\n".formatted(streamId, sequence, timeMillis));
      }
    }
    return new RecordReader(
            TextFormat.CSV,
            new ByteArrayInputStream(file.toString().getBytes(UTF_8)),
            Schema.of(TIME))
        .readChunk(STREAM_COUNT * STREAM_ROW_COUNT, 128);
  }
}
