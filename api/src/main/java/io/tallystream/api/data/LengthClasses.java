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

  /** As {@link BitPacking#readSelectedValues}. The values before a selected one are not decoded. */
  static void readSelectedValues(
      ByteReader input, int count, int[] indexes, int selectedCount, long[] values, int start) {
    LengthClasses format = readFormat(input);
    long base = input.readVarLong();
    ByteSlice body = format.readBody(input, count);
    byte[] source = body.array();
    long[] table = format.buildTable();
    int lastClass = format.getLastClass();
    long valueBit = 8L * (body.offset() + format.getClassBytes(count));
    int classPosition = body.offset();
    long classWord = 0;
    for (int index = 0, selected = 0;
        selected < selectedCount;
        index++, classWord >>>= format.classWidth) {
      if (index % CLASSES_PER_WORD == 0) {
        classWord = (long) ByteWriter.LONG_VIEW.get(source, classPosition);
        classPosition += 2 * format.classWidth;
      }
      long entry = table[(int) classWord & lastClass & CLASS_MASK];
      if (index == indexes[selected]) {
        values[start + selected++] =
            base + readValue(source, body.offset() + body.length(), valueBit, entry);
      }
      valueBit += entry & 63;
    }
  }

  private static long readValue(byte[] source, int endPosition, long valueBit, long entry) {
    long word =
        (long) ByteWriter.LONG_VIEW.get(source, Math.min(endPosition, (int) (valueBit >>> 3)));
    return (entry >>> 8) + ((word >>> (valueBit & 7)) & ((1L << entry) - 1));
  }

  /** Advances {@code input} past the column that follows its marker, and checks its length. */
  static BitPacking.Bounds skipColumn(ByteReader input, int count) {
    LengthClasses format = readFormat(input);
    long base = input.readVarLong();
    ByteSlice body = format.readBody(input, count);
    long[] table = format.buildTable();
    long bitCount = 0;
    int lastClass = format.getLastClass();
    int classPosition = body.offset();
    for (int first = 0; first < count; first += CLASSES_PER_WORD) {
      long classWord = (long) ByteWriter.LONG_VIEW.get(body.array(), classPosition);
      classPosition += 2 * format.classWidth;
      int end = Math.min(count, first + CLASSES_PER_WORD);
      for (int index = first; index < end; index++, classWord >>>= format.classWidth) {
        bitCount += table[(int) classWord & lastClass & CLASS_MASK] & 63;
      }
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
        values[index] = base + readValue(source, endPosition, valueBit, entry);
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
    byte[] classes = new byte[(count + CLASSES_PER_WORD - 1) & -CLASSES_PER_WORD];
    int firstPosition = output.getLength();
    int end = packValues(values, start, count, base, classes, target, firstPosition + classBytes);
    packClasses(classes, target, firstPosition);
    output.setInt(firstPosition - Integer.BYTES, end - firstPosition);
    output.advance(end - firstPosition);
  }

  /**
   * Writes the values, stores their classes, and returns the position after the last byte. Packing
   * the classes here too would need more registers than x86-64 has.
   */
  private int packValues(
      long[] values,
      int start,
      int count,
      long base,
      byte[] classes,
      byte[] target,
      int firstPosition) {
    // By leading zeros modulo 64: the class shifted left by 8, plus its stored width; and the mask
    // of that width, whose load is cheaper than a variable shift.
    short[] entries = new short[Long.SIZE];
    long[] masks = new long[Long.SIZE];
    for (int length = 0; length <= maxWidth; length++) {
      int lengthClass = Math.min(Math.max(0, length - lowWidth), getLastClass());
      int width = getStoredWidth(lengthClass);
      entries[-length & 63] = (short) (lengthClass << 8 | width);
      masks[-length & 63] = ~(-1L << width);
    }
    int position = firstPosition;
    long word = 0;
    int bitCount = 0;
    for (int index = 0; index < count; index++) {
      long value = values[start + index] - base;
      int zeroCount = Long.numberOfLeadingZeros(value) & 63;
      int entry = entries[zeroCount];
      classes[index] = (byte) (entry >>> 8);
      word |= (value & masks[zeroCount]) << bitCount;
      bitCount += entry & 63;
      ByteWriter.LONG_VIEW.set(target, position, word);
      position += bitCount >>> 3;
      word >>>= bitCount & ~7;
      bitCount &= 7;
    }
    return position + (bitCount + 7) / 8;
  }

  /** Packs eight classes at a time, by merging neighbouring lanes of 1, 2 and 4 bytes. */
  private void packClasses(byte[] classes, byte[] target, int firstPosition) {
    int end = firstPosition + getClassBytes(classes.length);
    // The last store overwrites the start of the values.
    long firstValues = (long) ByteWriter.LONG_VIEW.get(target, end);
    for (int index = 0, position = firstPosition;
        position < end;
        index += Long.BYTES, position += classWidth) {
      long word = (long) ByteWriter.LONG_VIEW.get(classes, index);
      word = (word | word >>> (8 - classWidth)) & 0x00FF00FF00FF00FFL;
      word = (word | word >>> (16 - 2 * classWidth)) & 0x0000FFFF0000FFFFL;
      ByteWriter.LONG_VIEW.set(target, position, word | word >>> (32 - 4 * classWidth));
    }
    ByteWriter.LONG_VIEW.set(target, end, firstValues);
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

  /** Has no branch, because the classes of a sample are unpredictable. */
  private int getStoredWidth(int lengthClass) {
    int lastClassBit = ((getLastClass() - 1 - lengthClass) >> 31) & Long.SIZE;
    return Math.min(maxWidth, lowWidth + Math.max(0, lengthClass - 1) + lastClassBit);
  }

  private int getLastClass() {
    return (1 << classWidth) - 1;
  }

  private int getClassBytes(int count) {
    return (int) ((count + CLASSES_PER_WORD - 1L) / CLASSES_PER_WORD) * 2 * classWidth;
  }

  private static int getBitLength(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
