package io.tallystream.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Schema;
import io.tallystream.runtime.Checksums;
import java.io.IOException;

/**
 * Stores a frame as a log record: format version (1 byte), checksum of the field names and types
 * (4), site id, stream id and first sequence (8 each), record count (4), body.
 */
final class SpoolCodec {
  static final int HEADER_BYTES = 33;

  private static final int FORMAT_VERSION = 1;

  private final int layoutChecksum;

  SpoolCodec(Schema schema) {
    String layout = String.join(",", SiteClient.describeLayout(schema));
    layoutChecksum = Checksums.computeCrc32c(ByteSlice.wrap(layout.getBytes(UTF_8)));
  }

  ByteSlice encodeHeader(Frame frame) {
    ByteWriter header = new ByteWriter(HEADER_BYTES);
    header.writeByte(FORMAT_VERSION);
    header.writeInt(layoutChecksum);
    header.writeLong(frame.siteId());
    header.writeLong(frame.streamId());
    header.writeLong(frame.firstSequence());
    header.writeInt(frame.recordCount());
    return header.asSlice();
  }

  /** Decodes a record whose checksum the log has verified. */
  Frame decodeFrame(ByteSlice payload) throws IOException {
    ByteReader input = new ByteReader(payload);
    int version = input.readByte();
    if (version != FORMAT_VERSION) {
      throw new IOException("spool version=%d, expected %d".formatted(version, FORMAT_VERSION));
    } else if (input.readInt() != layoutChecksum) {
      throw new IOException("the spool holds records with other fields than the client's schema");
    }
    return new Frame(
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readInt(),
        input.readSlice(input.getRemaining()));
  }
}
