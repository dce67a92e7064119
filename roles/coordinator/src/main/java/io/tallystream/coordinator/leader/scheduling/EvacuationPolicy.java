package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.state.Attempt;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.StartReason;
import io.tallystream.coordinator.leader.state.Command.StopAttempt;
import io.tallystream.coordinator.leader.state.Command.StopReason;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Replaces the attempts that a degraded worker holds up. Each runs until its replacement has loaded
 * the state, which can take longer than the degradation lasts. An attempt on a slow disk that is
 * still on time needs no replay, so it is left to a partition move.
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
      List<Attempt> replacements =
          state.attempts.getAttempts(attempt.partition).stream()
              .filter(other -> other.worker.isHealthy())
              .toList();
      if (replacements.stream().anyMatch(other -> !other.getProgress().getLoading())) {
        commands.add(new StopAttempt(attempt, StopReason.EVACUATION));
      } else if (!replacedPartitions.get(attempt.partition)) {
        replacedPartitions.set(attempt.partition);
        if (replacements.isEmpty()) {
          placer
              .placeAttempt(attempt.partition, WorkerView::isHealthy, StartReason.EVACUATION)
              .ifPresent(commands::add);
        } else if (replacements.stream().allMatch(Attempt::isLoadingInBackground)) {
          // The next round starts a replacement whose load has the priority of publication.
          replacements.forEach(move -> commands.add(new StopAttempt(move, StopReason.OBSOLETE)));
        }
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
