package io.tallystream.runtime.net;

import io.netty.buffer.ByteBuf;
import io.tallystream.api.data.ByteSlice;
import java.util.ArrayDeque;

/** The outgoing messages of a connection, drained as a length-prefixed byte stream. */
final class MessageQueue {
  private final ArrayDeque<ByteSlice> messages = new ArrayDeque<>(1);
  private long byteCount;

  /** The bytes of the first message that have been drained, or -1 before its length prefix. */
  private int drainedBytes = -1;

  void addMessage(ByteSlice message) {
    messages.add(message);
    byteCount += Integer.BYTES + (long) message.length();
  }

  /** Returns the bytes that remain to be drained, length prefixes included. */
  long getByteCount() {
    return byteCount;
  }

  /** Moves as many bytes as fit into {@code target}. */
  void drainTo(ByteBuf target) {
    int startIndex = target.writerIndex();
    for (ByteSlice message = messages.peek(); message != null; message = messages.peek()) {
      if (drainedBytes < 0) {
        if (target.writableBytes() < Integer.BYTES) {
          break;
        }
        target.writeIntLE(message.length());
        drainedBytes = 0;
      }
      int count = Math.min(target.writableBytes(), message.length() - drainedBytes);
      target.writeBytes(message.array(), message.offset() + drainedBytes, count);
      drainedBytes += count;
      if (drainedBytes < message.length()) {
        break;
      }
      messages.remove();
      drainedBytes = -1;
    }
    byteCount -= target.writerIndex() - startIndex;
  }

  void clear() {
    messages.clear();
    byteCount = 0;
  }
}
