package io.tallystream.api.data;

import java.util.Arrays;

/**
 * A column whose values each take the width of their own length class, so that a few large values
 * do not widen the others. {@link BitPacking} reads it in place of its own layout.
 *
 * <p>Layout: {@link #MARKER}, {@code classWidth}, {@code lowWidth}, {@code maxWidth} (1 byte each),
 * {@code base} (unsigned LEB128), the byte count of the rest (4 bytes), one class of {@code
 * classWidth} bits per value, padded to 16 classes, and then each {@code value - base}, least
 * significant bit first. Class 0 stores {@code lowWidth} bits and the last class {@code maxWidth}.
 * A class {@code c} between them holds the values of {@code lowWidth + c} bits, without the top
 * one.
 */
final class LengthClasses {
  /** Takes the position of the width in {@link BitPacking}'s layout. */
  static final int MARKER = 0x80;

  /** Choosing a format costs as much as writing about a hundred values. */
  private static final int MIN_VALUE_COUNT = 96;

  private static final int SAMPLE_COUNT = 24;
  private static final int MAX_WIDTH = 55;
  private static final int MAX_CLASS_WIDTH = 4;
  private static final int CLASSES_PER_WORD = 16;
  private static final int CLASS_MASK = (1 << MAX_CLASS_WIDTH) - 1;

  private final int classWidth;
  private final int lowWidth;
  private final int maxWidth;

  private LengthClasses(int classWidth, int lowWidth, int maxWidth) {
    this.classWidth = classWidth;
    this.lowWidth = lowWidth;
    this.maxWidth = maxWidth;
  }

  /**
   * Writes the column and returns true, if a sample shows that this layout saves a bit per value.
   *
   * @param base the least value
   * @param width the bits that the greatest {@code value - base} needs
   */
  static boolean writeIfSmaller(
      long[] values, int start, int count, long base, int width, ByteWriter output) {
    if (count < MIN_VALUE_COUNT || width < 4 || width > MAX_WIDTH) {
      return false;
    }
    int stride = count / SAMPLE_COUNT;
    int[] lengths = new int[SAMPLE_COUNT];
    int lengthSum = 0;
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      lengths[sample] = getBitLength(values[start + sample * stride] - base);
      lengthSum += lengths[sample];
    }
    // The mean length of uniform values is one bit below the width, and a class takes two or more.
    if (lengthSum > (width - 3) * SAMPLE_COUNT) {
      return false;
    }
    LengthClasses best = null;
    int bestBits = (width - 1) * SAMPLE_COUNT;
    for (int classWidth = 2; classWidth <= MAX_CLASS_WIDTH; classWidth++) {
      int lowWidth = Math.max(0, lengthSum / SAMPLE_COUNT + 1 - (1 << classWidth) / 2);
      LengthClasses format = new LengthClasses(classWidth, lowWidth, width);
      int bits = classWidth * SAMPLE_COUNT;
      for (int length : lengths) {
        bits += format.getStoredWidth(length - lowWidth);
      }
      if (bits < bestBits) {
        bestBits = bits;
        best = format;
      }
    }
    if (best != null) {
      best.writeValues(values, start, count, base, output);
    }
    return best != null;
  }

  /** Reads the column that follows its marker. */
  static void readColumn(ByteReader input, long[] values, int start, int count) {
    LengthClasses format = readFormat(input);
    long base = input.readVarLong();
    ByteSlice body = format.readBody(input, count);
    long bitCount = format.readValues(body, values, start, count, base);
    format.checkLength(body, count, bitCount);
  }

  /** Advances {@code input} past the column that follows its marker, and checks its length. */
  static BitPacking.Bounds skipColumn(ByteReader input, int count) {
    LengthClasses format = readFormat(input);
    long base = input.readVarLong();
    ByteSlice body = format.readBody(input, count);
    long[] table = format.buildTable();
    long bitCount = 0;
    long classBit = 8L * body.offset();
    for (int index = 0; index < count; index++, classBit += format.classWidth) {
      bitCount += table[(int) loadBits(body.array(), classBit) & format.getLastClass()] & 63;
    }
    format.checkLength(body, count, bitCount);
    return BitPacking.computeBounds(base, format.maxWidth);
  }

  private static LengthClasses readFormat(ByteReader input) {
    int classWidth = input.readByte();
    int lowWidth = input.readByte();
    int maxWidth = input.readByte();
    if (classWidth < 1
        || classWidth > MAX_CLASS_WIDTH
        || lowWidth > maxWidth
        || maxWidth > MAX_WIDTH) {
      throw new MalformedDataException(
          "column widths classWidth=%s, lowWidth=%s and maxWidth=%s are invalid"
              .formatted(classWidth, lowWidth, maxWidth));
    }
    return new LengthClasses(classWidth, lowWidth, maxWidth);
  }

  /** Returns the classes and values, in an array that has 8 more bytes after them. */
  private ByteSlice readBody(ByteReader input, int count) {
    ByteSlice body = input.readSlice(input.readInt());
    if (body.length() < getClassBytes(count)) {
      throw new MalformedDataException(
          "expected the classes of %s values, found %s bytes".formatted(count, body.length()));
    }
    int end = body.offset() + body.length();
    return body.array().length - end >= Long.BYTES
        ? body
        : new ByteSlice(
            Arrays.copyOfRange(body.array(), body.offset(), end + Long.BYTES), 0, body.length());
  }

  private void checkLength(ByteSlice body, int count, long bitCount) {
    long expectedBytes = getClassBytes(count) + (bitCount + 7) / 8;
    if (body.length() != expectedBytes) {
      throw new MalformedDataException(
          "expected %s bytes for these classes, found %s".formatted(expectedBytes, body.length()));
    }
  }

  /** Returns the number of bits that the values take. It reads nothing beyond the padded body. */
  private long readValues(ByteSlice body, long[] values, int start, int count, long base) {
    byte[] source = body.array();
    long[] table = buildTable();
    int lastClass = getLastClass();
    int endPosition = body.offset() + body.length();
    long firstBit = 8L * (body.offset() + getClassBytes(count));
    long valueBit = firstBit;
    int classPosition = body.offset();
    for (int first = start; first < start + count; first += CLASSES_PER_WORD) {
      long classWord = (long) ByteWriter.LONG_VIEW.get(source, classPosition);
      classPosition += 2 * classWidth;
      int end = Math.min(start + count, first + CLASSES_PER_WORD);
      for (int index = first; index < end; index++, classWord >>>= classWidth) {
        long entry = table[(int) classWord & lastClass & CLASS_MASK];
        long word =
            (long) ByteWriter.LONG_VIEW.get(source, Math.min(endPosition, (int) (valueBit >>> 3)));
        values[index] = base + (entry >>> 8) + ((word >>> (valueBit & 7)) & ((1L << entry) - 1));
        valueBit += entry & 63;
      }
    }
    return valueBit - firstBit;
  }

  private void writeValues(long[] values, int start, int count, long base, ByteWriter output) {
    output.writeByte(MARKER);
    output.writeByte(classWidth);
    output.writeByte(lowWidth);
    output.writeByte(maxWidth);
    output.writeVarLong(base);
    output.writeInt(0);
    int classBytes = getClassBytes(count);
    byte[] target =
        output.ensureSpace(
            Math.toIntExact(classBytes + (long) count * maxWidth / 8 + 2 * Long.BYTES));
    long[] table = buildTable();
    int lastClass = getLastClass();
    int classPosition = output.getLength();
    int position = classPosition + classBytes;
    long word = 0;
    int bitCount = 0;
    for (int first = start; first < start + count; first += CLASSES_PER_WORD) {
      int end = Math.min(start + count, first + CLASSES_PER_WORD);
      long classWord = 0;
      for (int index = first, shift = 0; index < end; index++, shift += classWidth) {
        long value = values[index] - base;
        int lengthClass = Math.min(getBitLength(value >>> lowWidth), lastClass);
        classWord |= (long) lengthClass << shift;
        long entry = table[lengthClass & CLASS_MASK];
        word |= (value - (entry >>> 8)) << bitCount;
        bitCount += (int) entry & 63;
        ByteWriter.LONG_VIEW.set(target, position, word);
        position += bitCount >>> 3;
        word >>>= bitCount & ~7;
        bitCount &= 7;
      }
      for (int index = 0; index < 2 * classWidth; index++, classWord >>>= 8) {
        target[classPosition++] = (byte) classWord;
      }
    }
    int byteCount = position + (bitCount + 7) / 8 - output.getLength();
    output.setInt(output.getLength() - Integer.BYTES, byteCount);
    output.advance(byteCount);
  }

  /** Returns, by class, its implied top bit shifted left by 8, plus its stored width. */
  private long[] buildTable() {
    long[] table = new long[CLASS_MASK + 1];
    for (int lengthClass = 0; lengthClass <= getLastClass(); lengthClass++) {
      int width = getStoredWidth(lengthClass);
      boolean hasTopBit = lengthClass > 0 && lengthClass < getLastClass() && width < maxWidth;
      table[lengthClass] = (hasTopBit ? 1L << (width + 8) : 0) | width;
    }
    return table;
  }

  private int getStoredWidth(int lengthClass) {
    if (lengthClass <= 0) {
      return lowWidth;
    }
    return lengthClass >= getLastClass()
        ? maxWidth
        : Math.min(maxWidth, lowWidth + lengthClass - 1);
  }

  private int getLastClass() {
    return (1 << classWidth) - 1;
  }

  private int getClassBytes(int count) {
    return (int) ((count + CLASSES_PER_WORD - 1L) / CLASSES_PER_WORD) * 2 * classWidth;
  }

  private static long loadBits(byte[] source, long bitIndex) {
    return (long) ByteWriter.LONG_VIEW.get(source, (int) (bitIndex >>> 3)) >>> (bitIndex & 7);
  }

  private static int getBitLength(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
