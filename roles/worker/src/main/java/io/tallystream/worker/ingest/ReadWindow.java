package io.tallystream.worker.ingest;

import io.tallystream.protocol.config.Timeouts;

/**
 * Bounds the unanswered bytes of a receiver's site connections. The bound follows the rate of
 * acknowledgements, so that it limits their delay and not the receiver's rate; see
 * journal/peak-rate.md. It has no clock.
 */
final class ReadWindow {
  /** The window holds what is acknowledged in half of this time. */
  private static final long RATE_WINDOW_MILLIS = Timeouts.REPORT_MILLIS;

  private final long minBytes;
  private final long maxBytes;
  private long limitBytes;
  private long unansweredBytes;
  private long acknowledgedBytes;
  private long startMillis;

  ReadWindow(long minBytes, long maxBytes, long nowMillis) {
    this.minBytes = minBytes;
    this.maxBytes = maxBytes;
    limitBytes = minBytes;
    startMillis = nowMillis;
  }

  boolean isOpen() {
    return unansweredBytes < limitBytes;
  }

  void recordFrame(int byteCount) {
    unansweredBytes += byteCount;
  }

  void recordAnswer(int byteCount, boolean acknowledged, long nowMillis) {
    unansweredBytes -= byteCount;
    acknowledgedBytes += acknowledged ? byteCount : 0;
    long elapsedMillis = nowMillis - startMillis;
    if (elapsedMillis >= RATE_WINDOW_MILLIS) {
      long targetBytes = acknowledgedBytes * RATE_WINDOW_MILLIS / 2 / elapsedMillis;
      limitBytes = Math.max(minBytes, Math.min(maxBytes, targetBytes));
      acknowledgedBytes = 0;
      startMillis = nowMillis;
    }
  }
}
