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

/** Reads and writes the table {@code total_chunks}, whose precedences format-1.sql explains. */
final class TotalChunks {
  /**
   * The chunks that make up a partition as of a batch. The parameters are the partition, the batch
   * and the snapshot's batch.
   */
  private static final String VERSION_CONDITION =
      "partition = ? AND precedence <= 2 * ? + 1 AND precedence NOT BETWEEN 1 AND 2 * ? + 1";

  private final JobSchemas schemas;
  private final Schema schema;
  private final String checkedTable;

  TotalChunks(JobSchemas schemas) {
    this.schemas = schemas;
    schema = schemas.outputSchema();
    checkedTable = ChunkChecksums.forTotals(schemas).formatCheckedTable() + " chunks";
  }

  static long getPrecedence(long batch, Sink.Output output) {
    return 2 * batch + (output == Sink.Output.FINAL_ROWS ? 1 : 0);
  }

  /** Returns a buffer with room for {@code rowCount} rows without strings, unless they fill it. */
  CopyBuffer createBuffer(long rowCount, long chunkCount) {
    long byteCount =
        schema.getFieldCount() * (rowCount * ArrayCodec.ELEMENT_BYTES + chunkCount * 64);
    return new CopyBuffer((int) Math.min(byteCount, CopyBuffer.FULL_BYTES));
  }

  /** Fails with SQLSTATE XX001 if a chunk of the partition's published totals is missing. */
  static void verifyPartition(Session session, int partition) throws SQLException {
    session.findLong("SELECT 1 WHERE verify_partition(?)", partition);
  }

  /** XORs the snapshot's digest into {@code base_digest}, which adds it or removes it. */
  private static void toggleSnapshotDigest(Session session, int partition) throws SQLException {
    session.executeUpdate(
        "UPDATE partitions SET base_digest = base_digest # digest_snapshot(partition) WHERE partition = ?",
        partition);
  }

  /** Adds nothing for an empty chunk. */
  static void addChunk(CopyBuffer buffer, int partition, long precedence, Columns rows) {
    int fieldCount = rows.getSchema().getFieldCount();
    if (rows.getRowCount() > 0) {
      buffer
          .startRow(4 + fieldCount)
          .addInt(partition)
          .addLong(precedence)
          .addInt(rows.getRowCount())
          .addArrays(rows, fieldCount)
          .addNull();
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
    toggleSnapshotDigest(session, partition);
    for (PackedRows chunk : chunks) {
      chunk.decodeInto(rows);
      addChunk(buffer, partition, precedence--, rows);
      session.copyRowsIfFull("total_chunks", buffer);
    }
    session.copyRows("total_chunks", buffer);
    toggleSnapshotDigest(session, partition);
  }

  /** Stores the totals as of {@code batch}, and returns the row count of the replaced snapshot. */
  long replaceSnapshot(Session session, int partition, long batch, List<PackedRows> chunks)
      throws SQLException {
    session.executeUpdate(
        """
        UPDATE partitions SET snapshot_batch = ?,
          base_digest = base_digest # digest_snapshot(partition) # digest_deltas(partition, snapshot_batch + 1, ?)
        WHERE partition = ?
        """,
        batch,
        batch,
        partition);
    long replacedRowCount =
        session
            .findLong(
                """
                WITH deleted AS (DELETE FROM total_chunks WHERE partition = ? AND precedence <= 0 RETURNING row_count)
                SELECT sum(row_count) FROM deleted
                """,
                partition)
            .orElseThrow();
    extendSnapshot(session, partition, chunks);
    return replacedRowCount;
  }

  PackedRows readChunk(Session session, int partition, long precedence) throws SQLException {
    return ArrayCodec.queryChunk(
        session,
        schema,
        checkedTable + " WHERE partition = ? AND precedence = ?",
        partition,
        precedence);
  }

  /** Returns the latest row of each key that passes {@code filter}, as of {@code batch}. */
  List<PackedRows> mergeVersion(
      Session session, int partition, long snapshotBatch, long batch, KeyFilter filter)
      throws SQLException {
    List<Object> parameters = new ArrayList<>(List.of(partition, batch, snapshotBatch));
    String sql;
    if (filter.fieldIndexes().isEmpty()) {
      sql =
          "SELECT %s FROM %s WHERE %s ORDER BY precedence DESC"
              .formatted(ArrayCodec.formatSelectList(schema, ""), checkedTable, VERSION_CONDITION);
    } else {
      int fieldIndex = filter.fieldIndexes().get(0);
      sql = formatFilteredQuery(fieldIndex);
      parameters.add(
          0,
          schema.getField(fieldIndex).type() == FieldType.STRING
              ? filter.values().getUtf8(fieldIndex, 0).toByteArray()
              : filter.values().getLong(fieldIndex, 0));
    }
    RowMerger merger = new RowMerger(schemas, 0);
    Columns rows = new Columns(schema, 0);
    session.streamRows(
        row -> merger.addOlderRows(ArrayCodec.readRows(row, rows), filter),
        sql,
        parameters.toArray());
    verifyPartition(session, partition);
    return merger.encodeChunks();
  }

  /**
   * Returns a query for the slice of each chunk from the first to the last row that has a value in
   * field {@code fieldIndex}. The value is the first parameter.
   */
  private String formatFilteredQuery(int fieldIndex) {
    // OFFSET 0 has each array searched once. A whole key needs only its newest chunk.
    return "SELECT %s FROM %s, LATERAL (SELECT array_positions(f%s, ?) AS indexes OFFSET 0) matches WHERE %s AND cardinality(indexes) > 0 ORDER BY precedence DESC%s"
        .formatted(
            ArrayCodec.formatSelectList(schema, "[indexes[1]:indexes[cardinality(indexes)]]"),
            checkedTable,
            fieldIndex,
            VERSION_CONDITION,
            schemas.keyFieldCount() == 1 ? " LIMIT 1" : "");
  }
}
