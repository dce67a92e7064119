package io.tallystream.coordinator.leader.replication;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.state.Attempt;
import io.tallystream.coordinator.leader.state.CheckpointProgress;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.SetCheckpointCredit;
import io.tallystream.coordinator.leader.state.Command.TakeCheckpoint;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.leader.state.WorkerRegistry;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.DiskLevel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Requests checkpoints at an even pace, oldest first, and no faster than the slowest worker
 * replicates them; see journal/three-data-centres.md.
 */
public record CheckpointPolicy(ClusterState state, Metadata metadata, long nowMillis)
    implements Policy {
  /** At this log usage on any worker, checkpoints run {@link #PRESSURE_FACTOR} times as often. */
  private static final int PRESSURE_PERCENT = 60;

  private static final int PRESSURE_FACTOR = 8;

  /** A full log refuses input, so nothing is more urgent than the next release. */
  private static final int FULL_LOG_FACTOR = 32;

  /** The part of all partitions that the unspent pace may add up to. */
  private static final double MAX_CREDIT_SHARE = 0.125;

  /** The heap of the states whose checkpoints one worker has in progress. Images are smaller. */
  private static final long MAX_PENDING_STATE_BYTES = 256 << 20;

  @Override
  public List<Command> planCommands() {
    int copyCount = state.workers.getCheckpointCopyCount();
    if (copyCount < state.cluster.getDurableDomainCount() || !state.isLedgerCaughtUp(nowMillis)) {
      return List.of();
    }
    List<Command> commands = new ArrayList<>();
    List<Integer> due = listDuePartitions(copyCount);
    double credit = due.isEmpty() ? Math.min(computeCredit(), 1) : computeCredit();
    Map<WorkerView, Long> pendingBytesByWorker = new HashMap<>();
    for (int index = 0; index < due.size() && commands.size() + 1 <= credit; index++) {
      Attempt attempt = findIdleAttempt(due.get(index)).orElse(null);
      if (attempt == null) {
        continue;
      }
      // Newer partitions' checkpoints would release nothing, and would delay this one.
      if (pendingBytesByWorker.computeIfAbsent(attempt.worker, this::sumPendingBytes)
          >= MAX_PENDING_STATE_BYTES) {
        break;
      }
      pendingBytesByWorker.merge(
          attempt.worker, state.stateSizes.getStateBytes(attempt.partition), Long::sum);
      commands.add(planCheckpoint(state, attempt, List.of()));
    }
    commands.add(new SetCheckpointCredit(credit - commands.size()));
    return commands;
  }

  private Optional<Attempt> findIdleAttempt(int partition) {
    return state.attempts.getAttempts(partition).stream()
        // Its last full report may predate the published batch.
        .filter(attempt -> attempt.hasApplied(state.publication.getPublishedBatch() - 1))
        .findFirst()
        .filter(attempt -> !attempt.getProgress().getCheckpointing());
  }

  /** Includes the requests that no report can show yet. */
  private long sumPendingBytes(WorkerView worker) {
    return worker.attempts.values().stream()
        .filter(
            attempt ->
                attempt.getProgress().getCheckpointing()
                    || nowMillis - state.checkpointProgress.getRequestMillis(attempt.partition)
                        < Timeouts.REPORT_MILLIS)
        .mapToLong(attempt -> state.stateSizes.getStateBytes(attempt.partition))
        .sum();
  }

  /** Returns a checkpoint of {@code attempt} whose replicas include {@code requiredReplicas}. */
  public static TakeCheckpoint planCheckpoint(
      ClusterState state, Attempt attempt, List<WorkerView> requiredReplicas) {
    List<WorkerView> replicas = new ArrayList<>(requiredReplicas);
    if (attempt.worker.isEligible()
        && WorkerRegistry.isDiskBelow(attempt.worker, DiskLevel.DISK_LEVEL_NO_CHECKPOINTS)) {
      replicas.add(attempt.worker);
    }
    replicas.addAll(
        state.workers.chooseAdditionalReplicas(
            replicas,
            ClusterSpec.TARGET_COPY_COUNT,
            attempt.partition,
            DiskLevel.DISK_LEVEL_NO_CHECKPOINTS));
    return new TakeCheckpoint(attempt, replicas);
  }

  /** Returns the number of checkpoints that the pace allows now. */
  private double computeCredit() {
    CheckpointProgress progress = state.checkpointProgress;
    ClusterSpec cluster = state.cluster;
    long publishedBatch = state.publication.getPublishedBatch();
    int usagePercent = Math.max(findLogUsagePercent(), progress.getPlanUsagePercent());
    CheckpointPace pace = CheckpointPace.findPace(state, metadata, usagePercent);
    double intervalMillis = pace.intervalMillis();
    double timeShare = (nowMillis - progress.getRoundMillis()) / intervalMillis;
    double recordShare =
        (double) metadata.getPlans().countRecords(progress.getCreditedBatch(), publishedBatch)
            / pace.recordCount();
    // Time is credited continuously and records once per batch, so a batch adds only its excess.
    double batchTimeShare =
        measureCutMillis(progress.getCreditedBatch(), publishedBatch) / intervalMillis;
    double maxRecordShare = batchTimeShare * pace.maxSpeedup();
    double share =
        timeShare * getPressureFactor(usagePercent)
            + Math.max(0, Math.min(recordShare, maxRecordShare) - batchTimeShare);
    return Math.min(
        progress.getCredit() + share * cluster.partitionCount(),
        Math.max(1, Math.max(share, MAX_CREDIT_SHARE) * cluster.partitionCount()));
  }

  /** Returns the time of input in the batches after {@code firstBatch} up to {@code lastBatch}. */
  private long measureCutMillis(long firstBatch, long lastBatch) {
    long maxMillis = (lastBatch - firstBatch) * state.cluster.batchIntervalMillis();
    return metadata.hasPlan(firstBatch) && metadata.hasPlan(lastBatch)
        ? Math.min(
            maxMillis, Math.max(0, getCutTimeMillis(lastBatch) - getCutTimeMillis(firstBatch)))
        : maxMillis;
  }

  private long getCutTimeMillis(long batch) {
    return metadata.getPlan(batch).getManifest().getHeader().getCutTimeMillis();
  }

  private int findLogUsagePercent() {
    return state.workers.getWorkers().stream()
        .filter(worker -> worker.isLive())
        .mapToInt(worker -> worker.getReport().getStorage().getLogUsagePercent())
        .max()
        .orElse(0);
  }

  private int getPressureFactor(int usagePercent) {
    if (usagePercent >= 100 || delaysConfirmations()) {
      return FULL_LOG_FACTOR;
    }
    // Every replan replays all partitions from their checkpoints, and poison records recur.
    boolean followsReplay =
        !state.hasStatesInLedger()
            && metadata.getReleasedBatch() < state.checkpointProgress.getReplanBatch();
    return usagePercent >= PRESSURE_PERCENT || followsReplay ? PRESSURE_FACTOR : 1;
  }

  /** Confirmations wait for a backup, which needs the release of the batches before the gap. */
  private boolean delaysConfirmations() {
    return state.publication.getArchiveLimits().awaitsBackup()
        && !metadata.getArchive().isPaused()
        && metadata.getReleasedBatch() < metadata.getArchive().getContinuousBatch() - 1;
  }

  /** Returns the partitions that lack a checkpoint of the published batch, oldest first. */
  private List<Integer> listDuePartitions(int copyCount) {
    CheckpointProgress progress = state.checkpointProgress;
    // The time that a requested checkpoint may take to appear in inventories.
    long timeoutMillis =
        Math.min(
            Timeouts.MAX_PAUSE_MILLIS,
            state.cluster.getSetting(CoordinatorSettings.CHECKPOINT_INTERVAL));
    long[] replicatedBatches =
        IntStream.range(0, state.cluster.partitionCount())
            .mapToLong(
                partition ->
                    state.checkpoints.findReplicatedBatch(partition, Long.MAX_VALUE, copyCount))
            .toArray();
    // Repair covers a released checkpoint, so an absent replica does not make it older than it is.
    Comparator<Integer> byBatch =
        Comparator.comparingLong(
            partition ->
                Math.max(
                    replicatedBatches[partition],
                    metadata.getPlans().getReleasedCheckpointBatch(partition)));
    return IntStream.range(0, replicatedBatches.length)
        .filter(
            partition ->
                replicatedBatches[partition] < state.publication.getPublishedBatch()
                    && nowMillis - progress.getRequestMillis(partition) >= timeoutMillis)
        .boxed()
        .sorted(byBatch.thenComparingLong(progress::getRequestMillis))
        .toList();
  }
}
