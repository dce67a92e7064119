package io.tallystream.coordinator.status;

import org.jspecify.annotations.Nullable;

/**
 * The cluster's time, as the leader sees it.
 *
 * @param planTimeMillis the plan time that a batch would get now
 * @param clockMillis the time on which a majority of the coordinators' clocks agree, if any
 * @param workerClockMillis the time of most workers' clocks, if it contradicts both of these
 * @param watermarkMillis the latest batch's watermark, if it has one
 * @param planningDelayMillis all input that was acknowledged longer ago is planned, unless a
 *     reachable worker has lost its copy and the other is unreachable; null if unknown
 * @param billingHeld whether input stays unplanned until an operator ends the hold of a resolved
 *     fork
 * @param watermarkHeldBy the stream or backlog that keeps the watermark back; empty if none does
 */
public record TimeStatus(
    long planTimeMillis,
    @Nullable Long clockMillis,
    @Nullable Long workerClockMillis,
    @Nullable Long watermarkMillis,
    @Nullable Long planningDelayMillis,
    boolean billingHeld,
    String watermarkHeldBy) {
  /** Returns the later of plan time and the agreed clocks, by which records count as future. */
  public long computeLatestMillis() {
    return clockMillis == null ? planTimeMillis : Math.max(planTimeMillis, clockMillis);
  }

  /**
   * Returns the latest time that plan time, the agreed clocks and the workers' clocks have reached.
   */
  public long computeReachedMillis() {
    long reachedMillis =
        clockMillis == null ? planTimeMillis : Math.min(planTimeMillis, clockMillis);
    return workerClockMillis == null ? reachedMillis : Math.min(reachedMillis, workerClockMillis);
  }
}
