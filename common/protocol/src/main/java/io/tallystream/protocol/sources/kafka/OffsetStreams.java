package io.tallystream.protocol.sources.kafka;

import io.tallystream.protocol.CorrectionIds;
import java.util.OptionalInt;

/**
 * The stream ids under a Kafka topic's site id, whose sequences are offsets. This layout must never
 * change: a message that is read again would be billed again.
 */
public final class OffsetStreams {
  private static final long STREAM_IDS_PER_PARTITION = 10_000_000_000L;

  /** The highest partition whose streams precede those of corrections. */
  public static final int MAX_PARTITION =
      Math.toIntExact(CorrectionIds.toStreamId(0) / STREAM_IDS_PER_PARTITION - 1);

  private OffsetStreams() {}

  public static long getStreamId(int partition, int leaderEpoch) {
    return partition * STREAM_IDS_PER_PARTITION + leaderEpoch;
  }

  /** Requires a {@code streamId} for which {@link #findPartition} returns a partition. */
  public static int getLeaderEpoch(long streamId) {
    return Math.toIntExact(streamId % STREAM_IDS_PER_PARTITION);
  }

  /** Returns the stream of the reports of unread offsets, which no leader epoch can reach. */
  public static long getLossStreamId(int partition) {
    return (partition + 1L) * STREAM_IDS_PER_PARTITION - 1;
  }

  /** Returns nothing for a stream of corrections, or of reports of unread offsets. */
  public static OptionalInt findPartition(long streamId) {
    long partition = streamId / STREAM_IDS_PER_PARTITION;
    return partition > MAX_PARTITION || streamId % STREAM_IDS_PER_PARTITION > Integer.MAX_VALUE
        ? OptionalInt.empty()
        : OptionalInt.of((int) partition);
  }
}
