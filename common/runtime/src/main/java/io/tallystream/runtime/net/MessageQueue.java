package io.tallystream.runtime.net;

import io.tallystream.api.data.ByteSlice;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The outgoing messages of a connection, drained as a length-prefixed byte stream. */
final class MessageQueue {
  // A site's connection rarely has a second message, and the deque would be two cache misses.
  private @Nullable ByteSlice firstMessage;
  private @Nullable ArrayDeque<ByteSlice> laterMessages;

  private long byteCount;

  /** The bytes of the first message that have been drained, or -1 before its length prefix. */
  private int drainedBytes = -1;

  void addMessage(ByteSlice message) {
    if (firstMessage == null) {
      firstMessage = message;
    } else {
      if (laterMessages == null) {
        laterMessages = new ArrayDeque<>();
      }
      laterMessages.add(message);
    }
    byteCount += Integer.BYTES + (long) message.length();
  }

  /** Returns the bytes that remain to be drained, length prefixes included. */
  long getByteCount() {
    return byteCount;
  }

  /** Moves as many bytes as fit into the big-endian {@code target}. */
  void drainTo(ByteBuffer target) {
    int startIndex = target.position();
    for (ByteSlice message = firstMessage; message != null; message = firstMessage) {
      if (drainedBytes < 0) {
        if (target.remaining() < Integer.BYTES) {
          break;
        }
        target.putInt(Integer.reverseBytes(message.length()));
        drainedBytes = 0;
      }
      int count = Math.min(target.remaining(), message.length() - drainedBytes);
      target.put(message.array(), message.offset() + drainedBytes, count);
      drainedBytes += count;
      if (drainedBytes < message.length()) {
        break;
      }
      firstMessage = laterMessages == null ? null : laterMessages.poll();
      drainedBytes = -1;
    }
    byteCount -= target.position() - startIndex;
  }

  void clear() {
    firstMessage = null;
    laterMessages = null;
    byteCount = 0;
    drainedBytes = -1;
  }
}
