package io.tallystream.ledger.read;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.ledger.audit.AuditSchemas;
import io.tallystream.ledger.audit.ControlTotalsCheck;
import io.tallystream.ledger.audit.RejectExport;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.protocol.LedgerViews;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.BatchSummary;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.LedgerView;
import io.tallystream.protocol.proto.ShardProgress;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.NodeEnvironment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;

/**
 * Reads the whole ledger through one node. Call it on the main event loop, where each read ends in
 * exactly one of its two callbacks, possibly before the call returns.
 *
 * <p>Every read first has the coordinators confirm the view, and then asks the primaries of all
 * shards for their published batch. A primary answers only once it has every batch that was ever
 * visible, so the minimum never decreases, whichever node is asked.
 */
public final class LedgerReader {
  /** With several nodes, a read waits this long for a new primary before it fails. */
  private static final long FAILOVER_WAIT_MILLIS = 1_500;

  private static final long RETRY_DELAY_MILLIS = 25;

  /** All rows of a query, as of {@code batch}. */
  public record Table(long batch, Columns rows) {}

  private record StatusRead(Consumer<LedgerStatus> onSuccess, Consumer<ReadFailure> onFailure) {}

  private final NodeEnvironment environment;
  private volatile SinkSpec spec;
  private final QueryRouter router;
  private final BatchWaiters waiters;
  private List<StatusRead> confirmedReads = new ArrayList<>();
  private LedgerView confirmedView = LedgerView.getDefaultInstance();
  private long lastPublishMillis = Long.MIN_VALUE / 2;

  /** For the scans that read the rows of one partition key, so that exports cannot block them. */
  private final ScanBudget lookupBudget;

  /** Half of the compute threads, so that lookups and writes do not wait. */
  private final ScanBudget bulkBudget;

  public LedgerReader(NodeEnvironment environment, SinkSpec spec, QueryRouter router) {
    this.environment = environment;
    this.spec = spec;
    this.router = router;
    long heapBytes = environment.getMaxHeapBytes();
    lookupBudget = new ScanBudget(2 * ScanBudget.MAX_SCAN_COUNT, heapBytes / 32, 0);
    bulkBudget =
        new ScanBudget(
            Math.max(2, environment.getComputeExecutor().getParallelism() / 2),
            heapBytes / 8,
            heapBytes / 32);
    waiters = new BatchWaiters(environment.getEventLoop(), this::readStatus);
  }

  /** Any thread may call this. */
  public void replaceSchemas(JobSchemas schemas) {
    SinkSpec replaced = spec.withSchemas(schemas);
    spec = replaced;
  }

  public SinkSpec getSpec() {
    return spec;
  }

  public void readStatus(Consumer<LedgerStatus> onSuccess, Consumer<ReadFailure> onFailure) {
    if (!router.hasPeers()) {
      queryStatus(onSuccess, onFailure);
    } else {
      retryStatus(
          environment.getEventLoop().getMonotonicMillis() + FAILOVER_WAIT_MILLIS,
          onSuccess,
          onFailure);
    }
  }

  private void retryStatus(
      long deadlineMillis, Consumer<LedgerStatus> onSuccess, Consumer<ReadFailure> onFailure) {
    EventLoop eventLoop = environment.getEventLoop();
    queryStatus(
        onSuccess,
        failure -> {
          if (eventLoop.getMonotonicMillis() < deadlineMillis) {
            eventLoop.schedule(
                RETRY_DELAY_MILLIS, () -> retryStatus(deadlineMillis, onSuccess, onFailure));
          } else {
            onFailure.accept(failure);
          }
        });
  }

  private void queryStatus(Consumer<LedgerStatus> onSuccess, Consumer<ReadFailure> onFailure) {
    router.confirmView(
        view -> {
          if (view.isEmpty()) {
            onFailure.accept(
                new ReadFailure(
                    ReadFailure.Kind.UNAVAILABLE,
                    "no majority of the coordinators confirms which nodes hold the ledger, or all have restarted and no leader has compared their log with the workers"));
            return;
          }
          confirmedView = view.get();
          confirmedReads.add(new StatusRead(onSuccess, onFailure));
          if (confirmedReads.size() == 1) {
            environment.getEventLoop().execute(this::queryProgress);
          }
        });
  }

  /** The reads whose view was confirmed together share one query of each shard. */
  private void queryProgress() {
    List<StatusRead> reads = confirmedReads;
    LedgerView view = confirmedView;
    confirmedReads = new ArrayList<>();
    Consumer<ReadFailure> onFailure =
        failure -> reads.forEach(read -> read.onFailure().accept(failure));
    queryAllShards(
        shardIndex -> ShardQuery.getDefaultInstance(),
        results ->
            mergeProgress(
                view,
                results,
                status -> reads.forEach(read -> read.onSuccess().accept(status)),
                onFailure),
        onFailure);
  }

  private void mergeProgress(
      LedgerView view,
      List<ShardResult> results,
      Consumer<LedgerStatus> onSuccess,
      Consumer<ReadFailure> onFailure) {
    List<ShardProgress> shards = results.stream().map(ShardResult::getProgress).toList();
    // The counters are those of a node, which may hold several shards.
    Map<String, ShardProgress> progressByNode = new TreeMap<>();
    for (int index = 0; index < shards.size(); index++) {
      if (shards.get(index).getViewNumber() < LedgerViews.getViewNumber(view, index)
          || shards.get(index).getStartNumber()
              < LedgerViews.getProcess(view, router.getPrimaryName(index)).getStartNumber()) {
        onFailure.accept(ReadFailure.createForShard(index, 0, QueryExecutor.UNAVAILABLE));
        return;
      }
      progressByNode.put(router.getPrimaryName(index), shards.get(index));
    }
    Collection<ShardProgress> nodes = progressByNode.values();
    onSuccess.accept(
        new LedgerStatus(
            shards.stream().mapToLong(ShardProgress::getPublishedBatch).min().orElseThrow(),
            shards.stream().mapToLong(ShardProgress::getEpoch).max().orElseThrow(),
            nodes.stream().mapToLong(ShardProgress::getDuplicateWrites).sum(),
            nodes.stream().mapToLong(ShardProgress::getStaleEpochWrites).sum(),
            nodes.stream().mapToLong(ShardProgress::getChecksumConflictWrites).sum(),
            shards.stream()
                .mapToLong(ShardProgress::getFirstUnarchivedBatch)
                .filter(batch -> batch > 0)
                .min()
                .orElse(0)));
  }

  /**
   * Delivers the status once {@code batch} is visible or {@code timeoutMillis} has passed. While
   * {@code isEvictable} is true, the wait fails if another one needs its slot.
   */
  public void waitForBatch(
      long batch,
      long timeoutMillis,
      BooleanSupplier isEvictable,
      Consumer<LedgerStatus> onSuccess,
      Consumer<ReadFailure> onFailure) {
    long deadlineMillis = environment.getEventLoop().getMonotonicMillis() + timeoutMillis;
    waiters.addWaiter(
        new BatchWaiters.Waiter(batch, deadlineMillis, isEvictable, onSuccess, onFailure));
  }

  /** Wakes the long polls after any shard has published a batch. */
  public void notifyPublished() {
    lastPublishMillis = environment.getEventLoop().getMonotonicMillis();
    waiters.checkAllWaiters();
  }

  /** Returns the time since any shard last published a batch, which is very long if none has. */
  public long getMillisSincePublish() {
    return environment.getEventLoop().getMonotonicMillis() - lastPublishMillis;
  }

  public void readBatch(
      long batch, Consumer<BatchDetails> onSuccess, Consumer<ReadFailure> onFailure) {
    ShardQuery query =
        ShardQuery.newBuilder().setKind(ShardQuery.Kind.BATCH_DETAILS).setBatch(batch).build();
    resolveBatch(
        OptionalLong.of(batch),
        1,
        unused ->
            queryAllShards(
                shardIndex ->
                    query.toBuilder().setIncludeRuns(shardIndex == spec.shardIndex()).build(),
                results -> onSuccess.accept(mergeDetails(batch, results)),
                onFailure),
        onFailure);
  }

  /** Opens a scan, which the caller must read to its end or close. */
  public <T> void openScan(
      RowQuery query,
      RowScan.PageEncoder<T> encoder,
      Consumer<RowScan<T>> onSuccess,
      Consumer<ReadFailure> onFailure) {
    ShardQuery.Kind kind = query.template().getKind();
    resolveBatch(
        query.batch(),
        kind == ShardQuery.Kind.CHANGED_ROWS || kind == ShardQuery.Kind.REJECTS ? 1 : 0,
        batch -> {
          boolean lookup =
              query.partition().isPresent() && query.template().getFilterFieldsCount() > 0;
          ScanBudget budget = lookup ? lookupBudget : bulkBudget;
          Optional<ReadFailure> refusal = budget.tryOpenScan(lookup ? "lookups" : "scans");
          if (refusal.isPresent()) {
            onFailure.accept(refusal.get());
            return;
          }
          onSuccess.accept(
              new RowScan<>(environment, router, planScan(query, batch), encoder, budget));
        },
        onFailure);
  }

  /** Reads all rows of {@code query} into memory. */
  public void readTable(
      RowQuery query, Consumer<Table> onSuccess, Consumer<ReadFailure> onFailure) {
    readTable(query, PackedRows::appendTo, onSuccess, onFailure);
  }

  /** The table has only the rows that {@code appendRows} copies into it from each chunk. */
  void readTable(
      RowQuery query,
      BiConsumer<PackedRows, Columns> appendRows,
      Consumer<Table> onSuccess,
      Consumer<ReadFailure> onFailure) {
    openScan(
        query,
        (schema, chunks) -> chunks,
        scan ->
            collectPages(scan, new Columns(scan.getSchema(), 0), appendRows, onSuccess, onFailure),
        onFailure);
  }

  /** Delivers {@code requested} if it is visible, or the visible batch if it is empty. */
  void resolveBatch(
      OptionalLong requested,
      long minBatch,
      LongConsumer onSuccess,
      Consumer<ReadFailure> onFailure) {
    readStatus(
        status -> {
          long batch = requested.orElse(status.visibleBatch());
          if (requested.isPresent() && (batch < minBatch || batch > status.visibleBatch())) {
            onFailure.accept(
                new ReadFailure(
                    ReadFailure.Kind.NOT_VISIBLE,
                    "batch=%d is not visible; batches count from 1, and visible_batch=%d"
                        .formatted(batch, status.visibleBatch())));
          } else {
            onSuccess.accept(batch);
          }
        },
        onFailure);
  }

  /** Delivers the results by shard index if all are FOUND. */
  void queryAllShards(
      IntFunction<ShardQuery> queryByShard,
      Consumer<List<ShardResult>> onSuccess,
      Consumer<ReadFailure> onFailure) {
    SortedMap<Integer, ShardResult> results = new TreeMap<>();
    for (int index = 0; index < spec.shardCount(); index++) {
      int shardIndex = index;
      ShardQuery query = queryByShard.apply(shardIndex);
      router.sendQuery(
          shardIndex,
          query,
          result -> {
            results.put(shardIndex, result);
            if (results.size() == spec.shardCount()) {
              results.entrySet().stream()
                  .filter(entry -> entry.getValue().getOutcome() != ShardResult.Outcome.FOUND)
                  .findFirst()
                  .ifPresentOrElse(
                      entry ->
                          onFailure.accept(
                              ReadFailure.createForShard(
                                  entry.getKey(), query.getBatch(), entry.getValue())),
                      () -> onSuccess.accept(List.copyOf(results.values())));
            }
          });
    }
  }

  private RowScan.Plan planScan(RowQuery query, long batch) {
    JobSchemas schemas =
        spec.schemas().selectStage(query.stageIndex().orElse(spec.schemas().stageIndex()));
    ShardQuery shardQuery =
        query.template().toBuilder().setBatch(batch).setStageIndex(schemas.stageIndex()).build();
    SortedMap<Integer, Deque<Integer>> partitionsByShard = new TreeMap<>();
    ShardQuery.Kind kind = shardQuery.getKind();
    if (kind == ShardQuery.Kind.SEQUENCE_GAPS) { // Every shard has the same.
      partitionsByShard.put(spec.shardIndex(), new ArrayDeque<>());
      return new RowScan.Plan(shardQuery, AuditSchemas.RUNS, partitionsByShard);
    }
    if (kind == ShardQuery.Kind.REJECTS || kind == ShardQuery.Kind.STORED_REJECTS) {
      for (int shardIndex = 0; shardIndex < spec.shardCount(); shardIndex++) {
        partitionsByShard.put(shardIndex, new ArrayDeque<>());
      }
      return new RowScan.Plan(
          shardQuery,
          kind == ShardQuery.Kind.REJECTS
              ? spec.schemas().getRejectSchema()
              : RejectExport.createSchema(spec.schemas()),
          partitionsByShard);
    }
    int lastPartition =
        query.partition().orElse(schemas.getEndPartition(spec.partitionCount()) - 1);
    for (int partition = query.partition().orElse(schemas.getFirstPartition(spec.partitionCount()));
        partition <= lastPartition;
        partition++) {
      partitionsByShard
          .computeIfAbsent(
              ClusterSpec.getShardIndex(partition, spec.shardCount()), key -> new ArrayDeque<>())
          .add(partition);
    }
    return new RowScan.Plan(shardQuery, schemas.outputSchema(), partitionsByShard);
  }

  private BatchDetails mergeDetails(long batch, List<ShardResult> results) {
    List<Columns> shardPartitions =
        results.stream()
            .map(
                result ->
                    EncodedRowsCodec.decodeRows(
                        result.getSummary().getPartitions(), AuditSchemas.PARTITIONS))
            .toList();
    Columns partitions = new Columns(AuditSchemas.PARTITIONS, spec.partitionCount());
    for (int partition = 0; partition < spec.partitionCount(); partition++) {
      partitions.appendRow(
          shardPartitions.get(ClusterSpec.getShardIndex(partition, spec.shardCount())),
          spec.getLocalIndex(partition));
    }
    ControlTotals totals =
        ControlTotalsCheck.sumTotals(
            results.stream().map(result -> result.getSummary().getTotals()).toList());
    ShardResult local = results.get(spec.shardIndex());
    BatchSummary summary = local.getSummary();
    return new BatchDetails(
        batch,
        summary.getCutTimeMillis(),
        summary.getRecordCount(),
        summary.getExcludedCount() - totals.getConflicts(),
        totals,
        EncodedRowsCodec.decodeRows(local.getRows(0), AuditSchemas.RUNS),
        partitions);
  }

  private static void collectPages(
      RowScan<List<PackedRows>> scan,
      Columns rows,
      BiConsumer<PackedRows, Columns> appendRows,
      Consumer<Table> onSuccess,
      Consumer<ReadFailure> onFailure) {
    scan.readPage(
        page -> {
          if (page.isEmpty()) {
            onSuccess.accept(new Table(scan.getBatch(), rows));
          } else {
            page.get().forEach(chunk -> appendRows.accept(chunk, rows));
            collectPages(scan, rows, appendRows, onSuccess, onFailure);
          }
        },
        onFailure);
  }
}
