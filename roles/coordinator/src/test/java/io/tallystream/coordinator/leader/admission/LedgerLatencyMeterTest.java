package io.tallystream.coordinator.leader.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LedgerLatencyMeterTest {
  private final LedgerLatencyMeter meter = new LedgerLatencyMeter();

  @Test
  void ignoresIsolatedStalls() {
    assertThat(publishBatches(true, 20, 9_000, 20, 9_000, 20)).isEqualTo(20);
  }

  @Test
  void risesOnlyWithSmallBatchesAndFallsWithAny() {
    assertThat(publishBatches(false, 5_000, 5_000, 5_000)).isZero();
    assertThat(publishBatches(true, 1_500, 1_500, 1_500)).isEqualTo(1_500);
    assertThat(publishBatches(false, 5_000, 5_000, 5_000)).isEqualTo(1_500);
    assertThat(publishBatches(false, 20, 20, 20, 20, 20, 20)).isEqualTo(20);
  }

  private long publishBatches(boolean isSmall, long... waitsMillis) {
    for (long waitMillis : waitsMillis) {
      meter.addSample(waitMillis, isSmall);
    }
    return meter.getFixedLatencyMillis();
  }
}
