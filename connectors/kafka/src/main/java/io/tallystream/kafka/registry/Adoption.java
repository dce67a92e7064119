package io.tallystream.kafka.registry;

import static io.tallystream.kafka.registry.PartitionOffsets.formatOffsets;

import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.protocol.sources.kafka.AdmittedOffsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens a topic's intervals, and closes those of the topic that it replaces, in one update. */
public final class Adoption {
  private static final int MAX_ATTEMPT_COUNT = 10;

  /** Where the partitions without an explicit offset start. */
  public enum DefaultStart {
    NONE,
    BEGINNING,
    /** At a group's offsets. They advance, so they change no topic that is already adopted. */
    COMMITTED
  }

  /**
   * An operator's statement about a topic.
   *
   * @param startOffsets by partition, the first message that is not billed
   * @param replacedTopic the id or the name of the topic whose messages this one continues
   * @param endOffsets by partition, the first message that is not billed from the replaced topic
   * @param independent whether the topic is known to copy no topic of another Kafka cluster
   * @param startChecksums by partition, the value checksum of the message before the start offset
   */
  public record Request(
      Map<Integer, Long> startOffsets,
      DefaultStart defaultStart,
      @Nullable String replacedTopic,
      Map<Integer, Long> endOffsets,
      boolean independent,
      Map<Integer, Integer> startChecksums) {
    public Request(
        Map<Integer, Long> startOffsets,
        DefaultStart defaultStart,
        @Nullable String replacedTopic,
        Map<Integer, Long> endOffsets,
        boolean independent) {
      this(startOffsets, defaultStart, replacedTopic, endOffsets, independent, Map.of());
    }

    public Request withStartOffsets(Map<Integer, Long> offsets, Map<Integer, Integer> checksums) {
      return new Request(offsets, defaultStart, replacedTopic, endOffsets, independent, checksums);
    }
  }

  private final SourceStore store;
  private final RegisteredTopics registered;
  private final TopicIdentity topic;
  private final Request request;
  private final Consumer<KafkaTopic> mirrorCheck;
  private final Map<String, KafkaTopic> changesById = new TreeMap<>();
  private final List<SourceUpdate.UnusedIds> conditions = new ArrayList<>();

  private Adoption(
      SourceStore store, TopicIdentity topic, Request request, Consumer<KafkaTopic> mirrorCheck) {
    this.mirrorCheck = mirrorCheck;
    this.store = store;
    this.topic = topic;
    this.request = request;
    registered = RegisteredTopics.readTopics(store);
  }

  /**
   * Returns the changed entries once they are published. A repeated request changes none.
   *
   * @param mirrorCheck receives the open entry of another topic that the request replaces, and may
   *     throw
   * @throws TopicRefusedException if the request contradicts the registry or the received offsets
   */
  public static List<KafkaTopic> adoptTopic(
      SourceStore store, TopicIdentity topic, Request request, Consumer<KafkaTopic> mirrorCheck) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      Adoption adoption = new Adoption(store, topic, request, mirrorCheck);
      List<KafkaTopic> changes = adoption.planChanges();
      if (changes.isEmpty()
          || store.compareAndSet(
              adoption
                  .registered
                  .createUpdate(changes)
                  .addAllUnusedIds(adoption.conditions)
                  .build())) {
        return changes;
      }
    }
    throw new TopicRefusedException(
        "the registry or the received offsets changed during each of %s attempts; stop the sources, and run the command again"
            .formatted(MAX_ATTEMPT_COUNT));
  }

  private List<KafkaTopic> planChanges() {
    List<Long> startOffsets =
        PartitionOffsets.toList("--offsets", request.startOffsets(), topic.partitionCount());
    registered.listDeletedPredecessors(topic).forEach(this::putEntry);
    if (request.replacedTopic() != null) {
      closeTopic(findReplacedTopic(request.replacedTopic()));
    }
    openTopic(startOffsets);
    return changesById.values().stream()
        .filter(entry -> !registered.findTopic(entry.getTopicId()).equals(Optional.of(entry)))
        .toList();
  }

  private KafkaTopic findReplacedTopic(String idOrName) {
    Optional<KafkaTopic> byId = findEntry(idOrName);
    if (byId.isPresent()) {
      return byId.get();
    }
    List<String> topicIds =
        registered.listTopics().stream()
            .filter(other -> other.getName().equals(idOrName))
            .map(KafkaTopic::getTopicId)
            .filter(topicId -> !topicId.equals(topic.topicId()))
            .toList();
    if (topicIds.size() != 1) {
      throw new TopicRefusedException(
          "--replaces=%s names %s other registered topics; pass an id from 'tally kafka status', or omit the option if only an earlier release has read the original"
              .formatted(idOrName, topicIds.size()));
    }
    return findEntry(topicIds.get(0)).orElseThrow();
  }

  private void closeTopic(KafkaTopic replaced) {
    boolean closed = !replaced.getReplacedBy().isEmpty();
    ReceivedOffsets received = ReceivedOffsets.readOffsets(store, replaced);
    boolean isCorrection = replaced.getTopicId().equals(topic.topicId());
    List<Long> receivedEnds =
        isCorrection ? received.listEndOffsets() : received.listFirstUnbilledOffsets();
    if (request.endOffsets().isEmpty()) {
      throw new TopicRefusedException(
          "--replaces needs --end-offsets; topic=%s is received up to %s"
              .formatted(replaced.getName(), formatOffsets(receivedEnds)));
    }
    List<Long> endOffsets =
        PartitionOffsets.toList(
            "--end-offsets",
            request.endOffsets(),
            Math.max(receivedEnds.size(), request.endOffsets().size()));
    KafkaTopic entry = TopicIntervals.closeIntervals(replaced, endOffsets, topic.topicId());
    if (closed) {
      if (!entry.equals(replaced)) {
        throw new TopicRefusedException(
            "topic=%s is already replaced by id=%s; see 'tally kafka status'"
                .formatted(replaced.getName(), replaced.getReplacedBy()));
      }
      return;
    }
    for (int partition = 0; partition < receivedEnds.size(); partition++) {
      if (receivedEnds.get(partition) > endOffsets.get(partition)) {
        throw new TopicRefusedException(
            "topic=%s is received up to %s, past --end-offsets=%s, so the copies of those messages would be billed again; stop its sources, and choose later offsets in both topics"
                .formatted(
                    replaced.getName(), formatOffsets(receivedEnds), formatOffsets(endOffsets)));
      }
    }
    conditions.addAll(received.createConditions(endOffsets));
    checkPartitionCount(entry);
    if (!isCorrection) {
      mirrorCheck.accept(replaced);
    }
    putEntry(entry);
  }

  /** A partition that the topic gains later is admitted from offset 0, including its copies. */
  private void checkPartitionCount(KafkaTopic closedEntry) {
    for (int partition = topic.partitionCount();
        partition < closedEntry.getPartitionsCount();
        partition++) {
      if (request.endOffsets().getOrDefault(partition, 0L) > 0) {
        throw new TopicRefusedException(
            "topic=%s lacks partition=%s of topic=%s, whose copies would be billed again once it is mirrored; add the partition, and pass its first unbilled message in --offsets"
                .formatted(topic.name(), partition, closedEntry.getName()));
      }
    }
  }

  private void openTopic(List<Long> startOffsets) {
    KafkaTopic current =
        findEntry(topic.topicId()).filter(KafkaTopic::getAdopted).orElseGet(topic::createEntry);
    if (TopicIntervals.isBilledByOffset(current)) {
      checkRepetition(current, startOffsets);
      return;
    }
    if (!current.getReplacedBy().isEmpty() && !current.getReplacedBy().equals(topic.topicId())) {
      checkFailback(current, startOffsets);
    } else if (request.replacedTopic() == null && !request.independent()) {
      checkNoOtherKafkaCluster();
    }
    KafkaTopic.Builder opened =
        TopicIntervals.openIntervals(current, startOffsets).setAdopted(true);
    request
        .startChecksums()
        .forEach(
            (partition, checksum) ->
                opened.setPartitions(
                    partition,
                    opened.getPartitions(partition).toBuilder().setStartChecksum(checksum)));
    registered
        .findTopic(topic.topicId())
        .ifPresent(previous -> addExtensions(opened, previous, startOffsets));
    putEntry(opened.build());
  }

  /** A group may have passed the offsets that {@code previous} excludes, and must return. */
  private static void addExtensions(
      KafkaTopic.Builder opened, KafkaTopic previous, List<Long> startOffsets) {
    for (int partition = 0; partition < startOffsets.size(); partition++) {
      long offset =
          new AdmittedOffsets(previous, partition).findNextExcluded(startOffsets.get(partition));
      if (offset != AdmittedOffsets.UNBOUNDED) {
        opened.addExtensions(
            KafkaTopic.Extension.newBuilder().setPartition(partition).setOffset(offset));
      }
    }
  }

  private void checkRepetition(KafkaTopic current, List<Long> startOffsets) {
    List<Long> adoptedOffsets = TopicIntervals.listStartOffsets(current);
    if (request.defaultStart() != DefaultStart.COMMITTED && !adoptedOffsets.equals(startOffsets)) {
      throw new TopicRefusedException(
          "topic=%s is already adopted from offsets %s; to change them, pass --replaces=%s and --end-offsets"
              .formatted(topic.name(), formatOffsets(adoptedOffsets), topic.topicId()));
    }
  }

  private void checkFailback(KafkaTopic current, List<Long> startOffsets) {
    if (conditions.isEmpty()) {
      throw new TopicRefusedException(
          "topic=%s was replaced by id=%s, whose messages would be billed again; pass the topic that is billed now as --replaces"
              .formatted(topic.name(), current.getReplacedBy()));
    }
    for (int partition = 0; partition < startOffsets.size(); partition++) {
      long startOffset = startOffsets.get(partition);
      if (new AdmittedOffsets(current, partition).findNextAdmitted(startOffset)
          != AdmittedOffsets.UNBOUNDED) {
        throw new TopicRefusedException(
            "offset=%s of partition=%s precedes the offset at which topic=%s was replaced, so the copies that follow would be billed again"
                .formatted(startOffset, partition, topic.name()));
      }
    }
  }

  /** An original that stays open would bill the messages that are mirrored back to it. */
  private void checkNoOtherKafkaCluster() {
    for (KafkaTopic other : registered.listTopics()) {
      if (TopicIntervals.isBilledByOffset(other)
          && !other.getDeleted()
          && !other.getKafkaClusterId().equals(topic.kafkaClusterId())) {
        throw new TopicRefusedException(
            "topic=%s with id=%s is billed from another Kafka cluster=%s; pass --replaces if topic=%s is a mirror, or --independent if it has messages of its own"
                .formatted(
                    other.getName(), other.getTopicId(), other.getKafkaClusterId(), topic.name()));
      }
    }
  }

  private Optional<KafkaTopic> findEntry(String topicId) {
    return Optional.ofNullable(changesById.get(topicId)).or(() -> registered.findTopic(topicId));
  }

  private void putEntry(KafkaTopic entry) {
    changesById.put(entry.getTopicId(), entry);
  }
}
