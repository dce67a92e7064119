package io.tallystream.api.data;

import java.util.Arrays;

/**
 * 64-bit hashes of the leading fields of rows. Stored partitions and output hashes depend on these
 * values, so the functions are part of the storage format.
 */
public final class KeyHash {
  /** The initial value of the hash that selects a partition. */
  public static final long PARTITION_SEED = 0x9E3779B97F4A7C15L;

  private KeyHash() {}

  /** Returns a hash of both arguments in which every input bit affects every output bit. */
  public static long combineHash(long hash, long value) {
    long mixed = hash ^ value;
    mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }

  public static long combineBytes(long hash, ByteSlice bytes) {
    byte[] array = bytes.array();
    int position = bytes.offset();
    int end = position + bytes.length();
    long result = combineHash(hash, bytes.length());
    for (; end - position >= Long.BYTES; position += Long.BYTES) {
      result = combineHash(result, (long) ByteWriter.LONG_VIEW.get(array, position));
    }
    long tail = 0;
    if (position < end && end >= Long.BYTES) {
      // One load that ends at the last byte; the mask drops what precedes the tail.
      long word = Long.reverseBytes((long) ByteWriter.LONG_VIEW.get(array, end - Long.BYTES));
      tail = word & (-1L >>> (Long.SIZE - Byte.SIZE * (end - position)));
    } else {
      for (; position < end; position++) {
        tail = tail << 8 | (array[position] & 0xFF);
      }
    }
    return combineHash(result, tail);
  }

  /** Sets {@code hashes[0..count)} from the first {@code fieldCount} fields of the given rows. */
  public static void hashRows(
      Columns rows, int fieldCount, int firstRow, int count, long seed, long[] hashes) {
    Arrays.fill(hashes, 0, count, seed);
    for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++) {
      combineColumn(rows, fieldIndex, firstRow, count, hashes);
    }
  }

  /**
   * Sets {@code partitions[0..count)} from the fields at {@code fieldIndexes} of the given rows.
   *
   * @param hashes scratch space of at least {@code count} elements
   */
  public static void computePartitions(
      Columns rows,
      int[] fieldIndexes,
      int firstRow,
      int count,
      int partitionCount,
      long[] hashes,
      int[] partitions) {
    Arrays.fill(hashes, 0, count, PARTITION_SEED);
    for (int fieldIndex : fieldIndexes) {
      combineColumn(rows, fieldIndex, firstRow, count, hashes);
    }
    for (int index = 0; index < count; index++) {
      partitions[index] = (int) (((hashes[index] >>> 32) * partitionCount) >>> 32);
    }
  }

  private static void combineColumn(
      Columns rows, int fieldIndex, int firstRow, int count, long[] hashes) {
    if (rows.getSchema().getField(fieldIndex).type() == FieldType.STRING) {
      for (int index = 0; index < count; index++) {
        hashes[index] = combineBytes(hashes[index], rows.getUtf8(fieldIndex, firstRow + index));
      }
    } else {
      long[] column = rows.getColumn(fieldIndex);
      for (int index = 0; index < count; index++) {
        hashes[index] = combineHash(hashes[index], column[firstRow + index]);
      }
    }
  }
}
