package io.tallystream.protocol.sources.kafka;

import io.tallystream.api.data.KeyHash;

/**
 * The stream ids of a Kafka message's rejects after its first. Most messages have none, so such a
 * stream is sparse by design. This derivation must never change.
 */
public final class OverflowStreams {
  /** The high 24 of a stream id's 63 bits. They follow the tag of corrections. */
  private static final long TAG = 0x7E57_EE00_0000_0000L;

  private static final long TAG_MASK = -1L << 39;

  private OverflowStreams() {}

  /** Returns the stream that gives each offset of {@code offsetStreamId} 2^bitCount sequences. */
  public static long deriveStreamId(long offsetStreamId, int bitCount) {
    return TAG
        | (KeyHash.combineHash(KeyHash.combineHash(1, offsetStreamId), bitCount) & ~TAG_MASK);
  }

  public static boolean isOverflowStream(long streamId) {
    return (streamId & TAG_MASK) == TAG;
  }
}
