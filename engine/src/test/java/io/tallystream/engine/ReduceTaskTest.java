package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.EventOutput;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Window;
import io.tallystream.engine.operator.EngineError;
import io.tallystream.engine.operator.RowView;
import io.tallystream.engine.testkit.JobTester;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.SchemaVersion;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReduceTaskTest {
  private static final Field KEY = Field.ofInteger("key");
  private static final Field TIME = Field.ofTimestamp("time");
  private static final Schema INPUT = Schema.of(KEY, TIME);

  /** A copy of the shuffle block for each of the 60 windows would take over 1 GB. */
  @Test
  void reducesSlidingWindowsInBoundedMemory() {
    CompiledJob job =
        JobCompiler.compileJob(
            parameters ->
                Pipeline.readFrom(INPUT)
                    .keyBy(KEY)
                    .aggregate(
                        Window.ofSliding(
                            TIME, Duration.ofHours(1), Duration.ofMinutes(1), Duration.ZERO),
                        Aggregate.count("count")),
            1);
    Columns records = new Columns(INPUT, 0);
    records.addRows(300_000);
    TestRange range = TestRange.encodeRange(0, 1, 0, records, 1_000);
    BatchHeader header =
        BatchHeader.newBuilder().setBatch(1).setRangeCount(1).setPlanVersion(2).build();
    ByteSlice shuffleBlock =
        job.mapRange(header, range.plan(), range.blocks(), BitSet.valueOf(new long[] {1}))[0];
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    PartitionOutput output =
        job.createState(0).applyBatch(header, List.of(shuffleBlock)).completeOutput(Map.of());

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(64 << 20);
    Columns rows = new Columns(Schema.of(KEY, Window.START, Field.ofInteger("count")), 0);
    RowCodec.appendRows(output.getRows(), rows);
    assertThat(Arrays.copyOf(rows.getColumn(2), rows.getRowCount()))
        .hasSize(60)
        .containsOnly(300_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void estimatesEqualEmittedRowsByTheirCount(boolean forwards) {
    EventOutput alerts = EventOutput.of("alerts", KEY);
    Pipeline firstStage =
        Pipeline.readFrom(INPUT)
            .keyBy(KEY)
            .process(
                List.of(Field.ofInteger("total")),
                List.of(),
                (row, state) ->
                    (forwards ? state.forwardRow() : state.emitEvent(alerts)).setLong(KEY, 0));
    Pipeline secondStage =
        Pipeline.readFrom(Schema.of(KEY)).keyBy(KEY).aggregate(Aggregate.count("total"));
    CompiledJob job =
        JobCompiler.compileJob(
            parameters ->
                forwards
                    ? firstStage.nameOutput("first").forwardTo(secondStage)
                    : firstStage.emitTo(alerts),
            forwards ? 2 : 1);
    Columns records = new Columns(INPUT, 0);
    records.addRows(10_000);
    TestRange range = TestRange.encodeRange(0, 1, 0, records, 1_000);
    BatchHeader header =
        BatchHeader.newBuilder().setBatch(1).setRangeCount(1).setPlanVersion(5).build();
    ByteSlice shuffleBlock =
        job.mapRange(header, range.plan(), range.blocks(), BitSet.valueOf(new long[] {1}))[0];

    ReduceResult result = job.createState(0).applyBatch(header, List.of(shuffleBlock));

    assertThat(job.emitsRows()).isTrue();
    assertThat(result.estimateEmittedBytes()).isBetween(10_000 * 16L, 10_000 * 100L);
  }

  /** A copy of the string for each record would take 400 MB. */
  @Test
  void joinsALongStringInBoundedMemory() {
    Field terms = Field.ofString("terms");
    LookupTable plans =
        LookupTable.of("plans", KEY, terms).withDefault(terms, "t".repeat(20_000)).asOptional();
    CompiledJob job =
        JobCompiler.compileJob(
            parameters ->
                Pipeline.readFrom(INPUT).join(plans).keyBy(KEY).aggregate(Aggregate.count("count")),
            1);
    Columns records = new Columns(INPUT, 0);
    records.addRows(20_000);
    TestRange range = TestRange.encodeRange(0, 1, 0, records, 1_000);
    BatchHeader header =
        BatchHeader.newBuilder().setBatch(1).setRangeCount(1).setPlanVersion(3).build();
    ByteSlice shuffleBlock =
        job.mapRange(header, range.plan(), range.blocks(), BitSet.valueOf(new long[] {1}))[0];
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    PartitionOutput output =
        job.createState(0).applyBatch(header, List.of(shuffleBlock)).completeOutput(Map.of());

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(64 << 20);
    Columns rows = new Columns(Schema.of(KEY, Field.ofInteger("count")), 0);
    RowCodec.appendRows(output.getRows(), rows);
    assertThat(rows.getLong(1, 0)).isEqualTo(20_000);
  }

  @Test
  void extractsOverlappingGroupsOfRecordsInTheirOrder() {
    CompiledJob job =
        JobCompiler.compileJob(
            parameters -> Pipeline.readFrom(INPUT).keyBy(KEY).aggregate(Aggregate.count("count")),
            1);
    Columns records = new Columns(INPUT, 0);
    records.addRows(5_000);
    Arrays.setAll(records.getColumn(0), index -> 10L * index);
    List<int[]> groups = List.of(new int[] {3, 4_000}, new int[] {1, 3, 2_000});

    List<ByteSlice> extracted =
        job.extractRecordGroups(
            SchemaVersion.getDefaultInstance(),
            TestRange.encodeRange(0, 1, 0, records, 50).blocks(),
            groups);

    for (int index = 0; index < groups.size(); index++) {
      Columns rejects =
          new Columns(
              RecordExtractor.getRecordSchema(new JobSchemas(INPUT, INPUT, 1, 1).getRejectSchema()),
              0);
      rejects.readRows(new ByteReader(extracted.get(index)), groups.get(index).length);
      assertThat(Arrays.copyOf(rejects.getColumn(3), rejects.getRowCount()))
          .containsExactly(
              Arrays.stream(groups.get(index))
                  .mapToLong(recordIndex -> 10L * recordIndex)
                  .toArray());
    }
  }

  @Test
  void failsTheTaskWhenTheEngineCannotStoreAString() {
    Field text = Field.ofString("text");
    RowView row =
        new RowView(Schema.of(text)) {
          @Override
          protected int getRowIndex() {
            return 0;
          }

          @Override
          protected long getCell(int fieldIndex) {
            return 0;
          }

          @Override
          protected void setCell(int fieldIndex, long value) {}

          @Override
          protected ByteSlice getUtf8(int fieldIndex) {
            return ByteSlice.EMPTY;
          }

          @Override
          protected void setUtf8(int fieldIndex, ByteSlice value) {
            throw new ArithmeticException("the string heap is full");
          }
        };
    JobTester tester =
        new JobTester(
            parameters ->
                Pipeline.readFrom(INPUT)
                    .keyBy(KEY)
                    .process(List.of(text), List.of(), (record, state) -> row.setString(text, "a")),
            Instant.parse("2027-01-01T00:00:00Z"));

    assertThatThrownBy(tester.addRecord(1, Instant.parse("2027-01-01T00:00:00Z"))::runBatch)
        .isInstanceOf(EngineError.class);
  }
}
