package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.testkit.LocalRunner;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.Exclusion;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.runtime.Checksums;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToLongFunction;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** The engine's contract with workers, against a record-at-a-time model. */
class CompiledJobTest {
  private static final Field KEY = Field.ofInteger("key");
  private static final Field AMOUNT = Field.ofInteger("amount");
  private static final Schema INPUT = Schema.of(KEY, Field.ofTimestamp("time"), AMOUNT);
  private static final long CONFLICT_AFTER_MILLIS = 90;
  private static final Job JOB =
      parameters ->
          Pipeline.readFrom(INPUT)
              .filter(row -> row.getLong(AMOUNT) != 1)
              .rejectIf(row -> row.getLong(AMOUNT) == 2, "two")
              .keyBy(KEY)
              .aggregate(Aggregate.sum(AMOUNT));
  private static final JobSchemas SCHEMAS = JOB.getSchemas();

  /** The expected totals, and the expected rejects and counts of the current batch. */
  private static final class Model {
    final Map<Long, Long> totals = new HashMap<>();
    final Map<List<Long>, String> rejects = new HashMap<>();
    long processedCount;
    long filteredCount;

    void applyRecord(List<Long> id, long key, long amount) {
      long total = totals.getOrDefault(key, 0L);
      if (amount == 1) {
        filteredCount++;
      } else if (amount == 2 || total > Long.MAX_VALUE - amount) {
        rejects.put(id, amount == 2 ? "two" : "total_overflow");
      } else {
        totals.put(key, total + amount);
        processedCount++;
      }
    }
  }

  /** Otherwise a log record's checksum would accept a stale image of the same length. */
  @Test
  void checkpointsOfEqualLengthHaveDifferentOuterChecksums() {
    CompiledJob job = JobCompiler.compileJob(JOB, 3);
    ByteSlice first = job.createState(1).writeCheckpoint().get(0);
    ByteSlice second = job.createState(2).writeCheckpoint().get(0);
    assertThat(first.length()).isEqualTo(second.length());
    assertThat(Checksums.computeCrc32c(first)).isNotEqualTo(Checksums.computeCrc32c(second));
  }

  @Property(tries = 60)
  void matchesTheModelForAnyRangesFramesAndExclusions(@ForAll long seed) {
    Random random = new Random(seed);
    int partitionCount = 1 + random.nextInt(9);
    LocalRunner runner =
        new LocalRunner(JobCompiler.compileJob(JOB, partitionCount), partitionCount);
    Model model = new Model();
    Map<Long, Long> ledger = new HashMap<>();
    for (int batch = 1; batch <= 4; batch++) {
      model.rejects.clear();
      model.processedCount = 0;
      model.filteredCount = 0;
      List<TestRange> ranges = new ArrayList<>();
      for (int count = random.nextInt(4); count > 0; count--) {
        ranges.add(generateRange(ranges.size(), random, model));
      }
      List<PartitionOutput> outputs = runner.runBatch(createHeader(batch, ranges.size()), ranges);
      for (PartitionOutput output : outputs) {
        Columns rows = new Columns(SCHEMAS.outputSchema(), 0);
        RowCodec.appendRows(output.getRows(), rows);
        for (int index = 0; index < rows.getRowCount(); index++) {
          assertThat(SCHEMAS.getPartition(rows, index, partitionCount))
              .isEqualTo(output.getPartition());
          ledger.put(rows.getLong(0, index), rows.getLong(1, index));
        }
      }
      assertThat(ledger).isEqualTo(model.totals);
      checkRejectsAndCounts(outputs, model);
    }
    Columns exported = new Columns(SCHEMAS.outputSchema(), 0);
    runner
        .getStates()
        .forEach(state -> state.exportRows().forEach(rows -> RowCodec.appendRows(rows, exported)));
    assertThat(exported.getRowCount()).isEqualTo(ledger.size());
  }

  @Test
  void shuffleChecksumExposesPartitionsThatSawDifferentMapResults() {
    CompiledJob job = JobCompiler.compileJob(JOB, 2);
    BitSet both = BitSet.valueOf(new long[] {3});
    BatchHeader header = createHeader(1, 1);
    List<ControlTotals> totals = new ArrayList<>();
    for (int partition = 0; partition < 2; partition++) {
      TestRange range = createRange(100, 10 + partition);
      ByteSlice shuffleBlock = job.mapRange(header, range.plan(), range.blocks(), both)[partition];
      totals.add(
          job.createState(partition)
              .applyBatch(header, List.of(shuffleBlock))
              .completeOutput(Map.of())
              .getTotals());
    }

    assertThat(totals.get(0).getConsumedRows() + totals.get(1).getConsumedRows()).isEqualTo(100);
    assertThat(totals.get(0).getShuffleChecksum() + totals.get(1).getShuffleChecksum()).isNotZero();
  }

  @Test
  void splitsALargeCheckpointAndDetectsMissingOrReorderedChunks() {
    CompiledJob job = JobCompiler.compileJob(JOB, 1);
    PartitionState state = createFilledState(job, 700_000);
    List<ByteSlice> chunks = state.writeCheckpoint();

    assertThat(chunks).hasSizeGreaterThan(4).allMatch(chunk -> chunk.length() < 1_200_000);
    List<ByteSlice> reordered = new ArrayList<>(chunks);
    Collections.swap(reordered, 1, 2);
    assertThat(job.readCheckpoint(chunks).getKeyCount()).isEqualTo(700_000);
    for (List<ByteSlice> damaged :
        List.of(chunks.subList(0, 1), chunks.subList(0, chunks.size() - 1), reordered)) {
      assertThatThrownBy(() -> job.readCheckpoint(damaged))
          .isInstanceOf(MalformedDataException.class);
    }
    assertThatThrownBy(() -> JobCompiler.compileJob(JOB, 2).readCheckpoint(chunks))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("partitionCount=1");
  }

  @Test
  void refusesEveryTruncationAndBitFlipOfACheckpoint() {
    CompiledJob job = JobCompiler.compileJob(JOB, 1);
    List<ByteSlice> chunks = createFilledState(job, 5).writeCheckpoint();
    for (int chunkIndex = 0; chunkIndex < chunks.size(); chunkIndex++) {
      ByteSlice image = chunks.get(chunkIndex);
      for (int bitIndex = 0; bitIndex < 8 * image.length(); bitIndex++) {
        byte[] flipped = image.toByteArray();
        flipped[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
        for (ByteSlice damaged : List.of(ByteSlice.wrap(flipped), image.slice(0, bitIndex / 8))) {
          List<ByteSlice> damagedChunks = new ArrayList<>(chunks);
          damagedChunks.set(chunkIndex, damaged);
          assertThatThrownBy(() -> job.readCheckpoint(damagedChunks))
              .isInstanceOf(MalformedDataException.class);
        }
      }
    }
  }

  @Test
  void refusesABatchOutOfOrder() {
    PartitionState state = JobCompiler.compileJob(JOB, 1).createState(0);

    assertThatThrownBy(() -> state.replayBatch(createHeader(2, 0), List.of()))
        .hasMessageContaining("expected batch=1");
  }

  private static BatchHeader createHeader(long batch, int rangeCount) {
    return BatchHeader.newBuilder().setBatch(batch).setRangeCount(rangeCount).build();
  }

  private static TestRange createRange(int keyCount, long amount) {
    Columns records = new Columns(INPUT, keyCount);
    records.addRows(keyCount);
    for (int index = 0; index < keyCount; index++) {
      records.setLong(0, index, index * 0x9E3779B97F4A7C15L);
      records.setLong(2, index, amount);
    }
    return TestRange.encodeRange(0, 0, 0, records, 50);
  }

  private static PartitionState createFilledState(CompiledJob job, int keyCount) {
    PartitionState state = job.createState(0);
    replayRange(job, state, keyCount);
    return state;
  }

  private static void replayRange(CompiledJob job, PartitionState state, int keyCount) {
    TestRange range = createRange(keyCount, 3);
    BatchHeader header = createHeader(state.getBatch() + 1, 1);
    state.replayBatch(
        header,
        List.of(
            job.mapRange(header, range.plan(), range.blocks(), BitSet.valueOf(new long[] {1}))));
  }

  /** Returns a random range, whose site id is its index, and applies it to {@code model}. */
  private static TestRange generateRange(int rangeIndex, Random random, Model model) {
    int recordCount = random.nextInt(1 << random.nextInt(13));
    int keyLimit = 1 << random.nextInt(12);
    Columns records = new Columns(INPUT, recordCount);
    PlanRange.Builder plan = PlanRange.newBuilder();
    while (records.getRowCount() < recordCount) {
      int count = 1 + random.nextInt(recordCount - records.getRowCount());
      int firstRow = records.addRows(count);
      boolean excluded = random.nextInt(3) == 0;
      boolean suspected = random.nextBoolean();
      if (excluded) {
        Exclusion.Builder exclusion =
            Exclusion.newBuilder().setFirstRecordIndex(firstRow).setRecordCount(count);
        plan.addExclusions(
            suspected ? exclusion.setConflictAfterMillis(CONFLICT_AFTER_MILLIS) : exclusion);
      }
      for (int index = firstRow; index < firstRow + count; index++) {
        records.setLong(0, index, random.nextInt(keyLimit));
        records.setLong(1, index, random.nextInt(100));
        records.setLong(2, index, random.nextInt(200) == 0 ? 1L << 62 : random.nextInt(30));
        List<Long> id = List.of((long) rangeIndex, 1000L + index, records.getLong(0, index));
        if (!excluded) {
          model.applyRecord(id, records.getLong(0, index), records.getLong(2, index));
        } else if (suspected && records.getLong(1, index) > CONFLICT_AFTER_MILLIS) {
          model.rejects.put(id, "sequence_conflict");
        }
      }
    }
    TestRange range =
        TestRange.encodeRange(rangeIndex, rangeIndex, 1000, records, 1 << random.nextInt(12));
    return new TestRange(plan.mergeFrom(range.plan()).build(), range.blocks());
  }

  private static void checkRejectsAndCounts(List<PartitionOutput> outputs, Model model) {
    Columns rejects = new Columns(SCHEMAS.getRejectSchema(), 0);
    outputs.forEach(output -> RowCodec.appendRows(output.getRejects(), rejects));
    Map<List<Long>, String> reasons = new HashMap<>();
    for (int index = 0; index < rejects.getRowCount(); index++) {
      reasons.put(
          List.of(rejects.getLong(0, index), rejects.getLong(2, index), rejects.getLong(3, index)),
          rejects.getString(6, index));
    }
    long conflictCount = reasons.values().stream().filter("sequence_conflict"::equals).count();
    assertThat(reasons).isEqualTo(model.rejects).hasSize(rejects.getRowCount());
    assertThat(sumTotals(outputs, ControlTotals::getConflicts)).isEqualTo(conflictCount);
    assertThat(sumTotals(outputs, ControlTotals::getRejected))
        .isEqualTo(reasons.size() - conflictCount);
    assertThat(sumTotals(outputs, ControlTotals::getProcessed)).isEqualTo(model.processedCount);
    assertThat(sumTotals(outputs, ControlTotals::getFiltered)).isEqualTo(model.filteredCount);
    assertThat(sumTotals(outputs, ControlTotals::getEmittedRows))
        .isEqualTo(sumTotals(outputs, ControlTotals::getConsumedRows));
    assertThat(sumTotals(outputs, ControlTotals::getShuffleChecksum)).isZero();
  }

  private static long sumTotals(
      List<PartitionOutput> outputs, ToLongFunction<ControlTotals> field) {
    return outputs.stream().map(PartitionOutput::getTotals).mapToLong(field).sum();
  }
}
