package io.tallystream.kafka;

import io.tallystream.kafka.registry.ReceivedOffsets;
import io.tallystream.kafka.registry.TopicAdmission;
import io.tallystream.kafka.registry.TopicIdentity;
import io.tallystream.kafka.registry.TopicRefusedException;
import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.runtime.FeatureLevel;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running source's registry entries. One thread refreshes them, and any may read them. */
final class SourceRegistration {
  private static final Logger LOG = LoggerFactory.getLogger(SourceRegistration.class);

  private final SourceStore store;
  private final TopicAdmission admission;
  private final PositionLog positions;
  private final GroupHold hold;
  private final OffsetAuditor auditor;
  private final SourceMetrics metrics;
  private final CountDownLatch registered = new CountDownLatch(1);
  private volatile Map<String, KafkaTopic> entriesByName = Map.of();
  private volatile Set<String> possibleMirrors = Set.of();
  private volatile int featureLevel;

  /** By topic id, as they were before this source read the topic. */
  private final Map<String, ReceivedOffsets> receivedOffsets = new ConcurrentHashMap<>();

  private List<String> reportedRefusals = List.of();

  SourceRegistration(
      SourceStore store,
      TopicAdmission admission,
      PositionLog positions,
      GroupHold hold,
      OffsetAuditor auditor,
      SourceMetrics metrics) {
    this.store = store;
    this.positions = positions;
    this.admission = admission;
    this.hold = hold;
    this.auditor = auditor;
    this.metrics = metrics;
  }

  /** Throws if the first call refuses a topic. A later refusal stops only that topic. */
  void refreshEntries(
      List<TopicIdentity> topics, boolean hasBatchOfVersion1, Predicate<TopicIdentity> wasAdopted) {
    TopicAdmission.Decision decision =
        admission.admitTopics(topics, hasBatchOfVersion1, wasAdopted);
    decision
        .deletedTopics()
        .forEach(topic -> auditor.reportDeletedTopic(topic.getName(), topic.getTopicId()));
    if (!isRegistered() && !decision.refusals().isEmpty()) {
      throw new TopicRefusedException(String.join(". ", decision.refusals()));
    }
    List<String> refusals =
        Stream.concat(decision.refusals().stream(), decision.lostAdoptions().stream()).toList();
    refusals.stream()
        .filter(refusal -> !reportedRefusals.contains(refusal))
        .forEach(refusal -> LOG.error("ALARM {}", refusal));
    reportedRefusals = refusals;
    metrics.refusedTopics.set(reportedRefusals.size());
    hold.acquireHold();
    if (featureLevel < StoredPosition.Requirements.FEATURE_LEVEL) {
      featureLevel = store.readFeatureLevel();
    }
    if (!decision.entriesByName().equals(entriesByName)) {
      Collection<KafkaTopic> entries = decision.entriesByName().values();
      positions.loadPositions(entries.stream().map(KafkaTopic::getTopicId).toList());
      for (KafkaTopic entry : entries) {
        receivedOffsets.computeIfAbsent(
            entry.getTopicId(), topicId -> ReceivedOffsets.readOffsets(store, entry));
      }
    }
    possibleMirrors = decision.possibleMirrors();
    entriesByName = decision.entriesByName();
    registered.countDown();
  }

  /** Reads the positions of the group's sources. From feature level 5, logs this one's. */
  void synchronizePositions() {
    positions.loadPositions(entriesByName.values().stream().map(KafkaTopic::getTopicId).toList());
    if (featureLevel >= FeatureLevel.LEVEL_5) {
      positions.logPositions();
    }
  }

  int getFeatureLevel() {
    return featureLevel;
  }

  /**
   * Returns whether an invalid message may be a reject under another id: that of a mirror's
   * original, or the one id that release 0.4 gave to all of its records.
   */
  boolean isPossibleCopy(String topic, int partition, long offset) {
    KafkaTopic entry = entriesByName.get(topic);
    ReceivedOffsets received = entry == null ? null : receivedOffsets.get(entry.getTopicId());
    return received == null
        || offset < received.getEndOffset(partition)
        || possibleMirrors.contains(topic);
  }

  boolean isRegistered() {
    return registered.getCount() == 0;
  }

  boolean awaitRegistration(Duration timeout) throws InterruptedException {
    return registered.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Returns the entries of those {@code topicIds} that the source may read, by name. */
  Map<String, KafkaTopic> selectEntries(Map<String, Uuid> topicIds) {
    Map<String, KafkaTopic> entries = new HashMap<>(entriesByName);
    entries
        .values()
        .removeIf(
            entry -> !Uuid.fromString(entry.getTopicId()).equals(topicIds.get(entry.getName())));
    return entries;
  }
}
