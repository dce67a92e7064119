package io.tallystream.coordinator.leader.admission;

import io.tallystream.protocol.config.Timeouts;
import java.util.ArrayDeque;

/**
 * Estimates the rate at which the cluster can publish, and from it the time that the acknowledged
 * backlog needs. Only time with an unpublished batch counts, so the estimate is the capacity and
 * not the input rate. It has no clock; see journal/admission.md.
 */
final class PublicationMeter {
  private static final double RATE_DECAY_MILLIS = 5_000;
  private static final double DELAY_DECAY_MILLIS = 3_000;

  /** A shorter wait may be the fixed cost of a small batch, or a recovery. */
  private static final long MIN_STALL_MILLIS = Timeouts.SETTLE_MILLIS;

  /** A batch whose time was left out as an outage would otherwise suggest an enormous rate. */
  private static final long MIN_LATENCY_MILLIS = 50;

  private record PlannedBatch(long batch, long recordCount, long startMillis) {}

  private final ArrayDeque<PlannedBatch> unpublishedBatches = new ArrayDeque<>();
  private long lastBatch;

  /** The sum of the elapsed times, which leaves out outages. */
  private long nowMillis;

  private long lastPublicationMillis;
  private double recordsPerSecond;
  private double meanDelayMillis;

  PublicationMeter(long publishedBatch, double initialRecordsPerSecond) {
    lastBatch = publishedBatch;
    recordsPerSecond = initialRecordsPerSecond;
  }

  /** Returns the last batch that was added, or else the initial published batch. */
  long getLastBatch() {
    return lastBatch;
  }

  void addNextBatch(long recordCount) {
    unpublishedBatches.add(new PlannedBatch(++lastBatch, recordCount, nowMillis));
  }

  /** Returns the next batch to be published. */
  long getOldestBatch() {
    return lastBatch + 1 - unpublishedBatches.size();
  }

  /**
   * Accounts for {@code elapsedMillis}, at whose end {@code publishedBatch} was published. Returns
   * the number of newly published records.
   */
  long recordProgress(long elapsedMillis, long publishedBatch) {
    nowMillis += elapsedMillis;
    if (!unpublishedBatches.isEmpty()) {
      recordsPerSecond *= Math.exp(-elapsedMillis / RATE_DECAY_MILLIS);
      // An upper bound, which makes the estimate fall at once with the capacity.
      long stallMillis = getStallMillis();
      long plannedCount = unpublishedBatches.stream().mapToLong(PlannedBatch::recordCount).sum();
      if (stallMillis > MIN_STALL_MILLIS) {
        recordsPerSecond = Math.min(recordsPerSecond, plannedCount * 1_000.0 / stallMillis);
      }
    }
    long recordCount = 0;
    long latencyMillis = Math.max(MIN_LATENCY_MILLIS, getOldestWaitMillis());
    while (!unpublishedBatches.isEmpty() && unpublishedBatches.element().batch <= publishedBatch) {
      recordCount += unpublishedBatches.remove().recordCount;
      lastPublicationMillis = nowMillis;
    }
    // The second term is a lower bound, which makes the estimate rise at once after idle time.
    recordsPerSecond =
        Math.max(
            recordsPerSecond + recordCount * 1_000 / RATE_DECAY_MILLIS,
            recordCount * 1_000.0 / latencyMillis);
    return recordCount;
  }

  /** Adds a sample of the backlog's delay to its moving average. */
  void recordDelay(long elapsedMillis, double delayMillis) {
    meanDelayMillis +=
        (delayMillis - meanDelayMillis) * (1 - Math.exp(-elapsedMillis / DELAY_DECAY_MILLIS));
  }

  void setMeanDelayMillis(double delayMillis) {
    meanDelayMillis = delayMillis;
  }

  double getRecordsPerSecond() {
    return recordsPerSecond;
  }

  double getMeanDelayMillis() {
    return meanDelayMillis;
  }

  /** Returns the part of {@link #getOldestWaitMillis} since the last publication. */
  long getStallMillis() {
    return Math.min(getOldestWaitMillis(), nowMillis - lastPublicationMillis);
  }

  /** Returns the time since the oldest unpublished batch was planned, or 0 if there is none. */
  long getOldestWaitMillis() {
    return unpublishedBatches.isEmpty() ? 0 : nowMillis - unpublishedBatches.element().startMillis;
  }
}
