package io.tallystream.protocol;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.runtime.Checksums;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;

/**
 * The binary form of the ledger's row responses: a sequence of frames. A frame is the row count,
 * the byte count and the CRC32C of the bytes (4 bytes each, little-endian), then the packed rows.
 */
public final class BinaryRows {
  public static final String MEDIA_TYPE = "application/vnd.tallystream.rows.v1";
  private static final int HEADER_BYTES = 12;

  private BinaryRows() {}

  public static void writeFrame(PackedRows rows, ByteWriter output) {
    output.writeInt(rows.rowCount());
    output.writeInt(rows.bytes().length());
    output.writeInt(Checksums.computeCrc32c(rows.bytes()));
    output.writeBytes(rows.bytes());
  }

  /** Returns the next frame, or empty at the end of {@code input}. */
  public static Optional<PackedRows> readFrame(InputStream input) throws IOException {
    ByteReader header = new ByteReader(ByteSlice.wrap(input.readNBytes(HEADER_BYTES)));
    if (header.getRemaining() == 0) {
      return Optional.empty();
    }
    int rowCount = header.readInt();
    int byteCount = header.readInt();
    ByteSlice bytes = ByteSlice.wrap(input.readNBytes(Math.max(0, byteCount)));
    if (bytes.length() != byteCount || Checksums.computeCrc32c(bytes) != header.readInt()) {
      throw new MalformedDataException(
          "frame of byteCount=%d is truncated or damaged".formatted(byteCount));
    }
    return Optional.of(new PackedRows(rowCount, bytes));
  }
}
