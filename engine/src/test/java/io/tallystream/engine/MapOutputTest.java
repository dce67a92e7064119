package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.testkit.LocalRunner;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.PlanRange;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A record's value is the number of rows that it expands to; -1 is rejected before the flatMap. */
class MapOutputTest {
  private static final int PARTITION_COUNT = 3;
  private static final Field VALUE = Field.ofInteger("value");
  private static final Field KEY = Field.ofInteger("key");
  private static final Schema INPUT = Schema.of(VALUE);
  private static final BatchHeader HEADER =
      BatchHeader.newBuilder().setBatch(1).setRangeCount(1).setPlanVersion(2).build();

  private final List<PartitionOutput> outputs = new ArrayList<>();
  private final Columns rejects =
      new Columns(new JobSchemas(INPUT, INPUT, 1, 1).getRejectSchema(), 0);
  private long bufferedRowCount;
  private long maxBufferedRowCount;
  private long shuffleBlockByteCount;

  private final CompiledJob job =
      JobCompiler.compileJob(
          parameters ->
              Pipeline.readFrom(INPUT)
                  .rejectIf(row -> row.getLong(VALUE) == -1, "negative")
                  .flatMap(
                      Schema.of(KEY),
                      (row, emitter) -> {
                        for (long index = 0; index < row.getLong(VALUE); index++) {
                          emitter.addRow().setLong(KEY, index % 1_000);
                        }
                        bufferedRowCount += row.getLong(VALUE);
                        maxBufferedRowCount = Math.max(maxBufferedRowCount, bufferedRowCount);
                      })
                  .filter(row -> (bufferedRowCount = 0) == 0)
                  .keyBy(KEY)
                  .aggregate(Aggregate.count("count")),
          PARTITION_COUNT);

  /** A copy of the reason for each reject would allocate over 60 MB. */
  @Test
  void storesTheReasonOfManyRejectsOnce() {
    String reason = "r".repeat(200);
    CompiledJob rejectingJob =
        JobCompiler.compileJob(
            parameters ->
                Pipeline.readFrom(INPUT)
                    .rejectIf(row -> true, reason)
                    .keyBy(VALUE)
                    .aggregate(Aggregate.count("count")),
            1);
    Columns records = new Columns(INPUT, 0);
    records.addRows(100_000);
    TestRange range = TestRange.encodeRange(0, 1, 0, records, 1_000);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    ByteSlice shuffleBlock =
        rejectingJob
            .mapRange(HEADER, range.plan(), range.blocks(), BitSet.valueOf(new long[] {1}))[0];

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(40 << 20);
    RowCodec.appendRows(
        rejectingJob
            .createState(0)
            .applyBatch(HEADER, List.of(shuffleBlock))
            .completeOutput(Map.of())
            .getRejects(),
        rejects);
    assertThat(rejects.getRowCount()).isEqualTo(100_000);
    assertThat(rejects.getString(4, 99_999)).isEqualTo(reason);
  }

  @Test
  void buffersFewRowsAndCountsEachRecordOnce() {
    long[] values = {-1, 0, 4_000};

    runBatch(3_000, index -> values[index % 3], 0);

    assertThat(maxBufferedRowCount).isLessThan(100_000);
    assertThat(sumCounts()).isEqualTo(4_000_000);
    assertThat(sumTotals(ControlTotals::getProcessed)).isEqualTo(1_000);
    assertThat(sumTotals(ControlTotals::getFiltered)).isEqualTo(1_000);
    assertThat(sumTotals(ControlTotals::getRejected))
        .isEqualTo(1_000)
        .isEqualTo(rejects.getRowCount());
  }

  @Test
  void rejectsOnlyRecordsAboveTheirShareOnceTheRangeHasReachedItsLimit() {
    runBatch(4_000, index -> index % 2 == 0 ? 10_000 : 20, 1 << 20);

    assertThat(shuffleBlockByteCount).isBetween(1L << 20, 3L << 20);
    assertThat(rejects.getRowCount()).isBetween(1_800, 1_999);
    for (int row = 0; row < rejects.getRowCount(); row++) {
      assertThat(rejects.getLong(3, row)).isEqualTo(10_000);
      assertThat(rejects.getString(4, row)).isEqualTo("output_limit: step 2 (flatMap)");
    }
    assertThat(sumCounts()).isEqualTo(2_000 * 20 + (2_000L - rejects.getRowCount()) * 10_000);
  }

  @Test
  void computesAStringOutsideTheKeyAfterTheShuffleFromPlanVersion3() {
    Field text = Field.ofString("text");
    Field length = Field.ofInteger("length");
    Pipeline pipeline =
        Pipeline.readFrom(INPUT)
            .withLong(KEY, row -> row.getLong(VALUE) % 10)
            .withString(text, row -> "x".repeat((int) row.getLong(VALUE)))
            .keyBy(KEY)
            .process(
                List.of(length),
                List.of(),
                (row, state) -> state.addLong(length, row.getString(text).length()));
    CompiledJob textJob = JobCompiler.compileJob(parameters -> pipeline, 1);
    Columns records = new Columns(INPUT, 0);
    IntStream.range(-1, 2_000).forEach(value -> records.setLong(0, records.addRows(1), value));
    TestRange range = TestRange.encodeRange(0, 1, 0, records, 1_000);
    for (int planVersion : List.of(2, 3)) {
      BatchHeader header = HEADER.toBuilder().setPlanVersion(planVersion).build();
      ByteSlice shuffleBlock =
          textJob.mapRange(header, range.plan(), range.blocks(), BitSet.valueOf(new long[] {1}))[0];
      outputs.clear();
      outputs.addAll(new LocalRunner(textJob, 1).runBatch(header, List.of(range)));

      assertThat(shuffleBlock.length() < 100_000).isEqualTo(planVersion == 3);
      assertThat(sumCounts()).isEqualTo(1_999_000);
      assertThat(sumTotals(ControlTotals::getRejected)).isOne();
    }
  }

  /** Also checks that a replay of one partition gets the same shuffle block. */
  private void runBatch(int recordCount, IntToLongFunction value, long outputLimitBytes) {
    Columns records = new Columns(INPUT, recordCount);
    records.addRows(recordCount);
    Arrays.setAll(records.getColumn(0), value);
    TestRange range = TestRange.encodeRange(0, 1, 0, records, recordCount);
    PlanRange plan = range.plan().toBuilder().setOutputLimitBytes(outputLimitBytes).build();
    ByteSlice[] shuffleBlocks =
        job.mapRange(HEADER, plan, range.blocks(), BitSet.valueOf(new long[] {7}));
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      BitSet one = BitSet.valueOf(new long[] {1L << partition});
      assertThat(job.mapRange(HEADER, plan, range.blocks(), one)[partition].asByteBuffer())
          .isEqualTo(shuffleBlocks[partition].asByteBuffer());
      shuffleBlockByteCount += shuffleBlocks[partition].length();
      PartitionOutput output =
          job.createState(partition)
              .applyBatch(HEADER, List.of(shuffleBlocks[partition]))
              .completeOutput(Map.of());
      RowCodec.appendRows(output.getRejects(), rejects);
      outputs.add(output);
    }
    assertThat(sumTotals(ControlTotals::getShuffleChecksum)).isZero();
    assertThat(sumTotals(ControlTotals::getEmittedRows))
        .isEqualTo(sumTotals(ControlTotals::getConsumedRows));
  }

  private long sumTotals(ToLongFunction<ControlTotals> field) {
    return outputs.stream().map(PartitionOutput::getTotals).mapToLong(field).sum();
  }

  private long sumCounts() {
    Columns rows = new Columns(Schema.of(KEY, Field.ofInteger("count")), 0);
    outputs.forEach(output -> RowCodec.appendRows(output.getRows(), rows));
    return IntStream.range(0, rows.getRowCount()).mapToLong(row -> rows.getLong(1, row)).sum();
  }
}
