package io.tallystream.ledger.audit;

/**
 * Stops the growth of a large audit trail while less than a fifth of its disk is free, which leaves
 * that space to the data that cannot expire. It never shrinks the trail.
 */
final class GrowthLimit {
  static final long UNLIMITED = Long.MAX_VALUE;

  /** A trail of up to this size is limited only by {@link DiskShortage}. */
  private static final long MIN_LIMIT_BYTES = 32_000_000_000L;

  private static final int MIN_FREE_SPACE_DIVISOR = 5;

  /** Higher than the start of the limit, so that an expiry does not end it. */
  private static final int RECOVERED_FREE_SPACE_DIVISOR = 4;

  private final long capacityBytes;
  private long limitBytes = UNLIMITED;

  /** {@code capacityBytes} is {@link Long#MAX_VALUE} if it is unknown. */
  GrowthLimit(long capacityBytes) {
    this.capacityBytes = capacityBytes == Long.MAX_VALUE ? 0 : capacityBytes;
  }

  /** Returns the size above which the trail expires, or {@link #UNLIMITED}. */
  long updateLimit(long usableBytes, long trailBytes) {
    if (usableBytes >= capacityBytes / RECOVERED_FREE_SPACE_DIVISOR) {
      limitBytes = UNLIMITED;
    } else if (limitBytes == UNLIMITED && usableBytes < capacityBytes / MIN_FREE_SPACE_DIVISOR) {
      limitBytes = Math.max(MIN_LIMIT_BYTES, trailBytes);
    }
    return limitBytes;
  }
}
