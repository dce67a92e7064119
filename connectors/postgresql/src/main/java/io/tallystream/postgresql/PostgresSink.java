package io.tallystream.postgresql;

import io.tallystream.api.sink.Commit;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.api.sink.PublishedBatch;
import io.tallystream.api.sink.QueryableSink;
import io.tallystream.api.sink.Retention;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkManifest;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.SinkState;
import io.tallystream.api.sink.WriteToken;
import io.tallystream.runtime.Metrics;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;

/**
 * A ledger shard's storage in PostgreSQL. A commit is one table row of arrays, publishing changes
 * one number, and deltas are merged into snapshots in the background. It keeps no state in memory.
 * See journal/postgresql-layout.md.
 */
public final class PostgresSink implements QueryableSink {
  /** A smaller share of a group of commits is not worth a transaction of its own. */
  private static final int MIN_ROWS_PER_CONNECTION = 8192;

  private interface Write {
    void runStatements(Session session) throws SQLException, IOException;
  }

  private final int writeConnections;
  private final ConnectionPool pool;
  private final ParallelTasks tasks;
  private final ShardWriter writer;
  private final ShardReader reader;
  private final AuditLog audit;
  private final Compactor compactor;
  private final Scrubber scrubber;
  private final LeaseExpiryRecorder expiryRecorder;
  private final Confirmation confirmation;
  private final SchemaUpdater schemaUpdater;

  /** Opens the schema. The caller closes {@code pool} and {@code tasks} after a failure. */
  private PostgresSink(
      SinkSpec spec,
      Database primary,
      PostgresOptions options,
      Metrics metrics,
      IntSupplier featureLevel,
      ConnectionPool pool,
      ParallelTasks tasks,
      long damagedInstanceId)
      throws IOException {
    DatabaseUrl url = primary.url();
    writeConnections = options.writeConnections();
    this.pool = pool;
    this.tasks = tasks;
    LedgerSchema schema = new LedgerSchema(url, spec, options.lease().durationMillis());
    pool.terminateAbandonedTransactions();
    // The watchdog's failure closes the pool, and so reaches every caller.
    var unused = tasks.startTask(pool::runWatchdog);
    pool.bindInstance(
        pool.runBulkWrite(session -> schema.openInstance(session, damagedInstanceId)));
    RejectColumns rejectColumns =
        pool.runRead(session -> RejectColumns.readColumns(session, spec.schemas()));
    TotalChunks chunks = new TotalChunks(spec.schemas());
    audit = new AuditLog(spec, rejectColumns, options.auditBytes());
    writer = new ShardWriter(spec, chunks, audit);
    reader = new ShardReader(spec, chunks, rejectColumns);
    compactor = new Compactor(spec, url.getSchemaName(), options, pool, tasks, metrics);
    scrubber = new Scrubber(spec, rejectColumns, pool);
    expiryRecorder = new LeaseExpiryRecorder(primary, spec.shardIndex(), tasks);
    confirmation = new Confirmation(spec, pool, options.lease(), expiryRecorder);
    schemaUpdater = new SchemaUpdater(schema, spec.schemas(), pool, featureLevel);
  }

  /**
   * A sink that finds damage fails, and the factory empties the ledger when it next opens one.
   *
   * @param featureLevel returns the cluster's active feature level, on any thread
   */
  public static Sink.Factory createFactory(
      Database database, PostgresOptions options, Metrics metrics, IntSupplier featureLevel) {
    AtomicLong damagedInstanceId = new AtomicLong();
    PrimarySelector selector = new PrimarySelector(database);
    return spec -> {
      long startNanos = System.nanoTime();
      PrimarySelector.Primary primary = selector.selectPrimary();
      ConnectionPool pool =
          new ConnectionPool(primary.database(), spec.shardIndex(), damagedInstanceId::set);
      ParallelTasks tasks = new ParallelTasks();
      try {
        PostgresSink sink =
            new PostgresSink(
                spec,
                primary.database(),
                options,
                metrics,
                featureLevel,
                pool,
                tasks,
                damagedInstanceId.get());
        if (selector.hasSeveralHosts()) {
          var unused = tasks.startTask(() -> selector.watchOtherHosts(primary, pool));
        }
        sink.schemaUpdater.runStepIfDue();
        sink.confirmation.waitForFormerLease(startNanos);
        return sink;
      } catch (IOException | RuntimeException failure) {
        pool.close();
        tasks.close();
        throw failure;
      }
    };
  }

  @Override
  public SinkState loadState() throws IOException {
    return pool.runWrite(reader::loadState);
  }

  @Override
  public void raiseEpoch(long epoch) throws IOException {
    runWrite(session -> writer.raiseEpoch(session, epoch));
  }

  @Override
  public void commitPartitions(WriteToken token, List<Commit> commits) throws IOException {
    long rowCount = commits.stream().mapToLong(commit -> commit.rows().rowCount()).sum();
    int connectionCount = (int) Math.min(writeConnections, 1 + rowCount / MIN_ROWS_PER_CONNECTION);
    // All commits of a partition share a transaction. Consecutive partitions take turns.
    Map<Integer, Integer> connectionByPartition = new HashMap<>();
    Map<Integer, List<Commit>> commitsByConnection = new TreeMap<>();
    for (Commit commit : commits) {
      int partition = commit.summary().head().partition();
      connectionByPartition.putIfAbsent(partition, connectionByPartition.size() % connectionCount);
      commitsByConnection
          .computeIfAbsent(connectionByPartition.get(partition), key -> new ArrayList<>())
          .add(commit);
    }
    List<Callable<Void>> writes = new ArrayList<>();
    for (List<Commit> group : commitsByConnection.values()) {
      writes.add(
          () -> {
            runWrite(session -> writer.commitPartitions(session, token, group));
            return null;
          });
    }
    tasks.runTasks(writes);
  }

  @Override
  public void publishBatch(WriteToken token, long batch, long planHash, SinkManifest manifest)
      throws IOException {
    runWrite(session -> writer.publishBatch(session, token, batch, planHash, manifest));
  }

  @Override
  public void discardCommits(WriteToken token, boolean reseed) throws IOException {
    pool.runBulkWrite(
        session -> {
          writer.discardCommits(session, token, reseed);
          return true;
        });
  }

  @Override
  public void seedPartition(WriteToken token, PartitionHead head, List<PackedRows> chunks)
      throws IOException {
    runWrite(session -> writer.seedPartition(session, token, head, chunks));
  }

  @Override
  public void restoreFinalRows(
      WriteToken token, SortedMap<Integer, List<PackedRows>> rowsByPartition) throws IOException {
    runWrite(session -> writer.restoreFinalRows(session, token, rowsByPartition));
  }

  @Override
  public void setConfirmed(WriteToken token, boolean confirmed) throws IOException {
    confirmation.setConfirmed(token, confirmed);
  }

  @Override
  public void renewConfirmation(WriteToken token) throws IOException {
    confirmation.renewIfDue(token);
  }

  @Override
  public long getMissingAuditBatch() throws IOException {
    return pool.runRead(audit::getMissingBatch);
  }

  @Override
  public long restoreAudit(
      long batch, SinkManifest manifest, SortedMap<Integer, PackedRows> rejectsByPartition)
      throws IOException {
    return pool.runWrite(
        session -> audit.restoreBatch(session, batch, manifest, rejectsByPartition));
  }

  @Override
  public void endAuditRestore(long batch) throws IOException {
    runWrite(session -> audit.replaceMissingBatch(session, batch, 0));
  }

  @Override
  public void keepRejects(
      long keptBatch, SortedMap<Long, SortedMap<Integer, PackedRows>> rejectsByBatch)
      throws IOException {
    runWrite(session -> audit.keepRejects(session, keptBatch, rejectsByBatch));
  }

  @Override
  public void releaseRejects(long firstKeptBatch) throws IOException {
    runWrite(session -> audit.releaseRejects(session, firstKeptBatch));
  }

  @Override
  public Optional<PublishedBatch> readBatch(long batch) throws IOException {
    return pool.runRead(session -> reader.readBatch(session, batch));
  }

  @Override
  public Optional<List<PackedRows>> readOutput(long batch, List<Integer> partitions, Output output)
      throws IOException {
    return pool.runRead(session -> reader.readOutput(session, batch, partitions, output));
  }

  @Override
  public Optional<List<PackedRows>> readTotals(long batch, int partition, KeyFilter filter)
      throws IOException {
    return pool.runRead(session -> reader.readTotals(session, batch, partition, filter));
  }

  @Override
  public boolean compactStorage(Retention retention) throws IOException {
    // An idle shard learns here what the watchdog has found.
    pool.checkOpen();
    schemaUpdater.runStepIfDue();
    scrubber.runStepIfDue();
    return compactor.runStep(retention);
  }

  @Override
  public void close() {
    expiryRecorder.close();
    pool.close();
    tasks.close();
  }

  private void runWrite(Write write) throws IOException {
    pool.runWrite(
        session -> {
          write.runStatements(session);
          return true;
        });
  }
}
