package io.tallystream.kafka;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Tells a message from one that a replaced log has at the same offset. */
record MessageFingerprint(long offset, long checksum) {
  static MessageFingerprint fromMessage(ConsumerRecord<byte[], byte[]> message) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
            .putLong(message.timestamp())
            .putInt(message.leaderEpoch().orElse(-1))
            .array());
    if (message.value() != null) {
      checksum.update(message.value());
    }
    return new MessageFingerprint(message.offset(), checksum.getValue());
  }

  /** Unlike a fingerprint, this is the same for a copy in a mirror. */
  static int computeValueChecksum(ConsumerRecord<byte[], byte[]> message) {
    CRC32C checksum = new CRC32C();
    if (message.value() != null) {
      checksum.update(message.value());
    }
    return (int) checksum.getValue();
  }
}
