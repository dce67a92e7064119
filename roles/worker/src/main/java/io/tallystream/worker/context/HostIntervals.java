package io.tallystream.worker.context;

/**
 * The intervals that grow with the number of workers on a host, to bound its wake-ups and syncs.
 */
public record HostIntervals(int hostWorkerCount) {
  private static final int MAX_HOST_BLOCKS_PER_SECOND = 1_200;
  private static final long MAINTENANCE_STEP_MILLIS = 500;

  /** From this many workers on a host, maintenance steps are half as frequent. */
  private static final int DENSE_HOST_WORKER_COUNT = 100;

  /** Returns the block interval at which the workers together reach the host's block rate limit. */
  public long getMinBlockIntervalMillis() {
    return computeBlockOffsetMillis(hostWorkerCount);
  }

  /** Returns the phase of the worker at {@code ringIndex}, which spreads the syncs over time. */
  public static long computeBlockOffsetMillis(int ringIndex) {
    return 1_000L * ringIndex / MAX_HOST_BLOCKS_PER_SECOND;
  }

  /** Returns the time between steps of log maintenance. */
  public long getMaintenanceStepMillis() {
    return MAINTENANCE_STEP_MILLIS * (hostWorkerCount < DENSE_HOST_WORKER_COUNT ? 1 : 2);
  }
}
