package io.tallystream.postgresql;

import io.tallystream.api.sink.Retention;
import io.tallystream.api.sink.SinkSpec;
import java.sql.SQLException;

/** Deletes a shard's oldest batches and the chunks that neither a batch nor the totals need. */
final class HistoryTrimmer {
  // These bound one transaction.
  private static final int MAX_DELETED_BATCHES = 64;
  private static final int MAX_DELETED_CHUNKS = 2048;

  /** The first batch of a log; in an empty log, the next batch. */
  private static final String FIRST_BATCH =
      "(SELECT coalesce((SELECT min(batch) FROM %s WHERE shard = s.shard), published_batch + 1) FROM shards s WHERE shard = ?)";

  private static final String FIRST_HISTORY_BATCH = FIRST_BATCH.replace("%s", "history_log");
  private static final String FIRST_AUDIT_BATCH = FIRST_BATCH.replace("%s", "audit_log");

  /** Keeps the digest of a shard's audit_log unchanged; see format-3.sql. */
  private static final String MOVE_AUDIT_DIGEST =
      """
      , moved AS (
        UPDATE audit_log SET expired_digest = expired_digest # (SELECT bit_xor(%s) FROM deleted)
        WHERE (shard, batch) = (
          SELECT shard, batch FROM audit_log
          WHERE shard = (SELECT max(shard) FROM deleted) AND batch > (SELECT max(batch) FROM deleted) ORDER BY batch LIMIT 1))
      """
          .formatted(AuditLog.ROW_DIGEST);

  /**
   * @param deletedRowCount the rows in the deleted chunks of totals
   */
  record Result(long deletedRowCount, boolean moreDue) {}

  private final int shard;
  private final long auditBytes;

  HistoryTrimmer(SinkSpec spec, PostgresOptions options) {
    shard = spec.shardIndex();
    auditBytes = options.auditBytes();
  }

  /**
   * Every statement derives its bounds from its own snapshot, so it is safe beside any write, a
   * reseed included.
   */
  Result trimHistory(Session session, Retention retention) throws SQLException {
    long lastExpendableBatch = Math.min(retention.archivedBatch(), retention.floorBatch() - 1);
    long batchCount =
        trimLog(session, "history_log", "", retention.historyBytes(), lastExpendableBatch)
            + trimLog(session, "audit_log", MOVE_AUDIT_DIGEST, auditBytes, lastExpendableBatch);
    // The commits of the published batch hold the partitions' heads.
    session.executeUpdate(
        "DELETE FROM commits WHERE shard = ? AND batch < least((SELECT published_batch FROM shards WHERE shard = ?), "
            + FIRST_HISTORY_BATCH
            + ")",
        shard,
        shard,
        shard);
    return session
        .queryRows(
            row ->
                new Result(
                    row.getLong(1),
                    row.getLong(2) == MAX_DELETED_CHUNKS || batchCount >= MAX_DELETED_BATCHES),
            """
            WITH deleted AS (
              DELETE FROM total_chunks WHERE ctid = ANY (ARRAY(
                SELECT expired.ctid FROM partitions p, LATERAL (
                  SELECT ctid FROM total_chunks
                  WHERE partition = p.partition AND precedence BETWEEN 1 AND 2 * least(snapshot_batch, %s - 1) + 1
                  OFFSET 0) expired
                WHERE shard = ? LIMIT ?))
              RETURNING row_count)
            SELECT sum(row_count), count(*) FROM deleted
            """
                .replace("%s", FIRST_HISTORY_BATCH),
            shard,
            shard,
            MAX_DELETED_CHUNKS)
        .get(0);
  }

  /**
   * Deletes rejects that both logs have expired, and that were last kept before {@code
   * firstKeptBatch}. Returns the digest of the deleted chunks.
   */
  static long deleteRejects(Session session, int shard, long firstKeptBatch) throws SQLException {
    return session
        .findLong(
            "WITH deleted AS (DELETE FROM reject_chunks WHERE ctid = ANY (ARRAY(SELECT ctid FROM reject_chunks WHERE shard = ? AND coalesce(kept_batch, batch) < least(?, "
                + FIRST_HISTORY_BATCH
                + ", "
                + FIRST_AUDIT_BATCH
                + ") LIMIT ?)) RETURNING checksums) SELECT bit_xor(hash_chunk(checksums)) FROM deleted",
            shard,
            firstKeptBatch,
            shard,
            shard,
            MAX_DELETED_CHUNKS)
        .orElseThrow();
  }

  /**
   * Deletes the oldest batches while the log exceeds {@code maxBytes}, but never the newest.
   *
   * @param furtherQueries continues the statement's WITH list, and may read {@code deleted}
   */
  private long trimLog(
      Session session, String table, String furtherQueries, long maxBytes, long lastExpendableBatch)
      throws SQLException {
    return session
        .findLong(
            """
        WITH newest AS (SELECT batch, end_offset FROM %s WHERE shard = ? ORDER BY batch DESC LIMIT 1),
          oldest AS (SELECT batch, end_offset - byte_count AS start_offset FROM %s WHERE shard = ? ORDER BY batch LIMIT ?),
        deleted AS (DELETE FROM %s WHERE shard = ? AND batch <= (
          SELECT max(oldest.batch) FROM oldest, newest
          WHERE oldest.batch < newest.batch AND oldest.batch <= ? AND newest.end_offset - start_offset > ?) RETURNING *)
        """
                    .replace("%s", table)
                + furtherQueries
                + "SELECT count(*) FROM deleted",
            shard,
            shard,
            MAX_DELETED_BATCHES,
            shard,
            lastExpendableBatch,
            maxBytes)
        .orElseThrow();
  }
}
