package io.tallystream.postgresql;

import io.tallystream.api.sink.SinkSpec;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;

/**
 * Verifies a shard's chunks in rotation, so that damage that only SQL readers meet is repaired too.
 * Used by one thread.
 */
final class Scrubber {
  private static final int CHUNKS_PER_STEP = 16;

  /** Scrubbing gets 1 part in this many of the time. */
  private static final int TIME_DIVISOR = 100;

  /** A walk through one table in the order of its primary key. */
  private static final class TableScan {
    private static final long[] START = {Long.MIN_VALUE, Long.MIN_VALUE};

    private final String sql;
    private long[] lastKey = START;

    TableScan(ChunkChecksums checksums, String keyColumns, String shardCondition) {
      sql =
          "SELECT %1$s, num_nonnulls(%2$s) FROM %3$s c WHERE %4$s AND (%1$s) > (?, ?) ORDER BY %1$s LIMIT %5$s"
              .formatted(
                  keyColumns,
                  SqlFields.joinFields(checksums.fieldCount(), index -> "f" + index),
                  checksums.formatCheckedTable(),
                  shardCondition,
                  CHUNKS_PER_STEP);
    }

    int verifyNextChunks(Session session) throws SQLException {
      List<long[]> keys =
          session.queryRows(
              row -> new long[] {row.getLong(1), row.getLong(2)}, sql, lastKey[0], lastKey[1]);
      lastKey = keys.size() < CHUNKS_PER_STEP ? START : keys.get(keys.size() - 1);
      return keys.size();
    }
  }

  private final ConnectionPool pool;
  private final TableScan totals;
  private final TableScan rejects;
  private long nextStepNanos = System.nanoTime();

  Scrubber(SinkSpec spec, ConnectionPool pool) {
    this.pool = pool;
    totals =
        new TableScan(
            ChunkChecksums.forTotals(spec.schemas()),
            "partition, precedence",
            "partition % " + spec.shardCount() + " = " + spec.shardIndex());
    rejects =
        new TableScan(
            ChunkChecksums.forRejects(spec.schemas()),
            "batch, partition",
            "shard = " + spec.shardIndex());
  }

  void runStepIfDue() throws IOException {
    long startNanos = System.nanoTime();
    if (startNanos - nextStepNanos >= 0) {
      pool.runRead(session -> totals.verifyNextChunks(session) + rejects.verifyNextChunks(session));
      nextStepNanos = startNanos + TIME_DIVISOR * (System.nanoTime() - startNanos);
    }
  }
}
