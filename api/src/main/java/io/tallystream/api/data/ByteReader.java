package io.tallystream.api.data;

/** A little-endian cursor that throws {@link MalformedDataException} past the end of its input. */
public final class ByteReader {
  private final byte[] array;
  private final int end;
  private int position;

  public ByteReader(ByteSlice source) {
    array = source.array();
    position = source.offset();
    end = position + source.length();
  }

  public int getRemaining() {
    return end - position;
  }

  /** Returns the next byte as a value from 0 to 255. */
  public int readByte() {
    return array[skip(1)] & 0xFF;
  }

  /** Returns what {@link #readByte} would, without consuming it; or -1 at the end. */
  public int peekByte() {
    return position < end ? array[position] & 0xFF : -1;
  }

  public int readInt() {
    return (int) ByteWriter.INT_VIEW.get(array, skip(Integer.BYTES));
  }

  public long readLong() {
    return (long) ByteWriter.LONG_VIEW.get(array, skip(Long.BYTES));
  }

  /** Reads an unsigned LEB128 value. */
  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("varint is longer than 10 bytes");
  }

  /** Reads an unsigned LEB128 value that must not exceed {@code maximum}. */
  public int readCount(int maximum) {
    long value = readVarLong();
    if (value < 0 || value > maximum) {
      throw new MalformedDataException(
          "count=%s must be between 0 and %d".formatted(Long.toUnsignedString(value), maximum));
    }
    return (int) value;
  }

  public ByteSlice readSlice(int count) {
    return new ByteSlice(array, skip(count), count);
  }

  /** Skips {@code count} bytes and returns the array index of the first one. */
  public int skip(long count) {
    if (count < 0 || count > end - position) {
      throw new MalformedDataException(
          "expected %d more bytes, found %d".formatted(count, end - position));
    }
    int start = position;
    position += (int) count;
    return start;
  }

  byte[] getArray() {
    return array;
  }
}
