package io.tallystream.api.data;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable little-endian output buffer. */
public final class ByteWriter {
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 8;

  private byte[] array;
  private int length;

  public ByteWriter(int initialCapacity) {
    array = new byte[initialCapacity];
  }

  public int getLength() {
    return length;
  }

  /** Empties the buffer for reuse, which invalidates slices from {@link #asSlice}. */
  public void clear() {
    length = 0;
  }

  /** Keeps the first {@code count} bytes. */
  public void truncate(int count) {
    length = Math.min(length, count);
  }

  public void writeByte(int value) {
    ensureSpace(1)[length++] = (byte) value;
  }

  public void writeInt(int value) {
    INT_VIEW.set(ensureSpace(Integer.BYTES), length, value);
    length += Integer.BYTES;
  }

  /** Overwrites the four bytes at {@code index}. */
  public void setInt(int index, int value) {
    INT_VIEW.set(array, index, value);
  }

  public void writeLong(long value) {
    LONG_VIEW.set(ensureSpace(Long.BYTES), length, value);
    length += Long.BYTES;
  }

  /** Writes {@code value} as unsigned LEB128. */
  public void writeVarLong(long value) {
    byte[] target = ensureSpace(10);
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      target[length++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    target[length++] = (byte) remaining;
  }

  public void writeBytes(byte[] source, int offset, int count) {
    System.arraycopy(source, offset, ensureSpace(count), length, count);
    length += count;
  }

  public void writeBytes(ByteSlice source) {
    writeBytes(source.array(), source.offset(), source.length());
  }

  /** Returns the written bytes without copying. */
  public ByteSlice asSlice() {
    return new ByteSlice(array, 0, length);
  }

  /** Returns {@code count} written bytes from index {@code start}, without copying. */
  public ByteSlice asSlice(int start, int count) {
    return new ByteSlice(array, start, count);
  }

  /** Returns the backing array, with at least {@code count} bytes after the written ones. */
  byte[] ensureSpace(int count) {
    if (array.length - length < count) {
      int required = Math.addExact(length, count);
      array =
          Arrays.copyOf(
              array, Math.max(required, (int) Math.min(MAX_ARRAY_LENGTH, 2L * array.length)));
    }
    return array;
  }

  void advance(int count) {
    length += count;
  }
}
