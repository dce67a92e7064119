package io.tallystream.runtime.net;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into length-prefixed messages, copying each into its own array. Between
 * messages it holds no buffer, and a declared length alone never allocates more than a small one.
 */
final class MessageDecoder {
  private static final int GROWTH_FACTOR = 4;

  private final int maxMessageBytes;
  private final int initialCapacity;
  private final @Nullable IntFunction<@Nullable ByteSlice> bufferFinder;
  private int prefixByteCount;
  private int messageLength;
  private byte @Nullable [] message;
  private int receivedBytes;

  /** Replaces {@code message} if the handler has a buffer for it. */
  private @Nullable ByteSlice providedBuffer;

  /** {@code bufferFinder} may return the destination of a message of the given length. */
  MessageDecoder(
      int maxMessageBytes,
      int initialCapacity,
      @Nullable IntFunction<@Nullable ByteSlice> bufferFinder) {
    this.bufferFinder = bufferFinder;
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
    if (bufferFinder != null && message == null && providedBuffer == null) {
      providedBuffer = bufferFinder.apply(messageLength);
    }
    ByteSlice buffer = providedBuffer;
    if (buffer != null) {
      input.get(buffer.array(), buffer.offset() + receivedBytes, count);
      receivedBytes += count;
      return receivedBytes < messageLength ? null : finishMessage(buffer);
    }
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
    return finishMessage(ByteSlice.wrap(target));
  }

  private ByteSlice finishMessage(ByteSlice complete) {
    providedBuffer = null;
    message = null;
    prefixByteCount = 0;
    messageLength = 0;
    receivedBytes = 0;
    return complete;
  }
}
