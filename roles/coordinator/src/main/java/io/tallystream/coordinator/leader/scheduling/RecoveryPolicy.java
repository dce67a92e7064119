package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.state.Attempt;
import io.tallystream.coordinator.leader.state.BackgroundBudget.Work;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.RaiseAlarm;
import io.tallystream.coordinator.leader.state.Command.StartAttempt;
import io.tallystream.coordinator.leader.state.Command.StartReason;
import io.tallystream.coordinator.leader.state.FailureDetector.Liveness;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.AlarmType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Starts an attempt for every partition that has too few on live workers. */
public record RecoveryPolicy(ClusterState state, Metadata metadata, long nowMillis)
    implements Policy {
  private static final AlarmType CHECKPOINT_MISSING =
      new AlarmType(
          "checkpoint_missing", "Start the nodes that held the data, on their original disks.");

  @Override
  public List<Command> planCommands() {
    List<Command> commands = new ArrayList<>();
    AttemptPlacer placer = new AttemptPlacer(state, metadata, nowMillis);
    for (int partition : Partitions.listSchedulable(state, metadata)) {
      planPartition(partition, placer).ifPresent(commands::add);
    }
    return commands;
  }

  private Optional<? extends Command> planPartition(int partition, AttemptPlacer placer) {
    int liveCount = countAttempts(partition, Liveness.LIVE);
    if (liveCount >= Partitions.getExpectedAttemptCount(state.cluster, partition)) {
      return Optional.empty();
    }
    // A suspected attempt may resume, so its replacement is optional: it must not slow a standby,
    // add to an overload or exhaust another worker's memory.
    boolean optional = countAttempts(partition, Liveness.SUSPECTED) > 0;
    if (optional && (liveCount > 0 || !state.budget.allows(Work.PROMPT_RECOVERY, nowMillis))) {
      return Optional.empty();
    }
    Optional<StartAttempt> start =
        placer.placeAttempt(
            partition,
            worker ->
                placer.acceptsUnmeasuredAttempt(worker)
                    && (!optional || placer.acceptsOptionalAttempt(worker)),
            liveCount == 0 && metadata.getPlannedBatch() > 0
                ? StartReason.RECOVERY
                : StartReason.ASSIGNMENT);
    if (start.isEmpty()
        && liveCount == 0
        && state.hasAllInventories(nowMillis)
        && !state.attempts.isBackingOff(partition, nowMillis)) {
      return Optional.of(
          new RaiseAlarm(
              CHECKPOINT_MISSING,
              "",
              "Partition %d cannot be rebuilt: its checkpoint of batch %d is missing on every worker."
                  .formatted(
                      partition, metadata.getPlans().getReleasedCheckpointBatch(partition))));
    }
    return start;
  }

  private int countAttempts(int partition, Liveness liveness) {
    int count = 0;
    for (Attempt attempt : state.attempts.getAttempts(partition)) {
      count += state.workers.getLiveness(attempt.worker, nowMillis) == liveness ? 1 : 0;
    }
    return count;
  }
}
