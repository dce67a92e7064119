package io.tallystream.coordinator.leader.planning;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.admission.AdmissionController;
import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.jobs.ControlCommandQueue;
import io.tallystream.coordinator.leader.polling.WorkerPoller;
import io.tallystream.coordinator.leader.replication.PlanMemoryGuard;
import io.tallystream.coordinator.leader.resends.ComparisonResultQueue;
import io.tallystream.coordinator.leader.resends.ResendVerifier;
import io.tallystream.coordinator.leader.scheduling.PartitionSizeLimit;
import io.tallystream.coordinator.leader.scheduling.StateMemoryPolicy;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.time.TimePlanner;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.BatchTimes;
import io.tallystream.protocol.proto.MetadataEntry;
import java.util.List;

/**
 * Decides when to allocate a batch, and commits the allocation. It never waits long for a worker.
 */
public final class BatchPlanner {
  private static final long IDLE_LOG_INTERVAL_MILLIS = 2_000;

  private final LeaderContext context;
  private final ClusterState state;
  private final AdmissionController admission;
  private final WorkerPoller poller;
  private final ControlCommandQueue commands;
  private final ResendVerifier verifier;
  private final TimePlanner timePlanner;

  private long intervalStartBatch;
  private long lastAllocationMillis;
  private boolean batchDue = true;
  private boolean allocating;

  public BatchPlanner(
      LeaderContext context,
      ClusterState state,
      AdmissionController admission,
      WorkerPoller poller,
      ControlCommandQueue commands,
      ResendVerifier verifier,
      TimePlanner timePlanner) {
    this.context = context;
    this.state = state;
    this.admission = admission;
    this.poller = poller;
    this.commands = commands;
    this.verifier = verifier;
    this.timePlanner = timePlanner;
    intervalStartBatch = context.metadata.getPlannedBatch();
    lastAllocationMillis = context.getMonotonicMillis();
  }

  /**
   * Makes an allocation due every batch interval, or twice at a high rate, after {@code
   * previousMillis}, and runs {@code onDue}.
   */
  public void scheduleBatches(long previousMillis, Runnable onDue) {
    long nowMillis = context.getMonotonicMillis();
    long dueMillis = Math.max(previousMillis + context.cluster.batchIntervalMillis(), nowMillis);
    context.schedule(
        dueMillis - nowMillis,
        () -> {
          makeBatchDue(onDue);
          scheduleBatches(dueMillis, onDue);
          scheduleSecondBatchIfBusy(onDue);
        });
  }

  private void scheduleSecondBatchIfBusy(Runnable onDue) {
    long plannedBatch = context.metadata.getPlannedBatch();
    long recordCount = context.metadata.getPlans().countRecords(intervalStartBatch, plannedBatch);
    intervalStartBatch = plannedBatch;
    if (BatchLimits.computeLimits(state).splitsInterval(recordCount)) {
      context.schedule(context.cluster.batchIntervalMillis() / 2, () -> makeBatchDue(onDue));
    }
  }

  private void makeBatchDue(Runnable onDue) {
    batchDue = true;
    onDue.run();
  }

  /**
   * Starts an allocation if one is due and the window allows it; {@code onFinished} runs at its
   * end.
   */
  public void planBatchIfDue(Runnable onFinished) {
    if (!batchDue
        || allocating
        || !state.publication.hasFencedAll()
        || isWindowFull()
        || commands.hasWaitingClose()
        || !timePlanner.hasTime()) {
      return;
    }
    allocating = true;
    batchDue = false;
    long startMillis = context.getMonotonicMillis();
    timePlanner.startPolls();
    poller.collectReports(
        () ->
            commitAllocation(
                startMillis,
                () -> {
                  allocating = false;
                  onFinished.run();
                }));
  }

  private boolean isWindowFull() {
    BatchLimits limits = BatchLimits.computeLimits(state);
    long windowRecordCount = limits.windowRecordCount();
    long publishedBatch = state.publication.getPublishedBatch();
    long plannedBatch = context.metadata.getPlannedBatch();
    return plannedBatch - publishedBatch
            >= context.getSetting(CoordinatorSettings.MAX_UNPUBLISHED_BATCHES)
        || (admission.isBehind()
            && plannedBatch - publishedBatch >= AdmissionController.LATE_WINDOW_BATCHES)
        || context.metadata.getPlans().countRecords(publishedBatch, plannedBatch)
            >= windowRecordCount
        || limits.computeFreeWindowBytes(state.publication.sumUnpublishedBytes()) == 0
        || StateMemoryPolicy.countFittingRecords(state, context.metadata) == 0;
  }

  private boolean isIdleTimeDue(BatchTimes times) {
    return context.metadata.getLastHeader().hasTimes()
        && times.getExpiryTimeMillis() - context.metadata.getExpiryTimeMillis()
            >= IDLE_LOG_INTERVAL_MILLIS;
  }

  /**
   * Only a batch evicts keys, so one replaces the entry of idle time while heaps are short. Expiry
   * time stands still while a partition's limit defers input, so the monotonic clock applies then.
   */
  private boolean isEvictionDue(BatchTimes times) {
    return (isIdleTimeDue(times)
            || (context.getMonotonicMillis() - lastAllocationMillis >= IDLE_LOG_INTERVAL_MILLIS
                && PartitionSizeLimit.findAlarmCause(state).isPresent()))
        && state.publication.getPublishedBatch() == context.metadata.getPlannedBatch()
        && !StateMemoryPolicy.listHeapShortages(state).isEmpty();
  }

  /** The next leader continues from the logged expiry time. */
  private void logIdleTimeIfDue(BatchTimes times, Runnable onFinished) {
    if (isIdleTimeDue(times)) {
      context.appendEntry(
          MetadataEntry.newBuilder()
              .setIdleExpiryTimeMillis(times.getExpiryTimeMillis())
              .setIdleKeyExpiryPauseMillis(times.getKeyExpiryPauseMillis()),
          onFinished);
    } else {
      onFinished.run();
    }
  }

  private void commitAllocation(long startMillis, Runnable onFinished) {
    // The previous epoch of this term, before a fork's resolution, may have left an allocation in
    // the log.
    if (context.metadata.isPreparingAllocation()) {
      onFinished.run();
      return;
    }
    BatchLimits limits = BatchLimits.computeLimits(state);
    EventSpaceGuard eventSpace = new EventSpaceGuard(context.metadata, context.alarms);
    PlanMemoryGuard planMemory = new PlanMemoryGuard(context, state);
    long maxRecordCount =
        planMemory.checkPlanMemory() && eventSpace.allowsInput()
            ? Math.min(limits.recordCount(), admission.getMaxBatchRecords())
            : 0;
    long maxByteCount =
        Math.min(
            limits.byteCount(),
            limits.computeFreeWindowBytes(state.publication.sumUnpublishedBytes()));
    BlockSelector.Selection selection =
        new BlockSelector(state, context.metadata).selectBlocks(maxRecordCount, maxByteCount);
    // The event times of the whole backlog let the watermark advance, which frees windows.
    state.runs.setScansBacklog(
        StateMemoryPolicy.hasLongBacklog(state, limits.windowRecordCount())
            && !StateMemoryPolicy.listHeapShortages(state).isEmpty());
    admission.recordSelection(selection.capped());
    ComparisonResultQueue.Selection comparisonResults = verifier.selectComparisonResults();
    BatchAllocation.Builder started = timePlanner.startAllocation(commands.listNextCommands());
    if (timePlanner.defersRanges(selection.ranges(), started.getTimes())) {
      selection = new BlockSelector.Selection(List.of(), 0, /* capped= */ false);
    }
    BatchAllocation allocation =
        started
            .setPreviousPlanHash(context.metadata.getLastHeader().getPlanHash())
            .addAllComparisonResults(comparisonResults.comparisonResults())
            .addAllRanges(selection.ranges())
            .build();
    timePlanner.compareSiteClocks(allocation);
    if (allocation.getRangesCount() == 0
        && allocation.getCommandsCount() == 0
        && allocation.getComparisonResultsCount() == 0
        && !isEvictionDue(allocation.getTimes())
        && !eventSpace.isBatchDue()
        && !planMemory.isBatchDue()
        && !timePlanner.hasWaitingSource()
        && !timePlanner.endsSourceBacklog(allocation)
        && !timePlanner.changesHeldJump(allocation)) {
      logIdleTimeIfDue(allocation.getTimes(), onFinished);
      return;
    }
    lastAllocationMillis = startMillis;
    allocation.getCommandsList().forEach(commands::markProposed);
    batchDue |= (selection.capped() && !selection.ranges().isEmpty()) || comparisonResults.capped();
    long batch = context.metadata.getPlannedBatch() + 1;
    long byteCount = selection.byteCount();
    context.appendEntry(
        MetadataEntry.newBuilder().setAllocation(allocation),
        () -> {
          if (context.metadata.hasPlan(batch)) {
            state.timings.recordPlan(
                context.metadata.getPlan(batch).getManifest(),
                startMillis,
                context.getMonotonicMillis());
            state.publication.recordPlan(batch, startMillis);
            state.publication.recordBlockBytes(batch, byteCount);
          }
          commands.completePlanned();
          verifier.handleAllocation();
          onFinished.run();
        });
  }
}
