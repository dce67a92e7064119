package io.tallystream.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureDetectorTest {
  private final FailureDetector detector = new FailureDetector(300);

  @ParameterizedTest
  @CsvSource({
    // typicalDelayMillis, utilization, lineageMillis, expectedMillis
    "  0, 0,         0,  300",
    " 10, 0.5,   15000,  300",
    " 10, 0.3, 9000000,  300",
    "100, 0.1,    5000,  500",
    " 10, 0.75,   1000,  632",
    " 10, 1,         0, 2000",
    " 10, 1,     12000, 3000",
    " 10, 2.8,  900000, 4000",
    "500, 1,         0, 2500",
  })
  void weighsAnswerDelaysAndReplayCost(
      long typicalDelayMillis, double utilization, long lineageMillis, long expectedMillis) {
    assertThat(detector.computeTimeoutMillis(typicalDelayMillis, utilization, lineageMillis))
        .isEqualTo(expectedMillis);
  }

  @Test
  void neverShortensConfiguredTimeout() {
    assertThat(new FailureDetector(60_000).computeTimeoutMillis(500, 1, 30_000)).isEqualTo(60_000);
  }

  @Test
  void callsClusterSlowOnceDelaysSetTimeout() {
    assertThat(detector.isSlow(60)).isFalse();
    assertThat(detector.isSlow(61)).isTrue();
  }
}
