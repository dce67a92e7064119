package io.tallystream.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Reads what a consumer cannot: the topics' ids and the whole group's lag. Thread-safe. */
final class TopicInspector implements AutoCloseable {
  private final KafkaOptions options;
  private final Admin admin;

  TopicInspector(KafkaOptions options) {
    this.options = options;
    admin = Admin.create(options.createAdminProperties());
  }

  /** Returns the id of each configured topic that exists. */
  Map<String, Uuid> readTopicIds() {
    Map<String, Uuid> idsByName = new HashMap<>();
    describeTopics().forEach((name, topic) -> idsByName.put(name, topic.topicId()));
    if (idsByName.containsValue(Uuid.ZERO_UUID)) {
      throw new KafkaException("the broker reports no topic ids, which need Kafka 2.8 or later");
    }
    return idsByName;
  }

  /** Returns the distance between the group's committed offsets and the ends of the logs. */
  long readLag() {
    Map<String, TopicDescription> topics = describeTopics();
    Map<TopicPartition, OffsetAndMetadata> committed =
        getResult(admin.listConsumerGroupOffsets(options.group()).partitionsToOffsetAndMetadata());
    Map<TopicPartition, OffsetSpec> requests = new HashMap<>();
    Map<TopicPartition, Long> positions = new HashMap<>();
    for (TopicDescription topic : topics.values()) {
      for (int index = 0; index < topic.partitions().size(); index++) {
        TopicPartition partition = new TopicPartition(topic.name(), index);
        requests.put(partition, OffsetSpec.latest());
        PartitionCursor cursor =
            new PartitionCursor(topic.topicId(), index, committed.get(partition));
        positions.put(partition, cursor.getPosition().offset());
      }
    }
    ListOffsetsOptions readCommitted = new ListOffsetsOptions(IsolationLevel.READ_COMMITTED);
    // A position is past the end from a truncation until its consumer has noticed it.
    return getResult(admin.listOffsets(requests, readCommitted).all()).entrySet().stream()
        .mapToLong(
            end ->
                Math.abs(
                    end.getValue().offset() - Objects.requireNonNull(positions.get(end.getKey()))))
        .sum();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private Map<String, TopicDescription> describeTopics() {
    Map<String, TopicDescription> topicsByName = new HashMap<>();
    for (var topic : admin.describeTopics(options.topics()).topicNameValues().entrySet()) {
      try {
        topicsByName.put(topic.getKey(), getResult(topic.getValue()));
      } catch (UnknownTopicOrPartitionException deleted) {
        // The topic is absent from the result.
      }
    }
    return topicsByName;
  }

  private static <T> T getResult(KafkaFuture<T> future) {
    try {
      return future.get();
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof KafkaException cause
          ? cause
          : new KafkaException(failure);
    } catch (InterruptedException interruption) {
      throw new InterruptException(interruption);
    }
  }
}
