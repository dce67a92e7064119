package io.tallystream.runtime.log;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.runtime.Checksums;
import org.jspecify.annotations.Nullable;

/**
 * The little-endian header before each payload.
 *
 * <pre>
 *  0  int64  the file's salt
 *  8  int32  payload length, or -1 for the end marker
 * 12  int32  CRC32C of the payload
 * 16  int64  the length of the file's synced prefix when this header was written
 * 24  int32  CRC32C of bytes 0 to 23, XOR the header's own offset
 * </pre>
 *
 * Salt and offset bind a header to one position of one use of a file, so neither the previous
 * content of a recycled file nor a payload is ever parsed as a record.
 */
record RecordHeader(int length, int payloadChecksum, long syncedOffset) {
  static final int BYTES = 28;
  private static final int CHECKED_BYTES = 24;
  private static final int END_MARKER_LENGTH = -1;

  /** Creates the marker that follows a sync of everything before {@code offset}. */
  static RecordHeader createEndMarker(long offset) {
    return new RecordHeader(END_MARKER_LENGTH, 0, offset);
  }

  boolean isEndMarker() {
    return length == END_MARKER_LENGTH;
  }

  ByteSlice encodeHeader(long salt, long offset) {
    ByteWriter writer = new ByteWriter(BYTES);
    writer.writeLong(salt);
    writer.writeInt(length);
    writer.writeInt(payloadChecksum);
    writer.writeLong(syncedOffset);
    writer.writeInt(Checksums.computeCrc32c(writer.asSlice()) ^ Long.hashCode(offset));
    return writer.asSlice();
  }

  /** Returns null unless {@code bytes} start with a header written at {@code offset}. */
  static @Nullable RecordHeader decodeHeader(ByteSlice bytes, long salt, long offset) {
    ByteReader reader = new ByteReader(bytes);
    if (bytes.length() < BYTES || reader.readLong() != salt) {
      return null;
    }
    RecordHeader header = new RecordHeader(reader.readInt(), reader.readInt(), reader.readLong());
    int expected = Checksums.computeCrc32c(bytes.slice(0, CHECKED_BYTES)) ^ Long.hashCode(offset);
    return reader.readInt() == expected && header.length >= END_MARKER_LENGTH ? header : null;
  }
}
