package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.state.Attempt;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.StartAttempt;
import io.tallystream.coordinator.leader.state.Command.StartReason;
import io.tallystream.coordinator.leader.state.Command.StopAttempt;
import io.tallystream.coordinator.leader.state.Command.StopReason;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Replaces the attempts that a degraded worker holds up, as if it had failed. An attempt on a slow
 * disk that is still on time needs no replay, so it is left to a partition move.
 */
public record EvacuationPolicy(ClusterState state, Metadata metadata, long nowMillis)
    implements Policy {
  @Override
  public List<Command> planCommands() {
    List<Attempt> heldUp =
        state.workers.getWorkers().stream()
            .filter(WorkerView::isDegraded)
            .flatMap(worker -> worker.attempts.values().stream())
            .filter(attempt -> attempt.worker.hasSlowLink() || isLate(attempt))
            .toList();
    if (heldUp.isEmpty() || !state.publication.hasFencedAll()) {
      return List.of();
    }
    List<Command> commands = new ArrayList<>();
    AttemptPlacer placer = new AttemptPlacer(state, metadata, nowMillis);
    BitSet replacedPartitions = new BitSet();
    for (Attempt attempt : heldUp) {
      if (state.attempts.getAttempts(attempt.partition).stream()
          .anyMatch(other -> other.worker.isHealthy())) {
        replacedPartitions.set(attempt.partition);
      } else if (!replacedPartitions.get(attempt.partition)) {
        Optional<StartAttempt> start =
            placer.placeAttempt(attempt.partition, WorkerView::isHealthy, StartReason.EVACUATION);
        start.ifPresent(commands::add);
        replacedPartitions.set(attempt.partition, start.isPresent());
      }
      if (replacedPartitions.get(attempt.partition)) {
        commands.add(new StopAttempt(attempt, StopReason.EVACUATION));
      }
    }
    return commands;
  }

  private boolean isLate(Attempt attempt) {
    long awaitedBatch = state.publication.getPublishedBatch() + 1;
    return !attempt.isEstablished()
        || (awaitedBatch <= metadata.getPlannedBatch()
            && !attempt.hasCommitted(awaitedBatch)
            && state.isNextBatchLate(nowMillis));
  }
}
