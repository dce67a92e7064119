package io.tallystream.worker.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InputRateLimiterTest {
  private long nowMillis;
  private final InputRateLimiter limiter = new InputRateLimiter(() -> nowMillis);

  @Test
  void sharesRateBetweenSocketsAndRequests() {
    long requestRecordCount = 0;
    for (; nowMillis < 10_000; nowMillis++) {
      limiter.renewLimit(1_000);
      while (limiter.allowsSocketRead()) {
        limiter.chargeRecords(7);
      }
      while (limiter.allowsRequest()) {
        limiter.chargeRequest(100);
        limiter.chargeRecords(100);
        requestRecordCount += 100;
      }
    }
    assertThat(limiter.getAdmittedRecordCount()).isBetween(10_000L, 10_200L);
    assertThat(requestRecordCount).isBetween(4_900L, 5_100L);
  }

  @Test
  void keepsLimitThroughFailoverAndDropsItWithoutRenewal() {
    limiter.chargeRecords(1_000_000);
    assertThat(limiter.allowsSocketRead()).isTrue();
    limiter.renewLimit(1);
    limiter.chargeRecords(1_000_000);
    nowMillis = 2_999;
    limiter.renewLimit(0);
    assertThat(limiter.allowsSocketRead()).isFalse();
    nowMillis = 3_000;
    assertThat(limiter.allowsSocketRead()).isTrue();
    assertThat(limiter.isLimited()).isFalse();
  }
}
