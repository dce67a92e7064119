package io.tallystream.benchmarks.check;

import io.tallystream.benchmarks.check.ExpectedTotals.Totals;
import io.tallystream.benchmarks.traffic.RecordGenerator;
import io.tallystream.benchmarks.traffic.RecordRange;
import io.tallystream.benchmarks.workload.Traffic;
import io.tallystream.benchmarks.workload.Workload.TotalsModel;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Compares the ledger's totals with the expected ones, key by key. */
public final class TotalsChecker {
  /**
   * The outcome of a comparison.
   *
   * @param lostRecords the sum over keys of how far {@code record_count} is too low
   * @param doubleCountedRecords the sum over keys of how far it is too high
   * @param wrongKeys the keys that are missing, repeated, unexpected or differ in any total
   */
  public record Result(
      long checkedKeys, long lostRecords, long doubleCountedRecords, long wrongKeys) {}

  private static final int MAX_OPEN_ATTEMPTS = 100;
  private static final long RETRY_MILLIS = 200;
  private static final int MAX_DESCRIBED_KEYS = 5;

  private final LedgerClient ledger;
  private final int partitionCount;
  private final Violations violations;
  private final KeySpace keySpace;
  private final ExpectedTotals expectedTotals;

  /** The rows that earlier traffic left on keys outside the key space. */
  private final LongAdder initialForeignKeys = new LongAdder();

  private final LongAdder initialForeignRecords = new LongAdder();

  public TotalsChecker(
      LedgerClient ledger,
      int partitionCount,
      Traffic traffic,
      TotalsModel totalsModel,
      long firstEventTime,
      long lastEventTime,
      Violations violations) {
    this.ledger = ledger;
    this.partitionCount = partitionCount;
    this.violations = violations;
    keySpace = new KeySpace(traffic, totalsModel, firstEventTime, lastEventTime);
    expectedTotals = new ExpectedTotals(keySpace);
  }

  /**
   * Takes the ledger's present totals as the starting point, for a cluster with earlier traffic.
   */
  public void adoptLedgerTotals() {
    scanLedger(
        row -> {
          int keyIndex = keySpace.findKeyIndex(row);
          if (keyIndex >= 0) {
            expectedTotals.addTotals(keyIndex, row.uplinkBytes, row.downlinkBytes, row.recordCount);
          } else {
            initialForeignKeys.increment();
            initialForeignRecords.add(row.recordCount);
          }
        });
  }

  /** Adds the records of {@code ranges}, which must be disjoint, to the expected totals. */
  public void expectRecords(RecordGenerator generator, List<RecordRange> ranges) {
    expectedTotals.addRecords(generator, ranges);
  }

  /** Reads every row of the ledger, in which every expected record must be visible. */
  public Result compareTotals() {
    Comparison comparison = new Comparison();
    scanLedger(comparison::compareRow);
    return comparison.finishComparison();
  }

  private void scanLedger(Consumer<TotalsRow> consumer) {
    IntStream.range(0, partitionCount)
        .parallel()
        .forEach(
            partition -> {
              try (InputStream body = openPartition(partition)) {
                TotalsRow.readRows(body, consumer);
              } catch (IOException exception) {
                throw new UncheckedIOException(
                    "cannot read the totals of partition=%d: %s".formatted(partition, exception),
                    exception);
              }
            });
  }

  private InputStream openPartition(int partition) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return ledger.openTotals(partition, "?partition=" + partition);
      } catch (IOException exception) {
        if (attempt == MAX_OPEN_ATTEMPTS) {
          throw exception;
        }
      }
      try {
        Thread.sleep(RETRY_MILLIS);
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted");
      }
    }
  }

  private final class Comparison {
    private static final Totals NO_TOTALS = new Totals(0, 0, 0);

    private final AtomicLongArray seenKeys =
        new AtomicLongArray(keySpace.getKeyCount() / Long.SIZE + 1);
    private final LongAdder checkedKeys = new LongAdder();
    private final LongAdder lostRecords = new LongAdder();
    private final LongAdder doubleCountedRecords = new LongAdder();
    private final LongAdder wrongKeys = new LongAdder();
    private final LongAdder foreignKeys = new LongAdder();
    private final LongAdder foreignRecords = new LongAdder();

    void compareRow(TotalsRow row) {
      int keyIndex = keySpace.findKeyIndex(row);
      if (keyIndex < 0) {
        foreignKeys.increment();
        foreignRecords.add(row.recordCount);
        return;
      }
      long bit = 1L << (keyIndex % Long.SIZE);
      boolean repeated =
          (seenKeys.getAndAccumulate(keyIndex / Long.SIZE, bit, (word, mask) -> word | mask) & bit)
              != 0;
      compareKey(
          keyIndex,
          repeated ? NO_TOTALS : expectedTotals.getTotals(keyIndex),
          new Totals(row.uplinkBytes, row.downlinkBytes, row.recordCount));
    }

    Result finishComparison() {
      IntStream.range(0, keySpace.getKeyCount())
          .parallel()
          .filter(
              keyIndex -> (seenKeys.get(keyIndex / Long.SIZE) >>> (keyIndex % Long.SIZE) & 1) == 0)
          .filter(keyIndex -> expectedTotals.getTotals(keyIndex).recordCount() > 0)
          .forEach(keyIndex -> compareKey(keyIndex, expectedTotals.getTotals(keyIndex), NO_TOTALS));
      long extraKeys = foreignKeys.sum() - initialForeignKeys.sum();
      long extraRecords = foreignRecords.sum() - initialForeignRecords.sum();
      if (extraKeys != 0 || extraRecords != 0) {
        addDifference(extraRecords);
        wrongKeys.add(Math.max(1, Math.abs(extraKeys)));
        violations.addViolation(
            "keys that the feed never sent changed by %d rows and %d records"
                .formatted(extraKeys, extraRecords));
      }
      return new Result(
          checkedKeys.sum(), lostRecords.sum(), doubleCountedRecords.sum(), wrongKeys.sum());
    }

    private void compareKey(int keyIndex, Totals expected, Totals actual) {
      checkedKeys.increment();
      if (!actual.equals(expected)) {
        addDifference(actual.recordCount() - expected.recordCount());
        if (wrongKeys.sum() < MAX_DESCRIBED_KEYS) {
          violations.addViolation(
              "%s has %s, expected %s".formatted(keySpace.describeKey(keyIndex), actual, expected));
        }
        wrongKeys.increment();
      }
    }

    private void addDifference(long extraRecords) {
      (extraRecords < 0 ? lostRecords : doubleCountedRecords).add(Math.abs(extraRecords));
    }
  }
}
