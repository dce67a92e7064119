package io.tallystream.engine;

import io.tallystream.engine.operator.RowBatch;
import java.util.Arrays;

/** A set of row indexes in insertion order, which is cleared in time proportional to its size. */
final class RowSet {
  private long[] bits = new long[0];
  private int[] members = new int[0];
  private int[] wordRanks = new int[0];
  private int size;

  /** Makes room for {@code addedCount} more calls of {@link #addRow} below {@code rowLimit}. */
  void reserveRows(int rowLimit, int addedCount) {
    bits = RowBatch.ensureLength(bits, (rowLimit >>> 6) + 1);
    members = RowBatch.ensureLength(members, size + addedCount + 1);
  }

  /** Adds a row, without a branch that would depend on the data. */
  void addRow(int rowIndex) {
    size = insertRow(bits, members, size, rowIndex);
  }

  void addRows(int[] rowIndexes, int count) {
    int newSize = size;
    for (int index = 0; index < count; index++) {
      newSize = insertRow(bits, members, newSize, rowIndexes[index]);
    }
    size = newSize;
  }

  private static int insertRow(long[] bits, int[] members, int size, int rowIndex) {
    long word = bits[rowIndex >>> 6];
    long newWord = word | 1L << rowIndex;
    bits[rowIndex >>> 6] = newWord;
    members[size] = rowIndex;
    return size + Long.bitCount(word ^ newWord);
  }

  boolean containsRow(int rowIndex) {
    return (bits[rowIndex >>> 6] >>> rowIndex & 1) != 0;
  }

  int getSize() {
    return size;
  }

  int[] getMembers() {
    return members;
  }

  /**
   * Stores the members, which are below {@code rowLimit}, in ascending order in {@code sortedRows},
   * and the index of each in {@link #getMembers} in {@code memberIndexes}.
   */
  void sortMembers(int rowLimit, int[] sortedRows, int[] memberIndexes) {
    rankWords(rowLimit);
    for (int index = 0; index < size; index++) {
      int rank = getRank(members[index]);
      sortedRows[rank] = members[index];
      memberIndexes[rank] = index;
    }
  }

  /**
   * Stores the distinct values of {@code rowIndexes[0..count)} that are not negative in ascending
   * order in {@code sortedRows}, and the index there of each in {@code ranks}. Returns their
   * number. The set must be empty, and stays so.
   */
  int rankRows(int rowLimit, int[] rowIndexes, int count, int[] sortedRows, int[] ranks) {
    reserveRows(rowLimit, 0);
    setBits(rowIndexes, count);
    int distinctCount = rankWords(rowLimit);
    for (int index = 0; index < count; index++) {
      int rowIndex = rowIndexes[index];
      if (rowIndex >= 0) {
        int rank = getRank(rowIndex);
        sortedRows[rank] = rowIndex;
        ranks[index] = rank;
      }
    }
    Arrays.fill(bits, 0);
    return distinctCount;
  }

  private void setBits(int[] rowIndexes, int count) {
    for (int index = 0; index < count; index++) {
      int rowIndex = rowIndexes[index];
      if (rowIndex >= 0) {
        bits[rowIndex >>> 6] |= 1L << rowIndex;
      }
    }
  }

  /** Returns the number of set bits. */
  private int rankWords(int rowLimit) {
    int wordCount = (rowLimit + 63) >>> 6;
    wordRanks = RowBatch.ensureLength(wordRanks, wordCount);
    int rank = 0;
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      wordRanks[wordIndex] = rank;
      rank += Long.bitCount(bits[wordIndex]);
    }
    return rank;
  }

  private int getRank(int rowIndex) {
    return wordRanks[rowIndex >>> 6] + Long.bitCount(bits[rowIndex >>> 6] & ~(-1L << rowIndex));
  }

  void clear() {
    if (size > bits.length / 8) {
      Arrays.fill(bits, 0);
    } else {
      for (int index = 0; index < size; index++) {
        bits[members[index] >>> 6] = 0;
      }
    }
    size = 0;
  }
}
