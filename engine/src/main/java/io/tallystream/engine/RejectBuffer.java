package io.tallystream.engine;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.engine.operator.PlanRules;
import io.tallystream.engine.operator.RowDigest;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.EncodedRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Collects rejects in packed pieces. Decoded, those of a range can take ten times the size of its
 * blocks, so only one column at a time is.
 */
final class RejectBuffer {
  private static final int MAX_PENDING_ROWS = 4096;

  private record Piece(int rowCount, ByteSlice columns) {}

  private final Schema schema;
  private final List<Piece> pieces = new ArrayList<>();
  private final Columns pendingRows;
  private final Map<String, Long> pendingCellsByReason = new HashMap<>();
  private long digest;

  RejectBuffer(Schema schema) {
    this.schema = schema;
    pendingRows = new Columns(schema, 0);
  }

  /** Adds a record of {@code records}, which is the unmodified chunk of {@code reader}. */
  void addRecord(RangeReader reader, Columns records, int chunkIndex, String reason) {
    int rowIndex = reader.appendRecord(records, chunkIndex, pendingRows);
    setReason(pendingRows, rowIndex, reason, pendingCellsByReason);
    if (pendingRows.getRowCount() == MAX_PENDING_ROWS) {
      packPendingRows();
    }
  }

  /** Adds the records that {@link RecordExtractor} has encoded, each with its reason. */
  void addRecords(ByteSlice records, List<String> reasons) {
    Columns column = createColumn(schema.getFieldCount() - 1, reasons.size());
    Map<String, Long> cellsByReason = new HashMap<>();
    reasons.forEach(reason -> setReason(column, column.addRows(1), reason, cellsByReason));
    ByteWriter output = new ByteWriter(records.length());
    output.writeBytes(records);
    column.writeRowsWithRepetitions(output);
    packPendingRows();
    pieces.add(new Piece(reasons.size(), output.asSlice()));
  }

  void addRows(EncodedRows rows) {
    packPendingRows();
    pieces.add(new Piece(rows.getRowCount(), ByteStrings.toSlice(rows.getColumns())));
  }

  /** Returns all rejects, in the layout of a range's summary under {@code rules}. */
  EncodedRows encodeRows(PlanRules rules) {
    packPendingRows();
    int rowCount = pieces.stream().mapToInt(Piece::rowCount).reduce(0, Math::addExact);
    List<ByteReader> readers =
        pieces.stream().map(piece -> new ByteReader(piece.columns())).toList();
    ByteWriter output = new ByteWriter(0);
    for (int field = 0; field < schema.getFieldCount(); field++) {
      Columns column = createColumn(field, rowCount);
      for (int index = 0; index < pieces.size(); index++) {
        column.readRows(readers.get(index), pieces.get(index).rowCount());
      }
      if (rules == PlanRules.VERSION_1 || field < schema.getFieldCount() - 1) {
        column.writeRows(0, rowCount, /* compact= */ rules != PlanRules.VERSION_1, output);
      } else if (rules == PlanRules.VERSION_2) {
        column.writeRowsWithAdjacentRepetitions(output);
      } else {
        column.writeRowsWithRepetitions(output);
      }
    }
    return EncodedRows.newBuilder()
        .setRowCount(rowCount)
        .setColumns(ByteStrings.wrapSlice(output.asSlice()))
        .build();
  }

  /** Returns the digest of the rejects that {@link #addRecord} has added. */
  long computeDigest() {
    packPendingRows();
    return digest;
  }

  private void packPendingRows() {
    if (pendingRows.getRowCount() > 0) {
      digest += RowDigest.computeDigest(pendingRows);
      ByteWriter output = new ByteWriter(0);
      pendingRows.writeRowsWithRepetitions(output);
      pieces.add(new Piece(pendingRows.getRowCount(), output.asSlice()));
      pendingRows.clear();
      pendingCellsByReason.clear();
    }
  }

  private Columns createColumn(int fieldIndex, int capacity) {
    return new Columns(Schema.of(schema.getField(fieldIndex)), capacity);
  }

  /** Sets the last field of a row, and stores the text of each reason once. */
  private static void setReason(
      Columns rows, int rowIndex, String reason, Map<String, Long> cellsByReason) {
    int reasonField = rows.getSchema().getFieldCount() - 1;
    Long cell = cellsByReason.get(reason);
    if (cell == null) {
      rows.setString(reasonField, rowIndex, reason);
      cellsByReason.put(reason, rows.getLong(reasonField, rowIndex));
    } else {
      rows.setLong(reasonField, rowIndex, cell);
    }
  }
}
