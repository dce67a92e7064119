package io.tallystream.client;

/**
 * The time without an answer after which another receiver is tried. It is a multiple of the recent
 * peak latency: it rises at once and decays with each fast answer, so that a paused receiver is
 * left quickly but resends cannot sustain an overload. See journal/client-failover.md.
 */
final class AdaptiveTimeout {
  static final long MAX_TIMEOUT_MILLIS = 30_000;
  private static final long INITIAL_PEAK_LATENCY_MILLIS = 1000;
  private static final double PEAK_DECAY = 0.7;
  private static final int LATENCY_MULTIPLE = 3;
  private static final int BACKOFF_FACTOR = 3;

  private final long minTimeoutMillis;
  private long peakLatencyMillis = INITIAL_PEAK_LATENCY_MILLIS;
  private long commitIntervalMillis;
  private long timeoutMillis;

  AdaptiveTimeout(long minTimeoutMillis) {
    this.minTimeoutMillis = minTimeoutMillis;
    setTimeout(LATENCY_MULTIPLE * peakLatencyMillis);
  }

  /** Takes effect at the next answer or timeout. */
  void setCommitIntervalMillis(long millis) {
    commitIntervalMillis = Math.max(0, Math.min(MAX_TIMEOUT_MILLIS, millis));
  }

  long getTimeoutMillis() {
    return timeoutMillis;
  }

  void recordLatency(long latencyMillis) {
    peakLatencyMillis = Math.max(latencyMillis, (long) (peakLatencyMillis * PEAK_DECAY));
    setTimeout(LATENCY_MULTIPLE * peakLatencyMillis);
  }

  void recordTimeout() {
    setTimeout(BACKOFF_FACTOR * timeoutMillis);
  }

  private void setTimeout(long millis) {
    // A frame's wait for the group commit depends on its phase, so past latencies do not bound it.
    long boundedMillis =
        Math.min(MAX_TIMEOUT_MILLIS, Math.max(LATENCY_MULTIPLE * commitIntervalMillis, millis));
    timeoutMillis = Math.max(minTimeoutMillis, boundedMillis);
  }
}
