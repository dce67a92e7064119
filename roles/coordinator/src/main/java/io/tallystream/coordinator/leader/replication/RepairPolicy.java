package io.tallystream.coordinator.leader.replication;

import io.tallystream.coordinator.leader.state.BackgroundBudget.Work;
import io.tallystream.coordinator.leader.state.BlockDirectory.SegmentView;
import io.tallystream.coordinator.leader.state.BlockDirectory.Span;
import io.tallystream.coordinator.leader.state.CheckpointDirectory.Copy;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.CopyBlocks;
import io.tallystream.coordinator.leader.state.Command.CopyCheckpoint;
import io.tallystream.coordinator.leader.state.Command.CopyRetainedBlocks;
import io.tallystream.coordinator.leader.state.Command.FinishRepairRound;
import io.tallystream.coordinator.leader.state.Command.RaiseAlarm;
import io.tallystream.coordinator.leader.state.FailureDetector.Liveness;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.leader.state.WorkerRegistry;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.InputAlarms;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.DiskLevel;
import io.tallystream.protocol.proto.PlanRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Restores the copies of retained blocks and of the checkpoints that the release names. */
public record RepairPolicy(ClusterState state, Metadata metadata, long nowMillis)
    implements Policy {
  private static final AlarmType LINEAGE_MISSING =
      new AlarmType(
          "lineage_missing",
          "Keep the ledger nodes' data directories until this alarm has ended, which it does after the next checkpoints.");
  public static final AlarmType BLOCKS_MISSING =
      new AlarmType(
          "blocks_missing",
          "Start the nodes that held the data, on their original disks. Before you replace a worker's data directory, save its input with `tally cluster export-records --output exported-records`.");

  /** The rounds after which the source of a copy changes, in case its target cannot reach one. */
  private static final int ROUNDS_PER_SOURCE = 8;

  /** A worker that is to add a copy, which is {@code spare} if the data is durable without it. */
  private record Target(WorkerView worker, boolean spare) {}

  /** The result of one round. */
  private static final class Round {
    final int copyCount;
    final List<Command> commands = new ArrayList<>();
    boolean complete;
    boolean drained;

    Round(int copyCount) {
      this.copyCount = copyCount;
    }
  }

  @Override
  public List<Command> planCommands() {
    // Under overload, copies that are merely late would otherwise be made twice.
    long lagMillis =
        state.budget.allows(Work.PROMPT_REPAIR, nowMillis)
            ? 2 * state.workers.getPollIntervalMillis()
            : state.workers.getTimeoutMillis();
    if (nowMillis - state.repair.getRoundMillis() < lagMillis) {
      return List.of();
    }
    Round round = new Round(state.workers.getAchievableCopyCount());
    round.complete =
        WorkerRegistry.countUnreadableDomains(state.workers.getWorkers())
            < state.cluster.getDurableDomainCount();
    round.drained = !state.workers.mayHideData();
    Map<SegmentId, Long> ends = new HashMap<>();
    for (SegmentView segment : state.blocks.getSegments()) {
      ends.put(segment.id, repairSegment(round, segment));
    }
    for (long batch = metadata.getReleasedBatch() + 1;
        batch <= metadata.getPlannedBatch();
        batch++) {
      for (PlanRange range : metadata.getPlan(batch).getRangesList()) {
        gatherRange(round, batch, range.getBlocks());
      }
    }
    for (int partition = 0; partition < state.cluster.partitionCount(); partition++) {
      repairCheckpoint(round, partition);
    }
    repairOriginals(round);
    if (state.hasAllInventories(nowMillis)) {
      state
          .runs
          .getLostBlocks()
          .describeLoss(metadata)
          .ifPresent(
              cause -> round.commands.add(new RaiseAlarm(InputAlarms.INPUT_LOST, "", cause)));
    }
    round.commands.add(new FinishRepairRound(round.complete, round.drained, ends));
    return round.commands;
  }

  private void repairOriginals(Round round) {
    boolean hasUrgentCopies =
        round.commands.stream()
            .anyMatch(command -> command instanceof CopyBlocks copy && !copy.spare());
    for (MissingOriginals.Shortfall shortfall :
        new MissingOriginals(state, metadata, this::isExpectedBack).listShortfalls()) {
      round.complete = false;
      boolean blocksDrain = shortfall.sources().stream().anyMatch(WorkerView::isDraining);
      round.drained &= !blocksDrain;
      if (!hasUrgentCopies && (blocksDrain || state.budget.hasCapacityFor(Work.PROMPT_REPAIR))) {
        round.commands.add(
            new CopyRetainedBlocks(
                shortfall.blocks(), chooseSource(shortfall.sources()), shortfall.target()));
      }
    }
  }

  /** Returns the end of the segment's held blocks. */
  private long repairSegment(Round round, SegmentView segment) {
    long settledEnd =
        segment.findLiveWriter() == null ? Long.MAX_VALUE : state.repair.getSettledEnd(segment.id);
    long end = 0;
    for (Span span :
        segment.listSpans(metadata.getPlans().getReleasedBlocks().getBlocks(segment.id))) {
      end = span.end();
      if (span.start() < settledEnd) {
        Interval settled = new Interval(span.start(), Math.min(span.end(), settledEnd));
        for (Target target : chooseTargets(round, span.replicas(), segment.id.low())) {
          round.commands.add(
              planBlockCopy(target, settled.toBlockInterval(segment.id), span.listLiveReplicas()));
        }
      }
    }
    return end;
  }

  /**
   * Copies a range onto one worker if it is scattered, since a map task reads a whole range
   * locally.
   */
  private void gatherRange(Round round, long batch, BlockInterval range) {
    SegmentView segment = state.blocks.getSegment(range);
    if (segment.hasLiveReplica(range.getStart(), range.getEnd())) {
      return;
    }
    round.complete = false;
    round.drained = false;
    IntervalSet outside = new IntervalSet();
    outside.addInterval(0, range.getStart());
    outside.addInterval(range.getEnd(), Long.MAX_VALUE);
    List<Span> spans =
        segment.listSpans(outside).stream()
            .filter(span -> !span.listLiveReplicas().isEmpty())
            .toList();
    if (spans.stream().mapToLong(span -> span.end() - span.start()).sum()
        == range.getEnd() - range.getStart()) {
      WorkerView target =
          Stream.concat(
                  spans.stream().flatMap(span -> span.listLiveReplicas().stream()),
                  state.workers.listEligible().stream())
              .filter(worker -> WorkerRegistry.isDiskBelow(worker, DiskLevel.DISK_LEVEL_NO_REPAIR))
              .findFirst()
              .orElse(spans.get(0).listLiveReplicas().get(0));
      spans.stream()
          .filter(span -> !span.replicas().contains(target))
          .forEach(
              span ->
                  round.commands.add(
                      planBlockCopy(
                          new Target(target, /* spare= */ false),
                          new Interval(span.start(), span.end()).toBlockInterval(segment.id),
                          span.listLiveReplicas())));
    } else if (state.hasAllInventories(nowMillis)) {
      boolean publicationContinues =
          batch <= state.shards.getLeastPublishedBatch()
              && state.publication.getStallMillis(nowMillis) < Timeouts.LOSS_MILLIS;
      round.commands.add(
          new RaiseAlarm(
              publicationContinues ? LINEAGE_MISSING : BLOCKS_MISSING,
              "",
              "Batch %d cannot be recomputed: blocks between %d and %d of segment %s are missing on every worker."
                  .formatted(batch, range.getStart(), range.getEnd() - 1, segment.id)));
    }
  }

  private void repairCheckpoint(Round round, int partition) {
    long batch = metadata.getPlans().getReleasedCheckpointBatch(partition);
    if (batch == 0) {
      return;
    }
    for (Target target :
        chooseTargets(
            round, state.checkpoints.listReplicas(partition, batch, replica -> true), partition)) {
      WorkerView replica =
          chooseSource(state.checkpoints.listReplicas(partition, batch, any -> true));
      Copy source =
          state.checkpoints.getCopies(partition).stream()
              .filter(copy -> copy.getBatch() == batch && copy.replica() == replica)
              .findFirst()
              .orElseThrow();
      round.commands.add(new CopyCheckpoint(source, target.worker(), target.spare()));
    }
  }

  /**
   * Returns the workers that should add a copy. Data that is not durable on live workers is copied
   * at once; a third copy waits for the repair delay, in case its replica returns.
   */
  private List<Target> chooseTargets(Round round, List<WorkerView> replicas, long key) {
    List<WorkerView> eligible = replicas.stream().filter(WorkerView::isEligible).toList();
    if (WorkerRegistry.countDomains(eligible) >= round.copyCount) {
      return List.of();
    }
    round.complete = false;
    if (replicas.stream().anyMatch(WorkerView::isDraining)
        || WorkerRegistry.countDomains(eligible) < state.cluster.getDurableDomainCount()) {
      round.drained = false;
    }
    if (replicas.stream().noneMatch(replica -> replica.isLive())) {
      return List.of();
    }
    List<WorkerView> returning = replicas.stream().filter(this::isExpectedBack).toList();
    int durableCount = state.cluster.getDurableDomainCount();
    int expectedCount = Math.max(durableCount, ClusterSpec.TARGET_COPY_COUNT - returning.size());
    List<WorkerView> holders = new ArrayList<>(eligible);
    holders.addAll(
        state.workers.chooseAdditionalReplicas(
            holders, expectedCount, key, DiskLevel.DISK_LEVEL_NO_SPARE_COPIES));
    holders.addAll(
        state.workers.chooseAdditionalReplicas(
            holders, durableCount, key, DiskLevel.DISK_LEVEL_NO_REPAIR));
    int requiredCount = durableCount - WorkerRegistry.countDomains(eligible);
    List<Target> targets = new ArrayList<>();
    for (WorkerView worker : holders.subList(eligible.size(), holders.size())) {
      targets.add(new Target(worker, targets.size() >= requiredCount));
    }
    return targets;
  }

  private boolean isExpectedBack(WorkerView replica) {
    if (replica.isDegraded()) {
      return nowMillis - replica.getHealthChangeMillis()
          < state.workers.getDetector().repairDelayMillis();
    }
    return !replica.isLive() && state.workers.getLiveness(replica, nowMillis) != Liveness.LOST;
  }

  private CopyBlocks planBlockCopy(
      Target target, BlockInterval interval, List<WorkerView> sources) {
    return new CopyBlocks(interval, chooseSource(sources), target.worker(), target.spare());
  }

  private WorkerView chooseSource(List<WorkerView> replicas) {
    List<WorkerView> sources = WorkerView.selectSources(replicas);
    return sources.get((int) (state.repair.getRoundCount() / ROUNDS_PER_SOURCE % sources.size()));
  }
}
