package io.tallystream.postgresql;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.CommitSummary;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.api.sink.PublishedBatch;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.SinkState;
import io.tallystream.postgresql.ShardRow.Lock;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The statements of a shard's reads. Each method is one transaction. */
final class ShardReader {
  private static final String SELECT_COMMITS =
      "SELECT partition, batch, output_hash, details FROM commits WHERE shard = ? AND ";

  private final SinkSpec spec;
  private final int shard;
  private final TotalChunks chunks;
  private final RejectColumns rejectColumns;

  ShardReader(SinkSpec spec, TotalChunks chunks, RejectColumns rejectColumns) {
    this.rejectColumns = rejectColumns;
    this.spec = spec;
    shard = spec.shardIndex();
    this.chunks = chunks;
  }

  /** The lock waits for a write that timed out at the client but may still commit at the server. */
  SinkState loadState(Session session) throws SQLException, IOException {
    // The next opening terminates a transaction that is still in the way.
    session.executeUpdate("SET LOCAL lock_timeout = '3s'");
    ShardRow stored = ShardRow.readRow(session, spec, Lock.EXCLUSIVE);
    List<PartitionHead> heads =
        session.queryRows(
            ShardReader::readHead,
            """
            SELECT partition, coalesce(c.batch, snapshot_batch), coalesce(output_hash, seed_hash)
            FROM partitions p LEFT JOIN (SELECT * FROM commits WHERE shard = ? AND batch = ?) c USING (partition)
            WHERE p.shard = ? ORDER BY partition
            """,
            shard,
            stored.publishedBatch(),
            shard);
    List<CommitSummary> unpublished =
        session.queryRows(
            ShardReader::readSummary,
            SELECT_COMMITS + "batch > ? ORDER BY batch, partition",
            shard,
            stored.publishedBatch());
    return new SinkState(
        stored.token(),
        stored.publishedBatch(),
        stored.planHash(),
        stored.reseeding(),
        heads,
        unpublished);
  }

  Optional<PublishedBatch> readBatch(Session session, long batch) throws SQLException {
    List<ByteSlice> manifests =
        session.queryRows(
            row -> ByteSlice.wrap(row.getBytes(1)),
            "SELECT manifest FROM history_log WHERE shard = ? AND batch = ?",
            shard,
            batch);
    if (manifests.isEmpty()) {
      return Optional.empty();
    }
    verifyBatch(session, spec, batch);
    return Optional.of(
        new PublishedBatch(
            manifests.get(0),
            session.queryRows(
                ShardReader::readSummary,
                SELECT_COMMITS + "batch = ? ORDER BY partition",
                shard,
                batch)));
  }

  Optional<List<PackedRows>> readOutput(
      Session session, long batch, List<Integer> partitions, Sink.Output output)
      throws SQLException {
    if (session
        .findLong("SELECT 1 FROM history_log WHERE shard = ? AND batch = ?", shard, batch)
        .isEmpty()) {
      return Optional.empty();
    }
    List<PackedRows> rows = new ArrayList<>();
    for (int partition : partitions) {
      rows.add(
          output == Sink.Output.REJECTS
              ? readRejects(session, batch, partition)
              : chunks.readChunk(session, partition, TotalChunks.getPrecedence(batch, output)));
    }
    verifyCommits(session, batch, partitions);
    return Optional.of(rows);
  }

  Optional<List<PackedRows>> readTotals(
      Session session, long batch, int partition, KeyFilter filter) throws SQLException {
    Optional<Long> snapshotBatch =
        session.findLong(
            """
            SELECT snapshot_batch FROM partitions JOIN shards USING (shard)
            WHERE partition = ? AND NOT reseeding AND ? BETWEEN snapshot_batch AND published_batch
            """,
            partition,
            batch);
    if (snapshotBatch.isEmpty()) {
      // The partition's row may be lost, rather than the version compacted.
      TotalChunks.verifyPartition(session, partition);
      return Optional.empty();
    }
    return Optional.of(chunks.mergeVersion(session, partition, snapshotBatch.get(), batch, filter));
  }

  /** Fails with SQLSTATE XX001 if a batch of the history is incomplete or damaged. */
  static void verifyBatch(Session session, SinkSpec spec, long batch) throws SQLException {
    verifyCommits(session, batch, spec.listPartitions());
    session.findLong(
        "SELECT require_intact(checksum = hash_history(shard, batch, manifest), 'batch=' || batch)::integer FROM history_log WHERE shard = ? AND batch = ?",
        spec.shardIndex(),
        batch);
  }

  /** Fails with SQLSTATE XX001 if a commit of the history or one of its chunks is missing. */
  private static void verifyCommits(Session session, long batch, List<Integer> partitions)
      throws SQLException {
    session.findLong(
        "SELECT count(*) FROM unnest(?::integer[]) partition WHERE verify_commit(partition, ?)",
        partitions.stream().mapToInt(Integer::intValue).toArray(),
        batch);
  }

  private PackedRows readRejects(Session session, long batch, int partition) throws SQLException {
    Schema schema = spec.schemas().getRejectSchema();
    return ArrayCodec.queryChunk(
        session,
        schema,
        "(SELECT %s FROM %s stored WHERE shard = ? AND batch = ? AND partition = ?) chunks (%s)"
            .formatted(
                rejectColumns.formatArrays(),
                ChunkChecksums.forRejects(rejectColumns).formatCheckedTable(),
                SqlFields.joinFields(schema.getFieldCount(), index -> "f" + index)),
        shard,
        batch,
        partition);
  }

  private static PartitionHead readHead(ResultSet row) throws SQLException {
    return new PartitionHead(row.getInt(1), row.getLong(2), row.getLong(3));
  }

  private static CommitSummary readSummary(ResultSet row) throws SQLException {
    return new CommitSummary(readHead(row), ByteSlice.wrap(row.getBytes(4)));
  }
}
