package io.tallystream.runtime.net;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Connection;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outgoing messages of a connection, drained as a length-prefixed byte stream. */
final class MessageQueue {
  private static final int NO_PREFIX = -1;

  /** Bytes of a message. Only its first part has a {@code prefix}, the message's length. */
  private record Part(int prefix, ByteSlice bytes) {}

  // A site's connection rarely has a second part, and the deque would be two cache misses.
  private @Nullable Part firstPart;
  private @Nullable ArrayDeque<Part> laterParts;

  private long byteCount;

  /** The bytes of the first part that have been drained, or -1 before its prefix. */
  private int drainedBytes = -1;

  void addMessage(ByteSlice message) {
    addPart(new Part(message.length(), message));
  }

  /** Adds the concatenation of {@code parts}, of which there is at least one, as one message. */
  void addMessage(List<ByteSlice> parts) {
    addPart(new Part(Connection.sumLengths(parts), parts.get(0)));
    for (int index = 1; index < parts.size(); index++) {
      addPart(new Part(NO_PREFIX, parts.get(index)));
    }
  }

  /** Returns the bytes that remain to be drained, length prefixes included. */
  long getByteCount() {
    return byteCount;
  }

  /** Moves as many bytes as fit into the big-endian {@code target}. */
  void drainTo(ByteBuffer target) {
    int startIndex = target.position();
    for (Part part = firstPart; part != null; part = firstPart) {
      if (drainedBytes < 0) {
        if (part.prefix() != NO_PREFIX) {
          if (target.remaining() < Integer.BYTES) {
            break;
          }
          target.putInt(Integer.reverseBytes(part.prefix()));
        }
        drainedBytes = 0;
      }
      ByteSlice bytes = part.bytes();
      int count = Math.min(target.remaining(), bytes.length() - drainedBytes);
      target.put(bytes.array(), bytes.offset() + drainedBytes, count);
      drainedBytes += count;
      if (drainedBytes < bytes.length()) {
        break;
      }
      firstPart = laterParts == null ? null : laterParts.poll();
      drainedBytes = -1;
    }
    byteCount -= target.position() - startIndex;
  }

  void clear() {
    firstPart = null;
    laterParts = null;
    byteCount = 0;
    drainedBytes = -1;
  }

  private void addPart(Part part) {
    if (firstPart == null) {
      firstPart = part;
    } else {
      if (laterParts == null) {
        laterParts = new ArrayDeque<>();
      }
      laterParts.add(part);
    }
    byteCount += (part.prefix() == NO_PREFIX ? 0 : Integer.BYTES) + (long) part.bytes().length();
  }
}
