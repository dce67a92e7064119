package io.tallystream.ledger.read;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.PackedRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The rows that a scan has read and not yet encoded, which it takes in pages of bounded size. */
final class ChunkQueue {
  /** Small, because other responses wait while the one HTTP thread writes a page. */
  static final long PAGE_BYTES = 512 << 10;

  private static final int TEXT_BYTES_PER_CELL = 28;

  private final Schema schema;
  private final Deque<PackedRows> chunks = new ArrayDeque<>();
  private long heapBytes;

  ChunkQueue(Schema schema) {
    this.schema = schema;
  }

  /** The array of a chunk can be twice as long as its content. */
  static long estimateHeapBytes(List<PackedRows> rows) {
    return rows.stream().mapToLong(chunk -> 2L * chunk.bytes().length()).sum();
  }

  /** Returns the size of {@code rows} as text, which also covers their decoded form. */
  long estimateTextBytes(List<PackedRows> rows) {
    return estimateHeapBytes(rows)
        + rows.stream().mapToLong(PackedRows::rowCount).sum()
            * schema.getFieldCount()
            * TEXT_BYTES_PER_CELL;
  }

  int getChunkCount() {
    return chunks.size();
  }

  long getHeapBytes() {
    return heapBytes;
  }

  PackedRows getFirstChunk() {
    return chunks.getFirst();
  }

  void addChunks(List<PackedRows> added) {
    chunks.addAll(added);
    heapBytes += estimateHeapBytes(added);
  }

  /** Removes the chunks of one page, or a single one that {@link #needsSplit}. */
  List<PackedRows> removePage() {
    List<PackedRows> page = new ArrayList<>();
    long byteCount = 0;
    do {
      byteCount += estimateTextBytes(List.of(chunks.getFirst()));
      page.add(chunks.removeFirst());
    } while (byteCount < PAGE_BYTES && !chunks.isEmpty() && !needsSplit(chunks.getFirst()));
    heapBytes -= estimateHeapBytes(page);
    return page;
  }

  void removeAll() {
    chunks.clear();
    heapBytes = 0;
  }

  boolean needsSplit(PackedRows chunk) {
    return chunk.rowCount() > 1 && estimateTextBytes(List.of(chunk)) > 2 * PAGE_BYTES;
  }

  /** Returns the rows of {@code chunk} in parts of about one page. Any thread may call this. */
  List<PackedRows> splitChunk(PackedRows chunk) {
    Columns rows = new Columns(schema, 0);
    chunk.appendTo(rows);
    int partRowCount =
        (int) Math.max(1, chunk.rowCount() * PAGE_BYTES / estimateTextBytes(List.of(chunk)));
    List<PackedRows> parts = new ArrayList<>();
    for (int row = 0; row < chunk.rowCount(); row += partRowCount) {
      parts.add(PackedRows.encodeRows(rows, row, Math.min(partRowCount, chunk.rowCount() - row)));
    }
    return parts;
  }
}
