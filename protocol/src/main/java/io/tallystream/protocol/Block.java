package io.tallystream.protocol;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.MalformedDataException;

/**
 * The frames that a receiver accepted in one group commit.
 *
 * <p>Layout: format version (1 byte), length of {@code encodedRuns} (varint), {@code encodedRuns},
 * {@code frameBodies}.
 *
 * @param encodedRuns a {@link RunList} with one run per frame
 * @param frameBodies for each run in order, its records as {@code Columns.writeRows} encodes the
 *     job's input schema
 */
public record Block(ByteSlice encodedRuns, ByteSlice frameBodies) {
  private static final int FORMAT_VERSION = 1;

  public static Block decodeBlock(ByteSlice encoded) {
    ByteReader input = new ByteReader(encoded);
    int version = input.readByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "block version=%d, expected %d".formatted(version, FORMAT_VERSION));
    }
    ByteSlice encodedRuns = input.readSlice(input.readCount(Integer.MAX_VALUE));
    return new Block(encodedRuns, input.readSlice(input.getRemaining()));
  }

  public ByteSlice encodeBlock() {
    ByteWriter output = new ByteWriter(11 + encodedRuns.length() + frameBodies.length());
    output.writeByte(FORMAT_VERSION);
    output.writeVarLong(encodedRuns.length());
    output.writeBytes(encodedRuns);
    output.writeBytes(frameBodies);
    return output.asSlice();
  }
}
