package io.tallystream.benchmarks.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.Schema;
import io.tallystream.metering.UsageTotalsJob;
import io.tallystream.table.RowHashTable;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Compares table layouts on partitions of 90,000 four-field rows, with 2,000 uniform updates per
 * visit; see journal/state-table.md. The argument is the partition count.
 */
public final class TableBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Schema SCHEMA = new UsageTotalsJob().getSchemas().outputSchema();
  private static final int KEY_COUNT = 90_000;
  private static final int UPDATE_COUNT = 2_000;
  private static final int ROUND_COUNT = 21;

  private enum Variant {
    DENSE_GROUPED,
    DENSE_ONE_BY_ONE,
    INLINE_GROUPED,
    INLINE_ONE_BY_ONE
  }

  /** The layout that lost: rows in the slots of a linear-probing table at 75% load; no key is 0. */
  private static final class InlineTable {
    private static final int SLOT_COUNT = KEY_COUNT * 4 / 3;
    private static final int GROUP_SIZE = 250;

    private final long[] cells = new long[4 * SLOT_COUNT + 4];

    void countKeys(Columns keys, boolean grouped) {
      long[] column = keys.getColumn(0);
      for (int start = 0; start < keys.getRowCount(); start += GROUP_SIZE) {
        long sum = 0;
        for (int index = start; grouped && index < start + GROUP_SIZE; index++) {
          int offset = getFirstOffset(column[index]);
          sum += cells[offset] + cells[offset + 7];
        }
        cells[cells.length - 1] = sum;
        for (int index = start; index < start + GROUP_SIZE; index++) {
          int offset = getFirstOffset(column[index]);
          while (cells[offset] != column[index] && cells[offset] != 0) {
            offset = offset + 4 == 4 * SLOT_COUNT ? 0 : offset + 4;
          }
          cells[offset] = column[index];
          cells[offset + 3]++;
        }
      }
    }

    private static int getFirstOffset(long key) {
      return 4 * (int) (((KeyHash.combineHash(1, key) >>> 32) * SLOT_COUNT) >>> 32);
    }
  }

  private final RowHashTable[] denseTables;
  private final InlineTable[] inlineTables;
  private final int[] rowIndexes = new int[KEY_COUNT];
  private final SplittableRandom random = new SplittableRandom(1);

  private TableBenchmark(int partitionCount) {
    denseTables = new RowHashTable[partitionCount];
    inlineTables = new InlineTable[partitionCount];
    Columns allKeys = new Columns(SCHEMA, KEY_COUNT);
    allKeys.addRows(KEY_COUNT);
    Arrays.setAll(allKeys.getColumn(0), index -> index + 1);
    for (int partition = 0; partition < partitionCount; partition++) {
      denseTables[partition] = new RowHashTable(SCHEMA, 1);
      inlineTables[partition] = new InlineTable();
      countKeys(Variant.DENSE_GROUPED, partition, allKeys);
      countKeys(Variant.INLINE_GROUPED, partition, allKeys);
    }
  }

  public static void main(String[] arguments) {
    TableBenchmark benchmark = new TableBenchmark(Integer.parseInt(arguments[0]));
    Variant[] variants = Variant.values();
    double[][] samples = new double[variants.length][ROUND_COUNT];
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int index = 0; index < variants.length; index++) {
        samples[index][round] = benchmark.measureRound(variants[index]);
      }
    }
    for (int index = 0; index < variants.length; index++) {
      Arrays.sort(samples[index]);
      System.out.printf(
          "%-18s median %6.1f   min %6.1f ns/update%n",
          variants[index], samples[index][ROUND_COUNT / 2], samples[index][0]);
    }
  }

  private double measureRound(Variant variant) {
    Columns keys = new Columns(SCHEMA, UPDATE_COUNT);
    keys.addRows(UPDATE_COUNT);
    long elapsedNanos = 0;
    for (int partition = 0; partition < denseTables.length; partition++) {
      // New keys for each table, or the branch predictor would learn the probe lengths.
      Arrays.setAll(keys.getColumn(0), index -> 1 + random.nextInt(KEY_COUNT));
      long startNanos = THREADS.getCurrentThreadCpuTime();
      countKeys(variant, partition, keys);
      elapsedNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
    }
    return (double) elapsedNanos / denseTables.length / UPDATE_COUNT;
  }

  private void countKeys(Variant variant, int partition, Columns keys) {
    if (variant == Variant.INLINE_GROUPED || variant == Variant.INLINE_ONE_BY_ONE) {
      inlineTables[partition].countKeys(keys, variant == Variant.INLINE_GROUPED);
      return;
    }
    RowHashTable table = denseTables[partition];
    if (variant == Variant.DENSE_GROUPED) {
      table.findOrAddRows(keys, rowIndexes);
    }
    for (int index = 0; index < keys.getRowCount(); index++) {
      int rowIndex =
          variant == Variant.DENSE_GROUPED ? rowIndexes[index] : table.findRow(keys, index);
      table.getRows().setLong(3, rowIndex, table.getRows().getLong(3, rowIndex) + 1);
    }
  }
}
