package io.tallystream.kafka;

import io.tallystream.client.ClientStatus;
import io.tallystream.client.Frame;
import io.tallystream.client.TallyClient;
import io.tallystream.kafka.PartitionCursor.Continuity;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One consumer, for as long as the topics keep their ids. It commits a position only when all
 * before it is acknowledged. Reading a message twice is harmless, so a session may end at any time.
 */
final class ConsumerSession implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ConsumerSession.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration TOPIC_CHECK_INTERVAL = Duration.ofMillis(500);

  /** The Kafka client names the partition of corrupt data only in its message. */
  private static final Pattern CORRUPTION_MESSAGE =
      Pattern.compile(
          "(?:Record (?:batch )?for partition|Received exception when fetching the next record from"
              + "|Encountered corrupt message when fetching offset \\d+ for topic-partition) (\\S+)-(\\d+)");

  /** What all consumers of a source share. */
  record Context(
      TopicInspector inspector,
      OffsetAuditor auditor,
      HistoryTracker history,
      SourceMetrics metrics) {}

  private final Consumer<byte[], byte[]> consumer;
  private final TopicInspector inspector;
  private final OffsetAuditor auditor;
  private final SourceMetrics metrics;
  private final Map<String, Uuid> topicIds;
  private final TallyClient client;
  private final FrameEncoder encoder;
  private final PendingOffsets pendingOffsets;
  private final OffsetCommitter committer;
  private final SiteDeferral deferral = new SiteDeferral();
  private final Map<TopicPartition, PartitionState> partitions = new HashMap<>();
  private int limitedSiteCount;

  /** {@code topicIds} were read before this call, and so before any fetch. */
  ConsumerSession(
      Context context,
      Consumer<byte[], byte[]> consumer,
      Map<String, Uuid> topicIds,
      TallyClient client,
      FrameEncoder encoder) {
    inspector = context.inspector();
    auditor = context.auditor();
    metrics = context.metrics();
    this.consumer = consumer;
    this.topicIds = topicIds;
    this.client = client;
    this.encoder = encoder;
    pendingOffsets = new PendingOffsets(client, metrics.acknowledgedMessages);
    committer =
        new OffsetCommitter(
            consumer, partitions, pendingOffsets, auditor, context.history(), this::handleRewind);
  }

  /** Returns when {@code isStopped} is true, or a topic was created or deleted. */
  void forwardMessages(BooleanSupplier isStopped) throws InterruptedException {
    consumer.subscribe(topicIds.keySet(), new RebalanceListener());
    long checkDueNanos = System.nanoTime();
    while (!isStopped.getAsBoolean() && pollOnce()) {
      if (System.nanoTime() - checkDueNanos >= 0) {
        if (!hasSameTopics()) {
          return;
        }
        checkDueNanos = System.nanoTime() + TOPIC_CHECK_INTERVAL.toNanos();
      }
      committer.commitIfDue();
    }
  }

  /** Leaves the group, which first commits what is acknowledged. */
  @Override
  public void close() {
    metrics.deferredSites.add(-limitedSiteCount);
    consumer.close(CloseOptions.timeout(HANDOVER_TIMEOUT.multipliedBy(3)));
  }

  /**
   * A fetched message does not name its topic's id. An id never returns, so one that is the same
   * before and after a fetch is the message's.
   */
  private boolean hasSameTopics() {
    return inspector.readTopicIds().equals(topicIds);
  }

  /** Returns false, having sent nothing, if the topics have changed. */
  private boolean pollOnce() throws InterruptedException {
    pendingOffsets.collectAcknowledged();
    applyDeferral();
    ConsumerRecords<byte[], byte[]> messages;
    try {
      messages = consumer.poll(POLL_TIMEOUT);
    } catch (OffsetOutOfRangeException outOfRange) {
      Map<TopicPartition, Long> logStarts = consumer.beginningOffsets(outOfRange.partitions());
      if (!hasSameTopics()) {
        return false;
      }
      for (Map.Entry<TopicPartition, Long> logStart : logStarts.entrySet()) {
        resetPosition(logStart.getKey(), logStart.getValue(), outOfRange);
      }
      return true;
    } catch (KafkaException failure) {
      Matcher corruption = CORRUPTION_MESSAGE.matcher(String.valueOf(failure.getMessage()));
      if (!corruption.lookingAt()) {
        throw failure;
      }
      blockPartition(
          new TopicPartition(corruption.group(1), Integer.parseInt(corruption.group(2))),
          "the batch is corrupt; repair the broker's log or set the group's offset past the batch, as in docs/kafka.md: "
              + KafkaSourceException.describeCauses(failure));
      return true;
    }
    if (messages.nextOffsets().isEmpty()) {
      return true;
    } else if (!hasSameTopics()) {
      return false;
    }
    if (deferral.getSiteIds().isEmpty()) {
      sendAllSites(messages);
    } else {
      for (TopicPartition partition : messages.nextOffsets().keySet()) {
        sendSelectedSites(partition, messages);
      }
    }
    return true;
  }

  private void applyDeferral() {
    ClientStatus status = client.getStatus();
    deferral.updateState(
        status, partitions.values().stream().anyMatch(PartitionState::hasDroppedFrames));
    Set<Long> limitedSiteIds = new TreeSet<>(status.limitedBytesBySite().keySet());
    limitedSiteIds.addAll(deferral.getSiteIds());
    if (limitedSiteIds.size() > limitedSiteCount) {
      LOG.warn("The cluster limits site_ids={}: {}", limitedSiteIds, status.lastProblem());
    }
    metrics.deferredSites.add(limitedSiteIds.size() - limitedSiteCount);
    limitedSiteCount = limitedSiteIds.size();
    partitions.forEach(
        (partition, state) -> {
          if (state.selectCursor(deferral.isDropping())) {
            consumer.seek(partition, state.getCursor().getPosition());
          }
          // A paused consumer keeps its partitions while the cluster is unavailable.
          if (deferral.isFull() || state.getCursor().getOffset() >= state.getEndOffset()) {
            consumer.pause(List.of(partition));
          } else {
            consumer.resume(List.of(partition));
          }
        });
  }

  /** Encodes all partitions together, which joins the runs of a site that uses several. */
  private void sendAllSites(ConsumerRecords<byte[], byte[]> messages) throws InterruptedException {
    Map<TopicPartition, PartitionCursor> positions = new HashMap<>();
    int messageCount = 0;
    for (TopicPartition partition : messages.nextOffsets().keySet()) {
      messageCount += encodeMessages(partition, messages);
      positions.put(partition, getState(partition).getCursor().copyCursor());
    }
    pendingOffsets.sendFrames(
        encoder.takeFrames(), positions, messageCount, committer.getKnownBatch());
  }

  private void sendSelectedSites(TopicPartition partition, ConsumerRecords<byte[], byte[]> messages)
      throws InterruptedException {
    PartitionState state = getState(partition);
    PartitionCursor start = state.getCursor().copyCursor();
    boolean catchingUp = state.isCatchingUp();
    int messageCount = encodeMessages(partition, messages);
    List<Frame> frames = encoder.takeFrames();
    if (catchingUp) {
      frames.removeIf(frame -> !deferral.getSiteIds().contains(frame.siteId()));
    } else if (deferral.isDropping()
        && frames.removeIf(frame -> deferral.getSiteIds().contains(frame.siteId()))) {
      state.markDropped(start);
    }
    pendingOffsets.sendFrames(
        frames,
        Map.of(partition, state.getTrailingCursor().copyCursor()),
        catchingUp ? 0 : messageCount,
        committer.getKnownBatch());
  }

  /** Moves the partition's cursor past the messages that it encodes, and returns their number. */
  private int encodeMessages(TopicPartition partition, ConsumerRecords<byte[], byte[]> messages) {
    PartitionState state = getState(partition);
    PartitionCursor cursor = state.getCursor();
    List<ConsumerRecord<byte[], byte[]>> records = messages.records(partition);
    Continuity continuity =
        records.isEmpty()
            ? Continuity.CONTINUES
            : cursor.checkFirstMessage(records.get(0).offset(), records.get(0).leaderEpoch());
    if (continuity == Continuity.REREAD_PREVIOUS) {
      consumer.seek(partition, cursor.getOffset() - 1);
      return 0;
    } else if (continuity == Continuity.DIVERGED) {
      long logStart =
          Objects.requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
      rewindAfterTruncation(partition, new OffsetAndMetadata(logStart));
      return 0;
    }
    if (!records.isEmpty() && records.get(0).offset() < cursor.getOffset()) {
      records = records.subList(1, records.size());
    }
    int count = 0;
    while (count < records.size()
        && records.get(count).offset() < state.getEndOffset()
        && encoder.addMessage(cursor, records.get(count))) {
      count++;
    }
    if (count == records.size()) {
      cursor.advanceTo(Objects.requireNonNull(messages.nextOffsets().get(partition)));
      return count;
    }
    ConsumerRecord<byte[], byte[]> next = records.get(count);
    cursor.advanceTo(
        new OffsetAndMetadata(
            next.offset(),
            count == 0 ? cursor.getPosition().leaderEpoch() : records.get(count - 1).leaderEpoch(),
            ""));
    if (next.offset() < state.getEndOffset()) {
      blockPartition(
          partition,
          "the record has no stream_id and sequence. Give records ids, or choose --missing-ids=reject, or --missing-ids=offset, which bills a record twice if it is produced twice");
    }
    return count;
  }

  private void blockPartition(TopicPartition partition, String cause) {
    PartitionState state = getState(partition);
    state.blockAtCursor();
    consumer.seek(partition, state.getCursor().getPosition());
    auditor.reportBlock(partition, state.getCursor().getOffset(), cause);
  }

  private void resetPosition(
      TopicPartition partition, long logStart, OffsetOutOfRangeException outOfRange)
      throws InterruptedException {
    long offset = getState(partition).getTrailingCursor().getOffset();
    OffsetAndMetadata position = new OffsetAndMetadata(logStart);
    String reason = "";
    if (offset < logStart) {
      reason =
          "expired_offsets topic=%s partition=%s: Kafka deleted offsets %s to %s before they were committed"
              .formatted(partition.topic(), partition.partition(), offset, logStart - 1);
      LOG.error("ALARM {}", reason);
      metrics.expiredOffsets.add(logStart - offset);
      getState(partition).seekTo(position);
      followCursor(partition);
    } else if (outOfRange instanceof LogTruncationException truncation) {
      rewindAfterTruncation(
          partition, truncation.divergentOffsets().getOrDefault(partition, position));
    } else {
      rewindAfterTruncation(partition, position);
    }
    sendPosition(partition, reason);
  }

  private void rewindAfterTruncation(TopicPartition partition, OffsetAndMetadata divergence) {
    PartitionState state = getState(partition);
    PartitionCursor trailing = state.getTrailingCursor();
    OffsetAndMetadata position =
        divergence.offset() <= trailing.getOffset() ? divergence : trailing.getPosition();
    LOG.warn(
        "Kafka truncated {} below offset={}; reading again from offset={}",
        partition,
        state.getCursor().getOffset(),
        position.offset());
    metrics.truncations.increment();
    state.seekTo(position);
    followCursor(partition);
  }

  private void handleRewind(TopicPartition partition) {
    PartitionCursor cursor = getState(partition).getCursor();
    LOG.warn(
        "The cluster's history lacks acknowledged records; reading {} again from offset={}",
        partition,
        cursor.getOffset());
    metrics.rewinds.increment();
    followCursor(partition);
    pendingOffsets.addPosition(partition, cursor.copyCursor());
  }

  /** Continues at a cursor that has jumped, and drops what was known about the old position. */
  private void followCursor(TopicPartition partition) {
    consumer.seek(partition, getState(partition).getCursor().getPosition());
    pendingOffsets.removePartitions(List.of(partition));
    auditor.clearBlock(partition);
  }

  /** Has the position committed, after a reject that records the offsets lost before it, if any. */
  private void sendPosition(TopicPartition partition, String lossReason)
      throws InterruptedException {
    PartitionCursor cursor = getState(partition).getCursor().copyCursor();
    pendingOffsets.sendFrames(
        lossReason.isEmpty()
            ? List.of()
            : List.of(
                Frame.createReject(
                    cursor.getSiteId(),
                    cursor.getLossStreamId(),
                    cursor.getOffset() - 1,
                    lossReason)),
        Map.of(partition, cursor),
        0,
        committer.getKnownBatch());
  }

  private PartitionState getState(TopicPartition partition) {
    return Objects.requireNonNull(partitions.get(partition), partition::toString);
  }

  private final class RebalanceListener implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
      Map<TopicPartition, OffsetAndMetadata> commits = consumer.committed(Set.copyOf(assigned));
      try {
        committer.updateHistory(false);
        for (TopicPartition partition : assigned) {
          Uuid topicId = Objects.requireNonNull(topicIds.get(partition.topic()));
          OffsetAuditor.Start start = auditor.findStart(partition, topicId, commits.get(partition));
          partitions.put(partition, new PartitionState(start));
          followCursor(partition);
          sendPosition(partition, start.skipReason());
        }
        committer.updateHistory(true);
      } catch (InterruptedException interruption) {
        throw new InterruptException(interruption);
      }
      metrics.assignments.add(assigned.size());
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> revoked) {
      try {
        committer.commitBeforeHandover(HANDOVER_TIMEOUT);
      } catch (KafkaException failure) {
        LOG.info("{} will be read again from the last commit: {}", revoked, failure.toString());
      } catch (InterruptedException interruption) {
        throw new InterruptException(interruption);
      }
      onPartitionsLost(revoked);
    }

    @Override
    public void onPartitionsLost(Collection<TopicPartition> lost) {
      pendingOffsets.removePartitions(lost);
      lost.forEach(partitions::remove);
      lost.forEach(auditor::clearBlock);
    }
  }
}
