package io.tallystream.coordinator.leader.state;

import io.tallystream.protocol.config.Timeouts;

/**
 * The timeouts after which a worker or a task counts as failed. A suspicion starts a replay, so a
 * timeout weighs how unusual the silence is against what that replay would cost; see
 * journal/failure-detection.md.
 *
 * @param minTimeoutMillis the worker timeout of a cluster that answers at once and has idle
 *     capacity
 * @param minTaskTimeoutMillis the task timeout of a cluster whose batches are short
 * @param repairDelayMillis the time after which an unreachable worker is lost
 */
public record FailureDetector(
    long minTimeoutMillis, long minTaskTimeoutMillis, long repairDelayMillis) {
  /** The states of a worker, in the order in which a silent one passes through them. */
  public enum Liveness {
    LIVE,
    /** Silent past its timeout. It may be paused or overloaded, and resume with its state. */
    SUSPECTED,
    /** Disconnected, or silent for long. Its disk may still return. */
    FAILED,
    /** Unreachable past the repair delay. */
    LOST
  }

  private static final int DELAY_MULTIPLE = 5;

  /** A replay scans the lineage but reduces only the lost partitions, and writes no output. */
  private static final int REPLAY_SPEEDUP = 4;

  /** The cost of a recovery with little lineage on saturated machines. */
  private static final long MIN_RECOVERY_MILLIS = Timeouts.SETTLE_MILLIS;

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

  /**
   * Returns the load that {@link BackgroundBudget} sees, for which silence outweighs utilization.
   */
  double computeLoad(
      double utilization, long typicalDelayMillis, int suspectedCount, int workerCount) {
    if (suspectedCount > Math.max(2, workerCount / 4)) {
      return BackgroundBudget.UNRESPONSIVE;
    }
    return isSlow(typicalDelayMillis) ? BackgroundBudget.OVERLOAD : utilization;
  }

  /**
   * Returns the time after which a task counts as late. It grows with load, so overload cannot feed
   * itself, and is bounded, since durations include outages.
   */
  long computeTaskTimeoutMillis(long medianBatchMillis) {
    return Math.max(
        minTaskTimeoutMillis, Math.min(Timeouts.MAX_PAUSE_MILLIS, 2 * medianBatchMillis));
  }

  /** Returns the state of a worker that has not been live for {@code unreachableMillis}. */
  Liveness classifyUnreachable(boolean disconnected, long unreachableMillis) {
    if (!disconnected && unreachableMillis < Timeouts.MAX_PAUSE_MILLIS) {
      return Liveness.SUSPECTED;
    }
    return unreachableMillis < repairDelayMillis ? Liveness.FAILED : Liveness.LOST;
  }
}
