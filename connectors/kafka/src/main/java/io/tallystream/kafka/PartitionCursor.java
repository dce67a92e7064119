package io.tallystream.kafka;

import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;

/**
 * The read position in one partition, and the ids of its messages that have none of their own.
 *
 * <p>Kafka reuses an offset after a topic is recreated or a log is truncated, but, unless its disks
 * are restored, never under the same topic id and leader epoch. So the topic id gives the site id,
 * the partition and the epoch give the stream id, and the offset is the sequence. This derivation
 * must never change: a message that is read again would be billed again.
 */
final class PartitionCursor {
  /** What a fetched message shows of the log before the position. */
  enum Continuity {
    CONTINUES,
    /** The leader has changed, and only the message before the position can tell. */
    REREAD_PREVIOUS,
    DIVERGED
  }

  private static final long NO_STREAM = -1;
  private static final long STREAM_IDS_PER_PARTITION = 10_000_000_000L;

  private final Uuid topicId;
  private final int partition;
  private OffsetAndMetadata position = new OffsetAndMetadata(0);

  /** The stream of the latest message that was identified by its offset, and the next sequence. */
  private long streamId = NO_STREAM;

  private long nextSequence;

  /** The latest position whose previous message was fetched again. */
  private long rereadOffset;

  /** Starts at offset 0. */
  PartitionCursor(Uuid topicId, int partition) {
    this.topicId = topicId;
    this.partition = partition;
  }

  PartitionCursor copyCursor() {
    PartitionCursor copy = new PartitionCursor(topicId, partition);
    copy.position = position;
    copy.streamId = streamId;
    copy.nextSequence = nextSequence;
    return copy;
  }

  /** Continues after a source's commit, whose metadata is {@code stored}. */
  void resumeAt(OffsetAndMetadata commit, StoredPosition stored) {
    position = commit;
    streamId = stored.streamId();
    nextSequence = stored.nextSequence();
  }

  long getSiteId() {
    return (topicId.getMostSignificantBits() ^ topicId.getLeastSignificantBits()) & Long.MAX_VALUE;
  }

  long getStreamId(Optional<Integer> leaderEpoch) {
    return partition * STREAM_IDS_PER_PARTITION + leaderEpoch.orElse(0);
  }

  /** Returns the stream of the reports of unread offsets, which no leader epoch can reach. */
  long getLossStreamId() {
    return (partition + 1L) * STREAM_IDS_PER_PARTITION - 1;
  }

  /** Uses {@code offset} as a sequence, and returns how many unused ones directly precede it. */
  long takeSequence(long messageStreamId, long offset) {
    long unusedCount = messageStreamId == streamId ? offset - nextSequence : 0;
    streamId = messageStreamId;
    nextSequence = offset + 1;
    return unusedCount;
  }

  /** Moves past messages that were all read. */
  void advanceTo(OffsetAndMetadata nextPosition) {
    position = nextPosition;
  }

  /** Moves to any position. The offsets in between are unknown, and so are not declared empty. */
  void seekTo(OffsetAndMetadata newPosition) {
    position = newPosition;
    streamId = NO_STREAM;
  }

  /**
   * Checks the first message of a fetch. The Kafka client compares only end offsets, and misses a
   * new leader that never had the last message's epoch.
   */
  Continuity checkFirstMessage(long offset, Optional<Integer> leaderEpoch) {
    if (leaderEpoch.isEmpty() || position.leaderEpoch().isEmpty()) {
      return Continuity.CONTINUES;
    }
    int order = leaderEpoch.get().compareTo(position.leaderEpoch().get());
    if (order < 0 || (order > 0 && offset < position.offset())) {
      return Continuity.DIVERGED;
    }
    if (order > 0 && position.offset() > 0 && rereadOffset != position.offset()) {
      rereadOffset = position.offset();
      return Continuity.REREAD_PREVIOUS;
    }
    return Continuity.CONTINUES;
  }

  long getOffset() {
    return position.offset();
  }

  OffsetAndMetadata getPosition() {
    return position;
  }

  StoredPosition toStoredPosition(StoredPosition.Owner owner, HistoryCheckpoints checkpoints) {
    return new StoredPosition(
        owner, topicId.toString(), position.offset(), streamId, nextSequence, checkpoints);
  }
}
