package io.tallystream.coordinator.leader.state;

import io.tallystream.api.data.StageLayout;
import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.StorageInventory;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.runtime.Metrics;
import java.util.ArrayList;
import java.util.List;

/**
 * All that the leader of one epoch knows beside the metadata. Event handlers and the execution of
 * commands write it; a {@link Policy} only reads it.
 */
public final class ClusterState {
  public final ClusterSpec cluster;
  public final long epoch;

  /** When the epoch started. */
  public final long startMillis;

  public final BackgroundBudget budget;
  public final WorkerRegistry workers;
  public final BlockDirectory blocks = new BlockDirectory();

  /** Also has the blocks that workers retain after their release. */
  public final BlockDirectory originals = new BlockDirectory();

  public final RunCollector runs;
  public final CheckpointDirectory checkpoints;
  public final ShardTable shards;
  public final AttemptTable attempts;
  public final StateSizes stateSizes;
  public final LaunchTable launches = new LaunchTable();
  public final PublicationProgress publication;
  public final CheckpointProgress checkpointProgress;
  public final RepairProgress repair;
  public final BalancingProgress balancing;
  public final BatchTimings timings;

  public ClusterState(
      ClusterSpec cluster, Metadata metadata, long epoch, Metrics metrics, long nowMillis) {
    this.cluster = cluster;
    this.epoch = epoch;
    startMillis = nowMillis;
    budget =
        new BackgroundBudget(
            cluster.getSetting(CoordinatorSettings.SITE_BALANCE_INTERVAL), nowMillis);
    workers = new WorkerRegistry(cluster, epoch, budget, metrics);
    workers.applyMembership(metadata.getMembership(), nowMillis);
    runs = new RunCollector(cluster, metadata, blocks);
    checkpoints = new CheckpointDirectory(cluster.partitionCount());
    shards = new ShardTable(cluster, metadata);
    attempts = new AttemptTable(cluster.partitionCount(), metadata, epoch, shards, metrics);
    stateSizes = new StateSizes(cluster.partitionCount());
    publication = new PublicationProgress(metadata, nowMillis);
    checkpointProgress =
        new CheckpointProgress(
            cluster.partitionCount(), publication.getPublishedBatch(), nowMillis);
    repair = new RepairProgress(workers, budget);
    balancing = new BalancingProgress(nowMillis);
    timings = new BatchTimings(metrics);
  }

  /** Applies a full report, and returns false if it is older than the worker's last one. */
  public boolean applyReport(WorkerView worker, WorkerReport report, long nowMillis) {
    WorkerReport previous = worker.report;
    if (!workers.acceptReport(worker, report, nowMillis)) {
      return false;
    }
    replaceInventory(worker, previous.getStorage(), report.getStorage());
    report.getStorage().getRunPagesList().forEach(runs::addPage);
    if (isFirstReport(previous, report)) {
      attempts.adoptAttempts(worker);
      repair.invalidate();
    } else {
      attempts.updateProgress(worker, nowMillis);
    }
    stateSizes.applyReport(report);
    report.getStageTimesList().forEach(timings::recordWorkerTimes);
    return true;
  }

  /** Returns whether {@code report} is the first since its worker or this epoch started. */
  public static boolean isFirstReport(WorkerReport previous, WorkerReport report) {
    return previous.getReportNumber() == 0 || previous.getIncarnation() != report.getIncarnation();
  }

  /** Follows the committed membership, and forgets what the removed workers stored and ran. */
  public void applyMembership(Membership membership, long nowMillis) {
    for (WorkerView removed : workers.applyMembership(membership, nowMillis)) {
      List.copyOf(removed.attempts.values()).forEach(attempts::removeAttempt);
      replaceInventory(removed, removed.report.getStorage(), StorageInventory.getDefaultInstance());
    }
  }

  /** Forgets what an unreachable worker stored, until it reports again. */
  public void discardInventory(WorkerView worker) {
    replaceInventory(worker, worker.report.getStorage(), StorageInventory.getDefaultInstance());
    worker.report = worker.report.toBuilder().clearStorage().build();
    worker.inventoryDiscarded = true;
  }

  /** Derives the progress of the map and reduce stages from the latest reports. */
  public void updateStageProgress(Metadata metadata, long nowMillis) {
    for (WorkerView worker : workers.getWorkers()) {
      for (Attempt attempt : worker.attempts.values()) {
        if (!isRunning(attempt, metadata)) {
          // Launches skip it from now on, and those in flight may be lost and are not retried.
          attempt.launchedBatch = attempt.getAppliedBatch();
        }
      }
    }
    List<Attempt> running = listRunningAttempts(metadata);
    long leastAppliedBatch = metadata.getPlannedBatch();
    long leastMappedBatch = metadata.getPlannedBatch();
    for (Attempt attempt : running) {
      leastAppliedBatch = Math.min(leastAppliedBatch, attempt.getAppliedBatch());
      leastMappedBatch =
          Math.min(
              leastMappedBatch,
              attempt.getAppliedBatch() + (attempt.progress.getAwaitingInput() ? 0 : 1));
    }
    if (!running.isEmpty()) {
      timings.recordStage(leastMappedBatch, BatchTimings.Stage.MAPPED, nowMillis);
      timings.recordStage(leastAppliedBatch, BatchTimings.Stage.REDUCED, nowMillis);
    }
    launches.applyProgress(workers.getWorkers(), leastAppliedBatch, nowMillis);
  }

  /** Returns the attempts of live workers whose next batch is retained, grouped by worker. */
  public List<Attempt> listRunningAttempts(Metadata metadata) {
    List<Attempt> running = new ArrayList<>();
    for (WorkerView worker : workers.getWorkers()) {
      for (Attempt attempt : worker.attempts.values()) {
        if (isRunning(attempt, metadata)) {
          running.add(attempt);
        }
      }
    }
    return running;
  }

  private static boolean isRunning(Attempt attempt, Metadata metadata) {
    return attempt.worker.live && attempt.getAppliedBatch() >= metadata.getReleasedBatch();
  }

  /** Returns whether data that no inventory lists is missing, and not merely unreported. */
  public boolean hasAllInventories(long nowMillis) {
    return workers.countUnreachable() == 0 && budget.isSettled(nowMillis) && !workers.mayHideData();
  }

  /** Returns whether every shard is reachable and has the published batch. */
  public boolean isLedgerCaughtUp(long nowMillis) {
    return shards.getShards().stream()
        .allMatch(
            shard ->
                shard.isReachable(nowMillis)
                    && !shard.status.getRebuilding()
                    && shard.status.getPublishedBatch() >= publication.getPublishedBatch());
  }

  /** Returns the time after which a task counts as late. */
  public long getTaskTimeoutMillis() {
    return workers.getDetector().computeTaskTimeoutMillis(publication.getMedianDurationMillis());
  }

  /** Returns whether the next batch has waited for longer than its tasks should take. */
  public boolean isNextBatchLate(long nowMillis) {
    return publication.getWaitMillis(nowMillis) >= getTaskTimeoutMillis();
  }

  private void replaceInventory(
      WorkerView worker, StorageInventory previous, StorageInventory current) {
    blocks.replaceInventory(worker, previous, current);
    originals.replaceInventory(worker, listOriginals(previous), listOriginals(current));
    if (current.getUnreadable().getBlocksCount() == 0) {
      runs.removeUnlisted(previous, worker);
    }
    checkpoints.replaceInventory(
        worker, previous.getCheckpointsList(), current.getCheckpointsList());
  }

  private static StorageInventory listOriginals(StorageInventory inventory) {
    return StorageInventory.newBuilder()
        .addAllBlocks(inventory.getBlocksList())
        .addAllBlocks(inventory.getRetainedBlocksList())
        .build();
  }

  /** Returns whether new attempts can start from the ledger, as far as its last statuses say. */
  public boolean hasStatesInLedger() {
    return shards.getShards().stream().anyMatch(shard -> shard.getStatus().getStoresState());
  }

  /** Returns the records that a new attempt makes the workers scan. */
  public long countReplayedRecords(Metadata metadata) {
    return metadata
        .getPlans()
        .countRecords(
            hasStatesInLedger() ? publication.getPublishedBatch() : 0, metadata.getPlannedBatch());
  }

  /** Returns the stages that workers report. No upgrade changes them. */
  public StageLayout getStageLayout() {
    int laterStageCount = 0;
    for (WorkerView worker : workers.getWorkers()) {
      if (worker.getReport().hasLaterStageCount()) {
        laterStageCount = worker.getReport().getLaterStageCount();
        break;
      }
    }
    return new StageLayout(laterStageCount + 1, cluster.partitionCount());
  }
}
