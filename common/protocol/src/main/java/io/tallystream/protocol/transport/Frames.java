package io.tallystream.protocol.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.runtime.Checksums;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * The network messages of a node connection. Each frame starts with the little-endian CRC32C of its
 * remaining bytes. The first frame holds a handshake; every later one a type byte and the fields
 * that the type's constant lists.
 */
final class Frames {
  /** The encoded envelope. */
  static final byte ENVELOPE = 0;

  /**
   * The priority as a byte, and as ints the size of the envelope, the size of this chunk and its
   * CRC32C. The chunk follows in one or more network messages without a header.
   */
  static final byte CHUNK = 1;

  /** An int: the bytes for which the sender asks credit, once the recipient has read them. */
  static final byte CREDIT_REQUEST = 2;

  /** An int: the bytes of the request that it answers. */
  static final byte CREDIT = 3;

  /** No field. The sender has moved its incomplete envelopes to another connection. */
  static final byte RESET = 4;

  private static final int HEADER_BYTES = Integer.BYTES + 1;

  private Frames() {}

  static ByteSlice encodeHandshake(MessageLite handshake) {
    return addChecksum(encodeMessage(handshake, Integer.BYTES));
  }

  static ByteSlice encodeEnvelope(MessageLite envelope) {
    byte[] frame = encodeMessage(envelope, HEADER_BYTES);
    frame[Integer.BYTES] = ENVELOPE;
    return addChecksum(frame);
  }

  static ByteSlice encodeChunkHeader(
      Priority priority, int envelopeBytes, int chunkBytes, int chunkChecksum) {
    return addChecksum(
        allocateFrame(CHUNK, 1 + 3 * Integer.BYTES)
            .put((byte) priority.getCode())
            .putInt(envelopeBytes)
            .putInt(chunkBytes)
            .putInt(chunkChecksum)
            .array());
  }

  static ByteSlice encodeCreditRequest(int byteCount) {
    return addChecksum(allocateFrame(CREDIT_REQUEST, Integer.BYTES).putInt(byteCount).array());
  }

  static ByteSlice encodeCredit(int byteCount) {
    return addChecksum(allocateFrame(CREDIT, Integer.BYTES).putInt(byteCount).array());
  }

  static ByteSlice encodeReset() {
    return addChecksum(allocateFrame(RESET, 0).array());
  }

  /** Returns what follows the checksum of {@code frame}. */
  static ByteSlice verifyFrame(ByteSlice frame) {
    ByteReader reader = new ByteReader(frame);
    int expectedChecksum = reader.readInt();
    ByteSlice content = reader.readSlice(reader.getRemaining());
    verifyChecksum(content, expectedChecksum);
    return content;
  }

  static void verifyChecksum(ByteSlice content, int expectedChecksum) {
    if (Checksums.computeCrc32c(content) != expectedChecksum) {
      throw new MalformedDataException(
          "a message of %d bytes does not match its checksum".formatted(content.length()));
    }
  }

  private static byte[] encodeMessage(MessageLite message, int offset) {
    int length = message.getSerializedSize();
    byte[] frame = new byte[offset + length];
    try {
      message.writeTo(CodedOutputStream.newInstance(frame, offset, length));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return frame;
  }

  private static ByteBuffer allocateFrame(byte type, int fieldBytes) {
    return ByteSlice.wrap(new byte[HEADER_BYTES + fieldBytes]).asByteBuffer().putInt(0).put(type);
  }

  private static ByteSlice addChecksum(byte[] bytes) {
    ByteSlice frame = ByteSlice.wrap(bytes);
    frame
        .asByteBuffer()
        .putInt(Checksums.computeCrc32c(frame.slice(Integer.BYTES, bytes.length - Integer.BYTES)));
    return frame;
  }
}
