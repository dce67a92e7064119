package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command.Shortage;
import io.tallystream.protocol.AlarmType;
import java.util.List;

/** Raises the alarms of {@link StateMemoryPolicy} and {@link PartitionSizeLimit}. */
public final class MemoryGuard {
  private static final String NEXT_STEP =
      "Add workers, or raise -Xmx in jvm_options.worker and restart the workers one at a time.";
  public static final AlarmType MEMORY_LOW = new AlarmType("state_memory_low", NEXT_STEP);
  public static final AlarmType MEMORY_FULL = new AlarmType("state_memory_full", NEXT_STEP);
  private static final AlarmType PARTITION_TOO_LARGE =
      new AlarmType(
          "partition_too_large",
          "Raise -Xmx in jvm_options.worker, and restart the workers one at a time.");

  private final LeaderContext context;
  private final ClusterState state;

  private List<Shortage> shortages = List.of();

  public MemoryGuard(LeaderContext context, ClusterState state) {
    this.context = context;
    this.state = state;
  }

  public long getStateBytes() {
    return state.stateSizes.getTotalBytes();
  }

  public long computeStateCapacityBytes() {
    return StateMemoryPolicy.computeCapacityBytes(state);
  }

  public double computeStateMemoryUsage() {
    return StateMemoryPolicy.computeUsage(state);
  }

  public void replaceShortages(List<Shortage> current) {
    context
        .getMetric("state_bytes", "Heap that the job's state takes, without second attempts.")
        .set(state.stateSizes.getTotalBytes());

    for (Shortage previous : shortages) {
      if (current.stream()
          .noneMatch(
              shortage ->
                  shortage.subject().equals(previous.subject())
                      && shortage.isExceeded() == previous.isExceeded())) {
        context.alarms.clearAlarm(getAlarmType(previous), previous.subject());
      }
    }
    for (Shortage shortage : current) {
      context.alarms.raiseAlarm(
          getAlarmType(shortage),
          shortage.subject(),
          shortage.cause()
              + (shortage.isExceeded()
                  ? " The rest is spilled to disk, which slows every batch."
                  : " State beyond that limit is spilled to disk, which slows every batch."));
    }
    shortages = current;
    PartitionSizeLimit.findAlarmCause(state)
        .ifPresentOrElse(
            cause -> context.alarms.raiseAlarm(PARTITION_TOO_LARGE, "", cause),
            () -> context.alarms.clearAlarm(PARTITION_TOO_LARGE, ""));
  }

  private static AlarmType getAlarmType(Shortage shortage) {
    return shortage.isExceeded() ? MEMORY_FULL : MEMORY_LOW;
  }
}
