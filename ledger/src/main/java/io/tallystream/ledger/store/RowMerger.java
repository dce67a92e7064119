package io.tallystream.ledger.store;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the first row of each key. Rows are offered newest first, so a superseded row costs one
 * probe, and the others are encoded in chunks as they arrive.
 */
public final class RowMerger {
  private static final int CHUNK_ROW_COUNT = 4096;

  private final KeySet seenKeys;
  private final Columns chunk;
  private final List<PackedRows> chunks = new ArrayList<>();
  private int[] newRows = new int[0];

  public RowMerger(JobSchemas schemas, int expectedRowCount) {
    seenKeys = KeySet.createSet(schemas, expectedRowCount);
    chunk = new Columns(schemas.outputSchema(), 0);
  }

  /** Returns the rows of both arguments, where {@code newer} wins if both have a key. */
  public static List<PackedRows> overlayRows(
      JobSchemas schemas, PackedRows older, PackedRows newer) {
    if (older.rowCount() == 0 || newer.rowCount() == 0) {
      return List.of(older, newer);
    }
    RowMerger merger = new RowMerger(schemas, older.rowCount());
    Columns decoded = new Columns(schemas.outputSchema(), 0);
    for (PackedRows rows : List.of(newer, older)) {
      rows.decodeInto(decoded);
      merger.addAllRows(decoded);
    }
    return merger.encodeChunks();
  }

  public boolean isEmpty() {
    return chunks.isEmpty() && chunk.getRowCount() == 0;
  }

  public void addOlderRows(Columns source, KeyFilter filter) {
    if (filter.fieldIndexes().isEmpty()) {
      addAllRows(source);
      return;
    }
    Columns matches = new Columns(source.getSchema(), 0);
    for (int row = filter.findMatch(source, 0); row >= 0; row = filter.findMatch(source, row + 1)) {
      matches.appendRow(source, row);
    }
    addAllRows(matches);
  }

  public List<PackedRows> encodeChunks() {
    if (chunk.getRowCount() > 0) {
      chunks.add(PackedRows.encodeRows(chunk));
      chunk.clear();
    }
    return chunks;
  }

  private void addAllRows(Columns source) {
    if (newRows.length < source.getRowCount()) {
      newRows = new int[source.getRowCount()];
    }
    int newCount = seenKeys.addKeys(source, newRows);
    for (int start = 0; start < newCount; ) {
      int count = Math.min(newCount - start, CHUNK_ROW_COUNT - chunk.getRowCount());
      copyNewRows(source, start, count);
      start += count;
      if (chunk.getRowCount() == CHUNK_ROW_COUNT) {
        encodeChunks();
      }
    }
  }

  private void copyNewRows(Columns source, int start, int count) {
    int firstRow = chunk.addRows(count);
    for (int fieldIndex = 0; fieldIndex < chunk.getSchema().getFieldCount(); fieldIndex++) {
      if (chunk.getSchema().getField(fieldIndex).type() == FieldType.STRING) {
        for (int index = 0; index < count; index++) {
          chunk.copyCell(fieldIndex, firstRow + index, source, fieldIndex, newRows[start + index]);
        }
      } else {
        long[] sourceColumn = source.getColumn(fieldIndex);
        long[] targetColumn = chunk.getColumn(fieldIndex);
        for (int index = 0; index < count; index++) {
          targetColumn[firstRow + index] = sourceColumn[newRows[start + index]];
        }
      }
    }
  }
}
