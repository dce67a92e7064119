package io.tallystream.kafka;

import io.tallystream.kafka.registry.TopicAdmission;
import io.tallystream.kafka.registry.TopicIdentity;
import io.tallystream.kafka.registry.TopicRefusedException;
import io.tallystream.protocol.proto.KafkaTopic;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Uuid;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running source's registry entries. One thread refreshes them, and any may read them. */
final class SourceRegistration {
  private static final Logger LOG = LoggerFactory.getLogger(SourceRegistration.class);

  private final TopicAdmission admission;
  private final GroupHold hold;
  private final OffsetAuditor auditor;
  private final SourceMetrics metrics;
  private final CountDownLatch registered = new CountDownLatch(1);
  private volatile Map<String, KafkaTopic> entriesByName = Map.of();
  private List<String> reportedRefusals = List.of();

  SourceRegistration(
      TopicAdmission admission, GroupHold hold, OffsetAuditor auditor, SourceMetrics metrics) {
    this.admission = admission;
    this.hold = hold;
    this.auditor = auditor;
    this.metrics = metrics;
  }

  /** Throws if the first call refuses a topic. A later refusal stops only that topic. */
  void refreshEntries(List<TopicIdentity> topics, boolean hasBatchOfVersion1) {
    TopicAdmission.Decision decision = admission.admitTopics(topics, hasBatchOfVersion1);
    decision
        .deletedTopics()
        .forEach(topic -> auditor.reportDeletedTopic(topic.getName(), topic.getTopicId()));
    if (!isRegistered() && !decision.refusals().isEmpty()) {
      throw new TopicRefusedException(String.join(". ", decision.refusals()));
    }
    decision.refusals().stream()
        .filter(refusal -> !reportedRefusals.contains(refusal))
        .forEach(refusal -> LOG.error("ALARM {}", refusal));
    reportedRefusals = decision.refusals();
    metrics.refusedTopics.set(reportedRefusals.size());
    hold.acquireHold();
    entriesByName = decision.entriesByName();
    registered.countDown();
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
