package io.tallystream.kafka.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tallystream.kafka.registry.Adoption.DefaultStart;
import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.sources.kafka.AdmittedOffsets;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@link TopicAdmission} and {@link Adoption}, which decide on the same entries. */
class TopicRegistryTest {
  private static final TopicIdentity ORIGINAL = new TopicIdentity("primary", "usage", "A", 1, 1);
  private static final TopicIdentity MIRROR = new TopicIdentity("standby", "copy", "B", 2, 1);
  private static final TopicIdentity OTHER = new TopicIdentity("standby", "other", "C", 3, 1);

  private MemorySourceStore store = new MemorySourceStore();

  @Test
  void billsByOffsetWithoutAdoptionOnlyInTheFirstSourceOfANewCluster() {
    assertThat(admitByOffset(ORIGINAL, OTHER).entriesByName()).containsOnlyKeys("usage", "other");
    assertThat(admitByOffset(ORIGINAL, MIRROR).refusals())
        .singleElement()
        .asString()
        .contains("topic=copy", "Run 'adopt copy'");
  }

  @Test
  void registersNoTopicWhoseAdoptionARestoreHasLost() {
    TopicAdmission admission = new TopicAdmission(store, true, name -> "adopt " + name);
    assertThat(admission.admitTopics(List.of(ORIGINAL), false, topic -> true).lostAdoptions())
        .hasSize(1);
    adoptTopic(ORIGINAL, 7);
    assertThat(admission.admitTopics(List.of(ORIGINAL), false, topic -> true).entriesByName())
        .containsOnlyKeys("usage");
    assertThat(listAdmitted(ORIGINAL, 0)).containsExactly(7L, 8L, 9L);
  }

  @Test
  void takesATopicOfAnotherKafkaClusterForAMirrorUntilItIsAdopted() {
    assertThat(admitOwnIds(ORIGINAL, false).possibleMirrors()).isEmpty();
    assertThat(admitOwnIds(MIRROR, false).possibleMirrors()).containsExactly("copy");
    adoptTopic(MIRROR, 3);
    assertThat(admitOwnIds(MIRROR, false).possibleMirrors()).isEmpty();
  }

  @Test
  void refusesAMirrorOfATopicThatOnlyAnEarlierReleaseHasRead() {
    store.upgraded = true;
    assertThat(admitByOffset(MIRROR).entriesByName()).isEmpty();
  }

  @Test
  void refusesTheFailbackOfAMoveUnderAnEarlierRelease() {
    store.upgraded = true;
    adoptTopic(MIRROR, 5);
    assertThat(admitByOffset(ORIGINAL).entriesByName()).isEmpty();
    assertThatThrownBy(() -> adoptTopic(ORIGINAL, 2)).hasMessageContaining("pass --replaces");
  }

  @Test
  void refusesAMirrorThatWasRegisteredForRecordsWithOwnIds() {
    admitByOffset(ORIGINAL);
    assertThat(admitOwnIds(MIRROR, false).entriesByName()).containsOnlyKeys("copy");
    assertThat(admitByOffset(MIRROR).entriesByName()).isEmpty();
    replaceTopic(MIRROR, 7, "usage", 2);
    assertThat(listAdmitted(MIRROR, 0)).containsExactly(7L, 8L, 9L);
  }

  @Test
  void needsAdoptionForOwnIdsOnlyInAClusterFromRelease01() {
    store.upgraded = true;
    assertThat(admitOwnIds(OTHER, false).refusals()).isEmpty();
    assertThat(admitOwnIds(ORIGINAL, true).entriesByName()).isEmpty();
    adoptTopic(ORIGINAL, 8);
    assertThat(admitOwnIds(ORIGINAL, true).refusals()).isEmpty();
    assertThat(listAdmitted(ORIGINAL, 0)).containsExactly(8L, 9L);
  }

  @Test
  void admitsNoCopyAfterAMoveAndAFailback() {
    admitByOffset(ORIGINAL);
    replaceTopic(MIRROR, 1, "usage", 2);
    assertThat(replaceTopic(MIRROR, 1, "usage", 2)).as("a repeated command").isEmpty();
    assertThat(listAdmitted(ORIGINAL, 1)).as("a later partition").isEmpty();
    assertThat(listAdmitted(MIRROR, 1)).hasSize(10);
    assertThatThrownBy(() -> adoptTopic(ORIGINAL, 8)).hasMessageContaining("was replaced by id=B");
    assertThatThrownBy(() -> replaceTopic(ORIGINAL, 1, "copy", 4)).hasMessageContaining("precedes");

    replaceTopic(ORIGINAL, 8, "copy", 4);
    assertThat(listAdmitted(ORIGINAL, 0)).containsExactly(0L, 1L, 8L, 9L);
    assertThat(listAdmitted(MIRROR, 0)).containsExactly(1L, 2L, 3L);
  }

  @Test
  void refusesAnEndOffsetBeforeTheAdoptedOffsetOfAnIdlePartition() {
    admitByOffset(ORIGINAL);
    store.receiveOffset(ORIGINAL, 0, 0, 1);
    replaceTopic(MIRROR, 1, "usage", 2);
    assertThatThrownBy(() -> replaceTopic(OTHER, 0, "copy", 0))
        .hasMessageContaining("received up to 0=1");

    replaceTopic(ORIGINAL, 8, "copy", 7);
    assertThatThrownBy(() -> replaceTopic(OTHER, 2, "usage", 2))
        .hasMessageContaining("received up to 0=8");
    replaceTopic(OTHER, 8, "usage", 8);
    assertThat(listAdmitted(OTHER, 0)).containsExactly(8L, 9L);
  }

  @Test
  void acceptsAnEndOffsetBeforeTheAdoptedOffsetInACorrection() {
    adoptTopic(ORIGINAL, 8);
    replaceTopic(ORIGINAL, 7, "A", 0);
    assertThat(listAdmitted(ORIGINAL, 0)).containsExactly(7L, 8L, 9L);
  }

  @Test
  void acceptsANewTopicOnANewHostAfterAMove() {
    admitByOffset(ORIGINAL);
    replaceTopic(MIRROR, 1, "usage", 2);
    adoptTopic(OTHER, 0);
    assertThat(admitByOffset(OTHER).entriesByName()).containsOnlyKeys("other");
  }

  /** A partition that the mirror gained later would be admitted from offset 0, with its copies. */
  @Test
  void refusesAMirrorThatLacksABilledPartition() {
    admitByOffset(ORIGINAL);
    store.receiveOffset(ORIGINAL, 1, 0, 4);
    assertThatThrownBy(() -> replaceTwoPartitions(5)).hasMessageContaining("lacks partition=1");
    assertThat(admitByOffset(MIRROR).entriesByName()).isEmpty();
  }

  @Test
  void acceptsAMirrorThatLacksAnUnbilledPartition() {
    admitByOffset(ORIGINAL);
    replaceTwoPartitions(0);
    assertThat(listAdmitted(MIRROR, 1)).startsWith(0L);
  }

  @Test
  void acceptsAnIndependentKafkaCluster() {
    admitByOffset(ORIGINAL);
    Adoption.adoptTopic(
        store,
        OTHER,
        new Adoption.Request(Map.of(0, 0L), DefaultStart.BEGINNING, null, Map.of(), true),
        original -> {});
    assertThat(admitByOffset(OTHER).entriesByName()).containsOnlyKeys("other");
    assertThat(listAdmitted(ORIGINAL, 0)).hasSize(10);
  }

  @Test
  void changesAdoptedOffsetsOnlyIfTheTopicReplacesItself() {
    adoptTopic(ORIGINAL, 3);
    store.receiveOffset(ORIGINAL, 0, 0, 3);
    assertThatThrownBy(() -> adoptTopic(ORIGINAL, 9))
        .hasMessageContaining("already adopted from offsets 0=3");
    replaceTopic(ORIGINAL, 9, "A", 4);
    assertThat(listAdmitted(ORIGINAL, 0)).containsExactly(3L, 9L);
  }

  @Test
  void ignoresTheTruncatedOffsetsOfAnEarlierEpoch() {
    admitByOffset(ORIGINAL);
    store.receiveOffset(ORIGINAL, 0, 0, 8);
    store.receiveOffset(ORIGINAL, 0, 2, 4);
    assertThatThrownBy(() -> replaceTopic(MIRROR, 4, "usage", 4))
        .hasMessageContaining("received up to 0=5");
    assertThat(replaceTopic(MIRROR, 5, "usage", 5)).hasSize(2);
  }

  @Test
  void reportsADeletedTopicOnce() {
    admitOwnIds(ORIGINAL, false);
    TopicIdentity successor = new TopicIdentity("primary", "usage", "D", 4, 1);
    assertThat(admitOwnIds(successor, false).deletedTopics())
        .extracting(KafkaTopic::getTopicId)
        .containsExactly("A");
    assertThat(admitOwnIds(successor, false).deletedTopics()).isEmpty();
  }

  @Test
  void admitsOneOfTwoConcurrentFirstSources() {
    checkInterleavings(
        () -> {},
        () -> admitByOffset(ORIGINAL),
        () -> admitByOffset(MIRROR),
        failure -> assertThat(RegisteredTopics.readTopics(store).listTopics()).hasSize(1));
  }

  @Test
  void appliesOneOfTwoConcurrentReplacements() {
    checkInterleavings(
        () -> admitByOffset(ORIGINAL),
        () -> replaceTopic(MIRROR, 2, "usage", 2),
        () -> replaceTopic(OTHER, 2, "usage", 2),
        failure -> assertThat(failure).hasMessageContaining("already replaced by id=C"));
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 2", "0, 1, 2", "1, 0, 0"})
  void closesNoIntervalBeforeAnOffsetThatIsReceivedConcurrently(
      int partition, int leaderEpoch, long offset) {
    checkInterleavings(
        () -> {
          admitByOffset(ORIGINAL);
          store.receiveOffset(ORIGINAL, 0, 0, 1);
        },
        () -> replaceTopic(MIRROR, 2, "usage", 2),
        () -> store.receiveOffset(ORIGINAL, partition, leaderEpoch, offset),
        failure -> {
          assertThat(failure).isInstanceOf(TopicRefusedException.class);
          assertThat(admitByOffset(MIRROR).entriesByName()).isEmpty();
        });
  }

  /** Runs {@code concurrentAction} before each call that {@code action} makes to the store. */
  private void checkInterleavings(
      Runnable setup,
      Runnable action,
      Runnable concurrentAction,
      Consumer<Throwable> checkOutcome) {
    for (int callCount = 0; ; callCount++) {
      store = new MemorySourceStore();
      setup.run();
      store.scheduleAction(callCount, concurrentAction);
      Throwable failure = catchThrowable(action::run);
      if (!store.hasRunAction()) {
        assertThat(failure).isNull();
        assertThat(callCount).isGreaterThan(2);
        return;
      }
      checkOutcome.accept(failure);
    }
  }

  private TopicAdmission.Decision admitByOffset(TopicIdentity... topics) {
    return new TopicAdmission(store, true, name -> "adopt " + name)
        .admitTopics(List.of(topics), false, topic -> false);
  }

  private TopicAdmission.Decision admitOwnIds(TopicIdentity topic, boolean hasBatchOfVersion1) {
    return new TopicAdmission(store, false, name -> "adopt " + name)
        .admitTopics(List.of(topic), hasBatchOfVersion1, other -> false);
  }

  private void adoptTopic(TopicIdentity topic, long startOffset) {
    Adoption.adoptTopic(
        store,
        topic,
        new Adoption.Request(Map.of(0, startOffset), DefaultStart.NONE, null, Map.of(), false),
        original -> {});
  }

  private List<KafkaTopic> replaceTopic(
      TopicIdentity topic, long startOffset, String replacedTopic, long endOffset) {
    return Adoption.adoptTopic(
        store,
        topic,
        new Adoption.Request(
            Map.of(0, startOffset), DefaultStart.NONE, replacedTopic, Map.of(0, endOffset), false),
        original -> {});
  }

  private void replaceTwoPartitions(long secondEndOffset) {
    Adoption.adoptTopic(
        store,
        MIRROR,
        new Adoption.Request(
            Map.of(0, 0L), DefaultStart.NONE, "usage", Map.of(0, 0L, 1, secondEndOffset), false),
        original -> {});
  }

  /** Returns the admitted offsets below 10. */
  private List<Long> listAdmitted(TopicIdentity topic, int partition) {
    AdmittedOffsets admitted =
        new AdmittedOffsets(
            RegisteredTopics.readTopics(store).findTopic(topic.topicId()).orElseThrow(), partition);
    return LongStream.range(0, 10)
        .filter(offset -> admitted.findNextAdmitted(offset) == offset)
        .boxed()
        .toList();
  }
}
