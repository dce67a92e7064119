package io.tallystream.protocol.transport;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.runtime.Connection;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Restores envelopes from the {@link Frames} that follow the handshake of one connection, and
 * grants credit for what it has read. No handler can withhold that credit, so every queue drains.
 */
final class FrameReader {
  private static final class Assembly {
    final Priority priority;
    final byte[] bytes;
    int receivedBytes;
    int chunkStart;
    int chunkEnd;
    int chunkChecksum;

    Assembly(Priority priority, int byteCount) {
      this.priority = priority;
      bytes = new byte[byteCount];
    }
  }

  private final Connection connection;
  private final boolean background;
  private final BackgroundThrottle throttle;
  private final IntConsumer onCredit;
  private final Map<Priority, Assembly> assemblies = new EnumMap<>(Priority.class);

  /** The envelope to which the next network message belongs, if that is no frame. */
  private @Nullable Assembly current;

  FrameReader(
      Connection connection,
      boolean background,
      BackgroundThrottle throttle,
      IntConsumer onCredit) {
    this.connection = connection;
    this.background = background;
    this.throttle = throttle;
    this.onCredit = onCredit;
  }

  boolean isInChunk() {
    return current != null;
  }

  /** Returns where the next network message belongs if it is part of a chunk, or null. */
  @Nullable ByteSlice findBuffer(int length) {
    return current == null || length > current.chunkEnd - current.receivedBytes
        ? null
        : new ByteSlice(current.bytes, current.receivedBytes, length);
  }

  /**
   * Returns the envelope that the network message {@code message} completes, or null.
   *
   * @throws MalformedDataException if the message is invalid
   */
  @Nullable Envelope readMessage(ByteSlice message) {
    if (current != null) {
      return readPiece(current, message);
    }
    ByteReader fields = new ByteReader(Frames.verifyFrame(message));
    int type = fields.readByte();
    switch (type) {
      case Frames.ENVELOPE -> {
        return ByteStrings.parseMessage(Envelope.parser(), fields.readSlice(fields.getRemaining()));
      }
      case Frames.CHUNK -> startChunk(fields);
      case Frames.CREDIT_REQUEST -> grantCredit(readByteCount(fields, "credit", 0));
      case Frames.CREDIT -> onCredit.accept(readByteCount(fields, "credit", 0));
      case Frames.RESET -> discardAssemblies();
      default -> throw new MalformedDataException("frame type=%d is unknown".formatted(type));
    }
    return null;
  }

  void discardAssemblies() {
    current = null;
    for (Priority priority : Priority.values()) {
      removeAssembly(priority);
    }
  }

  private void startChunk(ByteReader fields) {
    int code = fields.readByte();
    Priority priority = Priority.findByCode(code);
    if (priority == null) {
      throw new MalformedDataException("chunk priority=%d is unknown".formatted(code));
    }
    int envelopeBytes = readByteCount(fields, "envelope size", 1);
    int chunkBytes = readByteCount(fields, "chunk size", 1);
    Assembly assembly = assemblies.get(priority);
    if (assembly == null) {
      assembly = new Assembly(priority, envelopeBytes);
      assemblies.put(priority, assembly);
      throttle.addIncomplete(priority == Priority.PUBLICATION ? 1 : 0);
    }
    if (envelopeBytes != assembly.bytes.length
        || chunkBytes > envelopeBytes - assembly.receivedBytes) {
      throw new MalformedDataException(
          "a chunk with %d of %d bytes does not continue an envelope with %d of %d bytes"
              .formatted(chunkBytes, envelopeBytes, assembly.receivedBytes, assembly.bytes.length));
    }
    assembly.chunkStart = assembly.receivedBytes;
    assembly.chunkEnd = assembly.receivedBytes + chunkBytes;
    assembly.chunkChecksum = fields.readInt();
    current = assembly;
  }

  private @Nullable Envelope readPiece(Assembly assembly, ByteSlice piece) {
    int missingBytes = assembly.chunkEnd - assembly.receivedBytes;
    if (piece.length() > missingBytes) {
      throw new MalformedDataException(
          "message length=%d must be at most the %d bytes that its chunk lacks"
              .formatted(piece.length(), missingBytes));
    }
    if (piece.array() != assembly.bytes) {
      System.arraycopy(
          piece.array(), piece.offset(), assembly.bytes, assembly.receivedBytes, piece.length());
    }
    assembly.receivedBytes += piece.length();
    if (assembly.receivedBytes < assembly.chunkEnd) {
      return null;
    }
    current = null;
    int chunkBytes = assembly.chunkEnd - assembly.chunkStart;
    Frames.verifyChecksum(
        new ByteSlice(assembly.bytes, assembly.chunkStart, chunkBytes), assembly.chunkChecksum);
    if (assembly.priority == Priority.PUBLICATION) {
      throttle.recordPublication(chunkBytes);
    }
    if (assembly.receivedBytes < assembly.bytes.length) {
      return null;
    }
    removeAssembly(assembly.priority);
    return ByteStrings.parseMessage(Envelope.parser(), ByteSlice.wrap(assembly.bytes));
  }

  private void removeAssembly(Priority priority) {
    if (assemblies.remove(priority) != null && priority == Priority.PUBLICATION) {
      throttle.addIncomplete(-1);
    }
  }

  /** A request for no bytes is a ping, which is answered at once. */
  private void grantCredit(int byteCount) {
    if (background && byteCount > 0) {
      if (!throttle.allowsBackground()) {
        throttle.awaitTurn(() -> grantCredit(byteCount));
        return;
      }
      throttle.recordBackground(byteCount);
    }
    connection.sendMessage(Frames.encodeCredit(byteCount));
  }

  private static int readByteCount(ByteReader fields, String name, int minimum) {
    int byteCount = fields.readInt();
    if (byteCount < minimum || byteCount > Messenger.MAX_ENVELOPE_BYTES) {
      throw new MalformedDataException(
          "%s=%d must be between %d and %d"
              .formatted(name, byteCount, minimum, Messenger.MAX_ENVELOPE_BYTES));
    }
    return byteCount;
  }
}
