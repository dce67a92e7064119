package io.tallystream.ledger.read;

import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.NodeEnvironment;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one query as of one batch, in no particular order. A few partitions are read and
 * encoded ahead of the consumer, in parallel, as far as the {@link ScanBudget} allows. No page is
 * delivered before every shard has answered once, so a batch that only some shards retain fails
 * while the response can still get a status code.
 *
 * @param <T> the form of a page
 */
public final class RowScan<T> {
  /** A result ends with the partition that reaches this size. */
  static final long RESULT_BYTES = 1 << 20;

  /** Encoding this many rows costs less than handing them to another thread. */
  private static final int INLINE_PAGE_ROW_COUNT = 32;

  private static final int SMALL_RESULT_ROW_COUNT = 16_384;
  private static final int MAX_PARTITIONS_PER_QUERY = 32;

  /** Turns rows into a page, on any thread. */
  public interface PageEncoder<T> {
    T encodePage(Schema schema, List<PackedRows> chunks);
  }

  /**
   * What to read.
   *
   * @param partitionsByShard a shard with an empty list gets queries that name no partition, until
   *     a result has no next position
   */
  record Plan(
      ShardQuery query, Schema schema, SortedMap<Integer, Deque<Integer>> partitionsByShard) {}

  private record Page<T>(T content, long byteCount) {}

  private final NodeEnvironment environment;
  private final QueryRouter router;
  private final Plan plan;
  private final PageEncoder<T> encoder;
  private final ScanBudget budget;
  private EventLoop.@Nullable Timer pinTimer;
  private final ChunkQueue chunks;
  private final Deque<Page<T>> pages = new ArrayDeque<>();
  private final Set<Integer> unansweredShards;
  private final Deque<Integer> unqueriedShards;
  private final Map<Integer, ShardQuery> nextQueriesByShard = new HashMap<>();

  /** Only a result with rows of a partition changes its position, not one that leaves it unread. */
  private final Map<Integer, Long> keyPositionsByPartition = new HashMap<>();

  /** The heap that the next query is expected to take while it runs. */
  private long queryBytes;

  /** What the largest result and its pages need, which stays reserved for the following ones. */
  private long reservedBytes;

  private long heldBytes;
  private boolean started;
  private int partitionsPerQuery = 1;
  private int queryCount;
  private int encodingCount;
  private boolean closed;
  private @Nullable ReadFailure failure;
  private @Nullable Consumer<Optional<T>> pageConsumer;
  private Consumer<ReadFailure> failureConsumer = unused -> {};

  RowScan(
      NodeEnvironment environment,
      QueryRouter router,
      Plan plan,
      PageEncoder<T> encoder,
      ScanBudget budget) {
    this.environment = environment;
    this.router = router;
    this.plan = plan;
    this.encoder = encoder;
    this.budget = budget;
    chunks = new ChunkQueue(plan.schema());
    queryBytes = budget.getFirstQueryBytes();
    boolean pins =
        plan.query().getKind() == ShardQuery.Kind.TOTALS
            && plan.partitionsByShard().values().stream().mapToInt(Deque::size).sum() > 1;
    if (pins) {
      startPinning();
    }
    unansweredShards = new TreeSet<>(plan.partitionsByShard().keySet());
    unqueriedShards = new ArrayDeque<>(unansweredShards);
    startTasks();
  }

  public long getBatch() {
    return plan.query().getBatch();
  }

  public Schema getSchema() {
    return plan.schema();
  }

  /** Returns whether every page has been delivered. */
  public boolean isExhausted() {
    return plan.partitionsByShard().isEmpty()
        && queryCount + encodingCount + chunks.getChunkCount() + pages.size() == 0
        && failure == null;
  }

  /** Delivers the next page, or empty after the last one. The end or a failure closes the scan. */
  public void readPage(Consumer<Optional<T>> onPage, Consumer<ReadFailure> onFailure) {
    pageConsumer = onPage;
    failureConsumer = onFailure;
    environment.getEventLoop().execute(this::advanceScan);
  }

  public void close() {
    if (!closed) {
      closed = true;
      if (pinTimer != null) {
        pinTimer.cancel();
      }
      budget.closeScan(this);
      updateHeldBytes();
    }
  }

  private void advanceScan() {
    if (chunks.getChunkCount() == 1
        && pages.isEmpty()
        && chunks.getFirstChunk().rowCount() <= INLINE_PAGE_ROW_COUNT
        && !chunks.needsSplit(chunks.getFirstChunk())) {
      pages.add(encodePage(chunks.removePage()));
    }
    Consumer<Optional<T>> consumer = pageConsumer;
    boolean hasPage = !pages.isEmpty() && unansweredShards.isEmpty();
    if (!closed && consumer != null && (failure != null || hasPage || isExhausted())) {
      pageConsumer = null;
      if (failure != null) {
        close();
        failureConsumer.accept(failure);
        return;
      }
      if (pages.isEmpty()) {
        close();
      }
      started = true;
      consumer.accept(Optional.ofNullable(pages.poll()).map(Page::content));
    }
    updateHeldBytes();
    startTasks();
  }

  private void updateHeldBytes() {
    if (closed || failure != null) {
      chunks.removeAll();
      pages.clear();
      reservedBytes = 0;
    }
    long byteCount =
        Math.max(
            reservedBytes, chunks.getHeapBytes() + pages.stream().mapToLong(Page::byteCount).sum());
    budget.addHeldBytes(byteCount - heldBytes);
    heldBytes = byteCount;
  }

  private void finishTask(long taskBytes) {
    updateHeldBytes();
    budget.finishTask(taskBytes);
    advanceScan();
  }

  /** Reads and encodes ahead, as far as the budget allows. */
  void startTasks() {
    int parallelism = budget.getScanParallelism();
    while (!closed
        && failure == null
        && !unqueriedShards.isEmpty()
        && budget.tryStartTask(this, queryBytes)) {
      sendQuery(unqueriedShards.removeFirst());
    }
    while (!closed
        && chunks.getChunkCount() > 0
        && queryCount + encodingCount < parallelism
        && pages.size() <= parallelism
        && (encodingCount + pages.size() == 0 || budget.allowsReadAhead())
        && budget.tryStartTask(this, estimateEncodingBytes())) {
      encodeNextPage();
    }
    while (!closed
        && failure == null
        && !plan.partitionsByShard().isEmpty()
        && queryCount + encodingCount < parallelism
        && chunks.getChunkCount() < 8 * parallelism
        && (queryCount + encodingCount + chunks.getChunkCount() == 0
            || (unansweredShards.isEmpty() && budget.allowsReadAhead()))
        && budget.tryStartTask(this, queryBytes)) {
      sendNextQuery();
    }
  }

  private void sendNextQuery() {
    Map.Entry<Integer, Deque<Integer>> next =
        Collections.max(
            plan.partitionsByShard().entrySet(),
            Comparator.comparingInt(entry -> entry.getValue().size()));
    sendQuery(next.getKey());
  }

  private void sendQuery(int shardIndex) {
    Deque<Integer> partitions = Objects.requireNonNull(plan.partitionsByShard().get(shardIndex));
    ShardQuery.Builder query =
        nextQueriesByShard.getOrDefault(shardIndex, plan.query()).toBuilder();
    while (!partitions.isEmpty() && query.getPartitionsCount() < partitionsPerQuery) {
      int partition = partitions.removeFirst();
      query.addPartitions(partition);
      Long keyPosition = keyPositionsByPartition.get(partition);
      if (keyPosition != null) {
        query.putKeyPositions(partition, keyPosition);
      }
    }
    if (partitions.isEmpty()) {
      plan.partitionsByShard().remove(shardIndex);
    }
    queryCount++;
    sendAttempt(shardIndex, query.build(), queryBytes, Long.MAX_VALUE);
  }

  /**
   * Once a page is delivered, the consumer cannot get a status code and retry. A query for
   * partitions is then repeated while its shard is unavailable, as during a move to another node.
   *
   * @param deadlineMillis the end of the retries, or the maximum before the first failure
   */
  private void sendAttempt(int shardIndex, ShardQuery query, long taskBytes, long deadlineMillis) {
    EventLoop eventLoop = environment.getEventLoop();
    router.sendQuery(
        shardIndex,
        query,
        result -> {
          long nowMillis = eventLoop.getMonotonicMillis();
          if (!canRepeatQuery(query, result) || nowMillis >= deadlineMillis) {
            eventLoop.execute(() -> handleResult(shardIndex, result, taskBytes));
            return;
          }
          long nextDeadlineMillis = Math.min(deadlineMillis, nowMillis + Timeouts.LOSS_MILLIS);
          eventLoop.schedule(
              Timeouts.RETRY_MILLIS,
              () ->
                  router.confirmView(
                      view -> sendAttempt(shardIndex, query, taskBytes, nextDeadlineMillis)));
        });
  }

  private boolean canRepeatQuery(ShardQuery query, ShardResult result) {
    return started
        && !closed
        && failure == null
        && query.getPartitionsCount() > 0
        && result.getOutcome() == QueryExecutor.UNAVAILABLE.getOutcome();
  }

  private void handleResult(int shardIndex, ShardResult result, long taskBytes) {
    queryCount--;
    unansweredShards.remove(shardIndex);
    if (result.getOutcome() != ShardResult.Outcome.FOUND) {
      failure = ReadFailure.createForShard(shardIndex, getBatch(), result);
    }
    List<PackedRows> rows = result.getRowsList().stream().map(EncodedRowsCodec::toPacked).toList();
    chunks.addChunks(rows);
    reserveBytes(rows);
    if (result.getNextKeyPositionsCount() > 0) {
      keyPositionsByPartition.putAll(result.getNextKeyPositionsMap());
      startPinning();
    }
    for (int partition : result.getUnreadPartitionsList()) {
      plan.partitionsByShard()
          .computeIfAbsent(shardIndex, key -> new ArrayDeque<>())
          .add(partition);
    }
    if (result.getNextPosition() != 0) {
      nextQueriesByShard.put(
          shardIndex,
          plan.query().toBuilder()
              .setPosition(result.getNextPosition())
              .setStoreId(result.getStoreId())
              .setRejectOffset(result.getNextRejectOffset())
              .build());
      plan.partitionsByShard().put(shardIndex, new ArrayDeque<>());
      if (result.getRowsCount() == 0) {
        // Keeps a binary reader's connection from timing out.
        chunks.addChunks(List.of(PackedRows.EMPTY));
      }
    }
    // Small partitions are read many at a time, which saves a task and a message for each.
    boolean small =
        result.getRowsList().stream().mapToLong(EncodedRows::getRowCount).sum()
                < SMALL_RESULT_ROW_COUNT
            && ChunkQueue.estimateHeapBytes(rows) < RESULT_BYTES;
    partitionsPerQuery =
        small
            ? Math.min(MAX_PARTITIONS_PER_QUERY, 2 * partitionsPerQuery)
            : Math.max(1, partitionsPerQuery / 2);
    finishTask(taskBytes);
  }

  private void reserveBytes(List<PackedRows> rows) {
    long textBytes = chunks.estimateTextBytes(rows);
    long byteCount =
        ChunkQueue.estimateHeapBytes(rows) + Math.min(textBytes, 2 * ChunkQueue.PAGE_BYTES);
    if (reservedBytes == 0 || byteCount > reservedBytes) {
      reservedBytes = byteCount;
      queryBytes = textBytes;
      budget.checkHeldBytes(heldBytes, started).ifPresent(refusal -> failure = refusal);
    }
  }

  private long estimateEncodingBytes() {
    return Math.max(
        ChunkQueue.PAGE_BYTES, chunks.estimateTextBytes(List.of(chunks.getFirstChunk())));
  }

  private void encodeNextPage() {
    long taskBytes = estimateEncodingBytes();
    List<PackedRows> rows = chunks.removePage();
    if (chunks.needsSplit(rows.get(0))) {
      submitEncoding(() -> chunks.splitChunk(rows.get(0)), chunks::addChunks, taskBytes);
    } else {
      submitEncoding(() -> encodePage(rows), pages::add, taskBytes);
    }
  }

  private Page<T> encodePage(List<PackedRows> rows) {
    return new Page<>(encoder.encodePage(plan.schema(), rows), chunks.estimateTextBytes(rows));
  }

  private <R> void submitEncoding(Callable<R> task, Consumer<R> onResult, long taskBytes) {
    encodingCount++;
    environment
        .getComputeExecutor()
        .submitTask(
            task,
            result -> {
              encodingCount--;
              onResult.accept(result);
              finishTask(taskBytes);
            },
            cause -> {
              encodingCount--;
              failure =
                  new ReadFailure(ReadFailure.Kind.UNAVAILABLE, "cannot encode a page: " + cause);
              finishTask(taskBytes);
            });
  }

  private void startPinning() {
    if (pinTimer == null && !closed) {
      pinTimer =
          environment
              .getEventLoop()
              .scheduleRepeating(OldestReadableVersion.PIN_MILLIS / 8, this::pinBatch);
      pinBatch();
    }
  }

  private void pinBatch() {
    ShardQuery pin =
        ShardQuery.newBuilder().setKind(ShardQuery.Kind.PROGRESS).setBatch(getBatch()).build();
    for (int shardIndex = 0; shardIndex < router.getShardCount(); shardIndex++) {
      router.sendQuery(shardIndex, pin, unused -> {});
    }
  }
}
