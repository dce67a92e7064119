package io.tallystream.kafka;

import io.tallystream.kafka.StoredPosition.Owner;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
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

  /** Throws if resuming from {@code commit} could lose records or bill them twice. */
  synchronized Start findStart(
      TopicPartition partition, Uuid topicId, @Nullable OffsetAndMetadata commit) {
    StoredPosition stored = commit == null ? null : StoredPosition.parseCommit(commit);
    if (stored != null
        && !stored.owner().equals(Owner.UNKNOWN)
        && !stored.owner().clusterId().equals(owner.clusterId())) {
      throw new KafkaException(
          "the offsets of group=%s belong to cluster=%s, not to cluster=%s; choose another --group, which reads from the start"
              .formatted(options.group(), stored.owner().clusterId(), owner.clusterId()));
    }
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
    if (commit == null || (stored != null && last == null)) {
      return new Start(cursor, HistoryCheckpoints.EMPTY, commit != null, "");
    } else if (last != null && !reset) {
      file.putPosition(partition, last.withOwner(owner));
      cursor.resumeAt(commit, last);
      return new Start(cursor, last.checkpoints(), false, "");
    }
    cursor.seekTo(new OffsetAndMetadata(commit.offset()));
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
          "group=%s read topic=%s with id=%s in Kafka cluster=%s, but this topic has another id, in Kafka cluster=%s. If it is a mirror, its messages without ids would be billed again. Set the group's offsets with kafka-consumer-groups.sh --reset-offsets to the first message that is not billed"
              .formatted(
                  options.group(),
                  partition.topic(),
                  last.topicId(),
                  last.owner().kafkaClusterId(),
                  owner.kafkaClusterId()));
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
  private String reportSkip(TopicPartition partition, long readEnd, long offset) {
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
