package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.changelog.StateReplica;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.table.RowStore;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SortedRowsTest {
  private static final Field PERIOD = Field.ofInteger("period");
  private static final Field KEY = Field.ofInteger("key");
  private static final Field AMOUNT = Field.ofInteger("amount");
  private static final Schema SCHEMA = Schema.of(PERIOD, KEY, AMOUNT);
  private static final Pipeline PIPELINE =
      Pipeline.readFrom(SCHEMA)
          .keyBy(PERIOD, KEY)
          .aggregate(
              Aggregate.sum(AMOUNT),
              Aggregate.count("count"),
              Aggregate.min(AMOUNT),
              Aggregate.max(AMOUNT));

  private final Map<Long, long[]> expectedRows = new LinkedHashMap<>();
  private final Random random = new Random(1);
  private long expectedRejectCount;

  /**
   * With about 300,000 keys a tag has 13 bits, so each large batch has several false candidates.
   */
  @Test
  void changelogHasExactTotalsInTheOrderOfArrival() {
    CompiledJob job = JobCompiler.compileJob(parameters -> PIPELINE, 1);
    PartitionState state = job.createState(0);
    StateReplica replica = new StateReplica();
    int[] recordCounts = {60_000, 70_000, 60_000, 10, 60_000, 2_000, 60_000};
    long rejectCount = 0;
    for (int batch = 1; batch <= 2 * recordCounts.length; batch++) {
      Columns records =
          createRecords(recordCounts[(batch - 1) % recordCounts.length], batch % 5 == 0);
      TestRange range = TestRange.encodeRange(0, 1, 100_000L * batch, records, 500);
      BatchHeader header =
          BatchHeader.newBuilder().setBatch(batch).setPlanVersion(4).setRangeCount(1).build();
      ByteSlice[] shuffleBlocks =
          job.mapRange(header, range.plan(), range.blocks(), BitSet.valueOf(new long[] {1}));
      ReduceResult result = state.applyBatchWithChanges(header, List.of(shuffleBlocks), 1);
      Map<Integer, ByteSlice> rejects = new TreeMap<>();
      result
          .getRejectedRecordIndexes()
          .forEach(
              (index, indexes) ->
                  rejects.put(
                      index, job.extractRecords(result.getRankSchema(), range.blocks(), indexes)));
      PartitionOutput output = result.completeOutput(rejects);
      rejectCount += output.getTotals().getRejected();
      replica.applyChanges(ByteSlice.wrap(output.getStateChanges().toByteArray()), null);
    }

    RowStore rows = replica.getContent().rows();
    long[] cells =
        IntStream.range(0, 6 * rows.getRowCount())
            .mapToLong(cell -> rows.getLong(cell % 6, cell / 6))
            .toArray();
    long[] expectedCells = expectedRows.values().stream().flatMapToLong(Arrays::stream).toArray();
    assertThat(Arrays.mismatch(cells, expectedCells)).isEqualTo(-1);
    assertThat(rejectCount).isEqualTo(expectedRejectCount).isPositive();
  }

  private Columns createRecords(int count, boolean overflows) {
    Columns records = new Columns(SCHEMA, 0);
    records.addRows(count);
    for (int index = 0; index < count; index++) {
      boolean large = overflows && index % 300 == 299;
      long key = large ? -count : random.nextInt(360_000);
      long amount = large ? Long.MAX_VALUE / 2 : random.nextInt(2_000) - 1_000;
      records.setLong(0, index, key % 2);
      records.setLong(1, index, key / 2);
      records.setLong(2, index, amount);
      long[] row =
          expectedRows.computeIfAbsent(
              key, unused -> new long[] {key % 2, key / 2, 0, 0, amount, amount});
      if (large && row[3] == 2) {
        expectedRejectCount++;
      } else {
        row[2] += amount;
        row[3]++;
        row[4] = Math.min(row[4], amount);
        row[5] = Math.max(row[5], amount);
      }
    }
    return records;
  }
}
