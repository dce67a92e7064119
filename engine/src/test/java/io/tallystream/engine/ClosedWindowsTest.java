package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Window;
import io.tallystream.engine.testkit.LocalRunner;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.PartitionOutput;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClosedWindowsTest {
  private static final Field KEY = Field.ofInteger("key");
  private static final Field TIME = Field.ofTimestamp("time");
  private static final Schema SCHEMA = Schema.of(KEY, TIME);
  private static final long FUTURE_MILLIS = 1_000_000_000;

  private final LocalRunner runner =
      new LocalRunner(
          JobCompiler.compileJob(
              parameters ->
                  Pipeline.readFrom(SCHEMA)
                      .keyBy(KEY)
                      .aggregate(new Window(TIME, 1_000, 1_000, 0), Aggregate.count("count")),
              1),
          1);
  private long batch;

  @Test
  void loweredWatermarkReopensOnlyTheWindowsWithoutFinalRows() {
    runRecord(1_000, 1_000);
    for (long index = 0; index < 100; index++) {
      runRecord(FUTURE_MILLIS + 3_000 * index, FUTURE_MILLIS + 3_000 * index);
    }

    for (long index = 0; index < 99; index++) {
      long nowMillis = 5_000 + 3_000 * index;
      PartitionOutput closed = runRecord(FUTURE_MILLIS + 3_000 * index, nowMillis);
      assertThat(closed.getRows().getRowCount()).isZero();
      assertThat(closed.getRejects().getRowCount()).isEqualTo(1);
      assertThat(runRecord(nowMillis, nowMillis).getRows().getRowCount()).isEqualTo(1);
    }
  }

  private PartitionOutput runRecord(long timeMillis, long watermarkMillis) {
    Columns records = new Columns(SCHEMA, 1);
    records.setLong(1, records.addRows(1), timeMillis);
    BatchHeader header =
        BatchHeader.newBuilder()
            .setBatch(++batch)
            .setPlanVersion(3)
            .setRangeCount(1)
            .setWatermarkMillis(watermarkMillis)
            .build();
    return runner.runBatch(header, List.of(TestRange.encodeRange(0, 1, batch, records, 1))).get(0);
  }
}
