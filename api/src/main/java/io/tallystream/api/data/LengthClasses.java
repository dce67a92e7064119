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

  /** Two wider values exceed one store so often that the branch is mispredicted. */
  private static final int MAX_PAIRED_MEAN_WIDTH = 23;

  private static final int MASK_OFFSET = CLASS_MASK + 1;
  private static final int ADDEND_OFFSET = 2 * MASK_OFFSET;
  private static final long NIBBLE_ONES = 0x1111111111111111L;
  private static final long BYTE_ONES = 0x0101010101010101L;

  /** The most bytes that the loads for one word of classes cover. */
  private static final int MAX_GROUP_BYTES = CLASSES_PER_WORD * MAX_WIDTH / 8 + 2 * Long.BYTES;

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
    long[] table = format.buildTable(base);
    int lastClass = format.getLastClass();
    long endBit = 8L * (body.offset() + body.length());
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
      int lengthClass = (int) classWord & lastClass & CLASS_MASK;
      if (index == indexes[selected]) {
        values[start + selected++] =
            readValue(source, Math.min(endBit, valueBit), table, lengthClass);
      }
      valueBit += table[lengthClass];
    }
  }

  private static long readValue(byte[] source, long valueBit, long[] table, int lengthClass) {
    long word = (long) ByteWriter.LONG_VIEW.get(source, (int) (valueBit >>> 3));
    return table[ADDEND_OFFSET + lengthClass]
        + ((word >>> (valueBit & 7)) & table[MASK_OFFSET + lengthClass]);
  }

  /** Advances {@code input} past the column that follows its marker, and checks its length. */
  static BitPacking.Bounds skipColumn(ByteReader input, int count) {
    LengthClasses format = readFormat(input);
    long base = input.readVarLong();
    ByteSlice body = format.readBody(input, count);
    format.checkLength(body, count, format.countValueBits(body, count));
    return BitPacking.computeBounds(base, format.maxWidth);
  }

  /** Returns the sum of the stored widths of {@code count} values. */
  private long countValueBits(ByteSlice body, int count) {
    int lastClass = getLastClass();
    // Unless maxWidth truncates one, each class between the first and the last adds one bit.
    boolean hasRegularWidths = lowWidth + lastClass - 2 <= maxWidth;
    long lastClassExcess = (long) maxWidth - (lowWidth + lastClass - 1);
    long bitCount = 0;
    for (int first = 0; first < count; first += CLASSES_PER_WORD) {
      long classes = readClasses(body.array(), body.offset() + getClassBytes(first));
      int classCount = Math.min(CLASSES_PER_WORD, count - first);
      if (hasRegularWidths && classCount == CLASSES_PER_WORD) {
        int lastClassCount = classCount - countNonZeroNibbles(classes ^ (NIBBLE_ONES * lastClass));
        bitCount +=
            (long) classCount * lowWidth + sumNibbles(classes) - countNonZeroNibbles(classes);
        bitCount += lastClassCount * lastClassExcess;
      } else {
        for (int index = 0; index < classCount; index++, classes >>>= MAX_CLASS_WIDTH) {
          bitCount += getStoredWidth((int) classes & CLASS_MASK);
        }
      }
    }
    return bitCount;
  }

  private static int countNonZeroNibbles(long word) {
    long pairs = word | word >>> 2;
    return Long.bitCount((pairs | pairs >>> 1) & NIBBLE_ONES);
  }

  private static int sumNibbles(long word) {
    long lowNibbles = BYTE_ONES * CLASS_MASK;
    return (int) ((((word & lowNibbles) + ((word >>> 4) & lowNibbles)) * BYTE_ONES) >>> 56);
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
    long[] table = buildTable(base);
    int endPosition = body.offset() + body.length();
    long firstBit = 8L * (body.offset() + getClassBytes(count));
    long valueBit = firstBit;
    int classPosition = body.offset();
    for (int first = start; first < start + count; first += CLASSES_PER_WORD) {
      long classes = readClasses(source, classPosition);
      classPosition += 2 * classWidth;
      if (start + count - first >= CLASSES_PER_WORD
          && (valueBit >>> 3) + MAX_GROUP_BYTES <= source.length) {
        valueBit = readGroup(source, valueBit, classes, table, values, first);
        continue;
      }
      int end = Math.min(start + count, first + CLASSES_PER_WORD);
      for (int index = first; index < end; index++, classes >>>= MAX_CLASS_WIDTH) {
        int lengthClass = (int) classes & CLASS_MASK;
        values[index] = readValue(source, Math.min(8L * endPosition, valueBit), table, lengthClass);
        valueBit += table[lengthClass];
      }
    }
    return valueBit - firstBit;
  }

  /** Reads the values of one word of classes, and returns the index of the bit after them. */
  private static long readGroup(
      byte[] source, long firstBit, long classWord, long[] table, long[] values, int start) {
    long valueBit = firstBit;
    long classes = classWord;
    for (int index = 0; index < CLASSES_PER_WORD; index++, classes >>>= MAX_CLASS_WIDTH) {
      int lengthClass = (int) classes & CLASS_MASK;
      values[start + index] = readValue(source, valueBit, table, lengthClass);
      valueBit += table[lengthClass];
    }
    return valueBit;
  }

  /** Returns the 16 classes at {@code position}, each widened to 4 bits. */
  private long readClasses(byte[] source, int position) {
    long word = (long) ByteWriter.LONG_VIEW.get(source, position);
    if (classWidth == MAX_CLASS_WIDTH) {
      return word;
    }
    word = splitLanes(word, 8, 1L);
    word = splitLanes(word, 4, 0x0000000100000001L);
    word = splitLanes(word, 2, 0x0001000100010001L);
    return splitLanes(word, 1, 0x0101010101010101L);
  }

  /** Moves the second {@code classCount} classes of each lane to the lane's upper half. */
  private long splitLanes(long word, int classCount, long lowestLaneBits) {
    int width = classCount * classWidth;
    long mask = (lowestLaneBits << width) - lowestLaneBits;
    return (word & mask) | ((word >>> width) & mask) << (classCount * MAX_CLASS_WIDTH);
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
    byte[] classPairs = new byte[(count + CLASSES_PER_WORD - 1) / CLASSES_PER_WORD * Long.BYTES];
    int firstPosition = output.getLength();
    int end =
        packValues(values, start, count, base, classPairs, target, firstPosition + classBytes);
    packClasses(classPairs, target, firstPosition);
    output.setInt(firstPosition - Integer.BYTES, end - firstPosition);
    output.advance(end - firstPosition);
  }

  /**
   * Writes the values, usually two with one store, and their classes as nibbles to {@code
   * classPairs}. Returns the position after the last byte.
   */
  private int packValues(
      long[] values,
      int start,
      int count,
      long base,
      byte[] classPairs,
      byte[] target,
      int firstPosition) {
    // By leading zeros modulo 64: the class shifted left by 8, plus its stored width; and the mask
    // of that width, whose load is cheaper than a variable shift.
    short[] entries = new short[Long.SIZE];
    long[] masks = new long[Long.SIZE];
    int lastClass = getLastClass();
    int firstLongLength = Math.min(maxWidth + 1, lowWidth + lastClass);
    for (int length = 0; length <= lowWidth; length++) {
      entries[-length & 63] = (short) lowWidth;
      masks[-length & 63] = -1;
    }
    for (int length = lowWidth + 1; length < firstLongLength; length++) {
      entries[-length & 63] = (short) ((length - lowWidth) << 8 | (length - 1));
      masks[-length & 63] = ~(-1L << (length - 1));
    }
    for (int length = firstLongLength; length <= maxWidth; length++) {
      entries[-length & 63] = (short) (lastClass << 8 | maxWidth);
      masks[-length & 63] = -1;
    }
    int position = firstPosition;
    long word = 0;
    int bitCount = 0;
    int pairCount = lowWidth + getLastClass() / 2 <= MAX_PAIRED_MEAN_WIDTH ? count / 2 : 0;
    for (int pair = 0; pair < pairCount; pair++) {
      long first = values[start + 2 * pair] - base;
      long second = values[start + 2 * pair + 1] - base;
      int firstZeros = Long.numberOfLeadingZeros(first) & 63;
      int secondZeros = Long.numberOfLeadingZeros(second) & 63;
      first &= masks[firstZeros];
      second &= masks[secondZeros];
      int firstEntry = entries[firstZeros];
      int secondEntry = entries[secondZeros];
      classPairs[pair] = (byte) (firstEntry >>> 8 | (secondEntry >>> 4 & 0xF0));
      int width = (firstEntry + secondEntry) & 0xFF;
      if (width <= MAX_WIDTH) {
        second = first | second << firstEntry;
      } else {
        word |= first << bitCount;
        bitCount += firstEntry & 63;
        ByteWriter.LONG_VIEW.set(target, position, word);
        position += bitCount >>> 3;
        word >>>= bitCount & ~7;
        bitCount &= 7;
        width = secondEntry & 63;
      }
      word |= second << bitCount;
      bitCount += width;
      ByteWriter.LONG_VIEW.set(target, position, word);
      position += bitCount >>> 3;
      word >>>= bitCount & ~7;
      bitCount &= 7;
    }
    for (int index = 2 * pairCount, classes = 0; index < count; index++) {
      long value = values[start + index] - base;
      int zeroCount = Long.numberOfLeadingZeros(value) & 63;
      int entry = entries[zeroCount];
      classes = (index & 1) == 0 ? entry >>> 8 : classes | (entry >>> 4 & 0xF0);
      classPairs[index >> 1] = (byte) classes;
      word |= (value & masks[zeroCount]) << bitCount;
      bitCount += entry & 63;
      ByteWriter.LONG_VIEW.set(target, position, word);
      position += bitCount >>> 3;
      word >>>= bitCount & ~7;
      bitCount &= 7;
    }
    return position + (bitCount + 7) / 8;
  }

  /** Narrows the nibbles of {@code classPairs} to {@code classWidth} bits, 16 at a time. */
  private void packClasses(byte[] classPairs, byte[] target, int firstPosition) {
    if (classWidth == MAX_CLASS_WIDTH) {
      System.arraycopy(classPairs, 0, target, firstPosition, classPairs.length);
      return;
    }
    int end = firstPosition + getClassBytes(2 * classPairs.length);
    // The last store overwrites the start of the values.
    long firstValues = (long) ByteWriter.LONG_VIEW.get(target, end);
    for (int index = 0, position = firstPosition;
        position < end;
        index += Long.BYTES, position += 2 * classWidth) {
      long word = (long) ByteWriter.LONG_VIEW.get(classPairs, index);
      word = mergeLanes(word, 1, 0x0F0F0F0F0F0F0F0FL);
      word = mergeLanes(word, 2, 0x00FF00FF00FF00FFL);
      word = mergeLanes(word, 4, 0x0000FFFF0000FFFFL);
      ByteWriter.LONG_VIEW.set(target, position, mergeLanes(word, 8, 0x00000000FFFFFFFFL));
    }
    ByteWriter.LONG_VIEW.set(target, end, firstValues);
  }

  /** The inverse of {@link #splitLanes}. */
  private long mergeLanes(long word, int classCount, long lowerHalves) {
    return (word & lowerHalves)
        | (word & ~lowerHalves) >>> (classCount * (MAX_CLASS_WIDTH - classWidth));
  }

  /**
   * Returns the stored width of each class, then the masks, then base plus the implied top bits.
   */
  private long[] buildTable(long base) {
    long[] table = new long[ADDEND_OFFSET + CLASS_MASK + 1];
    for (int lengthClass = 0; lengthClass <= getLastClass(); lengthClass++) {
      int width = getStoredWidth(lengthClass);
      boolean hasTopBit = lengthClass > 0 && lengthClass < getLastClass() && width < maxWidth;
      table[lengthClass] = width;
      table[MASK_OFFSET + lengthClass] = ~(-1L << width);
      table[ADDEND_OFFSET + lengthClass] = base + (hasTopBit ? 1L << width : 0);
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
