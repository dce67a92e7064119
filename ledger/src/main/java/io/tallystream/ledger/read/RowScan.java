package io.tallystream.ledger.read;

import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.NodeEnvironment;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one query as of one batch, in no particular order. A few partitions are read and
 * encoded ahead of the consumer, in parallel, so memory is bounded whatever the result's size. No
 * page is delivered before every shard has answered once, so a batch that only some shards retain
 * fails while the response can still get a status code.
 *
 * @param <T> the form of a page
 */
public final class RowScan<T> {
  /** Small, because other responses wait while the one HTTP thread writes a page. */
  private static final int PAGE_ROW_COUNT = 4096;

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

  private final NodeEnvironment environment;
  private final QueryRouter router;
  private final Plan plan;
  private final PageEncoder<T> encoder;
  private final ScanBudget budget;
  private final EventLoop.@Nullable Timer pinTimer;
  private final Deque<PackedRows> chunks = new ArrayDeque<>();
  private final Deque<T> pages = new ArrayDeque<>();
  private final Set<Integer> unansweredShards;
  private final Deque<Integer> unqueriedShards;
  private final Map<Integer, Long> positionsByShard = new HashMap<>();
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
    boolean pins =
        plan.query().getKind() == ShardQuery.Kind.TOTALS
            && plan.partitionsByShard().values().stream().mapToInt(Deque::size).sum() > 1;
    pinTimer =
        pins
            ? environment
                .getEventLoop()
                .scheduleRepeating(OldestReadableVersion.PIN_MILLIS / 8, this::pinBatch)
            : null;
    if (pins) {
      pinBatch();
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
        && queryCount + encodingCount + chunks.size() + pages.size() == 0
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
    }
  }

  private void advanceScan() {
    if (chunks.size() == 1
        && pages.isEmpty()
        && chunks.getFirst().rowCount() <= INLINE_PAGE_ROW_COUNT) {
      pages.add(encoder.encodePage(plan.schema(), List.of(chunks.removeFirst())));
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
      consumer.accept(Optional.ofNullable(pages.poll()));
    }
    startTasks();
  }

  /** Reads and encodes ahead, as far as the budget allows. */
  void startTasks() {
    int parallelism = budget.getScanParallelism();
    while (!closed && !unqueriedShards.isEmpty() && budget.tryStartTask(this)) {
      sendQuery(unqueriedShards.removeFirst());
    }
    while (!closed
        && !chunks.isEmpty()
        && queryCount + encodingCount < parallelism
        && pages.size() <= parallelism
        && budget.tryStartTask(this)) {
      encodeNextPage();
    }
    while (!closed
        && failure == null
        && !plan.partitionsByShard().isEmpty()
        && queryCount + encodingCount < parallelism
        && chunks.size() < 8 * parallelism
        && budget.tryStartTask(this)) {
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
        plan.query().toBuilder().setPosition(positionsByShard.getOrDefault(shardIndex, 0L));
    while (!partitions.isEmpty() && query.getPartitionsCount() < partitionsPerQuery) {
      query.addPartitions(partitions.removeFirst());
    }
    if (partitions.isEmpty()) {
      plan.partitionsByShard().remove(shardIndex);
    }
    queryCount++;
    router.sendQuery(
        shardIndex,
        query.build(),
        result -> environment.getEventLoop().execute(() -> handleResult(shardIndex, result)));
  }

  private void handleResult(int shardIndex, ShardResult result) {
    queryCount--;
    unansweredShards.remove(shardIndex);
    if (result.getOutcome() != ShardResult.Outcome.FOUND) {
      failure = ReadFailure.createForShard(shardIndex, getBatch(), result);
    }
    result.getRowsList().forEach(rows -> chunks.add(EncodedRowsCodec.toPacked(rows)));
    if (result.getNextPosition() != 0) {
      positionsByShard.put(shardIndex, result.getNextPosition());
      plan.partitionsByShard().put(shardIndex, new ArrayDeque<>());
      if (result.getRowsCount() == 0) {
        chunks.add(PackedRows.EMPTY); // Keeps a binary reader's connection from timing out.
      }
    }
    // Small partitions are read many at a time, which saves a task and a message for each.
    boolean small =
        result.getRowsList().stream().mapToLong(EncodedRows::getRowCount).sum()
            < SMALL_RESULT_ROW_COUNT;
    partitionsPerQuery =
        small
            ? Math.min(MAX_PARTITIONS_PER_QUERY, 2 * partitionsPerQuery)
            : Math.max(1, partitionsPerQuery / 2);
    budget.finishTask();
    advanceScan();
  }

  private void encodeNextPage() {
    List<PackedRows> pageChunks = new ArrayList<>();
    for (long rowCount = 0; rowCount < PAGE_ROW_COUNT && !chunks.isEmpty(); ) {
      rowCount += chunks.getFirst().rowCount();
      pageChunks.add(chunks.removeFirst());
    }
    encodingCount++;
    environment
        .getComputeExecutor()
        .submitTask(
            () -> encoder.encodePage(plan.schema(), pageChunks),
            page -> {
              encodingCount--;
              pages.add(page);
              budget.finishTask();
              advanceScan();
            },
            cause -> {
              encodingCount--;
              failure =
                  new ReadFailure(ReadFailure.Kind.UNAVAILABLE, "cannot encode a page: " + cause);
              budget.finishTask();
              advanceScan();
            });
  }

  private void pinBatch() {
    ShardQuery pin =
        ShardQuery.newBuilder().setKind(ShardQuery.Kind.PROGRESS).setBatch(getBatch()).build();
    for (int shardIndex = 0; shardIndex < router.getShardCount(); shardIndex++) {
      router.sendQuery(shardIndex, pin, unused -> {});
    }
  }
}
