package io.tallystream.kafka;

import io.tallystream.client.Frame;
import io.tallystream.client.TallyClient;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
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
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(500);
  private static final long MAX_PENDING_BYTES = 16 << 20;

  private final TopicInspector inspector;
  private final Map<String, Uuid> topicIds;
  private final TallyClient client;
  private final FrameEncoder encoder;
  private final SourceMetrics metrics;
  private final Consumer<byte[], byte[]> consumer;
  private final PendingOffsets pendingOffsets;
  private final Map<TopicPartition, PartitionCursor> cursors = new HashMap<>();
  private Map<TopicPartition, OffsetAndMetadata> committedPositions = Map.of();
  private @Nullable AuthorizationException commitRefusal;

  /** {@code topicIds} were read before this call, and so before any fetch. */
  ConsumerSession(
      KafkaOptions options,
      TopicInspector inspector,
      Map<String, Uuid> topicIds,
      TallyClient client,
      FrameEncoder encoder,
      SourceMetrics metrics) {
    this.inspector = inspector;
    this.topicIds = topicIds;
    this.client = client;
    this.encoder = encoder;
    this.metrics = metrics;
    pendingOffsets = new PendingOffsets(metrics.acknowledgedMessages);
    consumer =
        new KafkaConsumer<>(
            options.createConsumerProperties(),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
  }

  /** Returns when {@code isStopped} is true, or a topic was created or deleted. */
  void forwardMessages(BooleanSupplier isStopped) throws InterruptedException {
    consumer.subscribe(topicIds.keySet(), new RebalanceListener());
    long maintenanceDueNanos = System.nanoTime();
    while (!isStopped.getAsBoolean() && pollOnce()) {
      if (System.nanoTime() - maintenanceDueNanos >= 0) {
        if (!hasSameTopics()) {
          return;
        }
        commitInBackground();
        maintenanceDueNanos = System.nanoTime() + MAINTENANCE_INTERVAL.toNanos();
      }
    }
  }

  /** Leaves the group, which first commits what is acknowledged. */
  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(HANDOVER_TIMEOUT.multipliedBy(2)));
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
    // A paused consumer keeps its partitions while the cluster is unavailable.
    if (pendingOffsets.getPendingBytes() >= MAX_PENDING_BYTES) {
      consumer.pause(consumer.assignment());
    } else {
      consumer.resume(consumer.paused());
    }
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
    }
    if (messages.nextOffsets().isEmpty()) {
      return true;
    } else if (!hasSameTopics()) {
      return false;
    }
    sendMessages(messages);
    return true;
  }

  private void sendMessages(ConsumerRecords<byte[], byte[]> messages) throws InterruptedException {
    Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>();
    for (Map.Entry<TopicPartition, OffsetAndMetadata> next : messages.nextOffsets().entrySet()) {
      PartitionCursor cursor = getCursor(next.getKey());
      for (ConsumerRecord<byte[], byte[]> message : messages.records(next.getKey())) {
        encoder.addMessage(cursor, message);
      }
      cursor.advanceTo(next.getValue());
      positions.put(next.getKey(), cursor.getPosition());
    }
    sendFrames(encoder.takeFrames(), positions, messages.count());
  }

  private void sendFrames(
      List<Frame> frames, Map<TopicPartition, OffsetAndMetadata> positions, int messageCount)
      throws InterruptedException {
    // Each message counts as a byte, so that polls without frames are bounded too.
    long byteCount = TallyClient.estimateMemoryBytes(frames) + messageCount;
    pendingOffsets.addSend(client.sendFrames(frames), positions, messageCount, byteCount);
  }

  private void resetPosition(
      TopicPartition partition, long logStart, OffsetOutOfRangeException outOfRange)
      throws InterruptedException {
    PartitionCursor cursor = getCursor(partition);
    long offset = cursor.getPosition().offset();
    OffsetAndMetadata position = new OffsetAndMetadata(logStart);
    List<Frame> reports = List.of();
    if (offset < logStart) {
      String reason =
          "expired_offsets topic=%s partition=%s: Kafka deleted offsets %s to %s before they were committed"
              .formatted(partition.topic(), partition.partition(), offset, logStart - 1);
      LOG.error("ALARM {}", reason);
      metrics.expiredOffsets.add(logStart - offset);
      reports =
          List.of(
              Frame.createReject(
                  cursor.getSiteId(), cursor.getExpiryStreamId(), logStart - 1, reason));
    } else {
      if (outOfRange instanceof LogTruncationException truncation) {
        position = truncation.divergentOffsets().getOrDefault(partition, position);
      }
      LOG.warn(
          "Kafka truncated {} below offset={}; reading again from offset={}",
          partition,
          offset,
          position.offset());
      metrics.truncations.increment();
    }
    cursor.seekTo(position);
    consumer.seek(partition, position);
    sendFrames(reports, Map.of(partition, cursor.getPosition()), 0);
  }

  private void commitInBackground() {
    if (commitRefusal != null) {
      throw commitRefusal;
    }
    Map<TopicPartition, OffsetAndMetadata> positions = pendingOffsets.collectAcknowledged();
    if (!positions.isEmpty() && !positions.equals(committedPositions)) {
      // After any other failure, the next commit repeats the positions.
      consumer.commitAsync(
          positions,
          (ignored, failure) -> {
            if (failure == null) {
              committedPositions = positions;
            } else if (failure instanceof AuthorizationException refusal) {
              commitRefusal = refusal;
            }
          });
    }
  }

  private PartitionCursor getCursor(TopicPartition partition) {
    return Objects.requireNonNull(cursors.get(partition), partition::toString);
  }

  private final class RebalanceListener implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      Map<TopicPartition, OffsetAndMetadata> committed = consumer.committed(Set.copyOf(partitions));
      for (TopicPartition partition : partitions) {
        Uuid topicId = Objects.requireNonNull(topicIds.get(partition.topic()));
        PartitionCursor cursor =
            new PartitionCursor(topicId, partition.partition(), committed.get(partition));
        cursors.put(partition, cursor);
        consumer.seek(partition, cursor.getPosition());
      }
      committedPositions = Map.of();
      metrics.assignments.add(partitions.size());
    }

    /** Commits if it can do so quickly, which only saves the next owner from sending again. */
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
      try {
        client.flush(HANDOVER_TIMEOUT);
        consumer.commitSync(pendingOffsets.collectAcknowledged(), HANDOVER_TIMEOUT);
      } catch (TimeoutException | KafkaException failure) {
        LOG.info("{} will be read again from the last commit: {}", partitions, failure.toString());
      } catch (InterruptedException interruption) {
        throw new InterruptException(interruption);
      }
      onPartitionsLost(partitions);
    }

    @Override
    public void onPartitionsLost(Collection<TopicPartition> partitions) {
      pendingOffsets.removePartitions(partitions);
      partitions.forEach(cursors::remove);
    }
  }
}
