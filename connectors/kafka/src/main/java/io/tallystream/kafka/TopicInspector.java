package io.tallystream.kafka;

import io.tallystream.kafka.registry.TopicIdentity;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a consumer cannot: the topics' ids and settings, and the whole group's progress.
 * Thread-safe.
 */
final class TopicInspector implements AutoCloseable {
  /** How far the group has read one partition. */
  record Progress(
      TopicPartition partition, Uuid topicId, @Nullable OffsetAndMetadata commit, long endOffset) {}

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
    return idsByName;
  }

  /** Describes each configured topic that exists. */
  List<TopicIdentity> readTopics() {
    Map<String, TopicDescription> topics = describeTopics();
    String kafkaClusterId = getResult(admin.describeCluster().clusterId());
    return topics.values().stream()
        .map(
            topic ->
                new TopicIdentity(
                    kafkaClusterId,
                    topic.name(),
                    topic.topicId().toString(),
                    PartitionCursor.deriveSiteId(topic.topicId()),
                    topic.partitions().size()))
        .toList();
  }

  /** Like {@link #readTopics}, but throws unless a broker answers and every topic exists. */
  List<TopicIdentity> requireTopics() {
    List<TopicIdentity> topics;
    try {
      topics = readTopics();
    } catch (RetriableException unreachable) {
      throw new KafkaException("no broker answers at " + options.bootstrapServers(), unreachable);
    }
    for (String name : options.topics()) {
      if (topics.stream().noneMatch(topic -> topic.name().equals(name))) {
        throw new KafkaException("topic=%s does not exist".formatted(name));
      }
    }
    return topics;
  }

  long readLogStart(TopicPartition partition) {
    return getResult(
            admin.listOffsets(Map.of(partition, OffsetSpec.earliest())).partitionResult(partition))
        .offset();
  }

  /** Throws if Kafka may remove a message because a later one has the same key. */
  void checkNotCompacted() {
    if (options.compactionAllowed()) {
      return;
    }
    List<ConfigResource> topics =
        options.topics().stream()
            .map(name -> new ConfigResource(ConfigResource.Type.TOPIC, name))
            .toList();
    for (var topic : admin.describeConfigs(topics).values().entrySet()) {
      String name = topic.getKey().name();
      try {
        ConfigEntry policy = getResult(topic.getValue()).get(TopicConfig.CLEANUP_POLICY_CONFIG);
        if (policy != null
            && String.valueOf(policy.value()).contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
          throw new KafkaException(
              "topic=%s has cleanup.policy=%s, so Kafka removes messages before they are read; set cleanup.policy=delete, or pass --allow-compaction if every message has its own key"
                  .formatted(name, policy.value()));
        }
      } catch (UnknownTopicOrPartitionException deleted) {
        // A deleted topic has its own alarm.
      } catch (AuthorizationException refusal) {
        throw new KafkaException(
            "cannot check the cleanup.policy of topic=%s; grant DescribeConfigs, or pass --allow-compaction"
                .formatted(name),
            refusal);
      }
    }
  }

  /**
   * Returns each partition's commit and high watermark. The end of the committed messages would
   * hide those behind an open transaction.
   */
  List<Progress> readProgress() {
    Map<String, TopicDescription> topics = describeTopics();
    Map<TopicPartition, OffsetAndMetadata> commits = readCommits();
    Map<TopicPartition, OffsetSpec> requests = createEndRequests(listPartitions(topics));
    ListOffsetsOptions isolation = new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED);
    return getResult(admin.listOffsets(requests, isolation).all()).entrySet().stream()
        .map(
            end ->
                new Progress(
                    end.getKey(),
                    Objects.requireNonNull(topics.get(end.getKey().topic())).topicId(),
                    commits.get(end.getKey()),
                    end.getValue().offset()))
        .toList();
  }

  /**
   * A consumer that read these would ignore every leader with a lower epoch, as of a recreated
   * topic.
   */
  Map<TopicPartition, OffsetAndMetadata> readCommits() {
    return getResult(
        admin.listConsumerGroupOffsets(options.group()).partitionsToOffsetAndMetadata());
  }

  /** Returns an entry for every partition of the configured topics. */
  Map<TopicPartition, Optional<OffsetAndMetadata>> readCommitsOfTopics() {
    Map<TopicPartition, OffsetAndMetadata> commits = readCommits();
    return listPartitions(describeTopics()).stream()
        .collect(
            Collectors.toMap(
                partition -> partition, partition -> Optional.ofNullable(commits.get(partition))));
  }

  /**
   * Asks each partition's leader for its epoch, and for the end of the messages that a source can
   * read.
   */
  Map<TopicPartition, CompletableFuture<ListOffsetsResultInfo>> requestStableOffsets(
      Collection<TopicPartition> partitions, Duration timeout) {
    ListOffsetsResult result =
        admin.listOffsets(
            createEndRequests(partitions),
            new ListOffsetsOptions(IsolationLevel.READ_COMMITTED)
                .timeoutMs((int) timeout.toMillis()));
    return partitions.stream()
        .collect(
            Collectors.toMap(
                partition -> partition,
                partition ->
                    result.partitionResult(partition).toCompletionStage().toCompletableFuture()));
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private static List<TopicPartition> listPartitions(Map<String, TopicDescription> topics) {
    return topics.values().stream()
        .flatMap(
            topic ->
                topic.partitions().stream()
                    .map(info -> new TopicPartition(topic.name(), info.partition())))
        .toList();
  }

  private static Map<TopicPartition, OffsetSpec> createEndRequests(
      Collection<TopicPartition> partitions) {
    return partitions.stream()
        .collect(Collectors.toMap(partition -> partition, partition -> OffsetSpec.latest()));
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
    if (topicsByName.values().stream().anyMatch(topic -> topic.topicId().equals(Uuid.ZERO_UUID))) {
      throw new KafkaException("the broker reports no topic ids, which need Kafka 2.8 or later");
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
