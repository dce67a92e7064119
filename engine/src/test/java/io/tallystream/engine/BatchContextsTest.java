package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.job.BatchContext;
import io.tallystream.api.job.Window;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchTimes;
import io.tallystream.protocol.proto.LoweredWatermark;
import io.tallystream.protocol.proto.TimeZoneRules;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BatchContextsTest {
  private static final Window WINDOW = new Window(Window.START, 100, 10, 30);

  @Test
  void resetWatermarkOpensOnlyTheWindowsThatStartAfterIt() {
    long watermarkMillis =
        createContext(BatchTimes.newBuilder().setReopenedFromMillis(1000)).watermarkMillis();

    assertThat(WINDOW.isClosed(990, watermarkMillis)).isTrue();
    assertThat(WINDOW.isClosed(1000, watermarkMillis)).isFalse();
  }

  @Test
  void resetWatermarkClosesNoWindowThatWasOpen() {
    long watermarkMillis =
        createContext(
                BatchTimes.newBuilder()
                    .setReopenedFromMillis(1000)
                    .addLoweredWatermarks(createLowered(100, 9000))
                    .addLoweredWatermarks(createLowered(1000, 1050)))
            .watermarkMillis();

    assertThat(WINDOW.isClosed(920, watermarkMillis)).isTrue();
    assertThat(WINDOW.isClosed(930, watermarkMillis)).isFalse();
  }

  @Test
  void takesZoneRulesFromThePlanAndNotFromTheJvm() {
    TimeZoneRules.Builder rules =
        TimeZoneRules.newBuilder().setZoneId("Europe/Berlin").setInitialOffset(123);
    BatchContext context = createContext(BatchTimes.newBuilder().setZoneRules(rules));

    assertThat(context.zoneRules().orElseThrow().getOffset(Instant.EPOCH).getTotalSeconds())
        .isEqualTo(123);
  }

  private static LoweredWatermark.Builder createLowered(long fromMillis, long watermarkMillis) {
    return LoweredWatermark.newBuilder()
        .setReopenedFromMillis(fromMillis)
        .setPreviousWatermarkMillis(watermarkMillis);
  }

  private static BatchContext createContext(BatchTimes.Builder times) {
    return new BatchContexts(Optional.of(WINDOW))
        .createContext(BatchHeader.newBuilder().setWatermarkMillis(1000).setTimes(times).build());
  }
}
