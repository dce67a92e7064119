package io.tallystream.protocol;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.runtime.Checksums;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The wire form of a node message: a little-endian CRC32C, then the protobuf that it covers. */
final class MessengerCodec {
  /** Protobuf writes through a buffer of this size, so a longer write is a field's own array. */
  private static final int BUFFER_BYTES = 4 << 10;

  private static final int MAX_CONTIGUOUS_BYTES = 4 * BUFFER_BYTES;

  private MessengerCodec() {}

  /** Returns the parts of the encoding, which refer to large {@code bytes} fields without a copy. */
  static List<ByteSlice> encodeMessage(MessageLite message) {
    try {
      return message.getSerializedSize() <= MAX_CONTIGUOUS_BYTES
          ? List.of(encodeContiguously(message))
          : encodeInParts(message);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static ByteSlice encodeContiguously(MessageLite message) throws IOException {
    int length = message.getSerializedSize();
    ByteSlice encoded = ByteSlice.wrap(new byte[Integer.BYTES + length]);
    message.writeTo(CodedOutputStream.newInstance(encoded.array(), Integer.BYTES, length));
    encoded.asByteBuffer().putInt(Checksums.computeCrc32c(encoded.slice(Integer.BYTES, length)));
    return encoded;
  }

  private static List<ByteSlice> encodeInParts(MessageLite message) throws IOException {
    PartCollector collector = new PartCollector();
    CodedOutputStream output = CodedOutputStream.newInstance(collector, BUFFER_BYTES);
    message.writeTo(output);
    output.flush();
    ByteSlice checksum = ByteSlice.wrap(new byte[Integer.BYTES]);
    checksum.asByteBuffer().putInt(Checksums.computeCrc32c(collector.parts.toArray(ByteSlice[]::new)));
    collector.parts.add(0, checksum);
    return collector.parts;
  }

  static <T> T decodeMessage(Parser<T> parser, ByteSlice encoded) {
    ByteReader reader = new ByteReader(encoded);
    int expectedChecksum = reader.readInt();
    ByteSlice payload = reader.readSlice(reader.getRemaining());
    if (Checksums.computeCrc32c(payload) != expectedChecksum) {
      throw new MalformedDataException(
          "a message of %d bytes does not match its checksum".formatted(encoded.length()));
    }
    return ByteStrings.parseMessage(parser, payload);
  }

  private static final class PartCollector extends OutputStream {
    final List<ByteSlice> parts = new ArrayList<>();

    @Override
    public void write(byte[] source, int offset, int length) {
      parts.add(
          length > BUFFER_BYTES
              ? new ByteSlice(source, offset, length)
              : ByteSlice.wrap(Arrays.copyOfRange(source, offset, offset + length)));
    }

    @Override
    public void write(int value) {
      parts.add(ByteSlice.wrap(new byte[] {(byte) value}));
    }
  }
}
