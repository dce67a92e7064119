package io.tallystream.kafka;

import io.tallystream.runtime.Metrics.Metric;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Holds back each position until everything that was sent before it is acknowledged. */
final class PendingOffsets {
  private record Send(
      CompletableFuture<?> outcome,
      Map<TopicPartition, OffsetAndMetadata> positions,
      int messageCount,
      long byteCount) {}

  private final Deque<Send> sends = new ArrayDeque<>();
  private final Map<TopicPartition, OffsetAndMetadata> acknowledgedPositions = new HashMap<>();
  private final Metric acknowledgedMessages;
  private long pendingBytes;

  PendingOffsets(Metric acknowledgedMessages) {
    this.acknowledgedMessages = acknowledgedMessages;
  }

  void addSend(
      CompletableFuture<?> outcome,
      Map<TopicPartition, OffsetAndMetadata> positions,
      int messageCount,
      long byteCount) {
    sends.add(new Send(outcome, new HashMap<>(positions), messageCount, byteCount));
    pendingBytes += byteCount;
  }

  long getPendingBytes() {
    return pendingBytes;
  }

  /**
   * Returns the positions that may be committed.
   *
   * @throws java.util.concurrent.CompletionException if the oldest send has failed
   */
  Map<TopicPartition, OffsetAndMetadata> collectAcknowledged() {
    while (!sends.isEmpty() && sends.element().outcome().isDone()) {
      sends.element().outcome().join();
      Send send = sends.remove();
      acknowledgedPositions.putAll(send.positions());
      acknowledgedMessages.add(send.messageCount());
      pendingBytes -= send.byteCount();
    }
    return Map.copyOf(acknowledgedPositions);
  }

  /** Forgets the positions of partitions that another consumer now owns. */
  void removePartitions(Collection<TopicPartition> partitions) {
    for (TopicPartition partition : partitions) {
      acknowledgedPositions.remove(partition);
      sends.forEach(send -> send.positions().remove(partition));
    }
  }
}
