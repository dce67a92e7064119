package io.tallystream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

class StallDetectorTest implements StallDetector.Listener {
  private static final TopicPartition PARTITION = new TopicPartition("usage", 0);

  private final List<String> events = new ArrayList<>();
  private IntPredicate isRequestAnswered = requestIndex -> true;
  private IntPredicate isProbeAnswered = probeIndex -> true;
  private int requestCount;
  private int probeCount;

  @Test
  void restartsAStalledConsumerAlthoughSomeRequestsTimeOut() {
    isRequestAnswered = requestIndex -> requestIndex % 5 != 4;

    runRounds(20);

    assertThat(events).containsExactly("restart");
  }

  @Test
  void restartsAStalledConsumerAlthoughTheFirstProbeFails() {
    isProbeAnswered = probeIndex -> probeIndex > 0;

    runRounds(20);

    assertThat(events).containsExactly("stall", "restart");
  }

  @Test
  void reportsAnUnreadableBatchOnceAndKeepsTheConsumer() {
    isProbeAnswered = probeIndex -> false;

    runRounds(100);

    assertThat(events).containsExactly("stall");
  }

  @Test
  void reportsNothingDuringAnOutageThatFollowsTheProbe() {
    isRequestAnswered = requestIndex -> probeCount == 0;

    runRounds(100);

    assertThat(probeCount).isEqualTo(1);
    assertThat(events).isEmpty();
  }

  @Test
  void discardsAProbeThatFailedDuringAnOutage() {
    isRequestAnswered = requestIndex -> requestIndex != 2;
    isProbeAnswered = probeIndex -> probeIndex > 0;

    runRounds(10);

    assertThat(probeCount).isEqualTo(2);
    assertThat(events).isEmpty();
  }

  @Override
  public void handleLogEnd(TopicPartition partition, long stableOffset) {
    events.add("log end");
  }

  @Override
  public void handleStall(TopicPartition partition) {
    events.add("stall");
  }

  @Override
  public void handleRestart() {
    events.add("restart");
  }

  /** Runs rounds without a fetch, until the detector ends the session. */
  private void runRounds(int maxRoundCount) {
    StallDetector detector =
        new StallDetector(this::requestStableOffsets, this::readBatch, () -> false, this);
    try {
      for (int round = 0; round < maxRoundCount; round++) {
        detector.runRound(Map.of(PARTITION, 0L), /* receivedBytes= */ 0);
      }
    } catch (TimeoutException restart) {
      assertThat(events).endsWith("restart");
    }
  }

  private Map<TopicPartition, CompletableFuture<ListOffsetsResultInfo>> requestStableOffsets(
      Set<TopicPartition> unusedPartitions, Duration unusedTimeout) {
    return Map.of(
        PARTITION,
        isRequestAnswered.test(requestCount++)
            ? CompletableFuture.completedFuture(new ListOffsetsResultInfo(100, 0, Optional.empty()))
            : CompletableFuture.failedFuture(new TimeoutException("no response")));
  }

  private LogProbe.Extent readBatch(TopicPartition unusedPartition, long offset) {
    return new LogProbe.Extent(isProbeAnswered.test(probeCount++) ? offset + 1 : offset, false);
  }
}
