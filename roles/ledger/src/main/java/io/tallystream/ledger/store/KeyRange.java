package io.tallystream.ledger.store;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.KeyHash;
import java.util.function.IntPredicate;

/**
 * The keys whose position, a 32-bit hash that is equal on all nodes, is at least {@code start} and
 * below {@code end}. A partition that exceeds the heap is merged one range at a time.
 */
public record KeyRange(long start, long end) {
  private static final long POSITION_COUNT = 1L << 32;
  private static final long SEED = 0x6A09E667F3BCC909L;

  public static final KeyRange ALL = new KeyRange(0, POSITION_COUNT);

  /** Returns the range from {@code start} with at most one of {@code rangeCount} equal parts. */
  public static KeyRange createPart(long start, long rangeCount) {
    return new KeyRange(
        start, Math.min(POSITION_COUNT, start + (POSITION_COUNT + rangeCount - 1) / rangeCount));
  }

  /** Returns the start of the next range, or 0 after the last one. */
  public long getNextPosition() {
    return end % POSITION_COUNT;
  }

  public double getFraction() {
    return (double) (end - start) / POSITION_COUNT;
  }

  /**
   * Returns a predicate on the row indexes of {@code rows} that holds for the keys of this range.
   */
  IntPredicate createRowFilter(Columns rows, int keyFieldCount) {
    if (equals(ALL)) {
      return row -> true;
    }
    long[] hashes = new long[rows.getRowCount()];
    KeyHash.hashRows(rows, keyFieldCount, 0, hashes.length, SEED, hashes);
    return row -> start <= (hashes[row] >>> 32) && (hashes[row] >>> 32) < end;
  }
}
