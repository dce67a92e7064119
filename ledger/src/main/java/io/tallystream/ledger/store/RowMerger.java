package io.tallystream.ledger.store;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.protocol.table.KeyedTable;
import java.util.ArrayList;
import java.util.List;

/** Keeps the first row of each key. Rows are offered newest first. */
public final class RowMerger {
  private static final int CHUNK_ROW_COUNT = 8192;

  private final KeyedTable table;
  private int[] rowIndexes = new int[0];

  public RowMerger(JobSchemas schemas, int expectedRowCount) {
    table = new KeyedTable(schemas.outputSchema(), schemas.keyFieldCount());
    table.reserveRows(expectedRowCount);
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

  public int getRowCount() {
    return table.getRowCount();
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
    List<PackedRows> chunks = new ArrayList<>();
    Columns chunk = new Columns(table.getSchema(), 0);
    for (int firstRow = 0; firstRow < getRowCount(); firstRow += CHUNK_ROW_COUNT) {
      chunk.clear();
      table
          .getRows()
          .exportRows(firstRow, Math.min(CHUNK_ROW_COUNT, getRowCount() - firstRow), chunk);
      chunks.add(PackedRows.encodeRows(chunk));
    }
    return chunks;
  }

  private void addAllRows(Columns source) {
    if (rowIndexes.length < source.getRowCount()) {
      rowIndexes = new int[source.getRowCount()];
    }
    int nextNewRow = getRowCount();
    int fieldCount = table.getSchema().getFieldCount();
    table.findOrAddRows(source, rowIndexes);
    for (int sourceRow = 0; sourceRow < source.getRowCount(); sourceRow++) {
      if (rowIndexes[sourceRow] == nextNewRow) {
        table
            .getRows()
            .copyFields(nextNewRow++, source, sourceRow, table.getKeyFieldCount(), fieldCount);
      }
    }
  }
}
