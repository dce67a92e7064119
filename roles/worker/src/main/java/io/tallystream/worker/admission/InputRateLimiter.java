package io.tallystream.worker.admission;

import io.tallystream.protocol.config.Timeouts;
import java.util.function.LongSupplier;

/**
 * Paces a worker's input at the rate that the leader grants. A limit expires unless polls renew it,
 * so that ingest continues without a leader. See journal/admission.md.
 */
public final class InputRateLimiter {

  /** Unused rate is kept briefly, so that input does not delay a worker that resumes. */
  private static final int SOCKET_BURST_MILLIS = (int) Timeouts.POLL_MILLIS;

  /** The delay of a deferred HTTP request, for which the requests' unused rate is kept. */
  public static final int REQUEST_DELAY_MILLIS = (int) Timeouts.REPORT_MILLIS;

  private final LongSupplier clock;
  private long recordsPerSecond;
  private long expiryMillis = Long.MIN_VALUE;
  private long refillMillis;
  private long throttledUntilMillis = Long.MIN_VALUE;

  /** Negative after a read that delivered more records than there were tokens. */
  private double tokenCount;

  /** Sockets take every token as it appears, so half of the rate is also open to requests. */
  private double requestTokenCount;

  private long admittedRecordCount;

  /** {@code clock} returns monotonic milliseconds. */
  public InputRateLimiter(LongSupplier clock) {
    this.clock = clock;
  }

  /** Sets or renews the limit. 0, which a new leader also sends, lets it expire. */
  public void renewLimit(long newRecordsPerSecond) {
    refillTokens();
    if (newRecordsPerSecond > 0) {
      recordsPerSecond = newRecordsPerSecond;
      expiryMillis = refillMillis + Timeouts.MAX_PAUSE_MILLIS;
    }
  }

  public boolean isLimited() {
    return clock.getAsLong() < expiryMillis;
  }

  /** Returns whether the limit has recently made senders wait. */
  public boolean isThrottling() {
    refillTokens();
    return refillMillis < throttledUntilMillis;
  }

  public boolean allowsSocketRead() {
    if (tokenCount < 0) {
      refillTokens();
    }
    return tokenCount >= 0;
  }

  public boolean allowsRequest() {
    refillTokens();
    return tokenCount >= 0 || requestTokenCount >= 0;
  }

  /** Charges records that were admitted, from a socket or a request. */
  public void chargeRecords(int recordCount) {
    admittedRecordCount += recordCount;
    if (recordsPerSecond > 0) {
      tokenCount -= recordCount;
    }
  }

  /** Charges the requests' half if it admitted this one. Call before {@link #chargeRecords}. */
  public void chargeRequest(long recordCount) {
    if (tokenCount < 0) {
      requestTokenCount -= (double) recordCount;
    }
  }

  public long getAdmittedRecordCount() {
    return admittedRecordCount;
  }

  private void refillTokens() {
    long nowMillis = clock.getAsLong();
    if (nowMillis < expiryMillis) {
      if (tokenCount < 0) {
        throttledUntilMillis = nowMillis + REQUEST_DELAY_MILLIS;
      }
      double ratePerMillis = recordsPerSecond / 1_000.0;
      double addedCount = (double) (nowMillis - refillMillis) * ratePerMillis;
      tokenCount = Math.min(SOCKET_BURST_MILLIS * ratePerMillis, tokenCount + addedCount);
      requestTokenCount =
          Math.min(REQUEST_DELAY_MILLIS * ratePerMillis / 2, requestTokenCount + addedCount / 2);
    } else {
      recordsPerSecond = 0;
      tokenCount = 0;
      requestTokenCount = 0;
    }
    refillMillis = nowMillis;
  }
}
