package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.BitPacking;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.KeyedStream;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.api.job.Window;
import io.tallystream.engine.testkit.LocalRunner;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.proto.BatchHeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LogicalDigestTest {
  private static final int RECORD_COUNT = 3_000;
  private static final Field KEY = Field.ofInteger("key");
  private static final Field TIME = Field.ofTimestamp("time");
  private static final Field AMOUNT = Field.ofInteger("amount");
  private static final Field SUM = Field.ofInteger("sum");
  private static final Schema SCHEMA = Schema.of(KEY, TIME, AMOUNT);
  private static final KeyedStream KEYED =
      Pipeline.readFrom(SCHEMA)
          .rejectIf(row -> row.getLong(KEY) % 50 == 0, "key")
          .filter(row -> row.getLong(KEY) % 50 != 1)
          .keyBy(KEY);
  private static final Pipeline SUMS = KEYED.aggregate(Aggregate.sum(AMOUNT));
  private static final Pipeline PRIVATE_SUMS =
      KEYED.process(
          List.of(AMOUNT), List.of(SUM), (row, state) -> state.addLong(SUM, row.getLong(AMOUNT)));

  @Test
  void sumOfRowDigestsDoesNotDependOnThePartitionCount() {
    for (Pipeline pipeline :
        List.of(
            SUMS,
            SUMS.restartAfter(Duration.ofSeconds(2)),
            SUMS.restartWhen(row -> true),
            KEYED.aggregate(new Window(TIME, 2_000, 1_000, 0), Aggregate.max(AMOUNT)))) {
      List<Long> expected = sumRowDigests(pipeline, 1);

      assertThat(expected).doesNotContain(0L).doesNotHaveDuplicates();
      assertThat(sumRowDigests(pipeline, 7)).isEqualTo(expected);
    }
  }

  @Test
  void outputHashCoversPrivateInputButNotItsEncoding() {
    Columns rows = createRecords(1);
    ByteSlice plain = encodeShuffleBlock(rows, /* compact= */ false);
    ByteSlice compact = encodeShuffleBlock(rows, /* compact= */ true);
    rows.setLong(2, 0, rows.getLong(2, 0) + 1);

    assertThat(compact.length()).isLessThan(plain.length());
    assertThat(computeOutputHash(compact))
        .isEqualTo(computeOutputHash(plain))
        .isNotEqualTo(computeOutputHash(encodeShuffleBlock(rows, /* compact= */ true)));
  }

  @Test
  void outputHashCoversTheFieldsOfRejectedRecords() {
    assertThat(computeHashOfReject(1)).isNotEqualTo(computeHashOfReject(2));
  }

  @Test
  void outputHashCoversWhichRecordTheKeyedFunctionRejected() {
    assertThat(computeHashOfPrivateState(1, 1, 2)).isNotEqualTo(computeHashOfPrivateState(2, 1, 2));
  }

  @Test
  void outputHashCoversTheOrderOfPrivateInput() {
    assertThat(computeHashOfPrivateState(0, 1, 2))
        .isEqualTo(computeHashOfPrivateState(0, 1, 2))
        .isNotEqualTo(computeHashOfPrivateState(0, 2, 1));
  }

  /**
   * One key stores the last of {@code amounts} other than {@code rejectedAmount}, without output.
   */
  private static long computeHashOfPrivateState(long rejectedAmount, long... amounts) {
    Pipeline pipeline =
        KEYED.process(
            List.of(AMOUNT),
            List.of(SUM),
            (row, state) -> {
              if (row.getLong(AMOUNT) == rejectedAmount) {
                throw new RecordRejectedException("amount");
              }
              state.setLong(SUM, row.getLong(AMOUNT));
            });
    Columns records = createRecords(1);
    records.truncateRows(amounts.length);
    for (int rowIndex = 0; rowIndex < amounts.length; rowIndex++) {
      records.setLong(0, rowIndex, 2);
      records.setLong(2, rowIndex, amounts[rowIndex]);
      records.setLong(1, rowIndex, 100_000);
    }
    return computeBatchHash(pipeline, records);
  }

  private static long computeHashOfReject(long amount) {
    Columns records = createRecords(1);
    records.setLong(0, 0, 50);
    records.setLong(2, 0, amount);
    return computeBatchHash(SUMS, records);
  }

  private static long computeBatchHash(Pipeline pipeline, Columns records) {
    return new LocalRunner(JobCompiler.compileJob(parameters -> pipeline, 1), 1)
        .runBatch(createHeader(1), List.of(TestRange.encodeRange(0, 1, 0, records, 50)))
        .get(0)
        .getOutputHash();
  }

  private static long computeOutputHash(ByteSlice shuffleBlock) {
    PartitionState state = JobCompiler.compileJob(parameters -> PRIVATE_SUMS, 1).createState(0);
    state.replayBatch(createHeader(1), List.of(shuffleBlock));
    return state.getOutputHash();
  }

  private static ByteSlice encodeShuffleBlock(Columns rows, boolean compact) {
    ByteWriter output = new ByteWriter(0);
    output.writeVarLong(RECORD_COUNT);
    rows.writeRows(0, RECORD_COUNT, compact, output);
    BitPacking.writeColumn(LongStream.range(0, RECORD_COUNT).toArray(), 0, RECORD_COUNT, output);
    return output.asSlice();
  }

  private static List<Long> sumRowDigests(Pipeline pipeline, int partitionCount) {
    LocalRunner runner =
        new LocalRunner(
            JobCompiler.compileJob(parameters -> pipeline, partitionCount), partitionCount);
    List<Long> sums = new ArrayList<>();
    for (long batch = 1; batch <= 8; batch++) {
      TestRange range = TestRange.encodeRange(0, 1, batch * RECORD_COUNT, createRecords(batch), 50);
      sums.add(
          runner.runBatch(createHeader(batch), List.of(range)).stream()
              .mapToLong(output -> output.getTotals().getRowDigest())
              .sum());
    }
    return sums;
  }

  private static BatchHeader createHeader(long batch) {
    return BatchHeader.newBuilder()
        .setBatch(batch)
        .setPlanVersion(4)
        .setRangeCount(1)
        .setCutTimeMillis(100_000 + 1_000 * batch)
        .setWatermarkMillis(99_000 + 1_000 * batch)
        .build();
  }

  private static Columns createRecords(long batch) {
    Random random = new Random(batch);
    Columns records = new Columns(SCHEMA, 0);
    records.addRows(RECORD_COUNT);
    for (int rowIndex = 0; rowIndex < RECORD_COUNT; rowIndex++) {
      records.setLong(0, rowIndex, random.nextInt(20_000));
      records.setLong(1, rowIndex, 100_000 + 1_000 * batch - random.nextInt(3_000));
      records.setLong(2, rowIndex, rowIndex % 500 == 7 ? 1L << 40 : random.nextInt(100));
    }
    return records;
  }
}
