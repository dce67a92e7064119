package io.tallystream.ledger;

import io.tallystream.api.sink.Retention;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.ledger.audit.AuditReplicator;
import io.tallystream.ledger.audit.AuditScrubber;
import io.tallystream.ledger.audit.AuditStore;
import io.tallystream.ledger.audit.AuditTrail;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.ledger.contract.ContractMetrics;
import io.tallystream.ledger.contract.DurableShardState;
import io.tallystream.ledger.contract.WriteQueue;
import io.tallystream.ledger.copy.StandbyFollower;
import io.tallystream.ledger.copy.StateServer;
import io.tallystream.ledger.filesink.FileSink;
import io.tallystream.ledger.read.OldestReadableVersion;
import io.tallystream.ledger.read.QueryExecutor;
import io.tallystream.ledger.store.StorageTasks;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.SiteReserve;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.AuditRepair;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.ImageChunk;
import io.tallystream.protocol.proto.ScrubProgress;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.proto.SiteLookup;
import io.tallystream.protocol.proto.StateRequest;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.TaskExecutor;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * A shard from the opening of its storage until that fails or is closed. Each session has its own
 * start nonce.
 */
final class ShardSession {
  private static final long TICK_MILLIS = 250;

  /** For the writer's and the readers' audit state, whose arrays grow by doubling. */
  private static final long HEAP_BYTES_PER_SITE = 384;

  private static final int SITE_QUOTA_LEVEL = 5;

  /** What outlives a session. */
  record Context(
      NodeContext node,
      SinkSpec spec,
      TaskExecutor writeExecutor,
      TaskExecutor auditExecutor,
      TaskExecutor compactionExecutor) {}

  private final Context context;
  private final EventLoop eventLoop;
  private final Sink sink;
  private final AuditTrail auditTrail;
  private final AuditStore auditStore;
  private final LongConsumer onPublished;
  private final long historyBytes;
  private final StorageTasks tasks;
  private final StorageTasks.Lane compactionTasks;
  private final OldestReadableVersion floor;
  private final AuditReplicator auditReplica;
  private final WriteQueue writes;
  private final QueryExecutor queries;
  private final SinkAuditRestorer auditRestorer;
  private final RejectMonitor rejects;
  private final StorageTasks.Lane auditTasks;
  private final AuditScrubber scrubber;
  private final RepairSender repairs;
  private final StandbyFollower follower;
  private final StateServer states;
  private boolean compacting;

  /**
   * Calls {@code onEnded}, with the failure if there was one, once the session has ended and no
   * task uses the storage any more.
   */
  ShardSession(
      Context context,
      ShardStorage storage,
      LongConsumer onPublished,
      Consumer<Optional<IOException>> onEnded) {
    this.context = context;
    NodeContext node = context.node();
    NodeEnvironment environment = node.environment();
    ClusterSpec cluster = node.cluster();
    eventLoop = environment.getEventLoop();
    sink = storage.sink();
    auditTrail = storage.auditTrail();
    auditStore = storage.auditStore();
    this.onPublished = onPublished;
    historyBytes = cluster.getSettingPerShard(LedgerSettings.HISTORY_BYTES);
    tasks = new StorageTasks(failure -> finishSession(() -> onEnded.accept(failure)));
    compactionTasks = tasks.createLane(context.compactionExecutor());
    auditTasks = tasks.createLane(context.auditExecutor());
    scrubber = storage.auditStore().getScrubber();
    repairs = new RepairSender(cluster, node.node().name(), node.messenger());
    auditRestorer = new SinkAuditRestorer(storage, auditTasks);
    rejects = new RejectMonitor(storage.auditTrail(), auditTasks, environment.getMetrics());
    floor = new OldestReadableVersion(cluster.getSetting(LedgerSettings.READ_FLOOR_MILLIS));
    floor.recordPublishedBatch(
        storage.initialView().status().getPublishedBatch(), eventLoop.getMonotonicMillis());
    auditReplica =
        new AuditReplicator(
            environment,
            cluster,
            node.node(),
            node.messenger(),
            new AuditReplicator.LocalCopy(
                context.spec().shardIndex(),
                storage.auditTrail(),
                storage.auditStore(),
                auditTasks,
                cluster.getSetting(LedgerSettings.PAGE_BYTES)));
    writes =
        new WriteQueue(
            environment,
            cluster,
            node.messenger(),
            new WriteQueue.Writer(
                storage.enforcer(),
                storage.initialView(),
                tasks.createLane(context.writeExecutor())),
            this::completeStatus,
            this::handlePublished);
    queries =
        new QueryExecutor(
            environment,
            context.spec(),
            new QueryExecutor.Sources(
                sink,
                tasks.createLane(environment.getComputeExecutor()),
                storage.auditTrail(),
                auditTasks),
            floor,
            ContractMetrics.registerMetrics(environment.getMetrics()));
    follower = new StandbyFollower(environment, writes, node.router(), auditReplica::getLocalBatch);
    states = new StateServer(sink, tasks.createLane(environment.getComputeExecutor()));
    eventLoop.execute(this::runTick);
    eventLoop.execute(this::scrubAuditStore);
  }

  boolean hasEnded() {
    return tasks.hasEnded();
  }

  void endSession() {
    tasks.endTasks();
  }

  /** Returns whether this is a readable primary or a fenced copy. */
  boolean isReady() {
    return writes.getView().readable() || writes.getView().isFencedStandby();
  }

  /**
   * Returns whether this session is fenced as a copy in the epoch of {@code fence}, which names it.
   */
  boolean isStandbyOf(Fence fence) {
    DurableShardState view = writes.getView();
    return view.isFencedStandby()
        && view.status().getStartNonce() == fence.getStartNonce()
        && view.status().getEpoch() == fence.getEpoch();
  }

  boolean hasUnfinishedBatchWrite() {
    return writes.hasUnfinishedBatchWrite();
  }

  TimelineMark getStoredMark() {
    return auditReplica.getLocalMark().toBuilder()
        .setBatch(Math.max(auditReplica.getLocalBatch(), getPublishedBatch()))
        .build();
  }

  void advanceCopy() {
    follower.advanceCopy();
  }

  private void finishSession(Runnable onEnded) {
    rejects.clearReport();
    onEnded.run();
  }

  void submitWrite(String sender, Envelope envelope) {
    writes.submitRequest(sender, envelope);
    Fence fence = envelope.getFence();
    if (fence.getStartNonce() == writes.getView().status().getStartNonce() && !fence.getForked()) {
      auditReplica.confirmHistory();
    }
    auditReplica.requestScrub(fence.getScrubId());
    if (sink instanceof FileSink files) {
      files.requestScrub(fence.getScrubId());
    }
    auditReplica.truncateCopies(envelope.getFence().getAuditTruncationsList());
  }

  void executeQuery(ShardQuery query, Consumer<ShardResult> onResult) {
    DurableShardState view = writes.getView();
    auditTrail.setPublishedPlan(
        view.status().getPublishedBatch(), view.status().getPublishedPlanHash());
    queries.executeQuery(view, query, onResult);
  }

  void handleStateRequest(StateRequest request, Requests.Responder responder) {
    states.handleRequest(request, responder);
  }

  void handleImageChunk(ImageChunk chunk, Requests.Responder responder) {
    compactionTasks.submitTask(
        () ->
            sink instanceof FileSink files
                && files.storeImageChunk(ByteStrings.toSlice(chunk.getContent())),
        stored -> responder.sendResponse(Envelope.newBuilder().setImageChunkStored(stored)),
        responder::sendFailure);
  }

  void handleSiteLookup(SiteLookup lookup, Requests.Responder responder) {
    auditTasks.submitTask(
        () -> auditTrail.selectKnownSites(lookup).toBuilder(),
        known -> {
          if (context.node().environment().getFeatureLevel().getActiveLevel() >= SITE_QUOTA_LEVEL) {
            known.setFreeSiteCount(Math.max(0, computeMaxSiteCount() - auditTrail.getSiteCount()));
          }
          responder.sendResponse(Envelope.newBuilder().setSiteLookupResult(known));
        },
        responder::sendFailure);
  }

  void handleRepair(String sender, AuditRepair repair) {
    auditTasks.submitTask(
        () -> scrubber.handleRepair(sender, repair, repairs::coversOtherHolders),
        answer -> answer.ifPresent(value -> repairs.sendRepair(sender, value)));
  }

  private void scrubAuditStore() {
    long nowMillis = eventLoop.getMonotonicMillis();
    auditTasks.submitTask(
        () -> scrubber.verifyItems(nowMillis),
        requests -> {
          repairs.sendRequests(requests);
          eventLoop.schedule(scrubber.getPauseMillis(), this::scrubAuditStore);
        });
  }

  long getPublishedBatch() {
    return writes.getView().status().getPublishedBatch();
  }

  private void completeStatus(ShardStatus.Builder status) {
    status
        .setUptimeMillis(context.node().getUptimeMillis())
        .setScanning(floor.hasLongScan(eventLoop.getMonotonicMillis()))
        .setReplicatedAuditBatch(auditReplica.getReplicatedAuditBatch())
        .addAllAuditCopies(auditReplica.listCopies())
        .setHasFinalRows(auditStore.hasFinalRows())
        .setFullyReplicatedAuditBatch(auditReplica.getFullyReplicatedAuditBatch());
    auditReplica.findLongestCopyBatch().ifPresent(status::setLongestAuditReplicaBatch);
    if (context.node().environment().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_5)) {
      ScrubProgress scrub = auditReplica.getScrubProgress();
      boolean isSinkPending = sink instanceof FileSink files && !files.isScrubFinished();
      status.setScrub(isSinkPending ? scrub.toBuilder().clearFinishedId().build() : scrub);
    }
    rejects.addToStatus(status);
    long siteCount = auditTrail.getSiteCount();
    if (siteCount > computeMaxSiteCount() / 2) {
      status.setExcessiveSiteCount(siteCount);
    }
    if (siteCount > computeMaxSiteCount() / 2 && status.hasRefusedSites()) {
      status.setRefusedSites(
          status.getRefusedSites().toBuilder()
              .setRefusesNewSites(siteCount > computeMaxSiteCount())
              .setHasSiteReserve(hasSiteReserve(siteCount)));
    }
    context.node().router().addToStatus(status);
  }

  /** The sites of all shards that the node may store take at most half of its heap. */
  private long computeMaxSiteCount() {
    return context.node().environment().getMaxHeapBytes()
        / (2 * HEAP_BYTES_PER_SITE * context.node().getMaxStoredShardCount());
  }

  /** Returns whether two thirds of the heap also hold a burst of new sites from every worker. */
  private boolean hasSiteReserve(long siteCount) {
    NodeContext node = context.node();
    long burstCount = SiteReserve.SITES_PER_HOUR * node.cluster().getNodes(Role.WORKER).size();
    return node.environment().getFeatureLevel().getActiveLevel() >= SiteReserve.FEATURE_LEVEL
        && siteCount + burstCount <= computeMaxSiteCount() / 3 * 4;
  }

  private void handlePublished() {
    floor.recordPublishedBatch(getPublishedBatch(), eventLoop.getMonotonicMillis());
    if (!writes.getView().status().getCopy()) {
      onPublished.accept(getPublishedBatch());
    }
    advanceAuditReplica();
  }

  private void advanceAuditReplica() {
    ShardStatus status = writes.getView().status();
    auditReplica.setRole(status.getFenced(), status.getCopy());
    auditStore.setFloorBatch(floor.getFloorBatch(eventLoop.getMonotonicMillis()));
    auditReplica.advanceCopies(getPublishedBatch());
  }

  private void runTick() {
    if (!hasEnded()) {
      advanceAuditReplica();
      writes.reportMissingLeader();
      if (queries.isStalled()) {
        writes.requestDiskProbe();
      }
      follower.pinBootstrap();
      follower.advanceCopy();
      if (writes.getView().readable()) {
        rejects.countRejects();
      } else if (writes.getView().status().getCopy()) {
        rejects.clearReport();
      }
      auditRestorer.startStepIfDue(writes.getView());
      // Until it is fenced, another node may hold the shard and compact a shared sink.
      if (!compacting
          && (writes.getView().status().getFenced() || context.spec().shardCount() == 1)) {
        compactSink();
      }
      eventLoop.schedule(TICK_MILLIS, this::runTick);
    }
  }

  private void compactSink() {
    compacting = true;
    long replicatedAuditBatch = auditReplica.getReplicatedAuditBatch();
    Retention pinned =
        floor.getRetention(eventLoop.getMonotonicMillis(), replicatedAuditBatch, historyBytes);
    Retention unpinned =
        new Retention(pinned.floorBatch(), pinned.floorBatch(), replicatedAuditBatch, historyBytes);
    compactionTasks.submitTask(
        () ->
            sink.compactStorage(
                sink instanceof FileSink files && files.isDiskShort() ? unpinned : pinned),
        moreDue -> {
          compacting = false;
          if (moreDue) {
            compactSink();
          }
        });
  }
}
