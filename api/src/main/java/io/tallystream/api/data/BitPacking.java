package io.tallystream.api.data;

import java.util.Arrays;

/**
 * Frame-of-reference bit packing of a long column.
 *
 * <p>Layout: {@code width} (1 byte: 0 to 56, or 64), {@code base} (unsigned LEB128), then {@code
 * value - base} in {@code width} bits per value, least significant bit first, padded to a byte. The
 * value count is stored by the caller. The readers also accept the layout of {@link LengthClasses}.
 */
public final class BitPacking {
  /** The widest value that one unaligned 8-byte load covers at every bit offset. */
  private static final int MAX_PACKED_WIDTH = 56;

  /** An inclusive range that holds every value that a column's base and width can express. */
  public record Bounds(long minimum, long maximum) {}

  private BitPacking() {}

  /** Writes {@code count} values from index {@code start}. */
  public static void writeColumn(long[] values, int start, int count, ByteWriter output) {
    writeColumn(values, start, count, false, output);
  }

  /** Writes {@link LengthClasses} instead if {@code compact} is set and they are smaller. */
  public static void writeColumn(
      long[] values, int start, int count, boolean compact, ByteWriter output) {
    int end = start + count;
    long base = count == 0 ? 0 : values[start];
    long maximum = base;
    for (int index = start; index < end; index++) {
      base = Math.min(base, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    int width = Long.SIZE - Long.numberOfLeadingZeros(maximum - base);
    if (compact && LengthClasses.writeIfSmaller(values, start, count, base, width, output)) {
      return;
    }
    width = width > MAX_PACKED_WIDTH ? Long.SIZE : width;
    output.writeByte(width);
    output.writeVarLong(base);
    if (width == 0) {
      return;
    }
    int byteCount = Math.toIntExact(getByteCount(count, width));
    byte[] target = output.ensureSpace(byteCount + Long.BYTES);
    int position = output.getLength();
    if (width == Long.SIZE) {
      for (int index = start; index < end; index++, position += Long.BYTES) {
        ByteWriter.LONG_VIEW.set(target, position, values[index] - base);
      }
    } else {
      packValues(values, start, end, base, width, target, position);
    }
    output.advance(byteCount);
  }

  /** Writes a column of any number of zeros. */
  public static void writeZeroColumn(ByteWriter output) {
    output.writeByte(0);
    output.writeVarLong(0);
  }

  /** Reads {@code count} values into {@code values} from index {@code start}. */
  public static void readColumn(ByteReader input, long[] values, int start, int count) {
    int width = readWidth(input);
    if (width == LengthClasses.MARKER) {
      LengthClasses.readColumn(input, values, start, count);
      return;
    }
    long base = input.readVarLong();
    if (width == 0) {
      Arrays.fill(values, start, start + count, base);
      return;
    }
    byte[] source = input.getArray();
    int position = input.skip(getByteCount(count, width));
    long mask = -1L >>> (Long.SIZE - width);
    // An 8-byte load of the last values may pass the end of the array; those are read bytewise.
    long loadableBits = 8L * (source.length - position - (Long.BYTES - 1));
    int loadableCount =
        loadableBits >= (long) count * width ? count : (int) Math.max(0, loadableBits / width);
    long bitIndex = 8L * position;
    int pairCount = 2 * width <= MAX_PACKED_WIDTH ? loadableCount / 2 : 0;
    for (int pair = 0; pair < pairCount; pair++, bitIndex += 2L * width) {
      long word = (long) ByteWriter.LONG_VIEW.get(source, (int) (bitIndex >>> 3));
      word >>>= bitIndex & 7;
      values[start + 2 * pair] = base + (word & mask);
      values[start + 2 * pair + 1] = base + ((word >>> width) & mask);
    }
    for (int index = 2 * pairCount; index < loadableCount; index++, bitIndex += width) {
      long word = (long) ByteWriter.LONG_VIEW.get(source, (int) (bitIndex >>> 3));
      values[start + index] = base + ((word >>> (bitIndex & 7)) & mask);
    }
    for (int index = loadableCount; index < count; index++, bitIndex += width) {
      long word = readPartialWord(source, (int) (bitIndex >>> 3));
      values[start + index] = base + ((word >>> (bitIndex & 7)) & mask);
    }
  }

  /**
   * Reads only the values at the first {@code selectedCount} of {@code indexes}, from a column of
   * {@code count} values, into {@code values} from index {@code start}.
   */
  static void readSelectedValues(
      ByteReader input, int count, int[] indexes, int selectedCount, long[] values, int start) {
    int width = readWidth(input);
    if (width == LengthClasses.MARKER) {
      LengthClasses.readSelectedValues(input, count, indexes, selectedCount, values, start);
      return;
    }
    long base = input.readVarLong();
    byte[] source = input.getArray();
    long firstBitIndex = 8L * input.skip(getByteCount(count, width));
    long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - width);
    for (int index = 0; index < selectedCount; index++) {
      long bitIndex = firstBitIndex + (long) indexes[index] * width;
      int position = (int) (bitIndex >>> 3);
      long word =
          position <= source.length - Long.BYTES
              ? (long) ByteWriter.LONG_VIEW.get(source, position)
              : readPartialWord(source, position);
      values[start + index] = base + ((word >>> (bitIndex & 7)) & mask);
    }
  }

  /** Advances {@code input} past a column of {@code count} values, without decoding them. */
  public static Bounds skipColumn(ByteReader input, int count) {
    int width = readWidth(input);
    if (width == LengthClasses.MARKER) {
      return LengthClasses.skipColumn(input, count);
    }
    long base = input.readVarLong();
    input.skip(getByteCount(count, width));
    return computeBounds(base, width);
  }

  static Bounds computeBounds(long base, int width) {
    long maximum = base + (1L << width) - 1;
    return width == Long.SIZE || maximum < base
        ? new Bounds(Long.MIN_VALUE, Long.MAX_VALUE)
        : new Bounds(base, maximum);
  }

  private static void packValues(
      long[] values, int start, int end, long base, int width, byte[] target, int firstPosition) {
    int position = firstPosition;
    long word = 0;
    int bitCount = 0;
    int pairCount = 2 * width <= MAX_PACKED_WIDTH ? (end - start) / 2 : 0;
    for (int pair = 0; pair < pairCount; pair++) {
      long first = values[start + 2 * pair] - base;
      long second = values[start + 2 * pair + 1] - base;
      word |= (first | second << width) << bitCount;
      bitCount += 2 * width;
      ByteWriter.LONG_VIEW.set(target, position, word);
      position += bitCount >>> 3;
      word >>>= bitCount & ~7;
      bitCount &= 7;
    }
    for (int index = start + 2 * pairCount; index < end; index++) {
      long value = values[index] - base;
      word |= value << bitCount;
      bitCount += width;
      if (bitCount >= Long.SIZE) {
        ByteWriter.LONG_VIEW.set(target, position, word);
        position += Long.BYTES;
        bitCount -= Long.SIZE;
        word = value >>> (width - bitCount);
      }
    }
    ByteWriter.LONG_VIEW.set(target, position, word);
  }

  private static int readWidth(ByteReader input) {
    int width = input.readByte();
    if (width > MAX_PACKED_WIDTH && width != Long.SIZE && width != LengthClasses.MARKER) {
      throw new MalformedDataException("column width=%d must be 0 to 56, or 64".formatted(width));
    }
    return width;
  }

  private static long getByteCount(int count, int width) {
    return ((long) count * width + 7) >>> 3;
  }

  private static long readPartialWord(byte[] source, int position) {
    long word = 0;
    for (int index = Math.min(source.length - position, Long.BYTES) - 1; index >= 0; index--) {
      word = word << 8 | (source[position + index] & 0xFF);
    }
    return word;
  }
}
