package io.tallystream.ledger;

import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.ledger.contract.WriteQueue;
import io.tallystream.ledger.filesink.FileSink;
import io.tallystream.ledger.read.LedgerReader;
import io.tallystream.ledger.read.QueryExecutor;
import io.tallystream.ledger.read.QueryRouter;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.LinkMonitor;
import io.tallystream.protocol.Messenger;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.LedgerMessage;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import io.tallystream.runtime.NodeEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ledger role: one shard, which enforces the contract in front of a {@link Sink}. If its
 * storage fails or turns out to be damaged, it opens it again and continues as after a restart.
 */
public final class LedgerShard {
  private static final Logger LOGGER = LoggerFactory.getLogger(LedgerShard.class);
  private static final long REOPEN_DELAY_MILLIS = 500;

  private final ShardSession.Context context;
  private final Function<StoreContext, Sink.Factory> sinkFactories;
  private final QueryRouter router;
  private final LedgerReader reader;
  private volatile @Nullable ShardSession session;

  private LedgerShard(
      NodeEnvironment environment,
      ClusterSpec cluster,
      String nodeName,
      Messenger messenger,
      JobSchemas schemas,
      Function<StoreContext, Sink.Factory> sinkFactories) {
    List<String> shardNames = cluster.getNodes(Role.LEDGER).stream().map(NodeSpec::name).toList();
    SinkSpec spec =
        new SinkSpec(
            cluster.clusterId(),
            shardNames.indexOf(nodeName),
            shardNames.size(),
            cluster.partitionCount(),
            schemas);
    context =
        new ShardSession.Context(
            environment,
            cluster,
            spec,
            messenger,
            environment.createSerialExecutor("ledger-write"),
            environment.createSerialExecutor("ledger-audit"),
            environment.createSerialExecutor("ledger-compaction"));
    this.sinkFactories = sinkFactories;
    router = new QueryRouter(environment, cluster, nodeName, messenger, this::executeQuery);
    reader = new LedgerReader(environment, spec, router);
    for (Envelope.BodyCase type :
        List.of(
            Envelope.BodyCase.FENCE,
            Envelope.BodyCase.PUBLISH,
            Envelope.BodyCase.DISCARD,
            Envelope.BodyCase.COMMIT_REQUEST,
            Envelope.BodyCase.SEED_REQUEST)) {
      messenger.setHandler(type, this::handleWrite);
    }
    LinkMonitor.start(environment.getEventLoop(), cluster, Role.LEDGER, messenger);
    messenger.setHandler(Envelope.BodyCase.LEDGER, this::handlePeerMessage);
    openStorage();
  }

  /** Starts a shard on the built-in file sink. Call it on the main event loop. */
  public static LedgerShard start(
      NodeEnvironment environment,
      ClusterSpec cluster,
      String nodeName,
      Messenger messenger,
      JobSchemas schemas) {
    FileSink.Options options =
        new FileSink.Options(
            cluster.getSetting(LedgerSettings.COMPACTION_RATIO_PERCENT),
            cluster.getSetting(LedgerSettings.COMPACTION_MIN_BYTES));
    return new LedgerShard(
        environment,
        cluster,
        nodeName,
        messenger,
        schemas,
        store -> spec -> FileSink.openSink(spec, store, options));
  }

  /** Starts a shard on another sink. The audit trail stays in the node's data directory. */
  public static LedgerShard start(
      NodeEnvironment environment,
      ClusterSpec cluster,
      String nodeName,
      Messenger messenger,
      JobSchemas schemas,
      Sink.Factory sinkFactory) {
    return new LedgerShard(
        environment, cluster, nodeName, messenger, schemas, store -> sinkFactory);
  }

  public LedgerReader getReader() {
    return reader;
  }

  /** Returns whether this shard is fenced and has caught up. Call it on the main event loop. */
  public boolean isReadable() {
    return session != null && !session.hasFailed() && session.isReadable();
  }

  private void handleWrite(String sender, Envelope envelope) {
    if (session == null || session.hasFailed()) {
      WriteQueue.refuseRequest(context.messenger(), sender, envelope);
    } else {
      session.submitWrite(sender, envelope);
    }
  }

  private void handlePeerMessage(String sender, Envelope envelope) {
    LedgerMessage message = envelope.getLedger();
    switch (message.getBodyCase()) {
      case QUERY_REQUEST -> router.handleRequest(sender, message.getQueryRequest());
      case QUERY_RESPONSE -> router.handleResponse(message.getQueryResponse());
      case PUBLISHED_BATCH -> reader.notifyPublished();
      case AUDIT_REPAIR -> {
        if (session != null) {
          session.handleRepair(sender, message.getAuditRepair());
        }
      }
      case ARCHIVE_RESPONSE -> {
        if (session != null) {
          session.handleArchiveResponse(sender, message.getArchiveResponse());
        }
      }
      case ARCHIVE_REQUEST, BODY_NOT_SET -> {}
    }
  }

  private void executeQuery(ShardQuery query, Consumer<ShardResult> onResult) {
    ShardSession current = session;
    if (current == null || current.hasFailed()) {
      onResult.accept(QueryExecutor.UNAVAILABLE);
    } else {
      current.executeQuery(query, onResult);
    }
  }

  private void handlePublished(long batch) {
    router.announceBatch(batch);
    reader.notifyPublished();
  }

  private void openStorage() {
    StoreContext store =
        LedgerSettings.createStoreContext(context.environment(), context.cluster());
    context
        .writeExecutor()
        .submitTask(
            () ->
                ShardStorage.openStorage(
                    context.cluster(), context.spec(), store, sinkFactories.apply(store)),
            storage -> {
              LOGGER.info(
                  "Opened the ledger at batch {}",
                  storage.initialView().status().getPublishedBatch());
              session =
                  new ShardSession(
                      context,
                      storage,
                      this::handlePublished,
                      failure -> closeStorage(storage, failure));
            },
            this::scheduleReopen);
  }

  private void closeStorage(ShardStorage storage, IOException failure) {
    session = null;
    context
        .writeExecutor()
        .submitTask(
            () -> {
              storage.resources().close();
              return failure;
            },
            this::scheduleReopen,
            this::scheduleReopen);
  }

  private void scheduleReopen(Throwable failure) {
    if (!(failure instanceof IOException)) {
      throw new IllegalStateException("Cannot open the ledger: " + failure.getMessage(), failure);
    }
    LOGGER.error("The ledger's storage failed and will be opened again: {}", failure.toString());
    context
        .environment()
        .getMetrics()
        .getMetric(
            "ledger_storage_failures_total", "Times that the shard had to open its storage again.")
        .increment();
    context.environment().getEventLoop().schedule(REOPEN_DELAY_MILLIS, this::openStorage);
  }
}
