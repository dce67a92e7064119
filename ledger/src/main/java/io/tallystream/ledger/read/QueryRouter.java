package io.tallystream.ledger.read;

import com.google.protobuf.ByteString;
import io.tallystream.ledger.LedgerSettings;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.LedgerViews;
import io.tallystream.protocol.Messenger;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.LedgerMessage;
import io.tallystream.protocol.proto.LedgerView;
import io.tallystream.protocol.proto.QueryRequest;
import io.tallystream.protocol.proto.QueryResponse;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.NodeEnvironment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends queries to the holder of any shard, and serves those of the other ledger nodes. A large
 * result travels in parts.
 */
public final class QueryRouter {
  private static final long RESEND_INTERVAL_MILLIS = 200;
  private static final long PROGRESS_TIMEOUT_MILLIS = 1000;
  private static final long DATA_TIMEOUT_MILLIS = 15_000;
  private static final int MAX_QUERY_COUNT = 4096;

  private static final class OutgoingQuery {
    final String node;

    /** Whether the query is for whichever node holds its shard. */
    final boolean followsView;

    final ShardQuery query;
    final Consumer<ShardResult> onResult;
    ByteString received = ByteString.EMPTY;
    long executionId;
    long advancedMillis;
    long sentMillis;

    OutgoingQuery(
        String node, boolean followsView, ShardQuery query, Consumer<ShardResult> onResult) {
      this.node = node;
      this.followsView = followsView;
      this.query = query;
      this.onResult = onResult;
    }
  }

  private static final class Execution {
    final long id;
    @Nullable ByteString result;
    long usedMillis;

    Execution(long id) {
      this.id = id;
    }
  }

  private final EventLoop eventLoop;
  private final RandomGenerator random;
  private final Messenger messenger;
  private final String nodeName;
  private final ClusterSpec cluster;
  private final ViewConfirmer views;
  private final List<String> nodeNames;
  private final int partBytes;
  private final BiConsumer<ShardQuery, Consumer<ShardResult>> localExecutor;
  private final Map<Long, OutgoingQuery> outgoingById = new LinkedHashMap<>();
  private final Map<Long, Execution> executionsByQueryId = new LinkedHashMap<>();

  public QueryRouter(
      NodeEnvironment environment,
      ClusterSpec cluster,
      String nodeName,
      Messenger messenger,
      BiConsumer<ShardQuery, Consumer<ShardResult>> localExecutor) {
    eventLoop = environment.getEventLoop();
    random = environment.getRandom();
    this.messenger = messenger;
    this.nodeName = nodeName;
    this.localExecutor = localExecutor;
    this.cluster = cluster;
    views = new ViewConfirmer(environment, cluster, messenger, this::redirectQueries);
    nodeNames = cluster.getNodes(Role.LEDGER).stream().map(NodeSpec::name).toList();
    partBytes = (int) cluster.getSetting(LedgerSettings.PAGE_BYTES);
    if (nodeNames.size() > 1) {
      eventLoop.scheduleRepeating(RESEND_INTERVAL_MILLIS / 2, this::checkTimeouts);
    }
  }

  /**
   * Tells the other nodes, whose long polls and copies may be waiting for it, that {@code batch} is
   * published here.
   */
  public void announceBatch(long batch) {
    for (String name : nodeNames) {
      if (!name.equals(nodeName)) {
        sendMessage(name, Priority.CONTROL, LedgerMessage.newBuilder().setPublishedBatch(batch));
      }
    }
  }

  public void handleRequest(String sender, QueryRequest request) {
    Execution running = executionsByQueryId.get(request.getQueryId());
    if (running != null) {
      sendPart(sender, request, running);
    } else if (nodeNames.contains(sender) && executionsByQueryId.size() < MAX_QUERY_COUNT) {
      Execution execution = new Execution(random.nextLong());
      executionsByQueryId.put(request.getQueryId(), execution);
      localExecutor.accept(
          request.getQuery(),
          result -> {
            execution.result = result.toByteString();
            sendPart(sender, request.toBuilder().setOffset(0).build(), execution);
          });
    }
  }

  public void handleResponse(QueryResponse response) {
    OutgoingQuery outgoing = outgoingById.get(response.getQueryId());
    if (outgoing == null) {
      return;
    }
    if (response.getOffset() == 0 && response.getExecutionId() != outgoing.executionId) {
      outgoing.executionId = response.getExecutionId();
      outgoing.received = ByteString.EMPTY;
    }
    if (response.getExecutionId() != outgoing.executionId
        || response.getOffset() != outgoing.received.size()) {
      return;
    }
    outgoing.received = outgoing.received.concat(response.getPart());
    outgoing.advancedMillis = eventLoop.getMonotonicMillis();
    if (outgoing.received.size() < response.getTotalBytes()) {
      sendRequest(response.getQueryId(), outgoing);
    } else {
      outgoingById.remove(response.getQueryId());
      outgoing.onResult.accept(
          ByteStrings.parseMessage(ShardResult.parser(), ByteStrings.toSlice(outgoing.received)));
    }
  }

  int getShardCount() {
    return nodeNames.size();
  }

  /** See {@link ViewConfirmer#confirmView}. A single ledger node needs no confirmation. */
  void confirmView(Consumer<Optional<LedgerView>> onResult) {
    if (nodeNames.size() == 1) {
      onResult.accept(Optional.of(LedgerView.getDefaultInstance()));
    } else {
      views.confirmView(onResult);
    }
  }

  /** Returns the node that holds a shard in the last confirmed view. */
  String getHolderName(int shardIndex) {
    return nodeNames.size() == 1
        ? nodeName
        : LedgerViews.getHolder(views.getLastView(), cluster, shardIndex).getNode();
  }

  /** As {@link #sendQuery}, but to the node {@code recipient}. */
  public void sendQueryTo(String recipient, ShardQuery query, Consumer<ShardResult> onResult) {
    startQuery(new OutgoingQuery(recipient, false, query, onResult));
  }

  /** Calls {@code onResult} exactly once, possibly before returning. */
  void sendQuery(int shardIndex, ShardQuery query, Consumer<ShardResult> onResult) {
    ShardQuery addressed =
        query.getShardIndex() == shardIndex
            ? query
            : query.toBuilder().setShardIndex(shardIndex).build();
    startQuery(new OutgoingQuery(getHolderName(shardIndex), true, addressed, onResult));
  }

  private void redirectQueries() {
    for (long queryId : List.copyOf(outgoingById.keySet())) {
      OutgoingQuery outgoing = Objects.requireNonNull(outgoingById.get(queryId));
      int shardIndex = outgoing.query.getShardIndex();
      if (outgoing.followsView && !outgoing.node.equals(getHolderName(shardIndex))) {
        outgoingById.remove(queryId);
        sendQuery(shardIndex, outgoing.query, outgoing.onResult);
      }
    }
  }

  private void startQuery(OutgoingQuery outgoing) {
    if (outgoing.node.equals(nodeName)) {
      localExecutor.accept(outgoing.query, outgoing.onResult);
    } else if (outgoingById.size() >= MAX_QUERY_COUNT) {
      outgoing.onResult.accept(QueryExecutor.UNAVAILABLE);
    } else {
      outgoing.advancedMillis = eventLoop.getMonotonicMillis();
      long queryId = random.nextLong();
      outgoingById.put(queryId, outgoing);
      sendRequest(queryId, outgoing);
    }
  }

  private void sendRequest(long queryId, OutgoingQuery outgoing) {
    outgoing.sentMillis = eventLoop.getMonotonicMillis();
    QueryRequest.Builder request =
        QueryRequest.newBuilder()
            .setQueryId(queryId)
            .setQuery(outgoing.query)
            .setOffset(outgoing.received.size())
            .setExecutionId(outgoing.executionId);
    sendMessage(
        outgoing.node, Priority.CONTROL, LedgerMessage.newBuilder().setQueryRequest(request));
  }

  private void sendPart(String recipient, QueryRequest request, Execution execution) {
    ByteString result = execution.result;
    if (result == null) {
      return;
    }
    execution.usedMillis = eventLoop.getMonotonicMillis();
    int offset = request.getExecutionId() == execution.id ? request.getOffset() : 0;
    int end = (int) Math.min(result.size(), (long) offset + partBytes);
    if (end == result.size()) {
      executionsByQueryId.remove(request.getQueryId());
    }
    QueryResponse.Builder response =
        QueryResponse.newBuilder()
            .setQueryId(request.getQueryId())
            .setExecutionId(execution.id)
            .setOffset(offset)
            .setTotalBytes(result.size())
            .setPart(result.substring(offset, end));
    Priority priority =
        switch (request.getQuery().getKind()) {
          case PROGRESS, COPY_HEAD -> Priority.CONTROL;
          case COPY_COMMITS -> Priority.PUBLICATION;
          case COPY_TOTALS -> Priority.SPARE_COPY;
          default -> Priority.QUERY;
        };
    sendMessage(recipient, priority, LedgerMessage.newBuilder().setQueryResponse(response));
  }

  private void checkTimeouts() {
    views.checkTimeout();
    if (outgoingById.values().stream().anyMatch(this::mayHaveMoved)) {
      views.confirmView(view -> {});
    }
    long nowMillis = eventLoop.getMonotonicMillis();
    executionsByQueryId
        .values()
        .removeIf(
            execution ->
                execution.result != null && nowMillis - execution.usedMillis > DATA_TIMEOUT_MILLIS);
    for (long queryId : List.copyOf(outgoingById.keySet())) {
      OutgoingQuery outgoing = Objects.requireNonNull(outgoingById.get(queryId));
      long timeoutMillis =
          outgoing.query.getKind() == ShardQuery.Kind.PROGRESS
              ? PROGRESS_TIMEOUT_MILLIS
              : DATA_TIMEOUT_MILLIS;
      if (nowMillis - outgoing.advancedMillis > timeoutMillis) {
        outgoingById.remove(queryId);
        outgoing.onResult.accept(QueryExecutor.UNAVAILABLE);
      } else if (nowMillis - outgoing.sentMillis >= RESEND_INTERVAL_MILLIS) {
        sendRequest(queryId, outgoing);
      }
    }
  }

  private boolean mayHaveMoved(OutgoingQuery outgoing) {
    return outgoing.followsView
        && eventLoop.getMonotonicMillis() - outgoing.advancedMillis >= RESEND_INTERVAL_MILLIS;
  }

  private void sendMessage(String recipient, Priority priority, LedgerMessage.Builder message) {
    messenger.sendMessage(recipient, priority, Envelope.newBuilder().setLedger(message).build());
  }
}
