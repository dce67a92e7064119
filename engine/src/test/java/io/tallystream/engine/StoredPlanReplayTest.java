package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordStream;
import io.tallystream.api.job.Window;
import io.tallystream.engine.testkit.LocalRunner;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.JobVersion;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Batches of plan versions 2 and 3 keep the output hashes and the state that their release
 * computed.
 */
class StoredPlanReplayTest {
  private static final int PARTITION_COUNT = 3;
  private static final Field KEY = Field.ofInteger("key");
  private static final Field TIME = Field.ofTimestamp("time");
  private static final Field TOTAL = Field.ofInteger("total");
  private static final Field PRIVATE_TOTAL = Field.ofInteger("private_total");
  private static final RecordStream INPUT = Pipeline.readFrom(Schema.of(KEY, TIME));
  private static final Pipeline PRIVATE_TOTALS =
      INPUT
          .keyBy(KEY)
          .process(
              List.of(TOTAL),
              List.of(PRIVATE_TOTAL),
              (row, state) -> {
                state.setLong(TOTAL, state.addLong(PRIVATE_TOTAL, 1));
                if (row.getLong(TIME) % 7 == 0) {
                  state.clearState();
                }
              })
          .finalizeWhen(row -> row.getLong(PRIVATE_TOTAL) == 2);

  @Test
  void keepsPrivateTotalsThatRestartAndFinalKeysThatExpire() {
    assertThat(
            computeHash(
                2,
                PRIVATE_TOTALS.expireAfter(Duration.ofSeconds(4)),
                PRIVATE_TOTALS.restartAfter(Duration.ofSeconds(7))))
        .isEqualTo(1933119987545035758L);
  }

  @Test
  void keepsFinalKeysThatLeaveNoTombstone() {
    Pipeline counts = INPUT.keyBy(KEY).aggregate(Aggregate.count("count"));

    assertThat(computeHash(2, counts, counts.finalizeWhen(row -> row.getLong(KEY) % 2 == 0)))
        .isEqualTo(-6575489495338689945L);
  }

  @Test
  void keepsExpandedRecordsThatOneLateRowRejects() {
    Pipeline pipeline =
        INPUT
            .flatMap(
                Schema.of(KEY, TIME),
                (row, emitter) -> {
                  for (long index = 0; index < 3; index++) {
                    emitter
                        .addRow()
                        .setLong(KEY, row.getLong(KEY) + index)
                        .setLong(TIME, row.getLong(TIME) - 1_000 * index);
                  }
                })
            .keyBy(KEY)
            .aggregate(new Window(TIME, 3_500, 1_000, 0), Aggregate.count("count"));

    assertThat(computeHash(2, pipeline, pipeline)).isEqualTo(-2231232620057957859L);
  }

  @Test
  void keepsTheLayoutOfRejects() {
    Pipeline pipeline =
        INPUT
            .rejectIf(row -> row.getLong(KEY) % 3 == 0, "first")
            .rejectIf(row -> row.getLong(KEY) > 100, "second")
            .keyBy(KEY)
            .aggregate(Aggregate.count("count"));

    assertThat(computeHash(2, pipeline, pipeline)).isEqualTo(629151655103638738L);
  }

  @Test
  void keepsTheGuardAndTheTombstonesOfVersion3() {
    Pipeline counts = INPUT.keyBy(KEY).aggregate(Aggregate.count("count"));
    Pipeline finalCounts = counts.finalizeWhen(row -> row.getLong(KEY) % 2 == 0);

    assertThat(
            List.of(
                computeHash(
                    3,
                    PRIVATE_TOTALS.expireAfter(Duration.ofSeconds(4)),
                    PRIVATE_TOTALS.restartAfter(Duration.ofSeconds(7))),
                computeHash(3, counts, finalCounts),
                computeHash(3, finalCounts, counts)))
        .containsExactly(5788188488470536357L, -920268435072724740L, 7370747313513250557L);
  }

  private static long computeHash(int planVersion, Pipeline initial, Pipeline upgraded) {
    LocalRunner runner =
        new LocalRunner(
            JobCompiler.compileVersions(initial, (version, jar) -> upgraded, PARTITION_COUNT),
            PARTITION_COUNT);
    Random random = new Random(1);
    for (int batch = 1; batch <= 11; batch++) {
      long timeMillis = 100_000 + 3_000L * batch;
      Columns records = new Columns(INPUT.getInputSchema(), 0);
      for (int count = 0; count < 5_000; count++) {
        int rowIndex = records.addRows(1);
        records.setLong(0, rowIndex, random.nextInt(8_000));
        records.setLong(1, rowIndex, timeMillis - random.nextInt(10_000));
      }
      runner.runBatch(
          BatchHeader.newBuilder()
              .setBatch(batch)
              .setPlanVersion(planVersion)
              .setJobVersion(JobVersion.newBuilder().setNumber(batch / 6))
              .setRangeCount(1)
              .setCutTimeMillis(timeMillis)
              .setWatermarkMillis(timeMillis - 2_000)
              .build(),
          List.of(TestRange.encodeRange(0, 1, 5_000L * batch, records, 50)));
    }
    long hash = 0;
    for (PartitionState state : runner.getStates()) {
      hash = KeyHash.combineHash(hash, state.getOutputHash());
      for (ByteSlice step : state.exportChangelogImage()) {
        hash = KeyHash.combineBytes(hash, step);
      }
    }
    return hash;
  }
}
