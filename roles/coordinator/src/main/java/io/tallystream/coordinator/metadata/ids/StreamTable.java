package io.tallystream.coordinator.metadata.ids;

import io.tallystream.protocol.RunList;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * One row of seven longs per stream, in insertion order, with a linear-probing index by id. A
 * stream is used about once a second, so a lookup costs its cache misses, which {@link
 * #prefetchRows} overlaps (journal/cpu-profile.md).
 */
final class StreamTable {
  /** The columns of a row. {@code FIRST} to {@code MAX_EVENT_TIME} are its highest interval. */
  enum Column {
    SITE_ID(0),
    STREAM_ID(1),
    FIRST(2),
    LAST(3),
    MAX_EVENT_TIME(4),

    /** The stream's highest sequence among the packed ids, or -1. */
    PACKED_LAST(5),

    /** 1 if the stream has continued since ids were last packed. */
    CONTINUED(6);

    private final int offset;

    Column(int offset) {
      this.offset = offset;
    }
  }

  /** Marks an empty slot. Its row exists, so that a prefetch needs no branch. */
  static final int NO_ROW = 0;

  private static final int COLUMN_COUNT = Column.values().length;

  private final LongArrayList cells = new LongArrayList(new long[COLUMN_COUNT]);
  private int[] slots = new int[2];
  private int streamCount;

  /** Keeps the compiler from removing the loads of {@link #prefetchRows}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  /** Returns the number of streams, whose rows are numbered from 1. */
  int getStreamCount() {
    return streamCount;
  }

  long getRetainedBytes() {
    return (long) Long.BYTES * cells.elements().length + (long) Integer.BYTES * slots.length;
  }

  long getCell(int row, Column column) {
    return cells.getLong(row * COLUMN_COUNT + column.offset);
  }

  void setCell(int row, Column column, long value) {
    cells.set(row * COLUMN_COUNT + column.offset, value);
  }

  /** Returns the stream's row, or {@link #NO_ROW}. */
  int findRow(long siteId, long streamId) {
    return slots[findSlot(siteId, streamId)];
  }

  /** Adds a stream that the table lacks, and returns its row. */
  int addRow(long siteId, long streamId) {
    int row = ++streamCount;
    cells.addElements(cells.size(), new long[COLUMN_COUNT]);
    setCell(row, Column.SITE_ID, siteId);
    setCell(row, Column.STREAM_ID, streamId);
    int firstUnindexedRow = row;
    if (streamCount > slots.length / 2) {
      slots = new int[2 * slots.length];
      firstUnindexedRow = 1;
    }
    for (int unindexedRow = firstUnindexedRow; unindexedRow <= row; unindexedRow++) {
      slots[
              findSlot(
                  getCell(unindexedRow, Column.SITE_ID), getCell(unindexedRow, Column.STREAM_ID))] =
          unindexedRow;
    }
    return row;
  }

  /** Adds a copy of a row of {@code source}, and returns its number in this table. */
  int copyRow(StreamTable source, int sourceRow) {
    int row =
        addRow(
            source.getCell(sourceRow, Column.SITE_ID), source.getCell(sourceRow, Column.STREAM_ID));
    source.cells.getElements(
        sourceRow * COLUMN_COUNT, cells.elements(), row * COLUMN_COUNT, COLUMN_COUNT);
    return row;
  }

  /** Loads the rows of {@code runs} into the cache. No branch depends on the loaded cells. */
  void prefetchRows(RunList runs) {
    long[] table = cells.elements();
    long sum = 0;
    for (int runIndex = 0; runIndex < runs.getRunCount(); runIndex++) {
      int offset =
          COLUMN_COUNT * slots[computeSlot(runs.getSiteId(runIndex), runs.getStreamId(runIndex))];
      sum += table[offset] + table[offset + COLUMN_COUNT - 1];
    }
    prefetchSum += sum;
  }

  /** Returns the stream's slot, or the empty one that it would take. */
  private int findSlot(long siteId, long streamId) {
    int slot = computeSlot(siteId, streamId);
    while (slots[slot] != NO_ROW
        && (getCell(slots[slot], Column.SITE_ID) != siteId
            || getCell(slots[slot], Column.STREAM_ID) != streamId)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private int computeSlot(long siteId, long streamId) {
    return (int) HashCommon.murmurHash3(HashCommon.murmurHash3(siteId) + streamId)
        & (slots.length - 1);
  }
}
