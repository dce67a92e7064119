package io.tallystream.kafka;

import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.serialization.Deserializer;

/**
 * Bounds the decompressed bytes of one poll, for which the Kafka client has no setting. When a
 * deserializer throws, the client returns the earlier messages, and retries at the next poll.
 */
final class PollBudget implements Deserializer<byte[]> {
  private static final long MAX_POLL_BYTES = 8 << 20;

  private long byteCount;

  void startPoll() {
    byteCount = 0;
  }

  /** Always accepts a poll's first message, so the poll itself never throws. */
  @Override
  public byte[] deserialize(String topic, byte[] value) {
    if (byteCount >= MAX_POLL_BYTES) {
      throw new SerializationException("the poll is full with byteCount=" + byteCount);
    }
    byteCount += value.length;
    return value;
  }
}
