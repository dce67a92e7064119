package io.tallystream.ledger;

import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.ledger.archive.BlockUploader;
import io.tallystream.ledger.contract.WriteQueue;
import io.tallystream.ledger.filesink.DecodeBudget;
import io.tallystream.ledger.logcopy.LogCopy;
import io.tallystream.ledger.read.LedgerReader;
import io.tallystream.ledger.read.QueryExecutor;
import io.tallystream.ledger.read.QueryRouter;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.ImageChunk;
import io.tallystream.protocol.proto.LedgerMessage;
import io.tallystream.protocol.proto.Publish;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import io.tallystream.protocol.proto.SiteLookup;
import io.tallystream.protocol.proto.StateRequest;
import io.tallystream.protocol.proto.StoredMarks;
import io.tallystream.protocol.schema.SchemaTracker;
import io.tallystream.protocol.schema.SchemaVersions;
import io.tallystream.protocol.transport.BusyNotifier;
import io.tallystream.protocol.transport.LinkMonitor;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.runtime.NodeEnvironment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The ledger role. A node answers reads of the whole ledger, and hosts the shards that the leader
 * gives it, each as its primary or as a standby. See journal/ledger-failover.md.
 */
public final class LedgerNode {
  private final List<HostedShard> shards = new ArrayList<>();
  private final Messenger messenger;
  private final Requests requests;
  private final QueryRouter router;
  private final LedgerReader reader;
  private final LogCopy logCopy;
  private final JobSchemas initialSchemas;
  private final SchemaTracker schemaTracker;
  private final boolean sharesSink;
  private boolean fenceReceived;
  private long firstUnarchivedBatch;

  private LedgerNode(
      NodeEnvironment environment,
      ClusterSpec cluster,
      String nodeName,
      Messenger messenger,
      JobSchemas initialSchemas,
      Sink.@Nullable Factory externalSinks) {
    this.initialSchemas = initialSchemas;
    schemaTracker = new SchemaTracker(environment.getDisk());
    JobSchemas schemas = SchemaVersions.applyVersion(initialSchemas, schemaTracker.getVersion());

    List<SinkSpec> specs = new ArrayList<>();
    for (int index = 0; index < cluster.getShardCount(); index++) {
      specs.add(
          new SinkSpec(
              cluster.clusterId(),
              index,
              cluster.getShardCount(),
              cluster.partitionCount(),
              schemas));
    }
    this.messenger = messenger;
    requests = messenger.getRequests();
    router = new QueryRouter(environment, cluster, nodeName, messenger, this::executeQuery);
    reader =
        new LedgerReader(
            environment,
            specs.get(Math.max(0, cluster.listFirstLedgerNames().indexOf(nodeName))),
            router);
    NodeContext context =
        new NodeContext(
            environment,
            cluster,
            cluster.findNode(nodeName).orElseThrow(),
            messenger,
            router,
            externalSinks,
            environment.getEventLoop().getMonotonicMillis(),
            new DecodeBudget(NodeContext.getMaxMergeBytes(environment)));
    BlockUploader.start(environment, messenger);
    sharesSink = externalSinks != null && specs.size() > 1;
    logCopy = LogCopy.start(environment, messenger, context::sendStorageAlarm);
    specs.forEach(
        spec ->
            shards.add(
                new HostedShard(
                    context, spec, !schemaTracker.isUnreadable(), this::handlePublished)));
    for (Envelope.BodyCase type :
        List.of(
            Envelope.BodyCase.FENCE,
            Envelope.BodyCase.DISCARD,
            Envelope.BodyCase.COMMIT_REQUEST,
            Envelope.BodyCase.BOOTSTRAP_REQUEST)) {
      messenger.setHandler(type, this::handleWrite);
    }
    messenger.setHandler(
        Envelope.BodyCase.PUBLISH,
        (sender, envelope) ->
            logCopy.runWhenCopied(envelope.getPublish(), () -> handleWrite(sender, envelope)));
    router.exchangeSchemas(schemaTracker::getVersion, this::adoptSchemas);
    router.startProbing(
        LinkMonitor.start(environment.getEventLoop(), cluster, Role.LEDGER, messenger));
    BusyNotifier.start(environment, cluster, nodeName, messenger, Timeouts.POLL_MILLIS * 4 / 5);
    messenger.setHandler(Envelope.BodyCase.LEDGER, this::handlePeerMessage);
    messenger.setHandler(
        Envelope.BodyCase.TIMELINE_VERIFICATION,
        (sender, envelope) ->
            findStoredMarks()
                .ifPresent(
                    marks ->
                        messenger.sendMessage(
                            sender,
                            Envelope.newBuilder()
                                .setTimelineVerification(
                                    envelope.getTimelineVerification().toBuilder()
                                        .setStoredMarks(marks)))));
    messenger.setHandler(
        Envelope.BodyCase.STATE_REQUEST,
        (sender, envelope) ->
            messenger
                .getRequests()
                .acceptRequest(sender, envelope)
                .ifPresent(responder -> handleStateRequest(envelope.getStateRequest(), responder)));
    messenger.setHandler(
        Envelope.BodyCase.IMAGE_CHUNK,
        (sender, envelope) ->
            requests
                .acceptRequest(sender, envelope)
                .ifPresent(responder -> handleImageChunk(envelope.getImageChunk(), responder)));
    messenger.setHandler(
        Envelope.BodyCase.SITE_LOOKUP,
        (sender, envelope) ->
            messenger
                .getRequests()
                .acceptRequest(sender, envelope)
                .ifPresent(responder -> handleSiteLookup(envelope.getSiteLookup(), responder)));
    shards.forEach(HostedShard::openIfStored);
  }

  /** Starts a node on the built-in file sink. Call it on the main event loop. */
  public static LedgerNode start(
      NodeEnvironment environment,
      ClusterSpec cluster,
      String nodeName,
      Messenger messenger,
      JobSchemas schemas) {
    return new LedgerNode(environment, cluster, nodeName, messenger, schemas, null);
  }

  /**
   * Starts a node on a sink that every ledger node reaches, so that a shard needs no copy. The
   * audit trail stays in the node's data directory.
   */
  public static LedgerNode start(
      NodeEnvironment environment,
      ClusterSpec cluster,
      String nodeName,
      Messenger messenger,
      JobSchemas schemas,
      Sink.Factory sinkFactory) {
    return new LedgerNode(environment, cluster, nodeName, messenger, schemas, sinkFactory);
  }

  public LedgerReader getReader() {
    return reader;
  }

  /**
   * Returns whether a leader has fenced the node's shards, those that it holds have caught up, and
   * it reaches the nodes that a read needs. Call it on the main event loop.
   */
  public boolean isReadable() {
    return fenceReceived && router.isConnected() && shards.stream().allMatch(HostedShard::isReady);
  }

  /** Returns nothing while a shard of this node is not open. */
  private Optional<StoredMarks> findStoredMarks() {
    StoredMarks.Builder marks = StoredMarks.newBuilder();
    for (int index = 0; index < shards.size(); index++) {
      Optional<ShardSession> session = findSession(index);
      if (session.isPresent()) {
        marks.putMarksByShard(index, session.get().getStoredMark());
      } else if (shards.get(index).isHosted()) {
        return Optional.empty();
      }
    }
    return Optional.of(marks.build());
  }

  private void handleWrite(String sender, Envelope envelope) {
    if (envelope.hasFence()) {
      // A shared sink's shards would keep answering beside a failed disk, and never fail over.
      if (sharesSink && logCopy.isStalled()) {
        return;
      }
      adoptSchemas(envelope.getFence().getSchemas());
      fenceReceived = true;
      router.handleFence(envelope.getFence());
      Fence fence = envelope.getFence();
      adoptUnarchivedBatch(
          fence.getPrimary().getShardIndex(), fence.getEpoch(), fence.getFirstUnarchivedBatch());
    } else if (envelope.getPublish().getFirstUnarchivedBatch() > 0) {
      Publish publish = envelope.getPublish();
      adoptUnarchivedBatch(
          publish.getShardIndex(), publish.getEpoch(), publish.getFirstUnarchivedBatch());
    }
    if (getRequiredSchemaNumber(envelope) > schemaTracker.getVersion().getNumber()) {
      WriteQueue.refuseRequest(messenger, sender, envelope);
      return;
    }
    int shardIndex =
        switch (envelope.getBodyCase()) {
          case FENCE -> envelope.getFence().getPrimary().getShardIndex();
          case PUBLISH -> envelope.getPublish().getShardIndex();
          case DISCARD -> envelope.getDiscard().getShardIndex();
          case BOOTSTRAP_REQUEST -> getShardIndex(envelope.getBootstrapRequest().getPartition());
          default ->
              envelope.getCommitRequest().getCommitsCount() == 0
                  ? -1
                  : getShardIndex(
                      envelope.getCommitRequest().getCommits(0).getOutput().getPartition());
        };
    findShard(shardIndex).ifPresent(shard -> shard.handleWrite(sender, envelope));
  }

  /** Ignores a deposed leader, which does not know of a later archive pause. */
  private void adoptUnarchivedBatch(int shardIndex, long epoch, long batch) {
    if (findShard(shardIndex).filter(shard -> shard.isStaleEpoch(epoch)).isEmpty()) {
      firstUnarchivedBatch = batch;
    }
  }

  private static long getRequiredSchemaNumber(Envelope write) {
    if (write.hasBootstrapRequest()) {
      return write.getBootstrapRequest().getSchemaNumber();
    }
    return write.getCommitRequest().getCommitsList().stream()
        .mapToLong(commit -> commit.getOutput().getSchemaNumber())
        .reduce(write.getFence().getSchemas().getNumber(), Math::max);
  }

  private void adoptSchemas(SchemaVersion version) {
    if (schemaTracker.adoptVersion(version)) {
      JobSchemas schemas = SchemaVersions.applyVersion(initialSchemas, version);
      reader.replaceSchemas(schemas);
      shards.forEach(shard -> shard.replaceSchemas(schemas));
    }
  }

  private void handleStateRequest(StateRequest request, Requests.Responder responder) {
    findSession(getShardIndex(request.getPartition()))
        .ifPresentOrElse(
            session -> session.handleStateRequest(request, responder), responder::sendFailure);
  }

  private void handleImageChunk(ImageChunk chunk, Requests.Responder responder) {
    findSession(getShardIndex(chunk.getPartition()))
        .ifPresentOrElse(
            session -> session.handleImageChunk(chunk, responder), responder::sendFailure);
  }

  private void handleSiteLookup(SiteLookup lookup, Requests.Responder responder) {
    shards.stream()
        .flatMap(shard -> shard.findSession().stream())
        .max(Comparator.comparing(ShardSession::isReady))
        .ifPresentOrElse(
            session -> session.handleSiteLookup(lookup, responder), responder::sendFailure);
  }

  private int getShardIndex(int partition) {
    return Math.floorMod(partition, shards.size());
  }

  private void handlePeerMessage(String sender, Envelope envelope) {
    LedgerMessage message = envelope.getLedger();
    switch (message.getBodyCase()) {
      case QUERY_REQUEST ->
          requests
              .acceptRequest(sender, envelope)
              .ifPresent(
                  responder ->
                      router.handleRequest(
                          sender, message.getQueryRequest().getQuery(), responder));
      case PUBLISHED_BATCH -> {
        reader.notifyPublished();
        shards.forEach(shard -> shard.findSession().ifPresent(ShardSession::advanceCopy));
      }
      case AUDIT_REPAIR ->
          findSession(message.getAuditRepair().getItem().getShardIndex())
              .ifPresent(session -> session.handleRepair(sender, message.getAuditRepair()));
      case QUERY_RESPONSE, AUDIT_REPLICA_RESPONSE, AUDIT_REPLICA_REQUEST, BODY_NOT_SET -> {}
    }
  }

  private void executeQuery(ShardQuery query, Consumer<ShardResult> onResult) {
    findSession(query.getShardIndex())
        .ifPresentOrElse(
            session ->
                session.executeQuery(query, result -> onResult.accept(addUnarchivedBatch(result))),
            () -> onResult.accept(QueryExecutor.UNAVAILABLE));
  }

  private ShardResult addUnarchivedBatch(ShardResult result) {
    return firstUnarchivedBatch == 0 || !result.hasProgress()
        ? result
        : result.toBuilder()
            .setProgress(
                result.getProgress().toBuilder().setFirstUnarchivedBatch(firstUnarchivedBatch))
            .build();
  }

  private Optional<HostedShard> findShard(int shardIndex) {
    return shardIndex >= 0 && shardIndex < shards.size()
        ? Optional.of(shards.get(shardIndex))
        : Optional.empty();
  }

  private Optional<ShardSession> findSession(int shardIndex) {
    return findShard(shardIndex).flatMap(HostedShard::findSession);
  }

  private void handlePublished(long batch) {
    router.announceBatch(batch);
    reader.notifyPublished();
  }
}
