package io.tallystream.kafka;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * The read position in one partition, and the ids of its messages that have none of their own.
 *
 * <p>Kafka reuses an offset after a topic is recreated or a log is truncated, but never under the
 * same topic id and leader epoch. So the topic id gives the site id, the partition and the epoch
 * give the stream id, and the offset is the sequence. This derivation must never change: a message
 * that is read again would be billed again.
 */
final class PartitionCursor {
  private static final long NO_STREAM = -1;
  private static final long STREAM_IDS_PER_PARTITION = 10_000_000_000L;
  private static final String METADATA_FORMAT = "tallystream-1 %s %s %s";
  private static final Pattern METADATA_PATTERN =
      Pattern.compile(METADATA_FORMAT.formatted("(\\S+)", "(-1|\\d{1,18})", "(\\d{1,18})"));

  private final Uuid topicId;
  private final int partition;
  private OffsetAndMetadata position = new OffsetAndMetadata(0);

  /** The stream of the latest message that was identified by its offset, and the next sequence. */
  private long streamId = NO_STREAM;

  private long nextSequence;

  /** Resumes from {@code committed}, unless it is null or belongs to an earlier topic's id. */
  PartitionCursor(Uuid topicId, int partition, @Nullable OffsetAndMetadata committed) {
    this.topicId = topicId;
    this.partition = partition;
    if (committed == null) {
      return;
    }
    Matcher metadata = METADATA_PATTERN.matcher(committed.metadata());
    if (!metadata.matches()) {
      position = committed; // An operator has reset the group's offsets.
    } else if (metadata.group(1).equals(topicId.toString())) {
      position = committed;
      streamId = Long.parseLong(metadata.group(2));
      nextSequence = Long.parseLong(metadata.group(3));
    }
  }

  long getSiteId() {
    return (topicId.getMostSignificantBits() ^ topicId.getLeastSignificantBits()) & Long.MAX_VALUE;
  }

  long getStreamId(Optional<Integer> leaderEpoch) {
    return partition * STREAM_IDS_PER_PARTITION + leaderEpoch.orElse(0);
  }

  /** Returns the stream of the reports of expired offsets, which no leader epoch can reach. */
  long getExpiryStreamId() {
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

  /** Returns the position in the form from which the constructor resumes. */
  OffsetAndMetadata getPosition() {
    return new OffsetAndMetadata(
        position.offset(),
        position.leaderEpoch(),
        METADATA_FORMAT.formatted(topicId, streamId, nextSequence));
  }
}
