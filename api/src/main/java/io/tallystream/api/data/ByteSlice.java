package io.tallystream.api.data;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/** A range of a byte array. The bytes are not modified once the slice has been handed over. */
public record ByteSlice(byte[] array, int offset, int length) {
  public static final ByteSlice EMPTY = wrap(new byte[0]);

  public ByteSlice {
    Objects.checkFromIndexSize(offset, length, array.length);
  }

  public static ByteSlice wrap(byte[] array) {
    return new ByteSlice(array, 0, array.length);
  }

  /** Returns {@code count} bytes from index {@code start} of this slice, without copying. */
  public ByteSlice slice(int start, int count) {
    Objects.checkFromIndexSize(start, count, length);
    return new ByteSlice(array, offset + start, count);
  }

  public byte[] toByteArray() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  /** Returns a little-endian view whose index 0 is the first byte of this slice. */
  public ByteBuffer asByteBuffer() {
    return ByteBuffer.wrap(array, offset, length).slice().order(ByteOrder.LITTLE_ENDIAN);
  }
}
