package io.tallystream.ledger.store;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Keeps the first row of each key. Rows are offered newest first, so a superseded row costs one
 * probe, and the others are encoded in chunks as they arrive.
 */
public final class RowMerger {
  /** Every chunk but the last has at least this many rows, and fewer than twice as many. */
  public static final int MIN_CHUNK_ROW_COUNT = 2048;

  private final KeyRange range;
  private final KeySet seenKeys;
  private final Columns keys;
  private final Columns pendingRows;
  private final List<PackedRows> chunks = new ArrayList<>();
  private int[] newRows = new int[0];
  private long encodedRowCount;
  private long encodedBytes;

  public RowMerger(JobSchemas schemas, int expectedRowCount) {
    this(schemas, expectedRowCount, KeyRange.ALL);
  }

  /** Creates a merger that drops the rows outside {@code range}. */
  public RowMerger(JobSchemas schemas, int expectedRowCount, KeyRange range) {
    this.range = range;
    seenKeys = KeySet.createSet(schemas, expectedRowCount);
    keys = new Columns(schemas.getKeySchema(), 0);
    pendingRows = new Columns(schemas.outputSchema(), 0);
  }

  /** Returns the rows of both arguments, where {@code newer} wins if both have a key. */
  public static List<PackedRows> overlayRows(
      JobSchemas schemas, PackedRows older, PackedRows newer) {
    if (older.rowCount() == 0 || newer.rowCount() == 0) {
      return List.of(older, newer);
    }
    RowMerger merger = new RowMerger(schemas, older.rowCount());
    KeyFilter everyKey = new KeyFilter(List.of(), merger.pendingRows);
    merger.addOlderRows(newer, everyKey);
    merger.addOlderRows(older, everyKey);
    return merger.encodeChunks();
  }

  public long getRowCount() {
    return encodedRowCount + pendingRows.getRowCount();
  }

  /** Returns the size of the chunks that are encoded so far. */
  public long getEncodedBytes() {
    return encodedBytes;
  }

  public boolean isEmpty() {
    return chunks.isEmpty() && pendingRows.getRowCount() == 0;
  }

  /**
   * Adds rows that have passed validation. Only their keys are decoded, and the other fields of
   * those that win.
   *
   * @return the keys of all rows of {@code source}, which the next call overwrites
   */
  public Columns addOlderRows(PackedRows source, KeyFilter filter) {
    keys.clear();
    if (source.rowCount() == 0) {
      return keys;
    }
    keys.readRows(new ByteReader(source.bytes()), source.rowCount());
    int newCount = selectNewRows(keys, filter);
    pendingRows.readSelectedRows(
        new ByteReader(source.bytes()), source.rowCount(), newRows, newCount);
    encodeFullChunks();
    return keys;
  }

  public void addOlderRows(Columns source, KeyFilter filter) {
    int newCount = selectNewRows(source, filter);
    for (int index = 0; index < newCount; index++) {
      pendingRows.appendRow(source, newRows[index]);
    }
    encodeFullChunks();
  }

  public List<PackedRows> encodeChunks() {
    int rowCount = pendingRows.getRowCount();
    for (int start = 0; start < rowCount; ) {
      int remaining = rowCount - start;
      int count = remaining < 2 * MIN_CHUNK_ROW_COUNT ? remaining : MIN_CHUNK_ROW_COUNT;
      PackedRows chunk = PackedRows.encodeRows(pendingRows, start, count);
      chunks.add(chunk);
      encodedRowCount += count;
      encodedBytes += chunk.bytes().length();
      start += count;
    }
    pendingRows.clear();
    return chunks;
  }

  private void encodeFullChunks() {
    if (pendingRows.getRowCount() >= MIN_CHUNK_ROW_COUNT) {
      encodeChunks();
    }
  }

  /**
   * Stores in {@code newRows} the rows with a new key that pass the filter; returns their count.
   */
  private int selectNewRows(Columns source, KeyFilter filter) {
    if (filter.fieldIndexes().isEmpty() && range.equals(KeyRange.ALL)) {
      return addKeys(source);
    }
    Columns matches = new Columns(source.getSchema(), 0);
    IntPredicate isInRange = range.createRowFilter(source, keys.getSchema().getFieldCount());
    IntList matchRows = new IntArrayList();
    for (int row = filter.findMatch(source, 0); row >= 0; row = filter.findMatch(source, row + 1)) {
      if (isInRange.test(row)) {
        matches.appendRow(source, row);
        matchRows.add(row);
      }
    }
    int newCount = addKeys(matches);
    for (int index = 0; index < newCount; index++) {
      newRows[index] = matchRows.getInt(newRows[index]);
    }
    return newCount;
  }

  private int addKeys(Columns source) {
    if (newRows.length < source.getRowCount()) {
      newRows = new int[source.getRowCount()];
    }
    return seenKeys.addKeys(source, newRows);
  }
}
