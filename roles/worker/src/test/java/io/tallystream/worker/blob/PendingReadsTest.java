package io.tallystream.worker.blob;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PendingReadsTest {
  @Test
  void reportsAHungReadWhileLaterOnesFinish() {
    PendingReads reads = new PendingReads();
    long hungReadId = reads.startRead(100);
    reads.finishRead(reads.startRead(200));
    reads.startRead(4_000);

    assertThat(reads.getLagMillis(5_000)).isEqualTo(4_900);
    reads.finishRead(hungReadId);
    assertThat(reads.getLagMillis(5_000)).isEqualTo(1_000);
  }
}
