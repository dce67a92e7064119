package io.tallystream.cli.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class WatermarkHoldTest {
  @Test
  void datesTheBacklogFromTheFirstChunkThatIsAheadOfAnUnsentRow() {
    AtomicLong clockMillis = new AtomicLong();
    AtomicReference<OptionalLong> lastReport = new AtomicReference<>();
    try (WatermarkHold hold =
        new WatermarkHold(
            age -> CompletableFuture.completedFuture(lastReport.getAndSet(age)),
            clockMillis::get)) {
      hold.startChunk(0, 50);
      assertThat(lastReport.get()).hasValue(WatermarkHold.MAX_LATENCY_MILLIS);

      clockMillis.set(1_000);
      hold.startChunk(49, 70);
      hold.reportBacklog();
      assertThat(lastReport.get()).hasValue(1_000 + WatermarkHold.MAX_LATENCY_MILLIS);

      clockMillis.set(1_300);
      hold.startChunk(60, 90);
      hold.reportBacklog();
      hold.reportBacklog();
      assertThat(lastReport.get()).hasValue(300 + WatermarkHold.MAX_LATENCY_MILLIS);

      hold.reportFinished();
      hold.reportBacklog();
      assertThat(lastReport.get()).isEmpty();
    }
  }
}
