package io.tallystream.ledger.read;

import io.tallystream.protocol.LedgerViews;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.LedgerMessage;
import io.tallystream.protocol.proto.LedgerView;
import io.tallystream.protocol.proto.QueryRequest;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.transport.LinkMonitor;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.protocol.transport.Requests.Deadline;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.NodeEnvironment;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Sends queries to the primary of any shard, and serves those of the other ledger nodes. */
public final class QueryRouter {
  /** A query that is unanswered for this long makes the node check whether its shard has moved. */
  private static final long VIEW_CHECK_MILLIS = 2 * Timeouts.POLL_MILLIS;

  private static final int MAX_QUERY_COUNT = 4096;

  /** A failure counts until the query that repeats it is overdue. */
  private static final long COPY_FAILURE_MILLIS = 2 * Timeouts.LOSS_MILLIS;

  private record CopyFailure(String holderName, long timeMillis) {}

  private static final class OutgoingQuery {
    final String node;

    /** Whether the query is for whichever node holds its shard. */
    final boolean followsView;

    final ShardQuery query;
    final Consumer<ShardResult> onResult;
    Requests.Call call = () -> {};
    long sentMillis;

    OutgoingQuery(
        String node, boolean followsView, ShardQuery query, Consumer<ShardResult> onResult) {
      this.node = node;
      this.followsView = followsView;
      this.query = query;
      this.onResult = onResult;
    }
  }

  private final EventLoop eventLoop;
  private final Messenger messenger;
  private final String nodeName;
  private final ClusterSpec cluster;
  private final ViewConfirmer views;
  private final QueryLinkProber links;

  private final int shardCount;
  private final BiConsumer<ShardQuery, Consumer<ShardResult>> localExecutor;
  private final Set<OutgoingQuery> outgoingQueries = new LinkedHashSet<>();

  /** By shard, the last query for the data of a standby, if it got no response. */
  private final Map<Integer, CopyFailure> copyFailuresByShard = new TreeMap<>();

  private Supplier<SchemaVersion> schemas = SchemaVersion::getDefaultInstance;
  private Consumer<SchemaVersion> schemaListener = version -> {};
  private int servedQueryCount;

  public QueryRouter(
      NodeEnvironment environment,
      ClusterSpec cluster,
      String nodeName,
      Messenger messenger,
      BiConsumer<ShardQuery, Consumer<ShardResult>> localExecutor) {
    eventLoop = environment.getEventLoop();
    this.messenger = messenger;
    this.nodeName = nodeName;
    this.localExecutor = localExecutor;
    this.cluster = cluster;
    views = new ViewConfirmer(environment, cluster, nodeName, messenger, this::redirectQueries);
    links = new QueryLinkProber(messenger, views::listPeers, views::listSilentPeers);
    shardCount = cluster.getShardCount();
    eventLoop.scheduleRepeating(VIEW_CHECK_MILLIS / 2, this::checkView);
  }

  /**
   * Tells the other nodes, whose long polls and copies may be waiting for it, that {@code batch} is
   * published here.
   */
  public void announceBatch(long batch) {
    for (String name : messenger.listLedgerNames()) {
      if (!name.equals(nodeName)) {
        messenger.sendMessage(
            name,
            Envelope.newBuilder().setLedger(LedgerMessage.newBuilder().setPublishedBatch(batch)));
      }
    }
  }

  public void handleRequest(String sender, ShardQuery query, Requests.Responder responder) {
    if (!messenger.listLedgerNames().contains(sender) || servedQueryCount >= MAX_QUERY_COUNT) {
      responder.sendFailure();
      return;
    }
    servedQueryCount++;
    executeLocally(
        query,
        result -> {
          servedQueryCount--;
          LedgerMessage.Builder response = LedgerMessage.newBuilder().setQueryResponse(result);
          if (schemas.get().getNumber() > 0) {
            response.setSchemas(schemas.get());
          }
          responder.sendResponse(Envelope.newBuilder().setLedger(response));
        });
  }

  /**
   * Adds {@code current} to responses. A response with a later version goes to {@code listener},
   * and its query fails, so that no standby stores fields that it does not know.
   */
  public void exchangeSchemas(Supplier<SchemaVersion> current, Consumer<SchemaVersion> listener) {
    schemas = current;
    schemaListener = listener;
  }

  /** Starts to test the connections on which queries reach the other ledger nodes. */
  public void startProbing(LinkMonitor monitor) {
    links.startProbing(eventLoop, monitor);
  }

  /** Returns whether another ledger node is a member. */
  public boolean hasPeers() {
    return !views.listPeers().isEmpty();
  }

  int getShardCount() {
    return shardCount;
  }

  public void handleFence(Fence fence) {
    views.handleFence(fence);
  }

  /** Adds what the leader needs to know about this node's process and links. */
  public void addToStatus(ShardStatus.Builder status) {
    status.setProcessClaim(views.getProcessClaim()).addAllSilentNodes(links.listUnreachablePeers());
  }

  /** Returns whether this node has lately reached the coordinators and every shard's primary. */
  public boolean isConnected() {
    List<String> unreachablePeers = links.listUnreachablePeers();
    return views.hasRecentView()
        && IntStream.range(0, shardCount)
            .mapToObj(this::getPrimaryName)
            .noneMatch(unreachablePeers::contains)
        && (holdsShard() || !(hasOverdueCopyQuery() || hasRecentCopyFailure()));
  }

  /** A primary stays ready whatever its copies do, so that overload leaves some node ready. */
  private boolean holdsShard() {
    return IntStream.range(0, shardCount).mapToObj(this::getPrimaryName).anyMatch(nodeName::equals);
  }

  /** Detects a link that passes heartbeats but no rows, as one that drops large packets does. */
  private boolean hasOverdueCopyQuery() {
    long maxSentMillis = eventLoop.getMonotonicMillis() - Timeouts.LOSS_MILLIS;
    return outgoingQueries.stream()
        .anyMatch(
            outgoing ->
                fetchesCopyData(outgoing.query)
                    && outgoing.sentMillis < maxSentMillis
                    && outgoing.node.equals(getPrimaryName(outgoing.query.getShardIndex())));
  }

  private boolean hasRecentCopyFailure() {
    long minTimeMillis = eventLoop.getMonotonicMillis() - COPY_FAILURE_MILLIS;
    return copyFailuresByShard.entrySet().stream()
        .anyMatch(
            failure ->
                failure.getValue().timeMillis() > minTimeMillis
                    && failure.getValue().holderName().equals(getPrimaryName(failure.getKey())));
  }

  /** See {@link ViewConfirmer#confirmView}. */
  void confirmView(Consumer<Optional<LedgerView>> onResult) {
    views.confirmView(onResult);
  }

  private void executeLocally(ShardQuery query, Consumer<ShardResult> onResult) {
    long startNumber = views.getProcessClaim().getProcess().getStartNumber();
    localExecutor.accept(
        query,
        result ->
            onResult.accept(
                result.hasProgress()
                    ? result.toBuilder()
                        .setProgress(result.getProgress().toBuilder().setStartNumber(startNumber))
                        .build()
                    : result));
  }

  /** Returns the node that holds a shard in the last confirmed view. */
  String getPrimaryName(int shardIndex) {
    return LedgerViews.getPrimary(views.getLastView(), cluster, shardIndex).getNode();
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
    startQuery(new OutgoingQuery(getPrimaryName(shardIndex), true, addressed, onResult));
  }

  private void redirectQueries() {
    for (OutgoingQuery outgoing : List.copyOf(outgoingQueries)) {
      int shardIndex = outgoing.query.getShardIndex();
      if (outgoing.followsView && !outgoing.node.equals(getPrimaryName(shardIndex))) {
        outgoingQueries.remove(outgoing);
        outgoing.call.cancelRequest();
        sendQuery(shardIndex, outgoing.query, outgoing.onResult);
      }
    }
  }

  private void startQuery(OutgoingQuery outgoing) {
    if (outgoing.node.equals(nodeName)) {
      executeLocally(outgoing.query, outgoing.onResult);
    } else if (outgoingQueries.size() >= MAX_QUERY_COUNT) {
      outgoing.onResult.accept(QueryExecutor.UNAVAILABLE);
    } else {
      sendRequest(outgoing);
    }
  }

  private void sendRequest(OutgoingQuery outgoing) {
    ShardQuery query = outgoing.query;
    Deadline deadline =
        query.getKind() == ShardQuery.Kind.PROGRESS ? Deadline.SHORT : Deadline.LONG;
    LedgerMessage.Builder request =
        LedgerMessage.newBuilder().setQueryRequest(QueryRequest.newBuilder().setQuery(query));
    outgoingQueries.add(outgoing);
    outgoing.sentMillis = eventLoop.getMonotonicMillis();
    outgoing.call =
        messenger
            .getRequests()
            .sendRequest(
                new Requests.Target(outgoing.node, selectPriority(query), deadline),
                Envelope.newBuilder().setLedger(request),
                response -> {
                  if (fetchesCopyData(query)) {
                    copyFailuresByShard.remove(query.getShardIndex());
                  }
                  SchemaVersion version = response.getLedger().getSchemas();
                  if (version.getNumber() > schemas.get().getNumber()) {
                    schemaListener.accept(version);
                    finishQuery(outgoing, QueryExecutor.UNAVAILABLE);
                  } else {
                    finishQuery(outgoing, response.getLedger().getQueryResponse());
                  }
                },
                () -> {
                  if (fetchesCopyData(query)) {
                    copyFailuresByShard.put(
                        query.getShardIndex(),
                        new CopyFailure(outgoing.node, eventLoop.getMonotonicMillis()));
                  }
                  finishQuery(outgoing, QueryExecutor.UNAVAILABLE);
                });
  }

  private static boolean fetchesCopyData(ShardQuery query) {
    return query.getKind() == ShardQuery.Kind.COPY_COMMITS
        || query.getKind() == ShardQuery.Kind.COPY_TOTALS;
  }

  private void finishQuery(OutgoingQuery outgoing, ShardResult result) {
    outgoingQueries.remove(outgoing);
    outgoing.onResult.accept(result);
  }

  /** A lookup, whose result is small, does not wait behind scans and exports. */
  private static Priority selectPriority(ShardQuery query) {
    return switch (query.getKind()) {
      case PROGRESS, COPY_HEAD -> Priority.CONTROL;
      case COPY_COMMITS -> Priority.PUBLICATION;
      case COPY_TOTALS -> Priority.SPARE_COPY;
      default ->
          query.getFilterFieldsCount() > 0 && query.getPartitionsCount() == 1
              ? Priority.CONTROL
              : Priority.QUERY;
    };
  }

  private void checkView() {
    views.checkTimeout();
    long maxSentMillis = eventLoop.getMonotonicMillis() - VIEW_CHECK_MILLIS;
    if (outgoingQueries.stream()
        .anyMatch(outgoing -> outgoing.followsView && outgoing.sentMillis <= maxSentMillis)) {
      views.confirmView(view -> {});
    }
  }
}
