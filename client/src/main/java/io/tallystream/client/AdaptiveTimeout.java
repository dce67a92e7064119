package io.tallystream.client;

import io.tallystream.runtime.Network.Audience;

/**
 * The time without an answer after which another receiver is tried. It is a multiple of the recent
 * peak wait for an answer: it rises at once and decays with each fast round trip, so that a paused
 * receiver is left quickly but resends cannot sustain an overload. See journal/client-failover.md.
 */
final class AdaptiveTimeout {
  static final long MAX_TIMEOUT_MILLIS = 30_000;
  private static final long INITIAL_PEAK_WAIT_MILLIS = 1000;
  private static final double PEAK_DECAY = 0.7;
  private static final int WAIT_MULTIPLE = 3;
  private static final int BACKOFF_FACTOR = 3;

  private final long minTimeoutMillis;
  private long peakWaitMillis = INITIAL_PEAK_WAIT_MILLIS;
  private long lastAnswerMillis = Long.MIN_VALUE;
  private long lastDecayMillis = Long.MIN_VALUE;
  private long commitIntervalMillis;
  private long timeoutMillis;
  private long connectTimeoutMillis;

  AdaptiveTimeout(long minTimeoutMillis) {
    this.minTimeoutMillis = minTimeoutMillis;
    connectTimeoutMillis = Math.max(minTimeoutMillis, INITIAL_PEAK_WAIT_MILLIS);
    setTimeout(WAIT_MULTIPLE * peakWaitMillis);
  }

  long getTimeoutMillis() {
    return timeoutMillis;
  }

  /** Returns the time for a host to accept a connection, which does not depend on its load. */
  long getConnectTimeoutMillis() {
    return connectTimeoutMillis;
  }

  /** Records a welcome that came {@code setupMillis} after its connection was opened. */
  void recordWelcome(long setupMillis, long newCommitIntervalMillis) {
    commitIntervalMillis = Math.max(0, Math.min(MAX_TIMEOUT_MILLIS, newCommitIntervalMillis));
    connectTimeoutMillis =
        Math.max(minTimeoutMillis, Math.min(INITIAL_PEAK_WAIT_MILLIS, setupMillis));
    // A receiver with a queue of handshakes is slow to acknowledge too.
    peakWaitMillis = Math.max(peakWaitMillis, setupMillis);
    setTimeout(Math.max(timeoutMillis, WAIT_MULTIPLE * peakWaitMillis));
  }

  /**
   * Records an acknowledgement. The time that its frame spent behind earlier ones does not count,
   * since their answers showed that the receiver was alive.
   */
  void recordAnswer(long sentMillis, long nowMillis) {
    if (sentMillis >= lastDecayMillis) {
      lastDecayMillis = nowMillis;
      peakWaitMillis = (long) (peakWaitMillis * PEAK_DECAY);
    }
    peakWaitMillis = Math.max(peakWaitMillis, nowMillis - Math.max(sentMillis, lastAnswerMillis));
    lastAnswerMillis = nowMillis;
    setTimeout(WAIT_MULTIPLE * peakWaitMillis);
  }

  void recordTimeout() {
    setTimeout(BACKOFF_FACTOR * timeoutMillis);
  }

  void recordConnectTimeout() {
    connectTimeoutMillis =
        Math.max(
            minTimeoutMillis,
            Math.min(Audience.SITES.getConnectTimeoutMillis(), 2 * connectTimeoutMillis));
  }

  private void setTimeout(long millis) {
    // A frame's wait for the group commit depends on its phase, so past waits do not bound it.
    long boundedMillis =
        Math.min(MAX_TIMEOUT_MILLIS, Math.max(WAIT_MULTIPLE * commitIntervalMillis, millis));
    timeoutMillis = Math.max(minTimeoutMillis, boundedMillis);
  }
}
