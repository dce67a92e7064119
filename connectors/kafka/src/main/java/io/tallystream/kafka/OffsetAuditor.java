package io.tallystream.kafka;

import io.tallystream.kafka.StoredPosition.Owner;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.sources.kafka.AdmittedOffsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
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
      String skipReason) {
    OffsetAndMetadata createCommit(Owner owner) {
      return new OffsetAndMetadata(
          cursor.getOffset(),
          cursor.getPosition().leaderEpoch(),
          cursor.toStoredPosition(owner, checkpoints).formatText());
    }
  }

  private final KafkaOptions options;
  private final Owner owner;
  private final PositionFile file;
  private final PositionLog log;
  private final ToLongFunction<TopicPartition> logStarts;
  private final SourceMetrics metrics;
  private final Set<String> retiredTopicIds = new HashSet<>();
  private final Map<TopicPartition, Long> reportedSkipEnds = new HashMap<>();
  private final Map<TopicPartition, Long> blockedOffsets = new HashMap<>();

  OffsetAuditor(
      KafkaOptions options,
      Owner owner,
      PositionFile file,
      PositionLog log,
      ToLongFunction<TopicPartition> logStarts,
      SourceMetrics metrics) {
    this.options = options;
    this.owner = owner;
    this.file = file;
    this.log = log;
    this.logStarts = logStarts;
    this.metrics = metrics;
  }

  Owner getOwner() {
    return owner;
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

  /** Throws if resuming from {@code commit} could lose records. */
  synchronized Start findStart(
      TopicPartition partition,
      Uuid topicId,
      AdmittedOffsets admitted,
      @Nullable OffsetAndMetadata commit) {
    StoredPosition logged = log.findPosition(topicId.toString(), partition.partition());
    if (commit != null || logged == null) {
      return findStart(partition, topicId, admitted, commit, logged);
    }
    // Kafka has lost the offset. A second read could turn billed records into unverified rejects.
    Start start =
        findStart(
            partition,
            topicId,
            admitted,
            new OffsetAndMetadata(logged.offset(), logged.formatText()),
            logged);
    return new Start(start.cursor(), start.checkpoints(), true, start.skipReason());
  }

  private Start findStart(
      TopicPartition partition,
      Uuid topicId,
      AdmittedOffsets admitted,
      @Nullable OffsetAndMetadata commit,
      @Nullable StoredPosition logged) {
    StoredPosition stored = commit == null ? null : StoredPosition.parseCommit(commit);
    checkOwner(stored);
    boolean reset = commit != null && (stored == null || stored.offset() != commit.offset());
    StoredPosition last = stored == null ? file.findPosition(partition) : stored;
    if (last != null && !last.topicId().equals(topicId.toString())) {
      // The caller may have read the id just before the topic was deleted.
      if (!retiredTopicIds.contains(topicId.toString())) {
        reportReplacedTopic(partition, last);
      }
      last = null;
    }
    if (stored == null && logged != null && (last == null || logged.offset() > last.offset())) {
      last = logged;
    }
    PartitionCursor cursor = new PartitionCursor(topicId, partition.partition());
    cursor.setExtensionCount(admitted.getExtensionCount());
    long addedOffset =
        last == null
            ? AdmittedOffsets.UNBOUNDED
            : admitted.findFirstAddedOffset(last.extensionCount());
    if (last == null) {
      file.putPosition(partition, cursor.toStoredPosition(owner, HistoryCheckpoints.EMPTY));
    }
    if (commit == null
        && last != null
        && last.startOffset() > 0
        && options.missingIds() == MissingIds.OFFSET) {
      // The offset has expired or was deleted. Earlier messages may be copies of billed ones.
      cursor.resetTo(Math.min(last.startOffset(), addedOffset), last);
      return new Start(cursor, HistoryCheckpoints.EMPTY, true, "");
    } else if (commit == null || (stored != null && last == null)) {
      cursor.resetTo(0, last);
      return new Start(cursor, HistoryCheckpoints.EMPTY, commit != null, "");
    } else if (last != null && !reset) {
      file.putPosition(partition, last.withOwner(owner));
      cursor.resumeAt(commit, last);
      if (addedOffset < commit.offset()) {
        cursor.seekTo(new OffsetAndMetadata(addedOffset));
        return new Start(cursor, last.checkpoints().limitOffsets(addedOffset), true, "");
      }
      return new Start(cursor, last.checkpoints(), last.owner().equals(Owner.UNKNOWN), "");
    }
    cursor.resetTo(commit.offset(), last);
    return new Start(
        cursor,
        last == null ? HistoryCheckpoints.EMPTY : last.checkpoints().limitOffsets(commit.offset()),
        true,
        reportSkip(
            partition,
            admitted,
            last == null ? 0 : Math.min(last.offset(), addedOffset),
            commit.offset()));
  }

  /** Has the cluster log a position, whether or not Kafka accepts its {@code commit}. */
  void recordConfirmed(
      TopicPartition partition, OffsetAndMetadata commit, OptionalInt valueChecksum) {
    log.recordConfirmed(
        new PositionLog.Entry(
            partition.partition(),
            Objects.requireNonNull(StoredPosition.parseCommit(commit)),
            valueChecksum));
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
  private void reportReplacedTopic(TopicPartition partition, StoredPosition last) {
    if (retiredTopicIds.contains(last.topicId())) {
      return;
    }
    boolean sameKafka = last.owner().kafkaClusterId().equals(owner.kafkaClusterId());
    if (sameKafka || last.owner().equals(Owner.UNKNOWN)) {
      reportDeletedTopic(partition.topic(), last.topicId());
    } else {
      LOG.warn(
          "topic={} was last read in Kafka cluster={}",
          partition.topic(),
          last.owner().kafkaClusterId());
    }
  }

  /** Returns the reason of the reject that records the skip, or the empty string. */
  synchronized String reportSkip(
      TopicPartition partition, AdmittedOffsets admitted, long readEnd, long offset) {
    // A group that has read nothing may be set to the oldest message.
    long firstOffset = readEnd == 0 ? logStarts.applyAsLong(partition) : readEnd;
    return reportUnread(
        partition,
        admitted.listAdmitted(firstOffset, offset),
        "the group's offset was set past offsets %s, which are not known to have been read"
            ::formatted);
  }

  /** Like {@link #reportSkip}, for a log that may have new messages from {@code startOffset} on. */
  synchronized String reportTruncation(
      TopicPartition partition, AdmittedOffsets admitted, long startOffset, long readEnd) {
    return reportUnread(
        partition,
        admitted.listExcluded(startOffset, readEnd),
        "Kafka truncated its log, and may have new messages at offsets %s, which are not admitted"
            ::formatted);
  }

  /** Like {@link #reportSkip}, for the offsets that Kafka has deleted. */
  String reportExpiry(
      TopicPartition partition, AdmittedOffsets admitted, long readEnd, long logStart) {
    List<Interval> expired = admitted.listAdmitted(readEnd, logStart);
    if (expired.isEmpty()) {
      return "";
    }
    String reason =
        "expired_offsets topic=%s partition=%s: Kafka deleted offsets %s before they were committed"
            .formatted(partition.topic(), partition.partition(), formatOffsets(expired));
    LOG.error("ALARM {}", reason);
    metrics.expiredOffsets.add(admitted.countAdmitted(readEnd, logStart));
    return reason;
  }

  private String reportUnread(
      TopicPartition partition, List<Interval> offsets, UnaryOperator<String> describeCause) {
    if (offsets.isEmpty()) {
      return "";
    }
    String reason =
        "skipped_offsets topic=%s partition=%s: %s"
            .formatted(
                partition.topic(),
                partition.partition(),
                describeCause.apply(formatOffsets(offsets)));
    Long endOffset = offsets.get(offsets.size() - 1).end();
    if (!endOffset.equals(reportedSkipEnds.put(partition, endOffset))) {
      LOG.error("ALARM {}", reason);
      offsets.forEach(interval -> metrics.skippedOffsets.add(interval.end() - interval.start()));
    }
    return reason;
  }

  private static String formatOffsets(List<Interval> offsets) {
    return offsets.stream()
        .map(interval -> interval.start() + " to " + (interval.end() - 1))
        .collect(Collectors.joining(", "));
  }
}
