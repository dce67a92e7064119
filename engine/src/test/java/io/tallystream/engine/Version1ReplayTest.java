package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordStream;
import io.tallystream.api.job.Window;
import io.tallystream.engine.testkit.LocalRunner;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.proto.BatchHeader;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** Batches without a plan version keep the output hashes that release 0.1.0 computed for them. */
class Version1ReplayTest {
  private static final int PARTITION_COUNT = 3;
  private static final Field KEY = Field.ofInteger("key");
  private static final Field TIME = Field.ofTimestamp("time");
  private static final Field RATE = Field.ofInteger("rate");
  private static final Field CODE = new Field("code", FieldType.STRING, 1, 10, false);
  private static final RecordStream INPUT = Pipeline.readFrom(Schema.of(KEY, TIME));
  private static final RecordStream EXPANDED =
      INPUT.flatMap(
          Schema.of(KEY, TIME),
          (row, emitter) -> {
            for (int index = 0; index < 3; index++) {
              emitter
                  .addRow()
                  .setLong(KEY, row.getLong(KEY) + index)
                  .setLong(TIME, row.getLong(TIME));
            }
          });

  @Test
  void keepsSplitRecordsMissedWindowsAndUnloadedTables() {
    Pipeline pipeline =
        EXPANDED
            .join(LookupTable.of("rates", KEY, RATE))
            .filter(row -> row.getLong(KEY) % 5 > 0)
            .keyBy(KEY)
            .aggregate(
                new Window(TIME, 6_000, 100, 0), Aggregate.sum(RATE), Aggregate.count("count"));
    assertThat(computeHash(pipeline)).isEqualTo(-7382710531207930998L);
  }

  @Test
  void keepsTotalsThatRestartAfterExpiry() {
    assertThat(
            computeHash(
                INPUT
                    .keyBy(KEY)
                    .aggregate(Aggregate.count("count"))
                    .expireAfter(Duration.ofSeconds(4))))
        .isEqualTo(5115749202419818091L);
  }

  @Test
  void keepsMergedKeysAndWronglyRejectedStrings() {
    Pipeline pipeline =
        INPUT
            .map(Schema.of(CODE), (row, output) -> output.setString(CODE, "a\ud83d"))
            .keyBy(CODE)
            .aggregate(Aggregate.count("count"));
    assertThat(computeHash(pipeline)).isEqualTo(-8981910197344346890L);
  }

  @Test
  void keepsThePlainLayoutOfRejectsWithSkewedValues() {
    Pipeline pipeline =
        INPUT
            .rejectIf(row -> row.getLong(TIME) % 4 > 0, "odd")
            .keyBy(KEY)
            .aggregate(Aggregate.count("count"));

    assertThat(computeHash(pipeline, key -> key < 390 ? key : key << 40))
        .isEqualTo(-3788777963038978466L);
  }

  private static long computeHash(Pipeline pipeline) {
    return computeHash(pipeline, key -> key);
  }

  private static long computeHash(Pipeline pipeline, LongUnaryOperator spreadKey) {
    LocalRunner runner =
        new LocalRunner(
            JobCompiler.compileJob(parameters -> pipeline, PARTITION_COUNT), PARTITION_COUNT);
    Random random = new Random(1);
    for (int batch = 1; batch <= 8; batch++) {
      long timeMillis = 100_000 + 3_000L * batch;
      Columns records = new Columns(INPUT.getInputSchema(), 0);
      for (int count = 0; count < 500; count++) {
        int rowIndex = records.addRows(1);
        records.setLong(0, rowIndex, spreadKey.applyAsLong(random.nextInt(400)));
        records.setLong(1, rowIndex, timeMillis - random.nextInt(10_000));
      }
      runner.runBatch(
          BatchHeader.newBuilder()
              .setBatch(batch)
              .setRangeCount(1)
              .setCutTimeMillis(timeMillis)
              .setWatermarkMillis(timeMillis - 2_000)
              .build(),
          List.of(TestRange.encodeRange(0, 1, 500L * batch, records, 50)));
    }
    return runner.getStates().stream().mapToLong(PartitionState::getOutputHash).sum();
  }
}
