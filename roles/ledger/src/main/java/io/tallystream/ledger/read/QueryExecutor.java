package io.tallystream.ledger.read;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PublishedBatch;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.ledger.audit.AuditTrail;
import io.tallystream.ledger.contract.ContractMetrics;
import io.tallystream.ledger.contract.DurableShardState;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.ledger.store.KeyMinimum;
import io.tallystream.ledger.store.RowMerger;
import io.tallystream.ledger.store.StateSink;
import io.tallystream.ledger.store.StorageTasks;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.BatchSummary;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.ShardProgress;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.NodeEnvironment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes queries on this shard's open storage. */
public final class QueryExecutor {
  /** The answer of a shard that is down, catching up or overloaded. */
  public static final ShardResult UNAVAILABLE = ShardResult.getDefaultInstance();

  private static final ShardResult GONE =
      ShardResult.newBuilder().setOutcome(ShardResult.Outcome.GONE).build();
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryExecutor.class);
  private static final int MAX_RUNNING_QUERIES = 1024;
  private static final int SLOT_POSITION_LEVEL = 5;

  /** A lookup in the built-in sink costs less than waking a thread for it. */
  private static final int LOOKUPS_PER_TASK = 16;

  /** The stores, each with the threads on which it is read. */
  public record Sources(
      Sink sink, StorageTasks.Lane sinkTasks, AuditTrail audit, StorageTasks.Lane auditTasks) {}

  private record PendingQuery(Callable<ShardResult> task, Consumer<ShardResult> onResult) {}

  private final List<PendingQuery> queuedLookups = new ArrayList<>();
  private final EventLoop eventLoop;
  private final FeatureLevel featureLevel;
  private final SinkSpec spec;
  private final Sources sources;
  private final OldestReadableVersion floor;
  private final ContractMetrics metrics;

  private int runningCount;

  /** When a query last finished, or started while none was running. */
  private long progressMillis;

  public QueryExecutor(
      NodeEnvironment environment,
      SinkSpec spec,
      Sources sources,
      OldestReadableVersion floor,
      ContractMetrics metrics) {
    eventLoop = environment.getEventLoop();
    featureLevel = environment.getFeatureLevel();
    this.spec = spec;
    this.sources = sources;
    this.floor = floor;
    this.metrics = metrics;
  }

  public void executeQuery(
      DurableShardState view, ShardQuery query, Consumer<ShardResult> onResult) {
    if (!view.readable()
        || (query.getEpoch() != 0 && query.getEpoch() != view.status().getEpoch())) {
      onResult.accept(UNAVAILABLE);
      return;
    }
    pinForCopy(view, query);
    if (query.getBatch() > view.status().getPublishedBatch()) {
      onResult.accept(UNAVAILABLE);
      return;
    }
    switch (query.getKind()) {
      case PROGRESS -> {
        if (query.getBatch() > 0) {
          floor.pinBatch(query.getBatch(), eventLoop.getMonotonicMillis());
        }
        onResult.accept(createProgress(view));
      }
      case COPY_HEAD, COPY_COMMITS, COPY_TOTALS -> answerCopy(view, query, onResult);
      case TOTALS -> submitTotalsQuery(query, onResult);
      case CHANGED_ROWS -> submitQuery(sources.sinkTasks(), () -> readChangedRows(query), onResult);
      case CUT_TIME -> submitQuery(sources.auditTasks(), () -> readCutTime(query), onResult);
      default ->
          submitQuery(sources.auditTasks(), () -> sources.audit().executeQuery(query), onResult);
    }
  }

  /** Returns whether queries are running and none has finished lately, as when the disk hangs. */
  public boolean isStalled() {
    return runningCount > 0
        && eventLoop.getMonotonicMillis() - progressMillis > Timeouts.RETRY_MILLIS;
  }

  private void submitTotalsQuery(ShardQuery query, Consumer<ShardResult> onResult) {
    int fieldCount = getSchemas(query).partitionFieldCount();
    boolean isLookup =
        query.getFilterFieldsCount() >= fieldCount
            && query.getFilterFields(fieldCount - 1) == fieldCount - 1;
    if (!isLookup || !(sources.sink() instanceof StateSink)) {
      submitQuery(sources.sinkTasks(), () -> readTotals(query), onResult);
      return;
    }
    queuedLookups.add(new PendingQuery(() -> readTotals(query), onResult));
    if (queuedLookups.size() == 1) {
      eventLoop.execute(this::submitLookups);
    } else if (queuedLookups.size() == LOOKUPS_PER_TASK) {
      submitLookups();
    }
  }

  private JobSchemas getSchemas(ShardQuery query) {
    return spec.schemas().selectStage(query.getStageIndex());
  }

  private void submitLookups() {
    if (!queuedLookups.isEmpty()) {
      List<PendingQuery> lookups = List.copyOf(queuedLookups);
      queuedLookups.clear();
      submitQueries(sources.sinkTasks(), lookups);
    }
  }

  private void answerCopy(
      DurableShardState view, ShardQuery query, Consumer<ShardResult> onResult) {
    if (!(sources.sink() instanceof StateSink sink)) {
      onResult.accept(UNAVAILABLE);
      return;
    }
    StandbySource source = new StandbySource(spec, sink);
    if (query.getKind() == ShardQuery.Kind.COPY_HEAD) {
      onResult.accept(createFound().setCopyPage(source.createHead(view)).build());
      return;
    }
    submitQuery(
        sources.sinkTasks(),
        () ->
            (query.getKind() == ShardQuery.Kind.COPY_COMMITS
                    ? source.readCommits(view, query)
                    : source.readImage(query))
                .map(result -> result.setOutcome(ShardResult.Outcome.FOUND).build())
                .orElse(GONE),
        onResult);
  }

  private void pinForCopy(DurableShardState view, ShardQuery query) {
    long nowMillis = eventLoop.getMonotonicMillis();
    if (query.getKind() == ShardQuery.Kind.COPY_COMMITS) {
      floor.pinHistory(query.getBatch() - 1, nowMillis);
    } else if (query.getKind() == ShardQuery.Kind.COPY_HEAD) {
      long batch = query.getBatch() > 0 ? query.getBatch() : view.status().getPublishedBatch();
      floor.pinBatch(batch, nowMillis);
      floor.pinHistory(batch, nowMillis);
    }
  }

  private void submitQuery(
      StorageTasks.Lane tasks, Callable<ShardResult> task, Consumer<ShardResult> onResult) {
    submitQueries(tasks, List.of(new PendingQuery(task, onResult)));
  }

  private void submitQueries(StorageTasks.Lane tasks, List<PendingQuery> queries) {
    if (runningCount + queries.size() > MAX_RUNNING_QUERIES) {
      queries.forEach(query -> query.onResult().accept(UNAVAILABLE));
      return;
    }
    if (runningCount == 0) {
      progressMillis = eventLoop.getMonotonicMillis();
    }
    runningCount += queries.size();
    Consumer<List<ShardResult>> onFinished =
        results -> {
          runningCount -= queries.size();
          progressMillis = eventLoop.getMonotonicMillis();
          for (int index = 0; index < queries.size(); index++) {
            queries.get(index).onResult().accept(results.get(index));
          }
        };
    tasks.submitTask(
        () -> {
          List<ShardResult> results = new ArrayList<>();
          for (PendingQuery query : queries) {
            results.add(runQuery(query.task()));
          }
          return results;
        },
        onFinished,
        () -> onFinished.accept(Collections.nCopies(queries.size(), UNAVAILABLE)));
  }

  /** An unchecked exception that left the task would halt the node. */
  private static ShardResult runQuery(Callable<ShardResult> task) throws Exception {
    try {
      return task.call();
    } catch (RuntimeException failure) {
      LOGGER.error("A read failed", failure);
      return UNAVAILABLE;
    }
  }

  private ShardResult createProgress(DurableShardState view) {
    long viewNumber = view.primary().getViewNumber();
    return createFound()
        .setProgress(
            ShardProgress.newBuilder()
                .setPublishedBatch(view.status().getPublishedBatch())
                .setViewNumber(viewNumber)
                .setEpoch(view.status().getEpoch() - viewNumber)
                .setDuplicateWrites(metrics.duplicates().value().get())
                .setStaleEpochWrites(metrics.staleEpochs().value().get())
                .setChecksumConflictWrites(metrics.conflicts().value().get()))
        .build();
  }

  private ShardResult readTotals(ShardQuery query) throws IOException {
    Columns values =
        EncodedRowsCodec.decodeRows(query.getFilterRow(), getSchemas(query).outputSchema());
    KeyFilter filter = new KeyFilter(query.getFilterFieldsList(), values);
    KeyMinimum minimum =
        query.hasMinimumValue()
            ? new KeyMinimum(query.getMinimumField(), query.getMinimumValue())
            : KeyMinimum.NONE;
    long firstPosition =
        featureLevel.getActiveLevel() >= SLOT_POSITION_LEVEL ? StateSink.FIRST_SLOT_POSITION : 0;
    ShardResult.Builder result = createFound();
    long byteCount = 0;
    for (int partition : query.getPartitionsList()) {
      if (byteCount >= RowScan.RESULT_BYTES) {
        result.addUnreadPartitions(partition);
        continue;
      }
      Optional<StateSink.TotalsPage> page =
          sources.sink() instanceof StateSink sink
              ? sink.readTotalsPage(
                  query.getBatch(),
                  partition,
                  filter,
                  minimum,
                  query.getKeyPositionsOrDefault(partition, firstPosition))
              : sources
                  .sink()
                  .readTotals(query.getBatch(), partition, filter)
                  .map(rows -> new StateSink.TotalsPage(rows, 0));
      if (page.isEmpty()) {
        return GONE;
      }
      addRows(result, minimum.selectRows(values.getSchema(), page.get().rows()));
      byteCount += page.get().rows().stream().mapToLong(chunk -> chunk.bytes().length()).sum();
      if (page.get().nextKeyPosition() != 0) {
        result
            .addUnreadPartitions(partition)
            .putNextKeyPositions(partition, page.get().nextKeyPosition());
      }
    }
    return result.build();
  }

  private ShardResult readChangedRows(ShardQuery query) throws IOException {
    Sink sink = sources.sink();
    Optional<List<PackedRows>> rows =
        sink.readOutput(query.getBatch(), query.getPartitionsList(), Sink.Output.ROWS);
    Optional<List<PackedRows>> finalRows =
        sink.readOutput(query.getBatch(), query.getPartitionsList(), Sink.Output.FINAL_ROWS);
    if (rows.isEmpty() || finalRows.isEmpty()) {
      return GONE;
    }
    ShardResult.Builder result = createFound();
    for (int index = 0; index < query.getPartitionsCount(); index++) {
      addRows(
          result,
          RowMerger.overlayRows(
              getSchemas(query), rows.get().get(index), finalRows.get().get(index)));
    }
    return result.build();
  }

  private ShardResult readCutTime(ShardQuery query) throws IOException {
    ShardResult details =
        sources
            .audit()
            .executeQuery(query.toBuilder().setKind(ShardQuery.Kind.BATCH_DETAILS).build());
    if (details.getOutcome() != ShardResult.Outcome.GONE) {
      return details;
    }
    Optional<PublishedBatch> published = sources.sink().readBatch(query.getBatch());
    if (published.isEmpty()) {
      return GONE;
    }
    Manifest manifest = ByteStrings.parseMessage(Manifest.parser(), published.get().manifest());
    return createFound()
        .setSummary(
            BatchSummary.newBuilder().setCutTimeMillis(manifest.getHeader().getCutTimeMillis()))
        .build();
  }

  private static void addRows(ShardResult.Builder result, List<PackedRows> chunks) {
    chunks.stream()
        .filter(chunk -> chunk.rowCount() > 0)
        .map(EncodedRowsCodec::toEncoded)
        .forEach(result::addRows);
  }

  private static ShardResult.Builder createFound() {
    return ShardResult.newBuilder().setOutcome(ShardResult.Outcome.FOUND);
  }
}
