package io.tallystream.postgresql;

import io.tallystream.api.data.Columns;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.Retention;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.runtime.Metrics;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Merges deltas into snapshots, trims the history and reclaims the space. Used by one thread. */
final class Compactor {
  /** Bounds the chunks that a lookup reads. */
  private static final int MAX_DELTA_COUNT = 512;

  /**
   * Finding the due partitions scans all chunks' headers, which gets 1 part in this many of the
   * time.
   */
  private static final int PLANNING_TIME_DIVISOR = 20;

  /** A running scan may hold back this much beyond twice the history's size. */
  private static final long PINNED_SLACK_BYTES = 2L << 30;

  private static final long MIN_VACUUM_ROW_COUNT = 1 << 20;

  /** Dead rows are vacuumed when they reach 1 part in this many of the live ones. */
  private static final int VACUUM_DIVISOR = 8;

  private record PartitionSize(
      int partition,
      long storedRowCount,
      long snapshotRowCount,
      long deltaRowCount,
      long deltaCount) {}

  private final SinkSpec spec;
  private final String vacuumStatement;
  private final PostgresOptions options;
  private final ConnectionPool pool;
  private final ParallelTasks tasks;
  private final TotalChunks chunks;
  private final HistoryTrimmer trimmer;
  private final Metrics.Metric mergeCount;
  private final Metrics.Metric vacuumCount;
  private final Deque<Integer> duePartitions = new ArrayDeque<>();
  private final AtomicLong deadRowCount = new AtomicLong();
  private long liveRowCount;
  private long nextPlanNanos = System.nanoTime();
  private @Nullable Retention plannedRetention;
  private @Nullable Retention trimmedRetention;
  private Future<?> vacuum = CompletableFuture.completedFuture(null);

  Compactor(
      SinkSpec spec,
      String schemaName,
      PostgresOptions options,
      ConnectionPool pool,
      ParallelTasks tasks,
      Metrics metrics) {
    this.spec = spec;
    vacuumStatement =
        "VACUUM %1$s.total_chunks, %1$s.commits, %1$s.history_log, %1$s.partitions, %1$s.shards"
            .formatted('"' + schemaName + '"');
    this.options = options;
    this.pool = pool;
    this.tasks = tasks;
    chunks = new TotalChunks(spec.schemas());
    trimmer = new HistoryTrimmer(spec, options);
    mergeCount =
        metrics.getMetric("ledger_compactions_total", "Partition snapshots that the ledger wrote.");
    vacuumCount =
        metrics.getMetric("ledger_postgresql_vacuums_total", "Vacuums that the shard started.");
  }

  /** Returns whether more work is due now. */
  boolean runStep(Retention retention) throws IOException {
    if (duePartitions.isEmpty()
        && !retention.equals(plannedRetention)
        && System.nanoTime() - nextPlanNanos >= 0) {
      long startNanos = System.nanoTime();
      planMerges(
          pool.runWrite(
              session -> measurePartitions(session, chooseMergeBatch(session, retention))));
      plannedRetention = retention;
      nextPlanNanos = startNanos + PLANNING_TIME_DIVISOR * (System.nanoTime() - startNanos);
    }
    boolean merged = !duePartitions.isEmpty();
    List<Callable<Long>> work = new ArrayList<>();
    while (work.size() < options.mergeConnections() && !duePartitions.isEmpty()) {
      int partition = duePartitions.removeFirst();
      work.add(
          () ->
              deadRowCount.addAndGet(
                  pool.runWrite(session -> mergePartition(session, partition, retention))));
    }
    if (!retention.equals(trimmedRetention)) {
      trimmedRetention = retention;
      work.add(() -> trimHistory(retention));
    }
    tasks.runTasks(work);
    if (merged && duePartitions.isEmpty()) {
      trimmedRetention = null;
    }
    startVacuumIfDue();
    return merged || trimmedRetention == null;
  }

  private long trimHistory(Retention retention) throws IOException {
    HistoryTrimmer.Result result =
        pool.runWrite(session -> trimmer.trimHistory(session, retention));
    if (result.moreDue()) {
      trimmedRetention = null;
    }
    return deadRowCount.addAndGet(result.deletedRowCount());
  }

  /** Returns the batch up to which deltas may be merged, which is never after the visible one. */
  private long chooseMergeBatch(Session session, Retention retention) throws SQLException {
    long pinnedBytes =
        session
            .findLong(
                "SELECT sum(byte_count) FROM history_log WHERE shard = ? AND batch > ?",
                spec.shardIndex(),
                retention.pinnedBatch())
            .orElseThrow();
    return Math.min(
        pinnedBytes <= 2 * retention.historyBytes() + PINNED_SLACK_BYTES
            ? retention.pinnedBatch()
            : retention.floorBatch(),
        session.findLong("SELECT min(published_batch) FROM shards").orElseThrow());
  }

  private List<PartitionSize> measurePartitions(Session session, long batch) throws SQLException {
    return session.queryRows(
        row ->
            new PartitionSize(
                row.getInt(1), row.getLong(2), row.getLong(3), row.getLong(4), row.getLong(5)),
        """
        SELECT partition, sizes.* FROM partitions p, LATERAL (
          SELECT sum(row_count), sum(row_count) FILTER (WHERE precedence <= 0),
            sum(row_count) FILTER (WHERE mergeable), count(*) FILTER (WHERE mergeable)
          FROM (
            SELECT row_count, precedence, precedence BETWEEN 2 * snapshot_batch + 2 AND 2 * ? + 1 AS mergeable
            FROM total_chunks WHERE partition = p.partition) headers) sizes
        WHERE shard = ? ORDER BY partition
        """,
        batch,
        spec.shardIndex());
  }

  private void planMerges(List<PartitionSize> sizes) {
    long minRowCount =
        options.compactionMinBytes()
            / ((long) Long.BYTES * spec.schemas().outputSchema().getFieldCount());
    for (PartitionSize size : sizes) {
      // Partitions grow at the same rate, so equal thresholds would make them all due at once.
      double stagger = 0.7 + 0.6 * size.partition() / spec.partitionCount();
      double dueRowCount =
          stagger
              * Math.max(
                  minRowCount, size.snapshotRowCount() * options.compactionRatioPercent() / 100);
      if (size.deltaRowCount() > dueRowCount || size.deltaCount() > stagger * MAX_DELTA_COUNT) {
        duePartitions.add(size.partition());
      }
    }
    liveRowCount = sizes.stream().mapToLong(PartitionSize::storedRowCount).sum();
  }

  /**
   * Returns the row count of the replaced snapshot. The row lock excludes a reseed and other
   * merges.
   */
  private long mergePartition(Session session, int partition, Retention retention)
      throws SQLException {
    Optional<Long> snapshotBatch =
        session.findLong(
            "SELECT snapshot_batch FROM partitions WHERE partition = ? FOR UPDATE", partition);
    long batch = chooseMergeBatch(session, retention);
    if (snapshotBatch.isEmpty() || batch <= snapshotBatch.get()) {
      return 0;
    }
    KeyFilter everyKey = new KeyFilter(List.of(), new Columns(spec.schemas().outputSchema(), 0));
    List<PackedRows> snapshot =
        chunks.mergeVersion(session, partition, snapshotBatch.get(), batch, everyKey);
    long replacedRowCount = chunks.replaceSnapshot(session, partition, batch, snapshot);
    mergeCount.increment();
    return replacedRowCount;
  }

  /**
   * Autovacuum, with its default interval and cost limit, falls behind the rate of deletion. The
   * statement must wait for its lock, because that cancels a running autovacuum.
   */
  private void startVacuumIfDue() throws IOException {
    if (!vacuum.isDone()) {
      return;
    }
    ParallelTasks.checkResult(vacuum);
    if (deadRowCount.get() >= Math.max(MIN_VACUUM_ROW_COUNT, liveRowCount / VACUUM_DIVISOR)) {
      deadRowCount.set(0);
      vacuumCount.increment();
      vacuum =
          tasks.startTask(
              () -> {
                pool.runMaintenance(vacuumStatement);
                return null;
              });
    }
  }
}
