package io.tallystream.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.metrics.Measurable;
import org.apache.kafka.common.metrics.Metrics;
import org.junit.jupiter.api.Test;

class SlowLinkDetectorTest {
  private final SlowLinkDetector detector = new SlowLinkDetector();
  private final KafkaOptions options =
      new KafkaOptions("", List.of(), "", 1, MissingIds.STOP, false, Path.of(""), Map.of());

  @Test
  void waitsLongerForAFetchAfterAStall() {
    detector.markStalled();
    assertThat(options.createConsumerProperties(0, detector))
        .containsEntry("fetch.max.wait.ms", 5_000);
  }

  @Test
  void restartsTheConsumerOnceWithSmallerFetchesIfAResponseArrivesSlowly() {
    for (int round = 0; round < 3; round++) {
      runRound(5, round * 1000);
    }
    assertThatThrownBy(() -> runRound(5, 3000)).isInstanceOf(RetriableException.class);
    for (int round = 0; round < 30; round++) {
      runRound(1, round * 1000);
    }
    assertThat(options.createConsumerProperties(0, detector))
        .containsEntry("fetch.max.bytes", 1 << 20)
        .containsEntry("request.timeout.ms", 60_000);
  }

  @Test
  void keepsTheFetchSizeOfABusyOrSilentBroker() {
    for (int round = 0; round < 30; round++) {
      int responseCount = Math.min(round, 15);
      runRound(responseCount, responseCount * 1000);
    }
    assertThat(options.createConsumerProperties(0, detector))
        .containsEntry("fetch.max.bytes", 16 << 20)
        .containsEntry("request.timeout.ms", 15_000);
  }

  private void runRound(int responseCount, int byteCount) {
    try (Metrics metrics = new Metrics()) {
      Map.of("response-total", responseCount, "incoming-byte-total", byteCount)
          .forEach(
              (name, value) ->
                  metrics.addMetric(
                      metrics.metricName(
                          name, "consumer-node-metrics", Map.of("node-id", "node-1")),
                      (Measurable) (config, nowMillis) -> value));
      detector.checkTransfers(metrics.metrics());
    }
  }
}
