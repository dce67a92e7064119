package io.tallystream.client;

/**
 * The time without an answer after which a receiver is left. It stays at its minimum while answers
 * are fast, so that a paused receiver is left quickly. It grows with the measured latency and with
 * consecutive timeouts, so that resends cannot amplify an overload.
 */
final class AdaptiveTimeout {
  static final long MAX_TIMEOUT_MILLIS = 30_000;
  private static final int LATENCY_MULTIPLE = 3;
  private static final double BACKOFF_FACTOR = 1.5;

  private final long minTimeoutMillis;
  private long smoothedLatencyMillis;
  private long timeoutMillis;

  AdaptiveTimeout(long minTimeoutMillis) {
    this.minTimeoutMillis = minTimeoutMillis;
    timeoutMillis = minTimeoutMillis;
  }

  long getTimeoutMillis() {
    return timeoutMillis;
  }

  void recordLatency(long latencyMillis) {
    smoothedLatencyMillis = (smoothedLatencyMillis + latencyMillis) / 2;
    setTimeout(LATENCY_MULTIPLE * smoothedLatencyMillis);
  }

  void recordTimeout() {
    setTimeout((long) Math.ceil(timeoutMillis * BACKOFF_FACTOR));
  }

  private void setTimeout(long millis) {
    timeoutMillis = Math.max(minTimeoutMillis, Math.min(MAX_TIMEOUT_MILLIS, millis));
  }
}
