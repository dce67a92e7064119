package io.tallystream.kafka;

import io.tallystream.kafka.KafkaClusterMarkers.GroupOffsets;
import io.tallystream.kafka.StoredPosition.Owner;
import io.tallystream.protocol.HistoryStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides where a partition resumes, given a commit that anyone may have written, and raises the
 * alarms for messages that will not be read. Thread-safe.
 */
final class OffsetAuditor {
  private static final Logger LOG = LoggerFactory.getLogger(OffsetAuditor.class);
  static final String MIRROR_ADVICE =
      "If it is a mirror, its messages without ids would be billed again. Set the group's offsets with kafka-consumer-groups.sh --reset-offsets to the first message that is not billed";

  /**
   * Where a partition resumes.
   *
   * @param needsCommit whether the group's commit is not yet one that describes this position
   * @param skipReason names the unread offsets before the position, or is empty
   */
  record Start(
      PartitionCursor cursor,
      HistoryCheckpoints checkpoints,
      boolean needsCommit,
      String skipReason) {}

  private final KafkaOptions options;
  private final Owner owner;
  private final PositionFile file;
  private final ToLongFunction<TopicPartition> logStarts;
  private final SourceMetrics metrics;
  private final Set<String> retiredTopicIds = new HashSet<>();
  private final Set<String> reportedTopics = new HashSet<>();
  private final Map<TopicPartition, Long> reportedSkipEnds = new HashMap<>();
  private final Map<TopicPartition, Long> blockedOffsets = new HashMap<>();

  OffsetAuditor(
      KafkaOptions options,
      Owner owner,
      PositionFile file,
      ToLongFunction<TopicPartition> logStarts,
      SourceMetrics metrics) {
    this.options = options;
    this.owner = owner;
    this.file = file;
    this.logStarts = logStarts;
    this.metrics = metrics;
  }

  Owner getOwner() {
    return owner;
  }

  /** Returns whether {@link #checkKafkaCluster} has anything to compare. */
  synchronized boolean mayReadMirror() {
    return options.missingIds() == MissingIds.OFFSET
        && file.listPositions().stream().anyMatch(this::isFromOtherKafka);
  }

  /**
   * Throws if the group has read another Kafka cluster since it last read this one, under any topic
   * name, unless an operator has set every offset. The batches of the commits give that order.
   *
   * @param history null if no leader has answered
   */
  synchronized void checkKafkaCluster(
      Map<TopicPartition, Optional<OffsetAndMetadata>> commits, @Nullable HistoryStatus history) {
    ToLongFunction<StoredPosition> lastBatch =
        position ->
            (history == null
                    ? position.checkpoints()
                    : position.checkpoints().retainAncestors(history))
                .getLastBatch();
    List<StoredPosition> positions = new ArrayList<>(file.listPositions());
    commits
        .values()
        .forEach(commit -> commit.map(StoredPosition::parseCommit).ifPresent(positions::add));
    // At equal batches, nothing was billed since this Kafka cluster's commit.
    StoredPosition latest =
        Collections.max(
            positions,
            Comparator.comparingLong(lastBatch)
                .thenComparing(position -> !isFromOtherKafka(position)));
    if (!isFromOtherKafka(latest)) {
      return;
    }
    commits.forEach(
        (partition, commit) -> {
          if (!isSetByOperator(commit)) {
            throw new KafkaException(
                "group=%s last read Kafka cluster=%s, but %s is in Kafka cluster=%s. %s. If the two hold different messages, give each its own --group"
                    .formatted(
                        options.group(),
                        latest.owner().kafkaClusterId(),
                        partition,
                        owner.kafkaClusterId(),
                        MIRROR_ADVICE));
          }
        });
    removeEarlierPositions(commits.keySet());
  }

  /**
   * No rewind may return to an earlier visit: the messages since then were billed from the mirror.
   */
  synchronized void removeEarlierPositions(Set<TopicPartition> partitions) {
    for (TopicPartition partition : partitions) {
      StoredPosition earlier = file.findPosition(partition);
      if (earlier != null && !isFromOtherKafka(earlier)) {
        file.removePosition(partition);
      }
    }
  }

  synchronized GroupOffsets classifyOffsets(
      Map<TopicPartition, Optional<OffsetAndMetadata>> commits, @Nullable HistoryStatus history) {
    List<StoredPosition> committed =
        commits.values().stream()
            .flatMap(commit -> commit.map(StoredPosition::parseCommit).stream())
            .toList();
    boolean advanced =
        Stream.concat(committed.stream(), file.listPositions().stream())
            .anyMatch(position -> !isFromOtherKafka(position) && position.offset() > 0);
    if (!commits.isEmpty() && commits.values().stream().allMatch(OffsetAuditor::isSetByOperator)) {
      return advanced ? GroupOffsets.RESET : GroupOffsets.SET_BY_OPERATOR;
    }
    if (advanced) {
      boolean ahead =
          history != null
              && committed.stream()
                  .anyMatch(
                      position ->
                          !isFromOtherKafka(position)
                              && position.startOffset() > 0
                              && !position.checkpoints().isContainedIn(history));
      return ahead ? GroupOffsets.AHEAD_OF_HISTORY : GroupOffsets.ADVANCED;
    }
    return committed.stream().allMatch(this::isFromOtherKafka)
        ? GroupOffsets.UNKNOWN
        : GroupOffsets.AT_START;
  }

  private static boolean isSetByOperator(Optional<OffsetAndMetadata> commit) {
    return commit.isPresent() && StoredPosition.parseCommit(commit.get()) == null;
  }

  private boolean isFromOtherKafka(StoredPosition position) {
    return !position.owner().equals(Owner.UNKNOWN)
        && !position.owner().kafkaClusterId().equals(owner.kafkaClusterId());
  }

  /** Throws if a source of another Tallystream cluster committed {@code stored}. */
  void checkOwner(@Nullable StoredPosition stored) {
    if (stored != null
        && !stored.owner().equals(Owner.UNKNOWN)
        && !stored.owner().clusterId().equals(owner.clusterId())) {
      throw new KafkaException(
          "the offsets of group=%s belong to cluster=%s, not to cluster=%s; choose another --group, which reads from the start"
              .formatted(options.group(), stored.owner().clusterId(), owner.clusterId()));
    }
  }

  /** Throws if resuming from {@code commit} could lose records or bill them twice. */
  synchronized Start findStart(
      TopicPartition partition, Uuid topicId, @Nullable OffsetAndMetadata commit) {
    StoredPosition stored = commit == null ? null : StoredPosition.parseCommit(commit);
    checkOwner(stored);
    boolean reset = commit != null && (stored == null || stored.offset() != commit.offset());
    StoredPosition last = stored == null ? file.findPosition(partition) : stored;
    if (last != null && !last.topicId().equals(topicId.toString())) {
      // The caller may have read the id just before the topic was deleted.
      if (!retiredTopicIds.contains(topicId.toString())) {
        checkReplacedTopic(partition, last, commit != null && stored == null);
      }
      last = null;
    }
    PartitionCursor cursor = new PartitionCursor(topicId, partition.partition());
    if (last == null) {
      file.putPosition(partition, cursor.toStoredPosition(owner, HistoryCheckpoints.EMPTY));
    }
    if (commit == null
        && last != null
        && last.startOffset() > 0
        && options.missingIds() == MissingIds.OFFSET) {
      // The offset has expired or was deleted. Earlier messages may be copies of billed ones.
      cursor.resetTo(last.startOffset(), last);
      return new Start(cursor, HistoryCheckpoints.EMPTY, true, "");
    } else if (commit == null || (stored != null && last == null)) {
      cursor.resetTo(0, last);
      return new Start(cursor, HistoryCheckpoints.EMPTY, commit != null, "");
    } else if (last != null && !reset) {
      file.putPosition(partition, last.withOwner(owner));
      cursor.resumeAt(commit, last);
      return new Start(cursor, last.checkpoints(), last.owner().equals(Owner.UNKNOWN), "");
    }
    cursor.resetTo(commit.offset(), last);
    return new Start(
        cursor,
        last == null ? HistoryCheckpoints.EMPTY : last.checkpoints().limitOffsets(commit.offset()),
        true,
        reportSkip(partition, last == null ? 0 : last.offset(), commit.offset()));
  }

  synchronized void recordCommits(Map<TopicPartition, OffsetAndMetadata> commits) {
    commits.forEach(
        (partition, commit) ->
            Optional.ofNullable(StoredPosition.parseCommit(commit))
                .ifPresent(position -> file.putPosition(partition, position)));
  }

  synchronized void savePositions() {
    file.saveChanges();
  }

  synchronized void reportDeletedTopic(String topic, String topicId) {
    if (retiredTopicIds.add(topicId)) {
      LOG.error("ALARM topic={} with id={} was deleted, with any unread messages", topic, topicId);
      metrics.deletedTopics.increment();
      reportedTopics.add(topic);
    }
  }

  /** Reports a deletion for which no earlier id is known, unless one of that name is reported. */
  synchronized void reportRecreatedTopic(String topic) {
    if (reportedTopics.add(topic)) {
      LOG.error("ALARM topic={} was deleted, with any unread messages, and created again", topic);
      metrics.deletedTopics.increment();
    }
  }

  /** Notes that this source reads nothing of {@code partition} from {@code offset} on. */
  synchronized void reportBlock(TopicPartition partition, long offset, String cause) {
    LOG.error(
        "ALARM topic={} partition={} is stopped at offset={}: {}",
        partition.topic(),
        partition.partition(),
        offset,
        cause);
    blockedOffsets.put(partition, offset);
    metrics.blockedPartitions.set(blockedOffsets.size());
  }

  synchronized void clearBlock(TopicPartition partition) {
    blockedOffsets.remove(partition);
    metrics.blockedPartitions.set(blockedOffsets.size());
  }

  synchronized long getReadableEnd(TopicPartition partition, long endOffset) {
    return blockedOffsets.getOrDefault(partition, endOffset);
  }

  /** Another topic id means a recreated topic, or a mirror in another Kafka cluster. */
  private void checkReplacedTopic(TopicPartition partition, StoredPosition last, boolean reset) {
    if (retiredTopicIds.contains(last.topicId())) {
      return;
    }
    boolean sameKafka = last.owner().kafkaClusterId().equals(owner.kafkaClusterId());
    if (!sameKafka && !reset && options.missingIds() == MissingIds.OFFSET) {
      throw new KafkaException(
          "group=%s read topic=%s with id=%s in Kafka cluster=%s, but this topic has another id, in Kafka cluster=%s. %s"
              .formatted(
                  options.group(),
                  partition.topic(),
                  last.topicId(),
                  last.owner().kafkaClusterId(),
                  owner.kafkaClusterId(),
                  MIRROR_ADVICE));
    } else if (sameKafka || last.owner().equals(Owner.UNKNOWN)) {
      reportDeletedTopic(partition.topic(), last.topicId());
    } else {
      LOG.warn(
          "topic={} was last read in Kafka cluster={}",
          partition.topic(),
          last.owner().kafkaClusterId());
    }
  }

  /** Returns the reason of the reject that records the skip, or the empty string. */
  synchronized String reportSkip(TopicPartition partition, long readEnd, long offset) {
    // A group that has read nothing may be set to the oldest message.
    long firstOffset = readEnd == 0 ? logStarts.applyAsLong(partition) : readEnd;
    if (offset <= firstOffset) {
      return "";
    }
    String reason =
        "skipped_offsets topic=%s partition=%s: the group's offset was set past offsets %s to %s, which are not known to have been read"
            .formatted(partition.topic(), partition.partition(), firstOffset, offset - 1);
    if (!Long.valueOf(offset).equals(reportedSkipEnds.put(partition, offset))) {
      LOG.error("ALARM {}", reason);
      metrics.skippedOffsets.add(offset - firstOffset);
    }
    return reason;
  }
}
