package io.tallystream.coordinator.leader.timelines;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.ShardTable;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.metadata.HoldView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.HistoryStatus;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.proto.AuditCopy;
import io.tallystream.protocol.proto.BillingHold;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.Segment;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Ends a fork in favour of the metadata log, if the nodes still hold what its history needs. */
public record ForkResolver(LeaderContext context, ShardTable shards, ForkDetector forks) {
  private static final String OTHER_BACKUP =
      "Start every worker, or restore the workers' data directories from the same backup as the"
          + " coordinators'. Without such a backup, empty the coordinators' data directories, which"
          + " abandons every batch. Before either, save the records with `tally cluster export-records`.";

  public HistoryStatus getStatus() {
    Metadata metadata = context.metadata;
    boolean forked = forks.isForked();
    return new HistoryStatus(
        context.cluster.clusterId(),
        metadata.getHistory().getResolution().getHistoryNumber(),
        metadata.getPlannedBatch(),
        metadata.getLastHeader().getBranchId(),
        forked,
        List.copyOf(forks.getDisagreements().values()),
        forked ? findUnresolvableReason().orElse("") : "",
        metadata.getHistory().getBranches().stream()
            .map(branch -> new HistoryStatus.Branch(branch.getId(), branch.getLastBatch()))
            .toList());
  }

  /**
   * Proposes the end of the hold, and returns whether it has already ended.
   *
   * @param keepsWindowsOpen whether the watermark and the expiry time stay fixed
   */
  public boolean endHold(boolean keepsWindowsOpen) {
    HoldView hold = new HoldView(context.metadata);
    if (!(keepsWindowsOpen ? hold.isBillingHeld() : hold.isEventTimeHeld())) {
      return true;
    }
    int historyNumber = context.metadata.getHistory().getResolution().getHistoryNumber();
    MetadataEntry.Builder entry = MetadataEntry.newBuilder();
    context.appendEntry(
        keepsWindowsOpen
            ? entry.setBillingResumption(historyNumber)
            : entry.setHoldEnd(historyNumber),
        () -> {});
    return false;
  }

  /** Proposes to stop awaiting resends, and returns whether the next command awaits none. */
  public boolean skipMissingIds() {
    if (new HoldView(context.metadata).describeMissingIds().isEmpty()) {
      return true;
    }
    int historyNumber = context.metadata.getHistory().getResolution().getHistoryNumber();
    context.appendEntry(MetadataEntry.newBuilder().setMissingIdsSkip(historyNumber), () -> {});
    return false;
  }

  /**
   * Logs the resolution if history {@code historyNumber} has forked and can continue.
   *
   * @param request has the hold and the superseded blocks
   */
  public void resolveFork(int historyNumber, ForkResolution request) {
    if (!forks.isForked()
        || historyNumber != context.metadata.getHistory().getResolution().getHistoryNumber()
        || findUnresolvableReason().isPresent()
        || !forks.startResolution()) {
      return;
    }
    int maxNumber = Math.max(historyNumber, forks.getMaxCoordinatorHistoryNumber());
    long maxEpoch = context.epoch;
    for (WorkerReport report : forks.getWorkerReports()) {
      maxNumber = Math.max(maxNumber, report.getHistoryMark().getHistoryNumber());
      maxEpoch = Math.max(maxEpoch, report.getEpoch());
    }
    for (ShardView shard : shards.listReplicas()) {
      maxEpoch = Math.max(maxEpoch, shard.getStatus().getEpoch());
      for (AuditCopy copy : shard.getStatus().getAuditCopiesList()) {
        maxNumber = Math.max(maxNumber, copy.getLastMark().getHistoryNumber());
      }
    }
    ForkResolution.Builder resolution = request.toBuilder().clearReplacesHold();
    HoldView earlierHold = new HoldView(context.metadata);
    if (earlierHold.isEventTimeHeld() && !request.getReplacesHold()) {
      // The abandoned batches list only the commands that had been repeated.
      BillingHold hold =
          earlierHold.countRemainingStages() >= Math.max(1, request.getHold().getStagesCount())
              ? earlierHold.getHold()
              : request.getHold();
      resolution.setHold(hold.toBuilder().clearUntilJobVersionNumber().clearPlansAllInput());
    }
    // Applying the entry ends this epoch.
    context.appendEntryAtFork(
        MetadataEntry.newBuilder()
            .setForkResolution(resolution.setHistoryNumber(maxNumber + 1).setEpochOffset(maxEpoch)),
        () -> {});
  }

  private Optional<String> findUnresolvableReason() {
    Optional<String> coordinator =
        forks
            .findDivergedFollower()
            .or(
                () ->
                    context
                        .getLogStatus()
                        .leader()
                        .filter(leader -> context.metadata.getHistory().isDiverged()));
    if (coordinator.isPresent()) {
      return Optional.of(
          "%s has applied entries that the other coordinators lost. Stop it, move its data directory away, and start it again."
              .formatted(coordinator.get()));
    }
    return shards.getShards().stream()
        .filter(shard -> shard.getStatus().getStatusNumber() == 0)
        .findFirst()
        .map(shard -> "%s has not answered the leader. Start it.".formatted(shard.name))
        .or(this::findMissingLineage);
  }

  private Optional<String> findMissingLineage() {
    long oldestBatch = Long.MAX_VALUE;
    Map<Integer, List<CheckpointRef>> checkpointsByPartition =
        forks.getWorkerReports().stream()
            .flatMap(report -> report.getStorage().getCheckpointsList().stream())
            .filter(forks.getComparison().history()::containsCheckpoint)
            .collect(Collectors.groupingBy(CheckpointRef::getPartition));
    for (int partition = 0; partition < context.cluster.partitionCount(); partition++) {
      long minBatch = context.metadata.getPlans().getReleasedCheckpointBatch(partition);
      long maxBatch = getLatestStartBatch(shards.getShard(partition).getStatus());
      long batch =
          checkpointsByPartition.getOrDefault(partition, List.of()).stream()
              .mapToLong(CheckpointRef::getBatch)
              .filter(candidate -> candidate <= maxBatch)
              .max()
              .orElse(0);
      if (batch < minBatch) {
        return Optional.of(
            "The log's history cannot continue: no worker has the checkpoint of partition=%d at batch=%d. %s"
                .formatted(partition, minBatch, OTHER_BACKUP));
      }
      oldestBatch = Math.min(oldestBatch, batch);
    }
    return findMissingBlocks(oldestBatch);
  }

  /** Returns the latest checkpoint from which a partition of the shard can start. */
  private long getLatestStartBatch(ShardStatus status) {
    return Math.max(
        context.metadata.getPlans().getLatestReleasedCheckpointBatch(),
        forks.getComparison().containsTotals(status) ? status.getPublishedBatch() : 0);
  }

  private Optional<String> findMissingBlocks(long afterBatch) {
    Map<Segment, IntervalSet> heldBySegment = new HashMap<>();
    for (WorkerReport report : forks.getWorkerReports()) {
      for (BlockInterval held : report.getStorage().getBlocksList()) {
        heldBySegment
            .computeIfAbsent(held.getSegment(), segment -> new IntervalSet())
            .addInterval(held.getStart(), held.getEnd());
      }
    }
    for (long batch = afterBatch + 1; batch <= context.metadata.getPlannedBatch(); batch++) {
      for (PlanRange range : context.metadata.getPlan(batch).getRangesList()) {
        BlockInterval blocks = range.getBlocks();
        IntervalSet held = heldBySegment.get(blocks.getSegment());
        if (held == null || !held.containsInterval(blocks.getStart(), blocks.getEnd())) {
          return Optional.of(
              "The log's history cannot continue: no worker has all blocks of batch=%d. %s"
                  .formatted(batch, OTHER_BACKUP));
        }
      }
    }
    return Optional.empty();
  }
}
