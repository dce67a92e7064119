package io.tallystream.coordinator.leader.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PublicationMeterTest {
  private final PublicationMeter meter = new PublicationMeter(0, 0);

  @ParameterizedTest
  @CsvSource({"250, 4000000", "1000, 1000000", "2000, 500000"})
  void estimatesCapacityAndNotInputRate(long batchMillis, double expectedRate) {
    for (int index = 0; index < 100; index++) {
      publishBatch(1_000_000, batchMillis);
    }
    assertThat(meter.getRecordsPerSecond()).isBetween(expectedRate, 1.25 * expectedRate);
  }

  @Test
  void risesAtOnceAfterSmallBatches() {
    publishBatch(10, 50);
    publishBatch(1_000_000, 500);
    assertThat(meter.getRecordsPerSecond()).isEqualTo(2_000_000);
  }

  @Test
  void fallsOnlyWhileBatchWaits() {
    publishBatch(1_000, 1_000);
    meter.recordProgress(60_000, 1);
    assertThat(meter.getRecordsPerSecond()).isEqualTo(1_000);
    assertThat(meter.getOldestWaitMillis()).isZero();
    meter.addNextBatch(1_000);
    meter.recordProgress(1_000, 1);
    assertThat(meter.getRecordsPerSecond()).isCloseTo(819, within(1.0));
    meter.recordProgress(4_000, 1);
    assertThat(meter.getRecordsPerSecond()).isEqualTo(200);
    assertThat(meter.getOldestWaitMillis()).isEqualTo(5_000);
  }

  private void publishBatch(long recordCount, long durationMillis) {
    meter.addNextBatch(recordCount);
    meter.recordProgress(durationMillis, meter.getLastBatch());
    meter.recordProgress(500, meter.getLastBatch());
  }
}
