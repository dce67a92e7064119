package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Window;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.JobSample;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The heap that tasks take beside the states, which no limit of a worker counts. */
class TaskMemoryTest {
  private static final Field KEY = Field.ofInteger("key");
  private static final Field TIME = Field.ofTimestamp("time");
  private static final Field TOTAL = Field.ofInteger("total");
  private static final Schema INPUT = Schema.of(KEY, TIME);
  private static final BatchHeader HEADER =
      BatchHeader.newBuilder().setBatch(1).setRangeCount(1).setPlanVersion(4).build();

  static Stream<Pipeline> listPipelines() {
    return Stream.of(
        Pipeline.readFrom(INPUT).keyBy(KEY).aggregate(Aggregate.count("count")),
        Pipeline.readFrom(INPUT)
            .keyBy(KEY)
            .process(List.of(TOTAL), List.of(), (row, state) -> state.setLong(TOTAL, 1)));
  }

  @ParameterizedTest
  @MethodSource("listPipelines")
  void idleReduceTaskRetainsNoState(Pipeline pipeline) {
    Program program = new Program(pipeline, 0, 1);

    WeakReference<Object> rows = reduceIntoNewState(program, pipeline);
    try {
      System.gc();
    } finally {
      Reference.reachabilityFence(program);
    }

    assertThat(rows.get()).isNull();
  }

  @Test
  void sampleHasFewerRecordsIfEachIsInManyWindows() {
    assertThat(createSample(1).getRecords().getRowCount()).isEqualTo(256);
    assertThat(createSample(20).getRecords().getRowCount()).isBetween(1, 20);
    assertThat(createSample(1_000).getRecords().getRowCount()).isEqualTo(1);
  }

  private static JobSample createSample(int rowsPerRecord) {
    Pipeline pipeline =
        Pipeline.readFrom(INPUT)
            .flatMap(
                INPUT,
                (row, emitter) ->
                    IntStream.range(0, rowsPerRecord)
                        .forEach(index -> emitter.addRow().setLong(KEY, index)))
            .keyBy(KEY)
            .aggregate(
                Window.ofSliding(TIME, Duration.ofHours(1), Duration.ofMinutes(1), Duration.ZERO),
                Aggregate.count("count"));
    return JobCompiler.compileJob(parameters -> pipeline, 1)
        .createSample(HEADER, createRange().blocks());
  }

  private static WeakReference<Object> reduceIntoNewState(Program program, Pipeline pipeline) {
    TestRange range = createRange();
    ByteSlice shuffleBlock =
        new VersionedJob(program, (version, jar) -> pipeline)
            .mapRange(HEADER, range.plan(), range.blocks(), BitSet.valueOf(new long[] {1}))[0];
    StateTables state = StateTables.createEmpty(program, 0);
    program.reduceTasks.callWithInstance(
        task -> task.reduceBatch(state, HEADER, List.of(shuffleBlock), OutputForm.withChanges(1)));
    assertThat(state.table.getRowCount()).isEqualTo(1);
    return new WeakReference<>(state.table.getRows());
  }

  private static TestRange createRange() {
    Columns records = new Columns(INPUT, 0);
    records.addRows(300);
    return TestRange.encodeRange(0, 1, 0, records, 1_000);
  }
}
