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
  private static final int PARTITIONS_PER_STEP = 4;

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
                  SqlFields.joinFields(checksums.schema().getFieldCount(), index -> "f" + index),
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

  private final SinkSpec spec;
  private final ConnectionPool pool;
  private final TableScan totals;
  private final TableScan rejects;
  private long nextStepNanos = System.nanoTime();
  private int partitionIndex;
  private long historyBatch;
  private long auditBatch;
  private long nextTableCheckNanos = System.nanoTime();

  Scrubber(SinkSpec spec, RejectColumns rejectColumns, ConnectionPool pool) {
    this.spec = spec;
    this.pool = pool;
    totals =
        new TableScan(
            ChunkChecksums.forTotals(spec.schemas()),
            "partition, precedence",
            "partition % " + spec.shardCount() + " = " + spec.shardIndex());
    rejects =
        new TableScan(
            ChunkChecksums.forRejects(rejectColumns),
            "batch, partition",
            "shard = " + spec.shardIndex());
  }

  void runStepIfDue() throws IOException {
    long startNanos = System.nanoTime();
    if (startNanos - nextStepNanos >= 0) {
      pool.runRead(
          session -> {
            verifyNextPartitions(session);
            verifyNextBatch(session);
            verifyNextRuns(session);
            return totals.verifyNextChunks(session) + rejects.verifyNextChunks(session);
          });
      nextStepNanos = computeNextNanos(startNanos);
    }
    startNanos = System.nanoTime();
    if (startNanos - nextTableCheckNanos >= 0) {
      pool.runBulkWrite(
          session ->
              session.findLong(
                  "SELECT 1 WHERE verify_rejects(%1$s) AND verify_history_log(%1$s) AND verify_audit_log(%1$s)"
                      .formatted(spec.shardIndex())));
      nextTableCheckNanos = computeNextNanos(startNanos);
    }
  }

  private static long computeNextNanos(long startNanos) {
    return startNanos + TIME_DIVISOR * (System.nanoTime() - startNanos);
  }

  private void verifyNextPartitions(Session session) throws SQLException {
    List<Integer> partitions = spec.listPartitions();
    int endIndex = Math.min(partitions.size(), partitionIndex + PARTITIONS_PER_STEP);
    for (int partition : partitions.subList(partitionIndex, endIndex)) {
      TotalChunks.verifyPartition(session, partition);
    }
    partitionIndex = endIndex % partitions.size();
  }

  private void verifyNextRuns(Session session) throws SQLException {
    auditBatch =
        session
            .findLong(
                "SELECT max(batch) FILTER (WHERE "
                    + AuditLog.RUN_CHECK
                    + ") FROM (SELECT * FROM audit_log WHERE shard = ? AND batch > ? ORDER BY batch LIMIT ?) page",
                spec.shardIndex(),
                auditBatch,
                CHUNKS_PER_STEP)
            .orElseThrow();
  }

  private void verifyNextBatch(Session session) throws SQLException {
    historyBatch =
        session
            .findLong(
                "SELECT min(batch) FROM history_log WHERE shard = ? AND batch > ?",
                spec.shardIndex(),
                historyBatch)
            .orElseThrow();
    if (historyBatch > 0) {
      ShardReader.verifyBatch(session, spec, historyBatch);
    }
  }
}
