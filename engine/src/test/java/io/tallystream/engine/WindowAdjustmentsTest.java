package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.PartialRejects;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.KeyBound;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordStream;
import io.tallystream.api.job.Window;
import io.tallystream.engine.testkit.LocalRunner;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.CompletionIds;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.PartitionOutput;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/**
 * A correction counts in the adjustment rows of its closed windows. Every record has the time 105
 * s.
 */
class WindowAdjustmentsTest {
  private static final Field KEY = Field.ofInteger("key");
  private static final Field TIME = Field.ofTimestamp("time");
  private static final Schema SCHEMA = Schema.of(KEY, TIME);
  private static final StreamKey ORIGINALS = new StreamKey(1, 0);
  private static final StreamKey CORRECTIONS = new StreamKey(1, CorrectionIds.toStreamId(0));

  private final Map<Long, Long> countsByStart = new TreeMap<>();
  private Pipeline pipeline;
  private LocalRunner runner;
  private int planVersion = 5;
  private int batch;
  private int rejectCount;

  @Test
  void addsCorrectionsToOneAdjustmentRowAndKeepsTheFinalRows() {
    startJob(Pipeline.readFrom(SCHEMA));
    runBatch(0, ORIGINALS);
    runBatch(200_000, ORIGINALS, CORRECTIONS);
    runBatch(300_000, CORRECTIONS, CORRECTIONS);

    assertThat(countsByStart)
        .isEqualTo(Map.of(90_000L, 1L, 90_001L, 3L, 100_000L, 1L, 100_001L, 3L));
    assertThat(rejectCount).isEqualTo(1);
  }

  @Test
  void countsAnExpandedCorrectionInOpenWindowsAndInAdjustmentRows() {
    startJob(
        Pipeline.readFrom(SCHEMA)
            .flatMap(
                SCHEMA,
                (row, emitter) -> {
                  emitter.addRow().setLong(TIME, row.getLong(TIME));
                  emitter.addRow().setLong(TIME, row.getLong(TIME));
                }));
    runBatch(110_000, CORRECTIONS);

    assertThat(countsByStart).isEqualTo(Map.of(90_001L, 2L, 100_000L, 2L));
    assertThat(rejectCount).isZero();
  }

  @Test
  void countsACompletionOnlyInTheWindowThatItsRecordMissed() {
    startJob(Pipeline.readFrom(SCHEMA));
    runBatch(110_000, ORIGINALS);
    long streamId =
        CompletionIds.findStreamId(PartialRejects.formatMissedWindowsReason(1)).orElseThrow();
    runBatch(200_000, new StreamKey(1, streamId));

    assertThat(countsByStart).isEqualTo(Map.of(90_001L, 1L, 100_000L, 1L));
    assertThat(rejectCount).isEqualTo(1);
  }

  @Test
  void replaysACorrectionOfPlanVersion4AsLate() {
    planVersion = 4;
    startJob(Pipeline.readFrom(SCHEMA));
    runBatch(200_000, CORRECTIONS);

    assertThat(countsByStart).isEmpty();
    assertThat(rejectCount).isEqualTo(1);
  }

  @Test
  void rejectsACorrectionOfTheLastWindowThatCloseByHasClosed() {
    JobParameters parameters =
        new JobParameters(Map.of(KeyBound.CLOSED_THROUGH, "1970-01-01T00:01:30Z"));
    startJob(Pipeline.readFrom(SCHEMA), counts -> counts.closeBy(Window.START, parameters));
    runBatch(200_000, CORRECTIONS);

    assertThat(countsByStart).isEmpty();
    assertThat(rejectCount).isEqualTo(1);
  }

  @Test
  void rejectsACorrectionOfAWindowThatFinalizeWhenMatches() {
    startJob(
        Pipeline.readFrom(SCHEMA),
        counts -> counts.finalizeWhen(row -> row.getLong(Window.START) == 100_000));
    runBatch(200_000, CORRECTIONS);

    assertThat(countsByStart).isEmpty();
    assertThat(rejectCount).isEqualTo(1);
  }

  @Test
  void keepsAnAdjustmentRowOpenIfFinalizeWhenMatchesOnlyLaterWindows() {
    startJob(
        Pipeline.readFrom(SCHEMA),
        counts -> counts.finalizeWhen(row -> row.getLong(Window.START) > 100_000));
    runBatch(200_000, CORRECTIONS);
    runBatch(200_000, CORRECTIONS);

    assertThat(countsByStart).isEqualTo(Map.of(90_001L, 2L, 100_001L, 2L));
    assertThat(rejectCount).isZero();
  }

  private void startJob(RecordStream input) {
    startJob(input, UnaryOperator.identity());
  }

  private void startJob(RecordStream input, UnaryOperator<Pipeline> addRetention) {
    Window window =
        Window.ofSliding(TIME, Duration.ofSeconds(20), Duration.ofSeconds(10), Duration.ZERO);
    pipeline = addRetention.apply(input.keyBy(KEY).aggregate(window, Aggregate.count("count")));
    runner = new LocalRunner(JobCompiler.compileJob(parameters -> pipeline, 2), 2);
  }

  /** Runs a batch with one record of each of {@code streams}. */
  private void runBatch(long watermarkMillis, StreamKey... streams) {
    batch++;
    Columns records = new Columns(SCHEMA, 1);
    records.setLong(1, records.addRows(1), 105_000);
    TestRange[] ranges = new TestRange[streams.length];
    for (int index = 0; index < streams.length; index++) {
      ranges[index] = TestRange.encodeRange(index, streams[index], 10L * batch + index, records, 1);
    }
    BatchHeader header =
        BatchHeader.newBuilder()
            .setBatch(batch)
            .setPlanVersion(planVersion)
            .setRangeCount(ranges.length)
            .setWatermarkMillis(watermarkMillis)
            .build();
    Columns rows = new Columns(pipeline.getSchemas().outputSchema(), 0);
    for (PartitionOutput output : runner.runBatch(header, List.of(ranges))) {
      RowCodec.appendRows(output.getRows(), rows);
      RowCodec.appendRows(output.getFinalRows(), rows);
      rejectCount += output.getRejects().getRowCount();
    }
    for (int row = 0; row < rows.getRowCount(); row++) {
      countsByStart.put(rows.getLong(1, row), rows.getLong(2, row));
    }
  }
}
