package io.tallystream.postgresql;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.Sink;
import io.tallystream.ledger.store.RowMerger;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Reads and writes the table {@code total_chunks}, whose precedences schema.sql explains. */
final class TotalChunks {
  /**
   * Selects the chunks that make up a partition as of a batch: partition, batch, snapshot batch.
   */
  private static final String VERSION_CONDITION =
      "partition = ? AND precedence <= 2 * ? + 1 AND precedence NOT BETWEEN 1 AND 2 * ? + 1";

  private final JobSchemas schemas;
  private final Schema schema;
  private final String selectClause;

  TotalChunks(JobSchemas schemas) {
    this.schemas = schemas;
    schema = schemas.outputSchema();
    selectClause = "SELECT " + ArrayCodec.formatSelectList(schema) + " FROM total_chunks WHERE ";
  }

  static long getPrecedence(long batch, Sink.Output output) {
    return 2 * batch + (output == Sink.Output.FINAL_ROWS ? 1 : 0);
  }

  /** Returns a buffer that has room for {@code rowCount} rows without strings. */
  CopyBuffer createBuffer(int rowCount, int chunkCount) {
    return new CopyBuffer(
        schema.getFieldCount() * (rowCount * ArrayCodec.ELEMENT_BYTES + chunkCount * 64));
  }

  /** Adds nothing for an empty chunk. */
  static void addChunk(CopyBuffer buffer, int partition, long precedence, Columns rows) {
    int fieldCount = rows.getSchema().getFieldCount();
    if (rows.getRowCount() > 0) {
      buffer
          .startRow(3 + fieldCount)
          .addInt(partition)
          .addLong(precedence)
          .addInt(rows.getRowCount())
          .addArrays(rows, fieldCount);
    }
  }

  /** Adds chunks to a partition's snapshot, each older than all before it. */
  void extendSnapshot(Session session, int partition, List<PackedRows> chunks) throws SQLException {
    long precedence =
        session
            .findLong(
                "SELECT least(min(precedence) - 1, 0) FROM total_chunks WHERE partition = ?",
                partition)
            .orElseThrow();
    CopyBuffer buffer =
        createBuffer(chunks.stream().mapToInt(PackedRows::rowCount).sum(), chunks.size());
    Columns rows = new Columns(schema, 0);
    for (PackedRows chunk : chunks) {
      chunk.decodeInto(rows);
      addChunk(buffer, partition, precedence--, rows);
    }
    session.copyRows("total_chunks", buffer);
  }

  PackedRows readChunk(Session session, int partition, long precedence) throws SQLException {
    return ArrayCodec.queryChunk(
        session,
        schema,
        "total_chunks WHERE partition = ? AND precedence = ?",
        partition,
        precedence);
  }

  /** Returns the latest row of each key that passes {@code filter}, as of {@code batch}. */
  List<PackedRows> mergeVersion(
      Session session, int partition, long snapshotBatch, long batch, KeyFilter filter)
      throws SQLException {
    StringBuilder sql = new StringBuilder(selectClause).append(VERSION_CONDITION);
    List<Object> parameters = new ArrayList<>(List.of(partition, batch, snapshotBatch));
    // The server skips the chunks that lack a value, and the merger selects the rows.
    for (int fieldIndex : filter.fieldIndexes()) {
      sql.append(" AND ? = ANY (f").append(fieldIndex).append(')');
      parameters.add(
          schema.getField(fieldIndex).type() == FieldType.STRING
              ? filter.values().getUtf8(fieldIndex, 0).toByteArray()
              : filter.values().getLong(fieldIndex, 0));
    }
    RowMerger merger = new RowMerger(schemas, 0);
    Columns rows = new Columns(schema, 0);
    session.streamRows(
        row -> merger.addOlderRows(ArrayCodec.readRows(row, rows), filter),
        sql + " ORDER BY precedence DESC",
        parameters.toArray());
    return merger.encodeChunks();
  }
}
