package io.tallystream.kafka;

import io.tallystream.protocol.sources.kafka.OffsetStreams;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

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
    /** The fetch is of no further use, and the next one starts at {@link #getFetchPosition}. */
    REFETCH,
    DIVERGED
  }

  private static final long NO_STREAM = -1;

  private final Uuid topicId;
  private final int partition;
  private OffsetAndMetadata position = new OffsetAndMetadata(0);

  /** The stream of the latest message that was identified by its offset, and the next sequence. */
  private long streamId = NO_STREAM;

  private long nextSequence;

  /** The latest position whose previous message was fetched again. */
  private long rereadOffset;

  /** The last message that was read. It is beyond the position after {@link #rewindTo}. */
  private @Nullable MessageFingerprint lastMessage;

  /** That of {@link #lastMessage}, once this cursor has read it. */
  private OptionalInt lastValueChecksum = OptionalInt.empty();

  /** Whether the log may have been replaced since the last message was compared with it. */
  private boolean unverified = true;

  /** Whether the consumer is fetching the last message again. */
  private boolean rereading;

  /** See {@link StoredPosition}. */
  private long startOffset;

  private record StreamEnd(long streamId, long nextSequence) {}

  private final Map<Integer, StreamEnd> overflowEndsByBitCount = new HashMap<>();

  private long version1EndOffset;
  private int extensionCount;
  private StoredPosition.Requirements requirements = StoredPosition.Requirements.NONE;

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
    copy.overflowEndsByBitCount.putAll(overflowEndsByBitCount);
    copy.lastMessage = lastMessage;
    copy.startOffset = startOffset;
    copy.version1EndOffset = version1EndOffset;
    copy.extensionCount = extensionCount;
    copy.requirements = requirements;
    copy.lastValueChecksum = lastValueChecksum;
    return copy;
  }

  void setExtensionCount(int extensionCount) {
    this.extensionCount = extensionCount;
  }

  /** Returns whether they have changed. The count of added fields never decreases. */
  boolean updateRequirements(int addedFieldCount, boolean excludesOffsets) {
    StoredPosition.Requirements previous = requirements;
    requirements =
        new StoredPosition.Requirements(
            Math.max(addedFieldCount, previous.addedFieldCount()), excludesOffsets);
    return !requirements.equals(previous);
  }

  /** Continues after a source's commit, whose metadata is {@code stored}. */
  void resumeAt(OffsetAndMetadata commit, StoredPosition stored) {
    position = commit;
    streamId = stored.streamId();
    nextSequence = stored.nextSequence();
    lastMessage = stored.lastMessage();
    startOffset = stored.startOffset();
    version1EndOffset = stored.version1EndOffset();
    requirements = stored.requirements();
  }

  /** Continues at an operator's commit, which replaced {@code stored} if that is not null. */
  void resetTo(long offset, @Nullable StoredPosition stored) {
    startOffset =
        stored == null || stored.offset() <= stored.startOffset() ? offset : stored.startOffset();
    version1EndOffset = stored == null ? 0 : stored.version1EndOffset();
    seekTo(new OffsetAndMetadata(offset));
  }

  /**
   * No checksum covers a batch's epoch, and the Kafka client ignores every leader below that of a
   * position. The last message still identifies the log.
   */
  void dropEpochAbove(int leaderEpoch) {
    if (position.leaderEpoch().orElse(leaderEpoch) > leaderEpoch) {
      position = new OffsetAndMetadata(position.offset());
    }
  }

  long getStartOffset() {
    return startOffset;
  }

  long getSiteId() {
    return deriveSiteId(topicId);
  }

  static long deriveSiteId(Uuid topicId) {
    return (topicId.getMostSignificantBits() ^ topicId.getLeastSignificantBits()) & Long.MAX_VALUE;
  }

  long getStreamId(Optional<Integer> leaderEpoch) {
    return OffsetStreams.getStreamId(partition, leaderEpoch.orElse(0));
  }

  long getLossStreamId() {
    return OffsetStreams.getLossStreamId(partition);
  }

  /** Uses {@code offset} as a sequence, and returns how many unused ones directly precede it. */
  long takeSequence(long messageStreamId, long offset) {
    long unusedCount = messageStreamId == streamId ? offset - nextSequence : 0;
    streamId = messageStreamId;
    nextSequence = offset + 1;
    return unusedCount;
  }

  /** Like {@link #takeSequence}, for {@code count} overflow ids of {@link MessageRejects}. */
  long takeOverflowSequences(int bitCount, long overflowStreamId, long firstSequence, int count) {
    StreamEnd previous =
        overflowEndsByBitCount.put(
            bitCount, new StreamEnd(overflowStreamId, firstSequence + count));
    return previous != null && previous.streamId() == overflowStreamId
        ? firstSequence - previous.nextSequence()
        : 0;
  }

  /** Moves past messages that were all read. An empty fetch has no epoch, and changes nothing. */
  void advanceTo(OffsetAndMetadata nextPosition) {
    if (nextPosition.offset() > position.offset()) {
      position = nextPosition;
    }
  }

  void setLastMessage(ConsumerRecord<byte[], byte[]> message) {
    lastMessage = MessageFingerprint.fromMessage(message);
    lastValueChecksum = OptionalInt.of(MessageFingerprint.computeValueChecksum(message));
  }

  OptionalInt getLastValueChecksum() {
    return lastMessage == null ? OptionalInt.empty() : lastValueChecksum;
  }

  /** Moves to any position. The offsets in between are unknown, and so are not declared empty. */
  void seekTo(OffsetAndMetadata newPosition) {
    rewindTo(newPosition);
    lastMessage = null;
  }

  /** Moves back within the log that was read, which must still have the last message. */
  void rewindTo(OffsetAndMetadata newPosition) {
    position = newPosition;
    streamId = NO_STREAM;
    overflowEndsByBitCount.clear();
    startOffset = Math.min(startOffset, newPosition.offset());
    unverified = true;
    rereading = false;
  }

  /** Has the last message compared before any further one is accepted. */
  void markUnverified() {
    unverified = true;
  }

  boolean needsReread() {
    return unverified && !rereading && (lastMessage != null || position.offset() > 0);
  }

  boolean isRereading() {
    return rereading;
  }

  /** Changes {@link #getFetchPosition}. */
  void startReread() {
    unverified = false;
    rereading = true;
    rereadOffset = position.offset();
  }

  /**
   * Gives up on a last message that has expired or is corrupt. Changes {@link #getFetchPosition}.
   */
  void cancelReread() {
    rereading = false;
    lastMessage = null;
  }

  /** Returns whether a reread waits in vain in a log that ends at {@code stableOffset}. */
  boolean isRereadingBeyond(long stableOffset) {
    return rereading && lastMessage != null && lastMessage.offset() >= stableOffset;
  }

  OffsetAndMetadata getFetchPosition() {
    if (!rereading) {
      return position;
    }
    return new OffsetAndMetadata(
        lastMessage == null ? position.offset() - 1 : lastMessage.offset());
  }

  /**
   * Checks that a fetch which ends at {@code next} is from the log that was read so far.
   *
   * @param compacted whether Kafka may have removed the last message
   */
  Continuity checkFetch(
      List<ConsumerRecord<byte[], byte[]>> records, OffsetAndMetadata next, boolean compacted) {
    ConsumerRecord<byte[], byte[]> first = records.isEmpty() ? null : records.get(0);
    if (lastMessage == null && first != null) {
      Continuity byEpoch = checkFirstMessage(first.offset(), first.leaderEpoch());
      if (byEpoch == Continuity.DIVERGED) {
        return byEpoch;
      }
      unverified |= byEpoch == Continuity.REREAD_PREVIOUS;
    } else if (rereadOffset != position.offset()) {
      unverified |=
          !position.leaderEpoch().equals(first == null ? next.leaderEpoch() : first.leaderEpoch());
    }
    if (needsReread()) {
      startReread();
      return Continuity.REFETCH;
    } else if (rereading) {
      rereading = false;
      Continuity continuity = compareLastMessage(first, compacted);
      if (continuity != Continuity.CONTINUES) {
        return continuity;
      }
    } else {
      unverified = false;
    }
    // The log that was read has no message between the last one and the position.
    MessageFingerprint last = lastMessage;
    return last != null
            && records.stream()
                .limit(2)
                .anyMatch(
                    message ->
                        message.offset() > last.offset() && message.offset() < position.offset())
        ? Continuity.DIVERGED
        : Continuity.CONTINUES;
  }

  private Continuity compareLastMessage(
      @Nullable ConsumerRecord<byte[], byte[]> first, boolean compacted) {
    if (lastMessage == null) {
      if (first != null && first.offset() < position.offset()) {
        setLastMessage(first);
      }
      return Continuity.REFETCH;
    } else if (first == null || first.offset() != lastMessage.offset()) {
      lastMessage = null;
      return compacted ? Continuity.REFETCH : Continuity.DIVERGED;
    } else if (!MessageFingerprint.fromMessage(first).equals(lastMessage)) {
      return Continuity.DIVERGED;
    }
    setLastMessage(first);
    return first.offset() < position.offset() ? Continuity.CONTINUES : Continuity.REFETCH;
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
        owner,
        topicId.toString(),
        position.offset(),
        streamId,
        nextSequence,
        lastMessage,
        startOffset,
        version1EndOffset,
        extensionCount,
        requirements,
        checkpoints);
  }
}
