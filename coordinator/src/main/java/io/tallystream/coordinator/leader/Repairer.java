package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.CoordinatorSettings;
import io.tallystream.coordinator.leader.BackgroundBudget.Work;
import io.tallystream.coordinator.leader.BlockDirectory.SegmentView;
import io.tallystream.coordinator.leader.BlockDirectory.Span;
import io.tallystream.coordinator.leader.CheckpointDirectory.Copy;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.BlockCopyOrder;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.CheckpointCopyOrder;
import io.tallystream.protocol.proto.PlanRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Restores the copies of retained blocks and of the checkpoints that the release names. */
final class Repairer {
  static final AlarmType BLOCKS_MISSING =
      new AlarmType(
          "blocks_missing", "Start the nodes that held the data, on their original disks.");
  private static final long MIN_INTERVAL_MILLIS = 250;

  /** The rounds after which every block that existed before the first one has been examined. */
  private static final int ROUNDS_UNTIL_SETTLED = 3;

  private final LeaderContext context;
  private final Metadata metadata;
  private final WorkerRegistry workers;
  private final BlockDirectory blocks;
  private final CheckpointDirectory checkpoints;

  /**
   * By segment, the end of the blocks known one and two rounds ago. Later ones may be in flight.
   */
  private Map<SegmentId, Long> previousEnds = Map.of();

  private Map<SegmentId, Long> settledEnds = Map.of();
  private long lastRunMillis = Long.MIN_VALUE / 2;
  private long roundNumber;
  private long stableRoundCount;
  private int copyCount;
  private boolean complete;
  private boolean verified;

  Repairer(
      LeaderContext context,
      WorkerRegistry workers,
      BlockDirectory blocks,
      CheckpointDirectory checkpoints) {
    this.context = context;
    this.workers = workers;
    this.blocks = blocks;
    this.checkpoints = checkpoints;
    metadata = context.metadata;
  }

  /**
   * Returns whether every worker is healthy and has verified the data that it recovered and, since
   * the last change of that, nothing lacked a copy.
   */
  boolean isComplete() {
    return hasAllCopies()
        && verified
        && workers.getWorkers().stream().allMatch(WorkerView::isHealthy);
  }

  /** Returns whether eligible workers hold every copy of the data that the leader knows of. */
  boolean hasAllCopies() {
    return complete
        && lastRunMillis > workers.getLastChangeMillis()
        && stableRoundCount >= ROUNDS_UNTIL_SETTLED;
  }

  /** Forgets that repair was complete, because a worker's inventory was replaced. */
  void invalidate() {
    stableRoundCount = 0;
  }

  /** Runs at most once for each round of full reports, the latest at {@code reportRoundMillis}. */
  void repairIfDue(long reportRoundMillis) {
    if (reportRoundMillis < lastRunMillis) {
      return;
    }
    long nowMillis = context.getMonotonicMillis();
    // Under overload, copies that are merely late would otherwise be made twice.
    long lagMillis =
        workers.getBudget().allows(Work.PROMPT_REPAIR)
            ? 2 * workers.getPollIntervalMillis()
            : workers.getTimeoutMillis();
    if (nowMillis - lastRunMillis < Math.max(MIN_INTERVAL_MILLIS, lagMillis)) {
      return;
    }
    stableRoundCount = lastRunMillis > workers.getLastChangeMillis() ? stableRoundCount + 1 : 1;
    lastRunMillis = nowMillis;
    roundNumber++;
    copyCount = workers.getAchievableCopyCount();
    complete = true;
    verified =
        workers.getWorkers().stream()
            .noneMatch(worker -> worker.live && worker.report.getStorage().getUnverified());
    Map<SegmentId, Long> ends = new HashMap<>();
    for (SegmentView segment : blocks.getSegments()) {
      ends.put(segment.id, repairSegment(segment));
    }
    settledEnds = previousEnds;
    previousEnds = ends;
    for (long batch = metadata.getReleasedBatch() + 1;
        batch <= metadata.getPlannedBatch();
        batch++) {
      for (PlanRange range : metadata.getPlan(batch).getRangesList()) {
        gatherRange(batch, range.getBlocks());
      }
    }
    for (int partition = 0; partition < context.cluster.partitionCount(); partition++) {
      repairCheckpoint(partition);
    }
  }

  /** Returns the end of the segment's held blocks. */
  private long repairSegment(SegmentView segment) {
    long settledEnd =
        segment.findLiveWriter() == null
            ? Long.MAX_VALUE
            : settledEnds.getOrDefault(segment.id, 0L);
    long end = 0;
    for (Span span : segment.listSpans(metadata.getReleasedBlocks().getBlocks(segment.id))) {
      end = span.end();
      if (span.start() < settledEnd) {
        Interval settled = new Interval(span.start(), Math.min(span.end(), settledEnd));
        for (WorkerView target : chooseTargets(span.holders(), segment.id.low())) {
          orderBlockCopy(target, settled.toBlockInterval(segment.id), span.listLiveHolders());
        }
      }
    }
    return end;
  }

  /**
   * Copies a range onto one worker if it is scattered, since a map task reads a whole range
   * locally.
   */
  private void gatherRange(long batch, BlockInterval range) {
    SegmentView segment = blocks.getSegment(range);
    if (!segment.listLiveHolders(range.getStart(), range.getEnd()).isEmpty()) {
      return;
    }
    complete = false;
    IntervalSet outside = new IntervalSet();
    outside.addInterval(0, range.getStart());
    outside.addInterval(range.getEnd(), Long.MAX_VALUE);
    List<Span> spans =
        segment.listSpans(outside).stream()
            .filter(span -> !span.listLiveHolders().isEmpty())
            .toList();
    if (spans.stream().mapToLong(span -> span.end() - span.start()).sum()
        == range.getEnd() - range.getStart()) {
      WorkerView target = spans.get(0).listLiveHolders().get(0);
      spans.stream()
          .filter(span -> !span.holders().contains(target))
          .forEach(
              span ->
                  orderBlockCopy(
                      target,
                      new Interval(span.start(), span.end()).toBlockInterval(segment.id),
                      span.listLiveHolders()));
    } else if (workers.isStable()) {
      context.alarms.raiseAlarm(
          BLOCKS_MISSING,
          "",
          "Batch %d cannot be recomputed: blocks between %d and %d of segment %s are missing on every worker."
              .formatted(batch, range.getStart(), range.getEnd() - 1, segment.id));
    }
  }

  private void repairCheckpoint(int partition) {
    long batch = metadata.getReleasedCheckpointBatch(partition);
    if (batch == 0) {
      return;
    }
    for (WorkerView target :
        chooseTargets(checkpoints.listHolders(partition, batch, holder -> true), partition)) {
      WorkerView holder = chooseSource(checkpoints.listHolders(partition, batch, any -> true));
      Copy source =
          checkpoints.getCopies(partition).stream()
              .filter(copy -> copy.getBatch() == batch && copy.holder() == holder)
              .findFirst()
              .orElseThrow();
      target.nextStorageOrders.addCheckpointCopies(
          CheckpointCopyOrder.newBuilder()
              .setCheckpoint(source.checkpoint())
              .setSource(source.holder().name));
      context
          .getMetric(
              "checkpoint_copy_orders_total", "Orders to copy a checkpoint that lacks a copy.")
          .increment();
    }
  }

  /**
   * Returns the workers that should add a copy. Data that is not durable on live workers is copied
   * at once; a third copy waits for the repair delay, in case its holder returns.
   */
  private List<WorkerView> chooseTargets(List<WorkerView> holders, long key) {
    List<WorkerView> eligible = holders.stream().filter(WorkerView::isEligible).toList();
    if (WorkerRegistry.countDomains(eligible) >= copyCount) {
      return List.of();
    }
    complete = false;
    if (holders.stream().noneMatch(holder -> holder.live)) {
      return List.of();
    }
    List<WorkerView> returning = holders.stream().filter(this::mayReturn).toList();
    int expectedCount =
        Math.max(
            context.cluster.getDurableDomainCount(),
            ClusterSpec.TARGET_COPY_COUNT - returning.size());
    return workers.chooseAdditionalHolders(eligible, expectedCount, key);
  }

  private boolean mayReturn(WorkerView holder) {
    return holder.isDegraded()
        ? context.getMonotonicMillis() - holder.healthChangeMillis
            < context.getSetting(CoordinatorSettings.REPAIR_DELAY)
        : !holder.live && workers.isRecentlyLive(holder);
  }

  private void orderBlockCopy(WorkerView target, BlockInterval interval, List<WorkerView> sources) {
    target.nextStorageOrders.addBlockCopies(
        BlockCopyOrder.newBuilder().setBlocks(interval).setSource(chooseSource(sources).name));
    context
        .getMetric("block_copy_orders_total", "Orders to copy blocks that lack a copy.")
        .increment();
  }

  /** Changes the source every few rounds, in case the target cannot reach one. */
  private WorkerView chooseSource(List<WorkerView> holders) {
    List<WorkerView> sources = WorkerView.selectSources(holders);
    return sources.get((int) (roundNumber / 8 % sources.size()));
  }
}
