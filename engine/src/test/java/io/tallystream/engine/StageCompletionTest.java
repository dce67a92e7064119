package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordStream;
import io.tallystream.engine.testkit.LocalRunner;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.CompletionIds;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.PartitionOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three stages sum the bytes of one key. A completion counts from the stage that refused it. */
class StageCompletionTest {
  private static final Field KEY = Field.ofInteger("key");
  private static final Field BYTES = Field.ofInteger("bytes");
  private static final Field TOTAL = Field.ofInteger("total");
  private static final Schema SCHEMA = Schema.of(KEY, BYTES);
  private static final int PARTITION_COUNT = 6;
  private static final long ORIGINALS = 1;

  /** What the first stage forwards for a record. */
  private enum Forwarding {
    BYTES,
    RUNNING_TOTAL,
    BYTES_OF_KNOWN_KEY
  }

  private final long[] totalsByStage = new long[3];
  private Pipeline pipeline;
  private LocalRunner runner;
  private Forwarding forwarding = Forwarding.BYTES;
  private int refusingStageIndex = -1;
  private int filteringStageIndex = -1;
  private long finalTotal = Long.MAX_VALUE;
  private boolean isKeyFinal;
  private int planVersion = 5;
  private int batch;

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void countsRecordOnceInEveryStage(int stageIndex, boolean hasPredicates) {
    createRunner(hasPredicates);
    runBatch(ORIGINALS);
    long completions = refuseRecord(stageIndex, ORIGINALS);

    assertThat(runBatch(ORIGINALS, completions, ORIGINALS)).isEmpty();
    assertThat(totalsByStage).containsExactly(400, 400, 400);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesCompletionThatAStageRefuses(boolean hasPredicates) {
    createRunner(hasPredicates);
    long completions = refuseRecord(1, ORIGINALS);
    assertThat(refuseRecord(1, completions)).isEqualTo(completions);
    completions = refuseRecord(2, completions);
    assertThat(totalsByStage).containsExactly(100, 100, 0);

    refusingStageIndex = 1;
    assertThat(runBatch(completions)).containsExactly("refused");
    refusingStageIndex = -1;
    assertThat(runBatch(completions)).isEmpty();
    assertThat(totalsByStage).containsExactly(100, 100, 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsCompletionWhoseRowsDependedOnState(boolean hasPredicates) {
    createRunner(hasPredicates);
    forwarding = Forwarding.RUNNING_TOTAL;
    runBatch(ORIGINALS);

    assertThat(runBatch(refuseRecord(1, ORIGINALS))).containsExactly("forwarded_rows_differ");
    assertThat(totalsByStage).containsExactly(200, 100, 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsCompletionThatForwardsNoRow(boolean hasPredicates) {
    createRunner(hasPredicates);
    forwarding = Forwarding.BYTES_OF_KNOWN_KEY;
    runBatch(ORIGINALS);

    assertThat(runBatch(refuseRecord(1, ORIGINALS))).containsExactly("forwarded_rows_differ");
    assertThat(totalsByStage).containsExactly(200, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rejectsCompletionThatAnEarlierStageFilters(int stageIndex) {
    createRunner(/* hasPredicates= */ true);
    long completions = refuseRecord(2, ORIGINALS);

    filteringStageIndex = stageIndex;
    assertThat(runBatch(completions)).containsExactly("forwarded_rows_differ");
    filteringStageIndex = -1;
    assertThat(runBatch(completions)).isEmpty();
    assertThat(totalsByStage).containsExactly(100, 100, 100);
  }

  @Test
  void letsTheRefusingStageFilterACompletion() {
    createRunner(/* hasPredicates= */ true);
    long completions = refuseRecord(1, ORIGINALS);
    filteringStageIndex = 1;

    assertThat(runBatch(completions)).isEmpty();
    assertThat(totalsByStage).containsExactly(100, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesRecordWhoseKeyIsFinalInEarlierStages(boolean isFinalByKey) {
    createRunner(/* hasPredicates= */ true);
    finalTotal = isFinalByKey ? Long.MAX_VALUE : 100;
    long completions = refuseRecord(2, ORIGINALS);
    isKeyFinal = isFinalByKey;
    runBatch();

    assertThat(runBatch(ORIGINALS, completions, ORIGINALS))
        .containsExactly("key_finalized", "key_finalized");
    assertThat(runBatch(ORIGINALS)).containsExactly("key_finalized");
    assertThat(totalsByStage).containsExactly(100, 100, 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsReasonOfPlanVersion4(boolean hasPredicates) {
    createRunner(hasPredicates);
    planVersion = 4;
    refusingStageIndex = 1;

    assertThat(runBatch(ORIGINALS)).containsExactly("partial_record: refused by stage 2: refused");
  }

  /** Returns the stream id of the record's completion. */
  private long refuseRecord(int stageIndex, long streamId) {
    refusingStageIndex = stageIndex;
    List<String> reasons = runBatch(streamId);
    refusingStageIndex = -1;
    assertThat(reasons).hasSize(1);
    return CompletionIds.findStreamId(reasons.get(0)).orElseThrow();
  }

  /**
   * {@code hasPredicates} adds a filter and a {@code finalizeWhen} to the stages. The engine takes
   * other code paths then, even if they match no row.
   */
  private void createRunner(boolean hasPredicates) {
    pipeline =
        defineForwardingStage(0, hasPredicates)
            .forwardTo(defineForwardingStage(1, hasPredicates))
            .forwardTo(defineLastStage(hasPredicates));
    runner =
        new LocalRunner(
            JobCompiler.compileJob(parameters -> pipeline, PARTITION_COUNT), PARTITION_COUNT);
  }

  private RecordStream readRows(int stageIndex, boolean hasPredicates) {
    RecordStream rows = Pipeline.readFrom(SCHEMA);
    return (hasPredicates ? rows.filter(row -> stageIndex != filteringStageIndex) : rows)
        .rejectIf(row -> stageIndex == refusingStageIndex, "refused");
  }

  private Pipeline defineForwardingStage(int stageIndex, boolean hasPredicates) {
    Pipeline stage =
        readRows(stageIndex, hasPredicates)
            .keyBy(KEY)
            .process(
                List.of(TOTAL),
                List.of(),
                (row, state) -> {
                  Forwarding mode = stageIndex == 0 ? forwarding : Forwarding.BYTES;
                  long total = state.addLong(TOTAL, row.getLong(BYTES));
                  if (mode != Forwarding.BYTES_OF_KNOWN_KEY || !state.isNew()) {
                    state
                        .forwardRow()
                        .setLong(KEY, row.getLong(KEY))
                        .setLong(
                            BYTES, mode == Forwarding.RUNNING_TOTAL ? total : row.getLong(BYTES));
                  }
                });
    if (hasPredicates) {
      stage =
          stage.finalizeWhen(
              row -> isKeyFinal ? row.getLong(KEY) == 0 : row.getLong(TOTAL) >= finalTotal);
    }
    return stage.nameOutput("stage_" + stageIndex);
  }

  private Pipeline defineLastStage(boolean hasPredicates) {
    return readRows(2, hasPredicates).keyBy(KEY).aggregate(Aggregate.sum(BYTES));
  }

  /**
   * Runs a batch with 100 bytes from each of {@code streamIds}, and returns its rejects' reasons.
   */
  private List<String> runBatch(long... streamIds) {
    batch++;
    Columns records = new Columns(SCHEMA, 1);
    records.setLong(1, records.addRows(1), 100);
    List<TestRange> ranges =
        IntStream.range(0, streamIds.length)
            .mapToObj(
                index ->
                    TestRange.encodeRange(
                        index, new StreamKey(1, streamIds[index]), 10L * batch + index, records, 1))
            .toList();
    BatchHeader header =
        BatchHeader.newBuilder()
            .setBatch(batch)
            .setPlanVersion(planVersion)
            .setRangeCount(ranges.size())
            .build();
    List<String> reasons = new ArrayList<>();
    for (PartitionOutput output : runner.runBatch(header, ranges)) {
      Columns rows = new Columns(SCHEMA, 0);
      RowCodec.appendRows(output.getRows(), rows);
      if (rows.getRowCount() > 0) {
        totalsByStage[output.getPartition() / 2] = rows.getLong(1, 0);
      }
      Columns rejects = new Columns(pipeline.getSchemas().getRejectSchema(), 0);
      RowCodec.appendRows(output.getRejects(), rejects);
      for (int row = 0; row < rejects.getRowCount(); row++) {
        reasons.add(CorrectionIds.getReason(rejects, row));
      }
    }
    return reasons;
  }
}
