package io.tallystream.postgresql;

import io.tallystream.api.data.Columns;
import io.tallystream.api.sink.Commit;
import io.tallystream.api.sink.CommitSummary;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkManifest;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.StaleTokenException;
import io.tallystream.api.sink.WriteToken;
import io.tallystream.postgresql.ShardRow.Lock;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * The statements of a shard's writes. Each method is one transaction that checks the token first.
 */
final class ShardWriter {
  /** About the size of a row of {@code commits} or of a log, with its index entry. */
  static final int ROW_OVERHEAD_BYTES = 160;

  private record CommitSize(long deltaBytes, long rejectBytes) {}

  /**
   * The digests that format-3.sql explains.
   *
   * @param predecessor the preceding commit's cumulative digest, or 0 if that commit is not stored
   */
  private record CommitDigests(long predecessor, long delta, long rejects) {}

  private final SinkSpec spec;
  private final int shard;
  private final TotalChunks chunks;
  private final AuditLog audit;

  ShardWriter(SinkSpec spec, TotalChunks chunks, AuditLog audit) {
    this.audit = audit;
    this.spec = spec;
    shard = spec.shardIndex();
    this.chunks = chunks;
  }

  void raiseEpoch(Session session, long epoch) throws SQLException, IOException {
    WriteToken stored = ShardRow.readRow(session, spec, Lock.EXCLUSIVE).token();
    if (epoch < stored.epoch()) {
      throw new StaleTokenException(new WriteToken(epoch, stored.generation()), stored);
    }
    session.executeUpdate("UPDATE shards SET epoch = ? WHERE shard = ?", epoch, shard);
  }

  void commitPartitions(Session session, WriteToken token, List<Commit> commits)
      throws SQLException, IOException {
    ShardRow.readRow(session, spec, Lock.SHARED).checkToken(token);
    List<CommitSize> sizes = insertChunks(session, commits);
    List<CommitDigests> digests = readDigests(session, commits);
    Map<Integer, Long> cumulativeDigests = new HashMap<>();
    CopyBuffer buffer = new CopyBuffer(commits.size() * ROW_OVERHEAD_BYTES);
    for (int index = 0; index < commits.size(); index++) {
      CommitSummary summary = commits.get(index).summary();
      PartitionHead head = summary.head();
      CommitSize size = sizes.get(index);
      CommitDigests digest = digests.get(index);
      buffer
          .startRow(10)
          .addInt(shard)
          .addLong(head.batch())
          .addInt(head.partition())
          .addLong(head.outputHash())
          .addBytes(summary.details())
          .addLong(
              size.deltaBytes()
                  + size.rejectBytes()
                  + ROW_OVERHEAD_BYTES
                  + summary.details().length())
          .addLong(size.rejectBytes())
          .addLong(digest.delta())
          .addLong(
              cumulativeDigests.merge(
                  head.partition(),
                  digest.predecessor() ^ digest.delta(),
                  (left, right) -> left ^ right))
          .addLong(digest.rejects());
    }
    session.copyRows("commits", buffer);
  }

  private List<CommitSize> insertChunks(Session session, List<Commit> commits) throws SQLException {
    Columns rows = new Columns(spec.schemas().outputSchema(), 0);
    int rowCount =
        commits.stream()
            .mapToInt(commit -> commit.rows().rowCount() + commit.finalRows().rowCount())
            .sum();
    CopyBuffer chunkBuffer = chunks.createBuffer(rowCount, 2L * commits.size());
    CopyBuffer rejectBuffer = new CopyBuffer(0);
    List<CommitSize> sizes = new ArrayList<>();
    for (Commit commit : commits) {
      PartitionHead head = commit.summary().head();
      long deltaBytes = 0;
      for (Sink.Output output : List.of(Sink.Output.ROWS, Sink.Output.FINAL_ROWS)) {
        (output == Sink.Output.ROWS ? commit.rows() : commit.finalRows()).decodeInto(rows);
        TotalChunks.addChunk(
            chunkBuffer, head.partition(), TotalChunks.getPrecedence(head.batch(), output), rows);
        session.copyRowsIfFull("total_chunks", chunkBuffer);
        deltaBytes += ArrayCodec.estimateStoredBytes(rows);
      }
      long rejectBytes =
          audit.addRejects(rejectBuffer, head.batch(), head.partition(), commit.rejects());
      session.copyRowsIfFull(audit.getRejectCopyTarget(), rejectBuffer);
      sizes.add(new CommitSize(deltaBytes, rejectBytes));
    }
    session.copyRows("total_chunks", chunkBuffer);
    session.copyRows(audit.getRejectCopyTarget(), rejectBuffer);
    return sizes;
  }

  private List<CommitDigests> readDigests(Session session, List<Commit> commits)
      throws SQLException {
    return session.queryRows(
        row -> new CommitDigests(row.getLong(1), row.getLong(2), row.getLong(3)),
        """
        SELECT (SELECT cumulative_digest FROM commits WHERE shard = ? AND batch = head.batch - 1 AND partition = head.partition),
          digest_deltas(partition, batch, batch), digest_rejects(partition, batch)
        FROM unnest(?::integer[], ?::bigint[]) WITH ORDINALITY head (partition, batch, ordinal) ORDER BY ordinal
        """,
        shard,
        commits.stream().mapToInt(commit -> commit.summary().head().partition()).toArray(),
        commits.stream().mapToLong(commit -> commit.summary().head().batch()).toArray());
  }

  void publishBatch(
      Session session, WriteToken token, long batch, long planHash, SinkManifest manifest)
      throws SQLException, IOException {
    ShardRow stored = ShardRow.readRow(session, spec, Lock.EXCLUSIVE).checkToken(token);
    checkComplete(session, stored, batch);
    if (stored.reseeding()) {
      session.executeUpdate(
          "UPDATE shards SET reseeding = false, reseeded_batch = ?, missing_audit_batch = ? WHERE shard = ?",
          batch,
          batch,
          shard);
    } else {
      appendHistory(session, batch, manifest);
      audit.appendBatch(session, batch, manifest);
    }
    session.executeUpdate(
        """
        UPDATE shards s SET published_batch = ?, plan_hash = ?, reject_digest = reject_digest # (
          SELECT coalesce(bit_xor(c.reject_digest), 0) FROM commits c
          WHERE c.shard = s.shard AND batch > s.published_batch AND batch <= ?)
        WHERE shard = ?
        """,
        batch,
        planHash,
        batch,
        shard);
  }

  void discardCommits(Session session, WriteToken token, boolean reseed)
      throws SQLException, IOException {
    ShardRow stored = ShardRow.readRow(session, spec, Lock.EXCLUSIVE).checkToken(token);
    boolean dropsAll = reseed || stored.reseeding();
    long keptBatch = dropsAll ? 0 : stored.publishedBatch();
    if (dropsAll) {
      // This waits for running merges, so that the statements below see the snapshots they wrote.
      session.executeUpdate("DELETE FROM partitions WHERE shard = ?", shard);
      session.executeUpdate(
          "UPDATE shards SET reseeding = true, published_batch = 0, plan_hash = 0, missing_audit_batch = 0, reject_digest = 0, audit_digest = 0 WHERE shard = ?",
          shard);
    }
    session.executeUpdate(
        "DELETE FROM total_chunks WHERE partition = ANY (?) AND precedence >= ?",
        spec.listPartitions().stream().mapToInt(Integer::intValue).toArray(),
        dropsAll ? Long.MIN_VALUE : TotalChunks.getPrecedence(keptBatch + 1, Sink.Output.ROWS));
    for (String table : List.of("commits", "reject_chunks", "history_log", "audit_log")) {
      session.executeUpdate(
          "DELETE FROM " + table + " WHERE shard = ? AND batch > ?", shard, keptBatch);
    }
    session.executeUpdate("UPDATE shards SET generation = generation + 1 WHERE shard = ?", shard);
  }

  void seedPartition(Session session, WriteToken token, PartitionHead head, List<PackedRows> rows)
      throws SQLException, IOException {
    ShardRow.readRow(session, spec, Lock.SHARED).checkToken(token);
    session.executeUpdate(
        "INSERT INTO partitions VALUES (?, ?, ?, ?)",
        head.partition(),
        shard,
        head.batch(),
        head.outputHash());
    chunks.extendSnapshot(session, head.partition(), rows);
  }

  void restoreFinalRows(
      Session session, WriteToken token, SortedMap<Integer, List<PackedRows>> rowsByPartition)
      throws SQLException, IOException {
    ShardRow.readRow(session, spec, Lock.SHARED).checkToken(token);
    for (Map.Entry<Integer, List<PackedRows>> entry : rowsByPartition.entrySet()) {
      chunks.extendSnapshot(session, entry.getKey(), entry.getValue());
    }
  }

  /**
   * The shard has checked this against its own memory. The database may know less: after a failover
   * to an asynchronous replica, new connections reach a server that lacks the latest commits.
   */
  private void checkComplete(Session session, ShardRow stored, long batch)
      throws SQLException, IOException {
    long completeCount =
        stored.reseeding()
            ? session
                .findLong(
                    """
                    SELECT count(*) FROM partitions p WHERE shard = ? AND snapshot_batch + (
                      SELECT count(*) FROM commits c
                      WHERE c.shard = p.shard AND c.partition = p.partition AND batch <= ?) = ?
                    """,
                    shard,
                    batch,
                    batch)
                .orElseThrow()
            : session
                .findLong(
                    "SELECT count(*) FROM commits WHERE shard = ? AND batch = ?", shard, batch)
                .orElseThrow();
    if (completeCount != spec.listPartitions().size()
        || (!stored.reseeding() && batch != stored.publishedBatch() + 1)) {
      throw new IOException(
          "cannot publish batch=%d: the database has published_batch=%d and %d complete partitions"
              .formatted(batch, stored.publishedBatch(), completeCount));
    }
  }

  private void appendHistory(Session session, long batch, SinkManifest manifest)
      throws SQLException {
    long commitBytes =
        session
            .findLong(
                "SELECT sum(history_bytes) FROM commits WHERE shard = ? AND batch = ?",
                shard,
                batch)
            .orElseThrow();
    long startOffset =
        session
            .findLong(
                "SELECT end_offset FROM history_log WHERE shard = ? AND batch = ?",
                shard,
                batch - 1)
            .orElse(0L);
    long byteCount = commitBytes + manifest.encoded().length() + ROW_OVERHEAD_BYTES;
    session.copyRows(
        "history_log",
        new CopyBuffer(manifest.encoded().length() + ROW_OVERHEAD_BYTES)
            .startRow(6)
            .addInt(shard)
            .addLong(batch)
            .addLong(startOffset + byteCount)
            .addLong(byteCount)
            .addBytes(manifest.encoded())
            .addLong(0));
    session.executeUpdate(
        "UPDATE history_log SET checksum = hash_history(shard, batch, manifest) WHERE shard = ? AND batch = ?",
        shard,
        batch);
  }
}
