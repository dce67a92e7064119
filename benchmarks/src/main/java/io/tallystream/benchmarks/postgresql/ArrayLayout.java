package io.tallystream.benchmarks.postgresql;

import static io.tallystream.benchmarks.postgresql.Connections.executeSql;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.sink.Commit;
import io.tallystream.api.sink.CommitSummary;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.api.sink.Retention;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkManifest;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.WriteToken;
import io.tallystream.postgresql.Database;
import io.tallystream.postgresql.PostgresOptions;
import io.tallystream.postgresql.PostgresSink;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.Metrics;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The product's layout, with a choice of compression and of where the merge runs. */
final class ArrayLayout implements Layout {
  private static final WriteToken TOKEN = new WriteToken(0, 0);
  private static final String SQL_MERGE =
      """
      BEGIN;
      CREATE TEMPORARY TABLE merged ON COMMIT DROP AS
      SELECT %1$d AS partition, -(position / 8192) AS precedence, count(*), array_agg(f0) a, array_agg(f1) b, array_agg(f2) c, array_agg(f3) d
      FROM (SELECT *, row_number() OVER () AS position FROM (
        SELECT DISTINCT ON (f0) * FROM (
          SELECT precedence, unnest(f0) f0, unnest(f1) f1, unnest(f2) f2, unnest(f3) f3 FROM total_chunks WHERE partition = %1$d
        ) versions ORDER BY f0, precedence DESC) latest) numbered
      GROUP BY position / 8192;
      DELETE FROM total_chunks WHERE partition = %1$d;
      INSERT INTO total_chunks SELECT * FROM merged;
      UPDATE partitions SET snapshot_batch = %2$d WHERE partition = %1$d;
      COMMIT
      """;

  private final SinkSpec spec;
  private final Sink sink;
  private final Connections connections;
  private final boolean mergesInSql;

  /**
   * @param compression {@code none}, {@code lz4} or {@code pglz}
   */
  ArrayLayout(Database database, SinkSpec spec, String compression, boolean mergesInSql)
      throws Exception {
    this.spec = spec;
    this.mergesInSql = mergesInSql;
    // No cluster renews the lease during the benchmark.
    PostgresOptions.Lease lease = new PostgresOptions.Lease(TimeUnit.DAYS.toMillis(1), 0);
    PostgresOptions options =
        new PostgresOptions(Connections.COUNT, Connections.COUNT, 1, 1, 0, lease);
    sink =
        PostgresSink.createFactory(database, options, new Metrics(), () -> FeatureLevel.BUILD_LEVEL)
            .openSink(spec);
    connections = new Connections(database);
    for (int field = 0; field < 4; field++) {
      String alteration = "ALTER TABLE total_chunks ALTER f" + field;
      executeSql(
          connections.getFirst(),
          alteration + " SET STORAGE " + (compression.equals("none") ? "EXTERNAL" : "EXTENDED"));
      executeSql(
          connections.getFirst(),
          alteration + " SET COMPRESSION " + (compression.equals("pglz") ? "pglz" : "lz4"));
    }
  }

  @Override
  public void writeBatch(long batch, List<Columns> rowsByPartition) throws IOException {
    List<Commit> commits = new ArrayList<>();
    for (Columns rows : rowsByPartition) {
      CommitSummary summary =
          new CommitSummary(new PartitionHead(commits.size(), batch, 0), ByteSlice.EMPTY);
      commits.add(
          new Commit(summary, PackedRows.encodeRows(rows), PackedRows.EMPTY, PackedRows.EMPTY));
    }
    sink.commitPartitions(TOKEN, commits);
    sink.publishBatch(
        TOKEN, batch, 0, new SinkManifest(ByteSlice.EMPTY, 0, PackedRows.EMPTY, 0, 0, 0, 0));
  }

  @Override
  public void mergeBatches(long batch) throws Exception {
    if (mergesInSql) {
      connections.runOnEach(
          (connection, index) -> {
            executeSql(connection, "SET work_mem = '256MB'");
            for (int partition = index;
                partition < spec.partitionCount();
                partition += Connections.COUNT) {
              for (String sql : SQL_MERGE.formatted(partition, batch).split(";", -1)) {
                executeSql(connection, sql);
              }
            }
          });
    } else {
      boolean moreDue = true;
      while (moreDue) {
        moreDue = sink.compactStorage(new Retention(batch, batch, batch, 0));
      }
    }
    executeSql(connections.getFirst(), "VACUUM total_chunks");
  }

  @Override
  public String formatLookup(long encodedSubscriberId) {
    return "SELECT record_count FROM find_totals('%s')"
        .formatted(Digits.decodeDigits(encodedSubscriberId));
  }

  @Override
  public void close() throws IOException {
    sink.close();
    connections.close();
  }
}
