package io.tallystream.coordinator.leader.replication;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.protocol.AlarmType;

/** Measures the unreleased plans against the heap, in which every coordinator keeps them. */
public record PlanMemoryGuard(LeaderContext context, ClusterState state) {
  private static final AlarmType PLAN_MEMORY_FULL =
      new AlarmType(
          "plan_memory_full",
          "Clear what stalls the release, or give the coordinators a larger heap.");

  /** A snapshot and the log hold further copies of the plans. */
  private static final int HEAP_DIVISOR = 8;

  /** Updates the usage that paces checkpoints, and returns whether more input may be planned. */
  public boolean checkPlanMemory() {
    long planBytes = CheckpointPace.measurePlanBytes(context.metadata);
    long maxBytes = context.environment.getMaxHeapBytes() / HEAP_DIVISOR;
    state.checkpointProgress.setPlanUsagePercent((int) Math.min(100, 100 * planBytes / maxBytes));
    if (planBytes < maxBytes) {
      context.alarms.clearAlarm(PLAN_MEMORY_FULL, "");
      return true;
    }
    context.alarms.raiseAlarm(
        PLAN_MEMORY_FULL,
        "",
        "The unreleased plans take %d MiB of the leader's heap, so acknowledged input waits for the next release."
            .formatted(planBytes >> 20));
    return false;
  }
}
