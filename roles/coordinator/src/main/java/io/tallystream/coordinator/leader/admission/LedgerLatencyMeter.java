package io.tallystream.coordinator.leader.admission;

import java.util.Arrays;

/**
 * Estimates the time that the ledger takes for a batch of any size, which no input limit shortens.
 * Only small batches raise the estimate, so a ledger that is slow because of its load does not.
 */
final class LedgerLatencyMeter {
  private static final int SAMPLE_COUNT = 8;

  /** The longest samples are ignored, because a single stall is no fixed cost. */
  private static final int OUTLIER_COUNT = 2;

  private final long[] samplesMillis = new long[SAMPLE_COUNT];
  private int nextSampleIndex;
  private long fixedLatencyMillis;

  /**
   * Adds the time for which the oldest unpublished batch awaited only the ledger. {@code isSmall}
   * says whether the minimum rate admits what was published.
   */
  void addSample(long waitMillis, boolean isSmall) {
    samplesMillis[nextSampleIndex] =
        isSmall ? waitMillis : Math.min(waitMillis, fixedLatencyMillis);
    nextSampleIndex = (nextSampleIndex + 1) % SAMPLE_COUNT;
    fixedLatencyMillis =
        Arrays.stream(samplesMillis).sorted().toArray()[SAMPLE_COUNT - 1 - OUTLIER_COUNT];
  }

  long getFixedLatencyMillis() {
    return fixedLatencyMillis;
  }
}
