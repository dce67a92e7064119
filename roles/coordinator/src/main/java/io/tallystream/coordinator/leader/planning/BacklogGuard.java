package io.tallystream.coordinator.leader.planning;

import io.tallystream.coordinator.leader.planning.BlockSelector.Selection;
import io.tallystream.coordinator.leader.scheduling.StateMemoryPolicy;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command.Shortage;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.config.Timeouts;
import java.util.List;

/**
 * Ends the deadlock in which a backlog waits for memory, memory for the watermark, and the
 * watermark for an old record in the backlog. It plans one step beyond the limit on state at most.
 */
final class BacklogGuard {
  private final ClusterState state;
  private final Metadata metadata;
  private long watermarkMillis;
  private long progressMillis;

  /** The records that were selected since memory became full. */
  private long excessRecordCount;

  BacklogGuard(ClusterState state, Metadata metadata) {
    this.state = state;
    this.metadata = metadata;
    progressMillis = state.startMillis;
  }

  /** Returns {@code selection} or, in a deadlock, the blocks that hold the watermark. */
  Selection addOldestBlocks(Selection selection, long maxRecordCount, long nowMillis) {
    long windowRecordCount = BatchLimits.computeLimits(state).windowRecordCount();
    List<Shortage> shortages = StateMemoryPolicy.listBacklogShortages(state, windowRecordCount);
    state.runs.setScansBacklog(!shortages.isEmpty());
    state.stateSizes.setBacklogBeyondLimit(
        StateMemoryPolicy.getMaxWindowsPerRow(state) > 0
            && state.runs.getPendingRecordCount() > 0
            && StateMemoryPolicy.hasOutageBacklog(state, windowRecordCount)
            && shortages.stream().anyMatch(Shortage::refusesInput));
    boolean isFull = StateMemoryPolicy.isBacklogStopped(state, windowRecordCount);
    if (!isFull) {
      excessRecordCount = 0;
    }
    if (!isFull || watermarkMillis != metadata.getLastHeader().getWatermarkMillis()) {
      watermarkMillis = metadata.getLastHeader().getWatermarkMillis();
      progressMillis = nowMillis;
    }
    long recordBudget =
        Math.min(
            maxRecordCount,
            StateMemoryPolicy.getStepRecordCount(windowRecordCount) - excessRecordCount);
    if (nowMillis - progressMillis < Timeouts.SETTLE_MILLIS || recordBudget <= 0) {
      return selection;
    }
    BlockSelector.OldestBlocks oldest =
        new BlockSelector(state, metadata).selectOldestBlocks(recordBudget);
    excessRecordCount += oldest.weightedRecordCount();
    progressMillis = nowMillis;
    return new Selection(oldest.ranges(), oldest.byteCount(), selection.capped());
  }
}
