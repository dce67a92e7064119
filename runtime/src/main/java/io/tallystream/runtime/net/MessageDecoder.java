package io.tallystream.runtime.net;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into length-prefixed messages, copying each into its own array. Between
 * messages it holds no buffer, and a declared length alone never allocates more than a small one.
 */
final class MessageDecoder {
  private static final int GROWTH_FACTOR = 4;

  private final int maxMessageBytes;
  private final int initialCapacity;
  private int prefixByteCount;
  private int messageLength;
  private byte @Nullable [] message;
  private int receivedBytes;

  MessageDecoder(int maxMessageBytes, int initialCapacity) {
    this.maxMessageBytes = maxMessageBytes;
    this.initialCapacity = initialCapacity;
  }

  /** Returns the heap bytes that an incomplete message occupies. */
  int getBufferedBytes() {
    return message == null ? 0 : message.length;
  }

  /** Returns the next message, or null after consuming all of {@code input}. */
  @Nullable ByteSlice decodeMessage(ByteBuffer input) {
    while (prefixByteCount < Integer.BYTES) {
      if (!input.hasRemaining()) {
        return null;
      }
      messageLength |= (input.get() & 0xFF) << (Byte.SIZE * prefixByteCount++);
    }
    if (messageLength < 0 || messageLength > maxMessageBytes) {
      throw new MalformedDataException(
          "message length=%s must be at most %d"
              .formatted(Integer.toUnsignedString(messageLength), maxMessageBytes));
    }
    int count = Math.min(input.remaining(), messageLength - receivedBytes);
    byte[] target = message;
    if (target == null || target.length < receivedBytes + count) {
      long capacity = Math.max(initialCapacity, (long) GROWTH_FACTOR * (receivedBytes + count));
      int length = (int) Math.min(messageLength, capacity);
      target = target == null ? new byte[length] : Arrays.copyOf(target, length);
    }
    input.get(target, receivedBytes, count);
    receivedBytes += count;
    if (receivedBytes < messageLength) {
      message = target;
      return null;
    }
    message = null;
    prefixByteCount = 0;
    messageLength = 0;
    receivedBytes = 0;
    return ByteSlice.wrap(target);
  }
}
