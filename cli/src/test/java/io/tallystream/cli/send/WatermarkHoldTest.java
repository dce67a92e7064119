package io.tallystream.cli.send;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.routes.TimeRoutes.ReportResponse;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class WatermarkHoldTest {
  private final AtomicLong clockMillis = new AtomicLong();
  private final AtomicReference<OptionalLong> lastReport = new AtomicReference<>();
  private volatile double stateMemoryUsage = 0.5;
  private volatile int placementFactor = 1;

  private WatermarkHold createHold() {
    return new WatermarkHold(
        age -> {
          lastReport.set(age);
          return CompletableFuture.completedFuture(
              Optional.of(
                  new ReportResponse(
                      stateMemoryUsage * placementFactor,
                      (long) (stateMemoryUsage * (1 << 30)),
                      1 << 30)));
        },
        clockMillis::get,
        WatermarkHold.FREE_MEMORY_SHARE);
  }

  @Test
  void continuesWhenTheSameStateMovesToFewerWorkers() {
    try (WatermarkHold hold = createHold()) {
      hold.startChunk(0, 50, false);
      placementFactor = 2;
      hold.reportBacklog();
      assertThat(lastReport.get()).isPresent();
    }
  }

  @Test
  void endsWhenTheStateHasTakenAQuarterOfTheFreeMemory() {
    try (WatermarkHold hold = createHold()) {
      hold.startChunk(0, 50, false);
      stateMemoryUsage = 0; // A new leader lacks the sizes.
      hold.reportBacklog();
      stateMemoryUsage = 0.62;
      hold.reportBacklog();
      assertThat(lastReport.get()).isPresent();

      stateMemoryUsage = 0.63;
      hold.reportBacklog();
      assertThat(lastReport.get()).isEmpty();
      hold.startChunk(50, 70, false);
      assertThat(hold.mayHaveLateRows()).isFalse();
      hold.startChunk(60, 90, false);
      assertThat(hold.mayHaveLateRows()).isTrue();
    }
  }

  @Test
  void reportsAnUnknownAgeWhileAResentChunkIsAheadOfAnUnsentRow() {
    try (WatermarkHold hold = createHold()) {
      hold.startChunk(0, 50, true);
      hold.startChunk(49, 70, false);
      hold.reportBacklog();
      hold.reportBacklog();
      assertThat(lastReport.get())
          .hasValue(WatermarkHold.UNKNOWN_AGE_MILLIS + WatermarkHold.MAX_LATENCY_MILLIS);

      hold.startChunk(60, 90, false);
      hold.reportBacklog();
      hold.reportBacklog();
      assertThat(lastReport.get()).hasValue(WatermarkHold.MAX_LATENCY_MILLIS);
    }
  }

  @Test
  void datesTheBacklogFromTheFirstChunkThatIsAheadOfAnUnsentRow() {
    try (WatermarkHold hold = createHold()) {
      hold.startChunk(0, 50, false);
      assertThat(lastReport.get()).hasValue(WatermarkHold.MAX_LATENCY_MILLIS);

      clockMillis.set(1_000);
      hold.startChunk(49, 70, false);
      hold.reportBacklog();
      assertThat(lastReport.get()).hasValue(1_000 + WatermarkHold.MAX_LATENCY_MILLIS);

      clockMillis.set(1_300);
      hold.startChunk(60, 90, false);
      hold.reportBacklog();
      hold.reportBacklog();
      assertThat(lastReport.get()).hasValue(300 + WatermarkHold.MAX_LATENCY_MILLIS);

      hold.reportFinished();
      hold.reportBacklog();
      assertThat(lastReport.get()).isEmpty();
    }
  }
}
