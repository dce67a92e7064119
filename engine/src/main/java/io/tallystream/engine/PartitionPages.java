package io.tallystream.engine;

import io.tallystream.engine.operator.RowBatch;
import java.util.Arrays;

/**
 * Assigns rows to positions in pages that each belong to one partition. A cell is then written to
 * main memory once, where a sort would copy it twice more.
 */
final class PartitionPages {
  static final int PAGE_ROWS = 32;

  private final int[] firstPages;
  private final int[] pageCounts;

  /** By partition, the position after its last row; 0 if it has none. */
  private final int[] endPositions;

  private int[] nextPages = new int[0];
  private int pageCount;

  PartitionPages(int partitionCount) {
    firstPages = new int[partitionCount];
    pageCounts = new int[partitionCount];
    endPositions = new int[partitionCount];
  }

  void clear() {
    Arrays.fill(pageCounts, 0);
    Arrays.fill(endPositions, 0);
    pageCount = 0;
  }

  /** Returns the position after the last page. */
  int getPositionLimit() {
    return pageCount * PAGE_ROWS;
  }

  int getRowCount(int partition) {
    return pageCounts[partition] * PAGE_ROWS - (-endPositions[partition] & (PAGE_ROWS - 1));
  }

  int getFirstPage(int partition) {
    return firstPages[partition];
  }

  /** The result is undefined for a partition's last page. */
  int getNextPage(int page) {
    return nextPages[page];
  }

  void assignPositions(int[] partitions, int count, int[] positions) {
    int[] ends = endPositions;
    for (int index = 0; index < count; index++) {
      int partition = partitions[index];
      int position = ends[partition];
      if ((position & (PAGE_ROWS - 1)) == 0) {
        position = addPage(partition);
      }
      positions[index] = position;
      ends[partition] = position + 1;
    }
  }

  /** Returns the position of a partition's first row after {@link #joinPages}. */
  int getJoinedPosition(int partition) {
    return pageCounts[partition] == 1 ? firstPages[partition] * PAGE_ROWS : getPositionLimit();
  }

  /**
   * Copies the cells of a partition with several pages to consecutive positions after all pages.
   */
  void joinPages(int partition, long[] column) {
    if (pageCounts[partition] == 1) {
      return;
    }
    int end = getPositionLimit() + getRowCount(partition);
    int page = firstPages[partition];
    for (int position = getPositionLimit(); position < end; position += PAGE_ROWS) {
      System.arraycopy(
          column, page * PAGE_ROWS, column, position, Math.min(PAGE_ROWS, end - position));
      page = nextPages[page];
    }
  }

  private int addPage(int partition) {
    if (pageCount == nextPages.length) {
      nextPages = RowBatch.ensureLength(nextPages, pageCount + 1);
    }
    if (pageCounts[partition]++ == 0) {
      firstPages[partition] = pageCount;
    } else {
      nextPages[endPositions[partition] / PAGE_ROWS - 1] = pageCount;
    }
    return PAGE_ROWS * pageCount++;
  }
}
