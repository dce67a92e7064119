package io.tallystream.protocol;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.runtime.Checksums;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The wire form of a node message: a little-endian CRC32C, then the protobuf that it covers. */
final class MessengerCodec {
  private MessengerCodec() {}

  static ByteSlice encodeMessage(MessageLite message) {
    int length = message.getSerializedSize();
    ByteSlice encoded = ByteSlice.wrap(new byte[Integer.BYTES + length]);
    try {
      message.writeTo(CodedOutputStream.newInstance(encoded.array(), Integer.BYTES, length));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    encoded.asByteBuffer().putInt(Checksums.computeCrc32c(encoded.slice(Integer.BYTES, length)));
    return encoded;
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
}
