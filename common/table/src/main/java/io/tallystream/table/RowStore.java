package io.tallystream.table;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import java.util.Arrays;

/**
 * Dense rows in row-major pages, so that one row costs one cache miss and growth copies at most one
 * page. A string cell refers to a {@link StringHeap}, and its low 32 bits are the length. Not
 * thread-safe.
 */
public final class RowStore {
  /** This many rows and their strings stay in the cache between a prefetch and their use. */
  public static final int PREFETCH_ROW_COUNT = 512;

  private static final int PAGE_SHIFT = 12;
  private static final int PAGE_ROWS = 1 << PAGE_SHIFT;
  private static final long[] EMPTY_PAGE = new long[0];
  private static final int MIN_COMPACTION_BYTES = 4096;

  private final int fieldCount;
  private final boolean[] stringFields;
  private long[][] pages = new long[0][];
  private int capacity;
  private int rowCount;
  private StringHeap stringHeap = new StringHeap();
  private long compactedStringBytes;
  private long clearedStringBytes;

  /** Keeps the compiler from removing the loads that only warm the cache. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  public RowStore(Schema schema) {
    fieldCount = schema.getFieldCount();
    stringFields = new boolean[fieldCount];
    for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++) {
      stringFields[fieldIndex] = schema.getField(fieldIndex).type() == FieldType.STRING;
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the array that holds a row's cells. It is valid until rows are added or removed. */
  public long[] getPage(int rowIndex) {
    return pages[rowIndex >>> PAGE_SHIFT];
  }

  /** Returns the index of a row's first cell in its page. */
  public int getOffset(int rowIndex) {
    return (rowIndex & (PAGE_ROWS - 1)) * fieldCount;
  }

  public long getLong(int fieldIndex, int rowIndex) {
    return getPage(rowIndex)[getOffset(rowIndex) + fieldIndex];
  }

  /** Sets a field that is not part of the key. */
  public void setLong(int fieldIndex, int rowIndex, long value) {
    getPage(rowIndex)[getOffset(rowIndex) + fieldIndex] = value;
  }

  public ByteSlice getUtf8(int fieldIndex, int rowIndex) {
    return stringHeap.getUtf8(getLong(fieldIndex, rowIndex));
  }

  /** Sets a field that is not part of the key. The old text stays until {@link #compactStrings}. */
  public void setUtf8(int fieldIndex, int rowIndex, ByteSlice text) {
    setLong(fieldIndex, rowIndex, stringHeap.appendUtf8(text));
  }

  /** Copies the fields from {@code firstField} to {@code endField}, exclusive, into a row. */
  public void copyFields(
      int rowIndex, Columns source, int sourceRow, int firstField, int endField) {
    long[] page = getPage(rowIndex);
    int offset = getOffset(rowIndex);
    for (int fieldIndex = firstField; fieldIndex < endField; fieldIndex++) {
      if (stringFields[fieldIndex]) {
        setUtf8(fieldIndex, rowIndex, source.getUtf8(fieldIndex, sourceRow));
      } else {
        page[offset + fieldIndex] = source.getLong(fieldIndex, sourceRow);
      }
    }
  }

  /** Sets the fields from {@code firstField} on, which are not part of the key, to 0 or empty. */
  public void clearFields(int rowIndex, int firstField) {
    for (int fieldIndex = firstField; fieldIndex < fieldCount; fieldIndex++) {
      clearedStringBytes += stringFields[fieldIndex] ? (int) getLong(fieldIndex, rowIndex) : 0;
      setLong(fieldIndex, rowIndex, 0);
    }
  }

  /** Returns the size of a row's cells and strings. */
  public int getRowBytes(int rowIndex) {
    int byteCount = fieldCount * Long.BYTES;
    for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++) {
      byteCount += stringFields[fieldIndex] ? (int) getLong(fieldIndex, rowIndex) : 0;
    }
    return byteCount;
  }

  /** Appends the rows at {@code rowIndexes[0..count)} to a table of the leading fields. */
  public void gatherRows(int[] rowIndexes, int count, Columns target) {
    gatherFields(rowIndexes, count, 0, target);
  }

  /** Appends the rows at {@code rowIndexes[0..count)} to a table of the trailing fields. */
  public void gatherTrailingFields(int[] rowIndexes, int count, Columns target) {
    gatherFields(rowIndexes, count, fieldCount - target.getSchema().getFieldCount(), target);
  }

  /**
   * Appends the cells from {@code firstField} of the rows at {@code rowIndexes[start..end)},
   * without the text of strings.
   */
  public void gatherCells(int[] rowIndexes, int start, int end, int firstField, Columns target) {
    target.addRows(end - start);
    for (int column = 0; column < target.getSchema().getFieldCount(); column += 4) {
      gatherFourFields(rowIndexes, start, end, firstField, column, target);
    }
  }

  private void gatherFields(int[] rowIndexes, int count, int firstField, Columns target) {
    int firstRow = target.getRowCount();
    for (int start = 0; start < count; start += PREFETCH_ROW_COUNT) {
      int end = Math.min(count, start + PREFETCH_ROW_COUNT);
      gatherCells(rowIndexes, start, end, firstField, target);
      for (int column = 0; column < target.getSchema().getFieldCount(); column++) {
        if (stringFields[firstField + column]) {
          prefetchStrings(firstField + column, rowIndexes, start, end);
          for (int index = start; index < end; index++) {
            target.setUtf8(
                column, firstRow + index, getUtf8(firstField + column, rowIndexes[index]));
          }
        }
      }
    }
  }

  /** Sets the trailing fields, which are not part of the key, of the rows at {@code rowIndexes}. */
  public void scatterTrailingFields(Columns source, int[] rowIndexes) {
    int count = source.getRowCount();
    int firstField = fieldCount - source.getSchema().getFieldCount();
    for (int fieldIndex = firstField; fieldIndex < fieldCount; fieldIndex++) {
      long[] column = source.getColumn(fieldIndex - firstField);
      for (int index = 0; index < count; index++) {
        setLong(fieldIndex, rowIndexes[index], column[index]);
      }
      for (int index = 0; stringFields[fieldIndex] && index < count; index++) {
        setUtf8(fieldIndex, rowIndexes[index], source.getUtf8(fieldIndex - firstField, index));
      }
    }
  }

  /**
   * Sets the fields from {@code firstField}, which are no strings and not part of the key, of the
   * rows at {@code rowIndexes} to those of {@code source}.
   */
  public void scatterCells(Columns source, int firstField, int[] rowIndexes) {
    for (int field = firstField; field < fieldCount; field += 3) {
      scatterThreeFields(source, field, rowIndexes);
    }
  }

  /** If fewer than three fields remain, the last one repeats. */
  private void scatterThreeFields(Columns source, int field0, int[] rowIndexes) {
    int field1 = Math.min(field0 + 1, fieldCount - 1);
    int field2 = Math.min(field0 + 2, fieldCount - 1);
    long[] column0 = source.getColumn(field0);
    long[] column1 = source.getColumn(field1);
    long[] column2 = source.getColumn(field2);
    int count = source.getRowCount();
    for (int index = 0; index < count; index++) {
      long[] page = getPage(rowIndexes[index]);
      int offset = getOffset(rowIndexes[index]);
      page[offset + field0] = column0[index];
      page[offset + field1] = column1[index];
      page[offset + field2] = column2[index];
    }
  }

  /** Appends {@code count} consecutive rows to a table of the leading fields. */
  public void exportRows(int firstRow, int count, Columns target) {
    int shift = target.addRows(count) - firstRow;
    int endRow = firstRow + count;
    for (int start = firstRow; start < endRow; start = getPageEnd(start, endRow)) {
      int end = getPageEnd(start, endRow);
      long[] page = getPage(start);
      for (int fieldIndex = 0; fieldIndex < target.getSchema().getFieldCount(); fieldIndex++) {
        long[] column = target.getColumn(fieldIndex);
        int offset = getOffset(start) + fieldIndex;
        for (int rowIndex = start; rowIndex < end; rowIndex++, offset += fieldCount) {
          column[rowIndex + shift] = page[offset];
        }
        for (int rowIndex = start; stringFields[fieldIndex] && rowIndex < end; rowIndex++) {
          target.setUtf8(fieldIndex, rowIndex + shift, getUtf8(fieldIndex, rowIndex));
        }
      }
    }
  }

  /**
   * Frees replaced and removed strings once enough has changed to pay for a pass over the rows.
   * Rewrites string cells.
   */
  public void compactStrings() {
    long changedBytes = stringHeap.getByteCount() - compactedStringBytes + 2 * clearedStringBytes;
    if (changedBytes < MIN_COMPACTION_BYTES + compactedStringBytes + (long) Long.BYTES * rowCount) {
      return;
    }
    long liveBytes = 0;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      liveBytes += getRowBytes(rowIndex) - (long) fieldCount * Long.BYTES;
    }
    // A copy needs the live strings' memory twice, so it must free at least a fifth of the heap.
    if (5 * liveBytes <= 4 * stringHeap.getByteCount()) {
      copyLiveStrings();
    }
    compactedStringBytes = stringHeap.getByteCount();
    clearedStringBytes = 0;
  }

  private void copyLiveStrings() {
    StringHeap compacted = new StringHeap();
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++) {
        if (stringFields[fieldIndex]) {
          setLong(fieldIndex, rowIndex, compacted.appendUtf8(getUtf8(fieldIndex, rowIndex)));
        }
      }
    }
    stringHeap = compacted;
  }

  boolean isString(int fieldIndex) {
    return stringFields[fieldIndex];
  }

  public long getRetainedBytes() {
    return (long) capacity * fieldCount * Long.BYTES + stringHeap.getCapacityBytes();
  }

  /** Appends a row of zeros and returns its index. */
  int addRow() {
    if (rowCount == capacity) {
      reserveRows(rowCount + Math.min(PAGE_ROWS - rowCount % PAGE_ROWS, 1 + rowCount / 8));
    }
    return rowCount++;
  }

  /** Appends all rows of {@code source}. */
  public void appendRows(Columns source) {
    int firstRow = rowCount;
    rowCount += source.getRowCount();
    if (rowCount > capacity) {
      reserveRows(
          getPageEnd(
              rowCount - 1,
              rowCount < PAGE_ROWS / 2 ? rowCount + rowCount / 8 : Integer.MAX_VALUE));
    }
    for (int start = firstRow; start < rowCount; start = getPageEnd(start, rowCount)) {
      int end = getPageEnd(start, rowCount);
      long[] page = getPage(start);
      for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++) {
        if (stringFields[fieldIndex]) {
          for (int rowIndex = start; rowIndex < end; rowIndex++) {
            setUtf8(fieldIndex, rowIndex, source.getUtf8(fieldIndex, rowIndex - firstRow));
          }
        } else {
          long[] column = source.getColumn(fieldIndex);
          int offset = getOffset(start) + fieldIndex;
          for (int rowIndex = start; rowIndex < end; rowIndex++, offset += fieldCount) {
            page[offset] = column[rowIndex - firstRow];
          }
        }
      }
    }
  }

  /** Removes a row by moving the last row to its index. */
  public void removeRow(int rowIndex) {
    clearFields(rowIndex, 0);
    int lastRow = --rowCount;
    int lastOffset = getOffset(lastRow);
    System.arraycopy(
        getPage(lastRow), lastOffset, getPage(rowIndex), getOffset(rowIndex), fieldCount);
    Arrays.fill(getPage(lastRow), lastOffset, lastOffset + fieldCount, 0);
    int lastPageStart = (pages.length - 1) << PAGE_SHIFT;
    if (rowCount <= lastPageStart - PAGE_ROWS / 2) {
      pages = Arrays.copyOf(pages, pages.length - 1);
      capacity = lastPageStart;
    }
  }

  /**
   * Returns true only if every row in {@code rowIndexes[start..end)} that is not negative has the
   * key at the same index of {@code keys}; false for string keys. Either way it loads the rows into
   * the cache.
   */
  boolean verifyKeys(Columns keys, int keyFieldCount, int[] rowIndexes, int start, int end) {
    if (rowCount == 0) {
      return true;
    }
    prefetchCells(rowIndexes, start, end);
    long difference = 0;
    for (int fieldIndex = 0; fieldIndex < keyFieldCount; fieldIndex++) {
      long[] column = keys.getColumn(fieldIndex);
      for (int index = start; index < end; index++) {
        int rowIndex = rowIndexes[index];
        if (rowIndex >= 0) {
          difference |= getLong(fieldIndex, rowIndex) ^ column[index];
        }
      }
      if (stringFields[fieldIndex]) {
        prefetchStrings(fieldIndex, rowIndexes, start, end);
        difference = 1;
      }
    }
    return difference == 0;
  }

  /**
   * For each index from {@code start} to {@code end}, sets a cell of the row {@code
   * rowIndexes[index]} to its bits in {@code keptMask} plus {@code values[index]}.
   */
  public void updateCells(
      int fieldIndex, long keptMask, long[] values, int[] rowIndexes, int start, int end) {
    for (int index = start; index < end; index++) {
      long[] page = getPage(rowIndexes[index]);
      int offset = getOffset(rowIndexes[index]) + fieldIndex;
      page[offset] = (page[offset] & keptMask) + values[index];
    }
  }

  /**
   * Loads rows into the cache. The fewer instructions its loop has, the more misses the processor
   * overlaps.
   */
  public void prefetchCells(int[] rowIndexes, int start, int end) {
    long sum = 0;
    for (int index = start; index < end; index++) {
      int rowIndex = Math.max(0, rowIndexes[index]);
      long[] page = getPage(rowIndex);
      int offset = getOffset(rowIndex);
      sum += page[offset] ^ page[offset + fieldCount - 1];
    }
    prefetchSum += sum;
  }

  /** Returns whether the first {@code count} fields of a row equal those of a source row. */
  boolean hasPrefix(int rowIndex, Columns source, int sourceRow, int count) {
    long[] page = getPage(rowIndex);
    int offset = getOffset(rowIndex);
    for (int fieldIndex = 0; fieldIndex < count; fieldIndex++) {
      if (stringFields[fieldIndex]
          ? !haveSameBytes(getUtf8(fieldIndex, rowIndex), source.getUtf8(fieldIndex, sourceRow))
          : page[offset + fieldIndex] != source.getLong(fieldIndex, sourceRow)) {
        return false;
      }
    }
    return true;
  }

  void reserveRows(int requiredCount) {
    while (capacity < requiredCount) {
      int pageIndex = capacity >>> PAGE_SHIFT;
      if (pageIndex == pages.length) {
        pages = Arrays.copyOf(pages, pageIndex + 1);
        pages[pageIndex] = EMPTY_PAGE;
      }
      capacity = getPageEnd(capacity, requiredCount);
      int pageRowCount = capacity - (pageIndex << PAGE_SHIFT);
      pages[pageIndex] = Arrays.copyOf(pages[pageIndex], pageRowCount * fieldCount);
    }
  }

  /** Loads the text of a string field into the cache. It skips negative row indexes. */
  public void prefetchStrings(int fieldIndex, int[] rowIndexes, int start, int end) {
    long sum = 0;
    for (int index = start; index < end; index++) {
      long cell = rowIndexes[index] < 0 ? 0 : getLong(fieldIndex, rowIndexes[index]);
      sum += stringHeap.prefetchUtf8(cell);
    }
    prefetchSum += sum;
  }

  /** Copies cells without a loop over fields; if fewer than four remain, the last one repeats. */
  private void gatherFourFields(
      int[] rowIndexes, int start, int end, int firstField, int field0, Columns target) {
    int shift = target.getRowCount() - end;
    int lastField = target.getSchema().getFieldCount() - 1;
    int field1 = Math.min(field0 + 1, lastField);
    int field2 = Math.min(field0 + 2, lastField);
    int field3 = Math.min(field0 + 3, lastField);
    long[] column0 = target.getColumn(field0);
    long[] column1 = target.getColumn(field1);
    long[] column2 = target.getColumn(field2);
    long[] column3 = target.getColumn(field3);
    for (int index = start; index < end; index++) {
      long[] page = getPage(rowIndexes[index]);
      int offset = getOffset(rowIndexes[index]) + firstField;
      column0[shift + index] = page[offset + field0];
      column1[shift + index] = page[offset + field1];
      column2[shift + index] = page[offset + field2];
      column3[shift + index] = page[offset + field3];
    }
  }

  /** Returns the first row of the page after that of {@code rowIndex}, or {@code limit} if less. */
  private static int getPageEnd(int rowIndex, int limit) {
    return Math.min(limit, (rowIndex | (PAGE_ROWS - 1)) + 1);
  }

  private static boolean haveSameBytes(ByteSlice left, ByteSlice right) {
    return Arrays.equals(
        left.array(),
        left.offset(),
        left.offset() + left.length(),
        right.array(),
        right.offset(),
        right.offset() + right.length());
  }
}
