package io.tallystream.postgresql;

import io.tallystream.api.data.Columns;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.SinkManifest;
import io.tallystream.api.sink.SinkSpec;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Writes the rows behind the views of manifests and rejects. */
final class AuditLog {
  // SQL expressions over a row of audit_log; see format-3.sql.
  static final String RUN_HASH =
      "hash_array_extended(site_ids, hash_array_extended(stream_ids, hash_array_extended(first_sequences, hash_array_extended(counts, 0))))";
  static final String RUN_CHECK =
      "require_intact(run_checksum = " + RUN_HASH + ", 'the table audit_log')";
  static final String ROW_DIGEST =
      "expired_digest # hash_array_extended(ARRAY[cut_time_millis, record_count, excluded_count, conflict_count, rejected_count, run_checksum], batch)";

  /** A run's latest event time is not stored. */
  private static final int RUN_FIELD_COUNT = 4;

  private final SinkSpec spec;
  private final int shard;
  private final long maxBytes;
  private final String rejectCopyTarget;

  AuditLog(SinkSpec spec, RejectColumns rejectColumns, long maxBytes) {
    rejectCopyTarget = rejectColumns.formatCopyTarget();
    this.spec = spec;
    shard = spec.shardIndex();
    this.maxBytes = maxBytes;
  }

  /** Returns the table and the columns of the rows of {@link #addRejects}. */
  String getRejectCopyTarget() {
    return rejectCopyTarget;
  }

  /** Adds a row of {@code reject_chunks} unless there are no rejects, and returns its size. */
  long addRejects(CopyBuffer buffer, long batch, int partition, PackedRows packed) {
    if (packed.rowCount() == 0) {
      return 0;
    }
    Columns rejects = new Columns(spec.schemas().getRejectSchema(), 0);
    packed.decodeInto(rejects);
    int fieldCount = rejects.getSchema().getFieldCount();
    buffer
        .startRow(3 + fieldCount)
        .addInt(shard)
        .addLong(batch)
        .addInt(partition)
        .addArrays(rejects, fieldCount)
        .addArraysOfAddedFields(rejects);
    return ArrayCodec.estimateStoredBytes(rejects);
  }

  /** Appends the batch that is being published. */
  void appendBatch(Session session, long batch, SinkManifest manifest) throws SQLException {
    long rejectBytes =
        session
            .findLong(
                "SELECT sum(audit_bytes) FROM commits WHERE shard = ? AND batch = ?", shard, batch)
            .orElseThrow();
    long byteCount = rejectBytes + getRowBytes(manifest);
    long startOffset =
        session
            .findLong(
                "SELECT end_offset FROM audit_log WHERE shard = ? AND batch = ?", shard, batch - 1)
            .orElse(0L);
    insertRow(session, batch, manifest, startOffset + byteCount, byteCount);
  }

  long getMissingBatch(Session session) throws SQLException {
    return session
        .findLong("SELECT missing_audit_batch FROM shards WHERE shard = ?", shard)
        .orElseThrow();
  }

  /**
   * Prepends the missing batch, and returns the next one. Offsets start at 0 after a reseed, so
   * those of restored batches are negative.
   */
  long restoreBatch(
      Session session,
      long batch,
      SinkManifest manifest,
      SortedMap<Integer, PackedRows> rejectsByPartition)
      throws SQLException {
    Optional<Long> publishedBatch =
        session.findLong(
            "SELECT published_batch FROM shards WHERE shard = ? AND missing_audit_batch = ? FOR UPDATE",
            shard,
            batch);
    if (publishedBatch.isEmpty()) {
      return getMissingBatch(session);
    }
    Optional<Long> endOffset =
        publishedBatch.get() == batch
            ? Optional.of(0L)
            : session.findLong(
                "SELECT end_offset - byte_count FROM audit_log WHERE shard = ? AND batch = ?",
                shard,
                batch + 1);
    long lastOffset =
        session
            .findLong(
                "SELECT end_offset FROM audit_log WHERE shard = ? ORDER BY batch DESC LIMIT 1",
                shard)
            .orElse(0L);
    if (endOffset.isEmpty() || lastOffset - endOffset.get() > maxBytes) {
      // The retention limit has deleted the successor, or would delete this batch.
      return replaceMissingBatch(session, batch, 0);
    }
    long byteCount =
        getRowBytes(manifest) + insertMissingRejects(session, batch, rejectsByPartition);

    insertRow(session, batch, manifest, endOffset.get(), byteCount);
    return replaceMissingBatch(session, batch, batch - 1);
  }

  void keepRejects(
      Session session,
      long keptBatch,
      SortedMap<Long, SortedMap<Integer, PackedRows>> rejectsByBatch)
      throws SQLException {

    if (session
        .findLong(
            "SELECT 1 FROM shards WHERE shard = ? AND published_batch >= ? FOR KEY SHARE",
            shard,
            keptBatch)
        .isPresent()) {
      for (Map.Entry<Long, SortedMap<Integer, PackedRows>> entry : rejectsByBatch.entrySet()) {
        insertMissingRejects(session, entry.getKey(), entry.getValue());
        session.executeUpdate(
            "UPDATE reject_chunks SET kept_batch = ? WHERE shard = ? AND batch = ? AND partition = ANY (?) AND coalesce(kept_batch, batch) < ?",
            keptBatch,
            shard,
            entry.getKey(),
            entry.getValue().keySet().stream().mapToInt(Integer::intValue).toArray(),
            keptBatch);
      }
    }
  }

  void releaseRejects(Session session, long firstKeptBatch) throws SQLException {
    // A reseed too locks the shard's row before the chunks.
    session.findLong("SELECT 1 FROM shards WHERE shard = ? FOR KEY SHARE", shard);
    toggleRejectDigest(session, HistoryTrimmer.deleteRejects(session, shard, firstKeptBatch));
  }

  /** Accounts for published chunks with {@code digest} that were inserted or deleted. */
  private void toggleRejectDigest(Session session, long digest) throws SQLException {
    if (digest != 0) {
      session.executeUpdate(
          "UPDATE shards SET reject_digest = reject_digest # ? WHERE shard = ?", digest, shard);
    }
  }

  /** Returns the size of the rejects that it inserted. */
  private long insertMissingRejects(
      Session session, long batch, SortedMap<Integer, PackedRows> rejectsByPartition)
      throws SQLException {
    Map<Integer, PackedRows> missing = new TreeMap<>(rejectsByPartition);
    session
        .queryRows(
            row -> row.getInt(1),
            "SELECT partition FROM reject_chunks WHERE shard = ? AND batch = ?",
            shard,
            batch)
        .forEach(missing::remove);
    if (missing.isEmpty()) {
      return 0;
    }
    CopyBuffer buffer = new CopyBuffer(0);
    long byteCount = 0;
    for (Map.Entry<Integer, PackedRows> entry : missing.entrySet()) {
      byteCount += addRejects(buffer, batch, entry.getKey(), entry.getValue());
      session.copyRowsIfFull(rejectCopyTarget, buffer);
    }
    session.copyRows(rejectCopyTarget, buffer);
    toggleRejectDigest(
        session,
        session
            .findLong(
                "SELECT bit_xor(digest_rejects(partition, ?)) FROM unnest(?::integer[]) partition",
                batch,
                missing.keySet().stream().mapToInt(Integer::intValue).toArray())
            .orElseThrow());
    return byteCount;
  }

  /** Returns {@code nextBatch}. */
  long replaceMissingBatch(Session session, long batch, long nextBatch) throws SQLException {
    session.executeUpdate(
        "UPDATE shards SET missing_audit_batch = ? WHERE shard = ? AND missing_audit_batch = ?",
        nextBatch,
        shard,
        batch);
    return nextBatch;
  }

  private long getRowBytes(SinkManifest manifest) {
    long runCount = shard == 0 ? manifest.runs().rowCount() : 0;
    return ShardWriter.ROW_OVERHEAD_BYTES + RUN_FIELD_COUNT * Long.BYTES * runCount;
  }

  private void insertRow(
      Session session, long batch, SinkManifest manifest, long endOffset, long byteCount)
      throws SQLException {
    Columns runs = new Columns(SinkManifest.RUN_SCHEMA, 0);
    if (shard == 0) {
      manifest.runs().decodeInto(runs);
    }
    session.copyRows(
        "audit_log",
        new CopyBuffer(Math.toIntExact(2 * getRowBytes(manifest)))
            .startRow(11 + RUN_FIELD_COUNT)
            .addInt(shard)
            .addLong(batch)
            .addLong(endOffset)
            .addLong(byteCount)
            .addLong(manifest.cutTimeMillis())
            .addLong(manifest.recordCount())
            .addLong(manifest.excludedCount())
            .addLong(manifest.conflictCount())
            .addLong(manifest.rejectedCount())
            .addArrays(runs, RUN_FIELD_COUNT)
            .addLong(0)
            .addLong(0));
    session.executeUpdate(
        "WITH added AS (UPDATE audit_log SET run_checksum = "
            + RUN_HASH
            + " WHERE shard = ? AND batch = ? RETURNING "
            + ROW_DIGEST
            + " AS digest) UPDATE shards SET audit_digest = audit_digest # digest FROM added WHERE shard = ?",
        shard,
        batch,
        shard);
  }
}
