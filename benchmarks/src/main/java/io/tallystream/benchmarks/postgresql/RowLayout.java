package io.tallystream.benchmarks.postgresql;

import static io.tallystream.benchmarks.postgresql.Connections.executeSql;

import io.tallystream.api.data.Columns;
import io.tallystream.postgresql.CopyBuffer;
import io.tallystream.postgresql.Database;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The layouts with one table row per key. Each connection has its own tables. */
final class RowLayout implements Layout {
  private static final String COLUMNS =
      "(key bigint, uplink bigint, downlink bigint, records bigint)";

  private final Connections connections;
  private final boolean upserts;
  private long snapshotBatch;
  private long lastBatch;

  /**
   * @param upserts whether a batch is upserted into one indexed table, or stays in an indexed table
   *     of its own until it is merged
   */
  RowLayout(Database database, boolean upserts) throws Exception {
    this.upserts = upserts;
    connections = new Connections(database);
    executeSql(connections.getFirst(), "CREATE SCHEMA " + database.url().getSchemaName());
    connections.runOnEach(
        (connection, index) -> {
          executeSql(connection, "SET enable_seqscan = on; SET work_mem = '1GB'");
          executeSql(
              connection, "CREATE TABLE t%d_0 %s WITH (fillfactor = 70)".formatted(index, COLUMNS));
          executeSql(connection, "CREATE UNIQUE INDEX ON t%d_0 (key)".formatted(index));
        });
  }

  @Override
  public void writeBatch(long batch, List<Columns> rowsByPartition) throws Exception {
    lastBatch = batch;
    connections.runOnEach(
        (connection, index) -> {
          CopyBuffer buffer = new CopyBuffer(1 << 20);
          for (int partition = index;
              partition < rowsByPartition.size();
              partition += Connections.COUNT) {
            Columns rows = rowsByPartition.get(partition);
            for (int row = 0; row < rows.getRowCount(); row++) {
              buffer.startRow(4);
              for (int field = 0; field < 4; field++) {
                buffer.addLong(rows.getLong(field, row));
              }
            }
          }
          String table = "t%d_%d".formatted(index, batch);
          executeSql(connection, "CREATE TABLE " + table + COLUMNS);
          Connections.copyRows(connection, table, buffer);
          if (upserts) {
            executeSql(
                connection,
                """
                INSERT INTO t%d_0 SELECT * FROM %s ORDER BY key ON CONFLICT (key) DO UPDATE
                SET uplink = excluded.uplink, downlink = excluded.downlink, records = excluded.records
                """
                    .formatted(index, table));
            executeSql(connection, "DROP TABLE " + table);
          } else {
            executeSql(connection, "CREATE INDEX ON " + table + " (key)");
          }
        });
  }

  @Override
  public void mergeBatches(long batch) throws Exception {
    if (upserts) {
      return;
    }
    connections.runOnEach(
        (connection, index) -> {
          executeSql(
              connection,
              "CREATE TABLE merged%d AS SELECT DISTINCT ON (key) key, uplink, downlink, records FROM (%s) versions ORDER BY key, batch DESC"
                  .formatted(index, formatUnion(index)));
          executeSql(connection, "CREATE INDEX ON merged%d (key)".formatted(index));
          for (long dropped = snapshotBatch; dropped <= batch; dropped++) {
            executeSql(connection, "DROP TABLE t%d_%d".formatted(index, dropped));
          }
          executeSql(
              connection, "ALTER TABLE merged%1$d RENAME TO t%1$d_%2$d".formatted(index, batch));
        });
    snapshotBatch = batch;
  }

  @Override
  public String formatLookup(long encodedSubscriberId) {
    String versions =
        IntStream.range(0, Connections.COUNT)
            .mapToObj(
                index ->
                    upserts ? "SELECT *, 0 AS batch FROM t" + index + "_0" : formatUnion(index))
            .collect(Collectors.joining(" UNION ALL "));
    return "SELECT records FROM (%s) versions WHERE key = %d ORDER BY batch DESC LIMIT 1"
        .formatted(versions, encodedSubscriberId);
  }

  @Override
  public void close() throws IOException {
    connections.close();
  }

  private String formatUnion(int connectionIndex) {
    return LongStream.rangeClosed(snapshotBatch, lastBatch)
        .mapToObj(
            batch -> "SELECT *, %2$d AS batch FROM t%1$d_%2$d".formatted(connectionIndex, batch))
        .collect(Collectors.joining(" UNION ALL "));
  }
}
