package io.tallystream.kafka;

import io.tallystream.client.Frame;
import io.tallystream.client.IdRangeSet;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.runtime.Metrics.Metric;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * Sends frames, and holds back each position until everything that was sent before it is
 * acknowledged and the cluster has planned a later batch, which identifies the history that has it.
 * The cluster must also have confirmed that those ids are published.
 */
final class PendingOffsets {
  private static final long NO_BATCH = -1;

  interface Sender {
    CompletableFuture<?> sendFrames(List<Frame> frames) throws InterruptedException;
  }

  /** The results of one poll or of several. */
  private static final class Send {
    final Map<TopicPartition, PartitionCursor> positions = new HashMap<>();
    CompletableFuture<?> outcome = CompletableFuture.completedFuture(null);
    IdRangeSet ids = new IdRangeSet();
    long messageCount;

    /** A batch that was planned before the frames were sent. */
    long earlierBatch = NO_BATCH;

    void mergeLater(Send later) {
      positions.putAll(later.positions);
      messageCount += later.messageCount;
      earlierBatch = Math.max(earlierBatch, later.earlierBatch);
    }
  }

  private final Sender sender;
  private final Function<List<IdRange>, CompletableFuture<List<IdRange>>> findMissingIds;
  private final Metric acknowledgedMessages;
  private final Deque<Send> sends = new ArrayDeque<>();

  /** Acknowledged before {@link #awaitingSinceNanos}, and waiting for the history. */
  private Send awaiting = new Send();

  /** Acknowledged after it. */
  private Send acknowledged = new Send();

  /** The ids of {@link #awaiting} that the cluster has lost. */
  private CompletableFuture<List<IdRange>> missingIds =
      CompletableFuture.completedFuture(List.of());

  private long awaitingSinceNanos;

  /** The batch of the first history requested after it, which may precede the acknowledgement. */
  private long firstSeenBatch = NO_BATCH;

  PendingOffsets(
      Sender sender,
      Function<List<IdRange>, CompletableFuture<List<IdRange>>> findMissingIds,
      Metric acknowledgedMessages) {
    this.findMissingIds = findMissingIds;
    this.sender = sender;
    this.acknowledgedMessages = acknowledgedMessages;
  }

  void sendFrames(
      List<Frame> frames,
      Map<TopicPartition, PartitionCursor> positions,
      int messageCount,
      long earlierBatch)
      throws InterruptedException {
    Send send = new Send();
    send.positions.putAll(positions);
    frames.forEach(frame -> send.ids.addRange(frame.getIds()));
    send.outcome = sender.sendFrames(frames);
    send.messageCount = messageCount;
    send.earlierBatch = frames.isEmpty() ? NO_BATCH : earlierBatch;
    sends.add(send);
  }

  /** Adds a position that needs no frame. */
  void addPosition(TopicPartition partition, PartitionCursor position) {
    Send send = new Send();
    send.positions.put(partition, position);
    sends.add(send);
  }

  boolean hasPositions() {
    return streamSends().anyMatch(send -> !send.positions.isEmpty());
  }

  /** Returns whether the consumer must fetch nothing until the cluster has confirmed more ids. */
  boolean isFull() {
    return acknowledged.ids.isFull();
  }

  /** Throws {@link java.util.concurrent.CompletionException} if a send has failed. */
  void collectAcknowledged() {
    Send previous = acknowledged;
    for (Iterator<Send> iterator = sends.iterator(); iterator.hasNext(); ) {
      Send send = iterator.next();
      if (send.outcome.isDone()) {
        // Merging bounds the queue behind a send that stays unacknowledged.
        send.outcome.join();
        previous.mergeLater(send);
        // These ids are confirmed at once, even if their positions wait for an earlier send.
        acknowledged.ids.addRanges(send.ids.listRanges());
        iterator.remove();
      } else {
        previous = send;
      }
    }
    acknowledgedMessages.add(acknowledged.messageCount);
    acknowledged.messageCount = 0;
  }

  /** Returns the positions that may now be committed with {@code history}. */
  Map<TopicPartition, PartitionCursor> takeCommittable(TimelineTracker.Snapshot history) {
    collectAcknowledged();
    Map<TopicPartition, PartitionCursor> committable = Map.of();
    if (history.requestNanos() - awaitingSinceNanos > 0
        && followsAcknowledgement(history)
        && missingIds.isDone()
        && !hasLostRecords()) {
      committable = Map.copyOf(awaiting.positions);
      awaiting.positions.clear();
    }
    // Later positions depend on the queried ids, also if no awaiting position does.
    if (awaiting.positions.isEmpty() && missingIds.isDone() && !hasLostRecords()) {
      awaiting = acknowledged;
      missingIds =
          awaiting.ids.isEmpty()
              ? CompletableFuture.completedFuture(List.of())
              : findMissingIds.apply(awaiting.ids.listRanges());
      acknowledged = new Send();
      awaitingSinceNanos = System.nanoTime();
      firstSeenBatch = NO_BATCH;
    }
    return committable;
  }

  /**
   * Returns whether the cluster lacks acknowledged records after the last committable positions.
   */
  boolean hasLostRecords() {
    return !missingIds.getNow(List.of()).isEmpty();
  }

  /** Call it when every partition is read again. */
  void forgetIds() {
    missingIds = CompletableFuture.completedFuture(List.of());
    streamSends().forEach(send -> send.ids = new IdRangeSet());
  }

  /** Forgets the positions of partitions that are read again or that another consumer now owns. */
  void removePartitions(Collection<TopicPartition> partitions) {
    streamSends().forEach(send -> partitions.forEach(send.positions::remove));
  }

  /** After a fork, whose batch numbers are used again. */
  void forgetBatches() {
    streamSends().forEach(send -> send.earlierBatch = NO_BATCH);
  }

  /** Returns whether no backup that lacks the awaiting frames can have the history's last batch. */
  private boolean followsAcknowledgement(TimelineTracker.Snapshot history) {
    long batch = history.status().batch();
    firstSeenBatch = firstSeenBatch == NO_BATCH ? batch : firstSeenBatch;
    return awaiting.earlierBatch == NO_BATCH
        || (batch > awaiting.earlierBatch
            && (batch > firstSeenBatch || history.hasInputBefore(awaitingSinceNanos)));
  }

  private Stream<Send> streamSends() {
    return Stream.concat(Stream.of(awaiting, acknowledged), sends.stream());
  }
}
