package io.tallystream.coordinator.leader;

/**
 * Computes the silence after which a worker is suspected. A suspicion starts a replay, so the
 * timeout weighs how unusual the silence is against what that replay would cost; see
 * journal/failure-detection.md.
 *
 * @param minTimeoutMillis the timeout of a cluster that answers at once and has idle capacity
 */
record FailureDetector(long minTimeoutMillis) {
  private static final int DELAY_MULTIPLE = 5;

  /** A replay scans the lineage but reduces only the lost partitions, and writes no output. */
  private static final int REPLAY_SPEEDUP = 4;

  /** The cost of a recovery with little lineage on saturated machines. */
  private static final long MIN_RECOVERY_MILLIS = 2_000;

  /** Bounds the time that is lost if a silent worker never returns. */
  private static final long MAX_RECOVERY_MILLIS = 4_000;

  /**
   * Returns the timeout for one worker.
   *
   * @param typicalDelayMillis the median, over the workers, of the longest recent answer delay
   * @param utilization the fraction of the capacity in use; values above 1 count as 1
   * @param lineageMillis the time in which the cluster could publish the unreleased records
   */
  long computeTimeoutMillis(long typicalDelayMillis, double utilization, long lineageMillis) {
    long recoveryMillis =
        Math.max(
            MIN_RECOVERY_MILLIS, Math.min(MAX_RECOVERY_MILLIS, lineageMillis / REPLAY_SPEEDUP));
    // A replay delays publication by the part of it that idle capacity does not absorb.
    long costMillis = (long) (recoveryMillis * Math.pow(Math.min(1, utilization), 4));
    return Math.max(minTimeoutMillis, Math.max(DELAY_MULTIPLE * typicalDelayMillis, costMillis));
  }

  /** Returns whether most workers answer so slowly that it lengthens the timeout. */
  boolean isSlow(long typicalDelayMillis) {
    return DELAY_MULTIPLE * typicalDelayMillis > minTimeoutMillis;
  }
}
