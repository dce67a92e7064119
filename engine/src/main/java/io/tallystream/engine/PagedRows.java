package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.engine.operator.RowBatch;

/**
 * Rows at the positions that {@link PartitionPages} assigns. A row's cells are adjacent, so storing
 * it takes one cache miss. Three fields move in each pass; if fewer remain, the last one repeats.
 */
final class PagedRows {
  private static final int CELLS_PER_CACHE_LINE = 8;

  /** A small range opens a page for almost every row, and never fills it. */
  private static final int MAX_PREFETCHED_POSITIONS_PER_ROW = 4;

  private final int fieldCount;

  /** The rows of one partition, and the strings of all. */
  private final Columns partitionRows;

  private long[] cells = new long[0];
  private int previousLimit;

  /** Keeps the compiler from removing the loads that only warm the cache. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  PagedRows(Schema schema) {
    fieldCount = schema.getFieldCount();
    partitionRows = new Columns(schema, 0);
  }

  int getStringByteCount() {
    return partitionRows.getStringByteCount();
  }

  void clear() {
    partitionRows.clear();
    previousLimit = 0;
  }

  /** Stores {@code sourceFields} of each row of {@code source} at its position. */
  void storeRows(Columns source, int[] sourceFields, int[] positions, int positionLimit) {
    cells = RowBatch.ensureLength(cells, Math.multiplyExact(positionLimit, fieldCount));
    int count = source.getRowCount();
    long[][] columns = new long[fieldCount][];
    for (int field = 0; field < fieldCount; field++) {
      columns[field] = source.getColumn(sourceFields[field]);
      if (partitionRows.getSchema().getField(field).type() == FieldType.STRING) {
        partitionRows.addRows(Math.max(0, count - partitionRows.getRowCount()));
        RowBatch.copyColumn(source, sourceFields[field], partitionRows, field, 0, count);
        columns[field] = partitionRows.getColumn(field);
      }
    }
    if (positionLimit - previousLimit <= MAX_PREFETCHED_POSITIONS_PER_ROW * (long) count) {
      prefetchCells(previousLimit * fieldCount, positionLimit * fieldCount);
    }
    previousLimit = positionLimit;
    for (int field = 0; field < fieldCount; field += 3) {
      scatterThreeFields(columns, field, positions, count);
    }
  }

  /** Returns the rows of {@code partition}, which are valid until the next call. */
  Columns loadRows(PartitionPages pages, int partition) {
    partitionRows.truncateRows(0);
    partitionRows.addRows(pages.getRowCount(partition));
    int pageCells = PartitionPages.PAGE_ROWS * fieldCount;
    for (int start = 0, page = pages.getFirstPage(partition);
        start + PartitionPages.PAGE_ROWS <= partitionRows.getRowCount();
        start += PartitionPages.PAGE_ROWS, page = pages.getNextPage(page)) {
      prefetchCells(page * pageCells, (page + 1) * pageCells);
    }
    for (int field = 0; field < fieldCount; field += 3) {
      gatherThreeFields(pages, partition, field);
    }
    return partitionRows;
  }

  /** The misses of these loads overlap, and those of stores do not. */
  private void prefetchCells(int start, int end) {
    long sum = 0;
    for (int index = start; index < end; index += CELLS_PER_CACHE_LINE) {
      sum += cells[index];
    }
    prefetchSum += sum;
  }

  private void scatterThreeFields(long[][] columns, int field0, int[] positions, int count) {
    int field1 = Math.min(field0 + 1, fieldCount - 1);
    int field2 = Math.min(field0 + 2, fieldCount - 1);
    long[] column0 = columns[field0];
    long[] column1 = columns[field1];
    long[] column2 = columns[field2];
    long[] target = cells;
    for (int index = 0; index < count; index++) {
      int offset = positions[index] * fieldCount;
      target[offset + field0] = column0[index];
      target[offset + field1] = column1[index];
      target[offset + field2] = column2[index];
    }
  }

  private void gatherThreeFields(PartitionPages pages, int partition, int field0) {
    int field1 = Math.min(field0 + 1, fieldCount - 1);
    int field2 = Math.min(field0 + 2, fieldCount - 1);
    long[] column0 = partitionRows.getColumn(field0);
    long[] column1 = partitionRows.getColumn(field1);
    long[] column2 = partitionRows.getColumn(field2);
    long[] source = cells;
    int count = partitionRows.getRowCount();
    int page = pages.getFirstPage(partition);
    for (int start = 0; start < count; start += PartitionPages.PAGE_ROWS) {
      int end = Math.min(count, start + PartitionPages.PAGE_ROWS);
      int offset = page * PartitionPages.PAGE_ROWS * fieldCount;
      for (int index = start; index < end; index++, offset += fieldCount) {
        column0[index] = source[offset + field0];
        column1[index] = source[offset + field1];
        column2[index] = source[offset + field2];
      }
      page = pages.getNextPage(page);
    }
  }
}
