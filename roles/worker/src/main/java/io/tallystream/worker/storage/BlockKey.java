package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.protocol.SegmentId;
import org.jspecify.annotations.Nullable;

/** Names a block, and is its key in the block log. */
record BlockKey(SegmentId segment, long index) {
  static final int BYTES = 3 * Long.BYTES;

  static BlockKey decodeKey(ByteSlice encoded) {
    ByteReader input = new ByteReader(encoded);
    return new BlockKey(new SegmentId(input.readLong(), input.readLong()), input.readLong());
  }

  ByteSlice encodeKey() {
    ByteWriter output = new ByteWriter(BYTES);
    output.writeLong(segment.high());
    output.writeLong(segment.low());
    output.writeLong(index);
    return output.asSlice();
  }

  // The generated methods go through method handles, which only the C2 compiler inlines.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof BlockKey key && index == key.index && segment.equals(key.segment);
  }

  @Override
  public int hashCode() {
    return segment.hashCode() + Long.hashCode(index);
  }
}
