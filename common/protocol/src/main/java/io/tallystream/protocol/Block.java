package io.tallystream.protocol;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.runtime.Checksums;

/**
 * The frames that a receiver accepted in one group commit.
 *
 * <p>Layout: format version (1 byte), the CRC32C of the rest (4 bytes; not in version 1), length of
 * {@code encodedRuns} (varint), {@code encodedRuns}, {@code frameBodies}. Only the receiver
 * computes the checksum, so it also covers the time that the block spends in any worker's memory.
 *
 * @param encodedRuns a {@link RunList} with one run per frame; from version 3 on, with its time
 *     spans
 * @param frameBodies for each run in order, its records as {@code Columns.writeRows} encodes the
 *     job's input schema
 */
public record Block(ByteSlice encodedRuns, ByteSlice frameBodies) {
  private static final int FORMAT_VERSION = 3;
  private static final int CHECKED_OFFSET = 1 + Integer.BYTES;

  public static Block decodeBlock(ByteSlice encoded) {
    ByteReader input = new ByteReader(encoded);
    int version = input.readByte();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new MalformedDataException(
          "block version=%d, expected 1 to %d".formatted(version, FORMAT_VERSION));
    }
    if (version > 1 && input.readInt() != computeChecksum(encoded)) {
      throw new MalformedDataException(
          "a block of %d bytes does not match its checksum".formatted(encoded.length()));
    }
    ByteSlice encodedRuns = input.readSlice(input.readCount(Integer.MAX_VALUE));
    return new Block(encodedRuns, input.readSlice(input.getRemaining()));
  }

  public ByteSlice encodeBlock() {
    ByteWriter output =
        new ByteWriter(CHECKED_OFFSET + 10 + encodedRuns.length() + frameBodies.length());
    output.writeByte(FORMAT_VERSION);
    output.writeInt(0);
    output.writeVarLong(encodedRuns.length());
    output.writeBytes(encodedRuns);
    output.writeBytes(frameBodies);
    output.setInt(1, computeChecksum(output.asSlice()));
    return output.asSlice();
  }

  private static int computeChecksum(ByteSlice encoded) {
    return Checksums.computeCrc32c(
        encoded.slice(CHECKED_OFFSET, encoded.length() - CHECKED_OFFSET));
  }
}
