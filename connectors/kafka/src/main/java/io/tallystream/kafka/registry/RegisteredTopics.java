package io.tallystream.kafka.registry;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.protocol.sources.kafka.KafkaEntries;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;

/** The registry's topics at one revision. */
public final class RegisteredTopics {
  private final ByteString revision;
  private final Map<String, ByteString> valuesByKey;
  private final Map<String, KafkaTopic> topicsById = new TreeMap<>();

  private RegisteredTopics(ByteString revision, Map<String, ByteString> valuesByKey) {
    this.revision = revision;
    this.valuesByKey = valuesByKey;
    valuesByKey.values().stream()
        .map(KafkaEntries::parseTopic)
        .forEach(topic -> topicsById.put(topic.getTopicId(), topic));
  }

  /** Reads the revision first, so that any concurrent change fails {@link #createUpdate}. */
  public static RegisteredTopics readTopics(SourceStore store) {
    return new RegisteredTopics(
        store.readValue(KafkaEntries.REVISION_KEY), store.listValues(KafkaEntries.TOPIC_PREFIX));
  }

  public List<KafkaTopic> listTopics() {
    return List.copyOf(topicsById.values());
  }

  boolean isCurrent(SourceStore store) {
    return store.readValue(KafkaEntries.REVISION_KEY).equals(revision);
  }

  Optional<KafkaTopic> findTopic(String topicId) {
    return Optional.ofNullable(topicsById.get(topicId));
  }

  /** Returns the entries that {@code successor} newly proves to be deleted, marked as such. */
  List<KafkaTopic> listDeletedPredecessors(TopicIdentity successor) {
    return listTopics().stream()
        .filter(
            topic ->
                !topic.getDeleted()
                    && topic.getKafkaClusterId().equals(successor.kafkaClusterId())
                    && topic.getName().equals(successor.name())
                    && !topic.getTopicId().equals(successor.topicId()))
        .map(topic -> topic.toBuilder().setDeleted(true).build())
        .toList();
  }

  /** Returns an update that stores {@code topics} unless any topic has changed since this read. */
  SourceUpdate.Builder createUpdate(Collection<KafkaTopic> topics) {
    SourceUpdate.Builder update =
        SourceUpdate.newBuilder()
            .addChanges(
                SourceCommands.createChange(
                    KafkaEntries.REVISION_KEY,
                    revision,
                    ByteString.copyFromUtf8(UUID.randomUUID().toString())));
    for (KafkaTopic topic : topics) {
      String key = KafkaEntries.getKey(topic);
      update.addChanges(
          SourceCommands.createChange(
              key, valuesByKey.getOrDefault(key, ByteString.EMPTY), topic.toByteString()));
    }
    return update;
  }
}
