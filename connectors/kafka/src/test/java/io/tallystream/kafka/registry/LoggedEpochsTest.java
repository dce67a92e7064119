package io.tallystream.kafka.registry;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.kafka.registry.LoggedEpochs.BrokerEpoch;
import io.tallystream.protocol.sources.kafka.KafkaEpochs;
import io.tallystream.protocol.sources.kafka.KafkaEpochs.Bounds;
import io.tallystream.protocol.sources.kafka.KafkaEpochs.EpochId;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every batch has one message, and offsets 0 to 4 are billed under epoch 0. */
class LoggedEpochsTest {
  private static final TopicIdentity TOPIC = new TopicIdentity("kafka", "usage", "id", 7, 2);

  private final MemorySourceStore store = new MemorySourceStore();

  @BeforeEach
  void billFirstEpoch() {
    assertThat(logEpoch(0, 0)).isEqualTo(new Bounds(0, Long.MAX_VALUE));
    store.receiveOffset(TOPIC, 1, 0, 4);
  }

  @Test
  void keepsALoggedBoundaryThatTheBrokerHasMoved() {
    logEpoch(2, 5);
    assertThat(logEpoch(2, 4)).isEqualTo(new Bounds(5, Long.MAX_VALUE));
    assertThat(logEpoch(0, 0)).isEqualTo(new Bounds(0, 5));
  }

  @Test
  void excludesTheLastBilledBatchFromAnEpochThatWasNotLogged() {
    assertThat(logEpoch(2, 4).containsOffset(4)).isFalse();
    assertThat(logEpoch(1, 4).containsOffset(4)).isFalse();
    assertThat(logEpoch(0, 0).containsOffset(4)).isTrue();
  }

  @Test
  void acceptsTheNewMessagesAfterALongerTruncation() {
    store.receiveOffset(TOPIC, 0, 0, 3);
    assertThat(logEpoch(2, 3).containsOffset(3)).isTrue();
  }

  @Test
  void acceptsEveryOffsetOfAConfirmedEpoch() {
    EpochId id = new EpochId(TOPIC.siteId(), 1, 2);
    assertThat(LoggedEpochs.confirmEpoch(store, id)).isFalse();
    logEpoch(2, 4);
    assertThat(LoggedEpochs.confirmEpoch(store, id)).isTrue();
    assertThat(logEpoch(2, 4).containsOffset(4)).isTrue();
  }

  /** A paused source has read offset 5 under epoch 0, and has not sent it. */
  @Test
  void givesAnUnsentOffsetOneEpoch() {
    Bounds pausedSourceBounds = logEpoch(0, 0);
    Bounds rebuiltBounds = logEpoch(2, 5);

    assertThat(pausedSourceBounds.containsOffset(5)).isTrue();
    assertThat(computePlannerBounds(0).containsOffset(5)).isFalse();
    assertThat(rebuiltBounds.containsOffset(5)).isTrue();
    assertThat(computePlannerBounds(2).containsOffset(5)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void excludesAnOffsetThatIsBilledWhileTheNextEpochIsLogged(int precedingCallCount) {
    store.scheduleAction(precedingCallCount, () -> store.receiveOffset(TOPIC, 1, 0, 5));

    assertThat(logEpoch(2, 5).containsOffset(5)).isFalse();
    assertThat(computePlannerBounds(0).containsOffset(5)).isTrue();
  }

  private Bounds computePlannerBounds(int epoch) {
    KafkaEpochs epochs = new KafkaEpochs();
    store.listValues(KafkaEpochs.KEY_PREFIX).forEach(epochs::putEntry);
    return epochs.computeBounds(new EpochId(TOPIC.siteId(), 1, epoch));
  }

  private Bounds logEpoch(int epoch, long startOffset) {
    EpochId id = new EpochId(TOPIC.siteId(), 1, epoch);
    return Objects.requireNonNull(
        LoggedEpochs.logEpochs(store, List.of(new BrokerEpoch(id, startOffset, startOffset + 1)))
            .get(id));
  }
}
