package io.tallystream.ledger;

import io.tallystream.api.sink.Retention;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.ledger.audit.ArchiveReplicator;
import io.tallystream.ledger.audit.AuditScrubber;
import io.tallystream.ledger.audit.AuditTrail;
import io.tallystream.ledger.contract.ContractMetrics;
import io.tallystream.ledger.contract.DurableShardState;
import io.tallystream.ledger.contract.WriteQueue;
import io.tallystream.ledger.read.QueryExecutor;
import io.tallystream.ledger.read.VersionFloor;
import io.tallystream.ledger.store.StorageTasks;
import io.tallystream.protocol.Messenger;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.ArchiveResponse;
import io.tallystream.protocol.proto.AuditRepair;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.TaskExecutor;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * A shard from the opening of its storage until that fails. Each session has its own start nonce.
 */
final class ShardSession {
  private static final long TICK_MILLIS = 250;

  /** What outlives a session. */
  record Context(
      NodeEnvironment environment,
      ClusterSpec cluster,
      SinkSpec spec,
      Messenger messenger,
      TaskExecutor writeExecutor,
      TaskExecutor auditExecutor,
      TaskExecutor compactionExecutor) {}

  private final EventLoop eventLoop;
  private final Sink sink;
  private final AuditTrail auditTrail;
  private final LongConsumer onPublished;
  private final long historyBytes;
  private final StorageTasks tasks;
  private final StorageTasks.Lane compactionTasks;
  private final VersionFloor floor;
  private final ArchiveReplicator archive;
  private final WriteQueue writes;
  private final QueryExecutor queries;
  private final SinkAuditRestorer auditRestorer;
  private final RejectMonitor rejects;
  private final StorageTasks.Lane auditTasks;
  private final AuditScrubber scrubber;
  private final RepairSender repairs;
  private boolean compacting;

  /** Calls {@code onFailed} once the storage has failed and no task uses it any more. */
  ShardSession(
      Context context,
      ShardStorage storage,
      LongConsumer onPublished,
      Consumer<IOException> onFailed) {
    NodeEnvironment environment = context.environment();
    ClusterSpec cluster = context.cluster();
    eventLoop = environment.getEventLoop();
    sink = storage.sink();
    auditTrail = storage.auditTrail();
    this.onPublished = onPublished;
    historyBytes = cluster.getSetting(LedgerSettings.HISTORY_BYTES);
    tasks = new StorageTasks(onFailed);
    compactionTasks = tasks.createLane(context.compactionExecutor());
    auditTasks = tasks.createLane(context.auditExecutor());
    scrubber = storage.auditStore().getScrubber();
    repairs =
        new RepairSender(
            cluster,
            cluster.getNodes(Role.LEDGER).get(context.spec().shardIndex()).name(),
            context.messenger());
    auditRestorer = new SinkAuditRestorer(storage, auditTasks);
    rejects = new RejectMonitor(storage.auditTrail(), auditTasks, environment.getMetrics());
    floor = new VersionFloor(cluster.getSetting(LedgerSettings.READ_FLOOR_MILLIS));
    floor.recordPublishedBatch(
        storage.initialView().status().getPublishedBatch(), eventLoop.getMonotonicMillis());
    archive =
        new ArchiveReplicator(
            environment,
            cluster,
            cluster.getNodes(Role.LEDGER).get(context.spec().shardIndex()),
            context.messenger(),
            new ArchiveReplicator.LocalCopy(
                storage.auditTrail(),
                storage.auditStore(),
                auditTasks,
                cluster.getSetting(LedgerSettings.PAGE_BYTES)));
    writes =
        new WriteQueue(
            environment,
            cluster,
            context.messenger(),
            new WriteQueue.Writer(
                storage.enforcer(),
                storage.initialView(),
                tasks.createLane(context.writeExecutor())),
            this::completeStatus,
            this::handlePublished);
    queries =
        new QueryExecutor(
            eventLoop,
            context.spec(),
            new QueryExecutor.Sources(
                sink,
                tasks.createLane(environment.getComputeExecutor()),
                storage.auditTrail(),
                auditTasks),
            floor,
            ContractMetrics.registerMetrics(environment.getMetrics()));
    eventLoop.execute(this::runTick);
    eventLoop.execute(this::scrubAuditStore);
  }

  boolean hasFailed() {
    return tasks.hasFailed();
  }

  boolean isReadable() {
    return writes.getView().readable();
  }

  void submitWrite(String sender, Envelope envelope) {
    writes.submitRequest(sender, envelope);
    archive.truncateCopies(envelope.getFence().getAuditTruncationsList());
  }

  void executeQuery(ShardQuery query, Consumer<ShardResult> onResult) {
    DurableShardState view = writes.getView();
    auditTrail.setPublishedPlan(
        view.status().getPublishedBatch(), view.status().getPublishedPlanHash());
    queries.executeQuery(view, query, onResult);
  }

  void handleArchiveResponse(String sender, ArchiveResponse response) {
    archive.handleResponse(sender, response);
  }

  void handleRepair(String sender, AuditRepair repair) {
    auditTasks.submitTask(
        () -> scrubber.handleRepair(sender, repair, repairs.countOtherHolders()),
        answer -> answer.ifPresent(value -> repairs.sendRepair(sender, value)));
  }

  private void scrubAuditStore() {
    auditTasks.submitTask(
        scrubber::verifyItems,
        requests -> {
          repairs.sendRequests(requests);
          eventLoop.schedule(AuditScrubber.STEP_MILLIS, this::scrubAuditStore);
        });
  }

  private long getPublishedBatch() {
    return writes.getView().status().getPublishedBatch();
  }

  private void completeStatus(ShardStatus.Builder status) {
    status
        .setArchivedBatch(archive.getArchivedBatch())
        .addAllAuditCopies(archive.listCopies())
        .setFullyArchivedBatch(archive.getFullyArchivedBatch());
    archive.findLongestCopyBatch().ifPresent(status::setLongestArchiveBatch);
    rejects.addToStatus(status);
  }

  private void handlePublished() {
    floor.recordPublishedBatch(getPublishedBatch(), eventLoop.getMonotonicMillis());
    onPublished.accept(getPublishedBatch());
    advanceArchive();
  }

  private void advanceArchive() {
    archive.setFenced(writes.getView().status().getFenced());
    archive.advanceCopies(getPublishedBatch());
  }

  private void runTick() {
    if (!hasFailed()) {
      advanceArchive();
      writes.reportMissingLeader();
      if (isReadable()) {
        rejects.countRejects();
      }
      auditRestorer.startStepIfDue(writes.getView());
      if (!compacting) {
        compactSink();
      }
      eventLoop.schedule(TICK_MILLIS, this::runTick);
    }
  }

  private void compactSink() {
    compacting = true;
    Retention retention =
        floor.getRetention(
            eventLoop.getMonotonicMillis(), archive.getArchivedBatch(), historyBytes);
    compactionTasks.submitTask(
        () -> sink.compactStorage(retention),
        moreDue -> {
          compacting = false;
          if (moreDue) {
            compactSink();
          }
        });
  }
}
