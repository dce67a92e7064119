package io.tallystream.coordinator.leader.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureDetectorTest {
  private final FailureDetector detector = new FailureDetector(300, 400, 10_000);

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
    assertThat(new FailureDetector(60_000, 400, 10_000).computeTimeoutMillis(500, 1, 30_000))
        .isEqualTo(60_000);
  }

  @Test
  void callsClusterSlowOnceDelaysSetTimeout() {
    assertThat(detector.isSlow(60)).isFalse();
    assertThat(detector.isSlow(61)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "false, 2999, SUSPECTED",
    "false, 3000, FAILED",
    "true, 0, FAILED",
    "true, 9999, FAILED",
    "false, 10000, LOST"
  })
  void classifiesUnreachableWorker(
      boolean disconnected, long unreachableMillis, FailureDetector.Liveness expected) {
    assertThat(detector.classifyUnreachable(disconnected, unreachableMillis)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"0, 400", "350, 700", "60000, 3000"})
  void derivesTaskTimeoutFromBatchDuration(long medianBatchMillis, long expectedMillis) {
    assertThat(detector.computeTaskTimeoutMillis(medianBatchMillis)).isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({
    // typicalDelayMillis, suspectedCount, workerCount, expectedLoad
    " 0,  2,   4, 0.5",
    " 0,  3,   4, Infinity",
    " 0, 25, 100, 0.5",
    " 0, 26, 100, Infinity",
    "61,  0,   4, 2.5",
  })
  void raisesLoadWhenManyWorkersAreSlowOrSilent(
      long typicalDelayMillis, int suspectedCount, int workerCount, double expectedLoad) {
    assertThat(detector.computeLoad(0.5, typicalDelayMillis, suspectedCount, workerCount))
        .isEqualTo(expectedLoad);
  }
}
