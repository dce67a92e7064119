package io.tallystream.table;

import io.tallystream.api.data.ByteSlice;
import java.util.Arrays;

/**
 * Append-only UTF-8 strings in pages, so that growth copies none. A cell holds {@code pageIndex <<
 * 48 | offset << 32 | length}, and is 0 for the empty string. Not thread-safe.
 */
final class StringHeap {
  /** A longer string has a page of its own. */
  private static final int MAX_PAGE_BYTES = 1 << 16;

  private static final int MAX_PAGE_COUNT = 1 << 16;

  private byte[][] pages = {new byte[0]};
  private int pageCount = 1;
  private int openPageIndex;
  private int openPageOffset;
  private long byteCount;
  private long capacityBytes;

  /** Returns the length of all strings. */
  long getByteCount() {
    return byteCount;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  ByteSlice getUtf8(long cell) {
    return new ByteSlice(getPage(cell), getOffset(cell), (int) cell);
  }

  /** Loads a string's first and last byte into the cache, and returns their sum. */
  int prefetchUtf8(long cell) {
    byte[] page = getPage(cell);
    return cell == 0 ? 0 : page[getOffset(cell)] + page[getOffset(cell) + (int) cell - 1];
  }

  /** Returns the cell of a copy of {@code text}. */
  long appendUtf8(ByteSlice text) {
    int length = text.length();
    if (length == 0) {
      return 0;
    }
    int pageIndex = openPageIndex;
    int offset = openPageOffset;
    int freeBytes = pages[pageIndex].length - offset;
    if (length <= freeBytes) {
      openPageOffset += length;
    } else {
      pageIndex = addPage(length);
      offset = 0;
      if (pages[pageIndex].length - length > freeBytes) {
        openPageIndex = pageIndex;
        openPageOffset = length;
      }
    }
    System.arraycopy(text.array(), text.offset(), pages[pageIndex], offset, length);
    byteCount += length;
    return (long) pageIndex << 48 | (long) offset << 32 | length;
  }

  /** Adds a page whose size is a multiple of {@code stringBytes}, and returns its index. */
  private int addPage(int stringBytes) {
    if (pageCount == MAX_PAGE_COUNT) {
      throw new IllegalStateException(
          "the strings of a table take byteCount=%d in the maximum of pageCount=%d"
              .formatted(byteCount, pageCount));
    }
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
    }
    int targetBytes = (int) Math.min(MAX_PAGE_BYTES, byteCount / 4);
    pages[pageCount] = new byte[Math.max(1, targetBytes / stringBytes) * stringBytes];
    capacityBytes += pages[pageCount].length;
    return pageCount++;
  }

  private byte[] getPage(long cell) {
    return pages[(int) (cell >>> 48)];
  }

  private static int getOffset(long cell) {
    return (int) (cell >>> 32) & (MAX_PAGE_BYTES - 1);
  }
}
