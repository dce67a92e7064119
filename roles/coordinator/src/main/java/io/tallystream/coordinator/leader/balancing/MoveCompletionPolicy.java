package io.tallystream.coordinator.leader.balancing;

import io.tallystream.coordinator.leader.scheduling.AttemptPlacer;
import io.tallystream.coordinator.leader.scheduling.StateSources;
import io.tallystream.coordinator.leader.state.BalancingProgress.Move;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.EndMove;
import io.tallystream.coordinator.leader.state.Command.StartAttempt;
import io.tallystream.coordinator.leader.state.Command.StartReason;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.config.Timeouts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Starts the target's attempt of each move whose state is available, and ends failed moves. */
public record MoveCompletionPolicy(ClusterState state, Metadata metadata, long nowMillis)
    implements Policy {

  @Override
  public List<Command> planCommands() {
    Map<Integer, Move> moves = state.balancing.getMoves();
    // Attempts that start together share one scan of the batches since their checkpoints.
    if (moves.isEmpty()
        || moves.entrySet().stream()
            .anyMatch(
                entry ->
                    nowMillis - entry.getValue().startMillis() < Timeouts.LOSS_MILLIS / 2
                        && !hasState(entry.getKey(), entry.getValue()))) {
      return List.of();
    }
    List<Command> commands = new ArrayList<>();
    AttemptPlacer placer = new AttemptPlacer(state, metadata, nowMillis);
    moves.forEach(
        (partition, move) -> {
          Optional<StartAttempt> start =
              hasState(partition, move)
                  ? placer.placeAttempt(
                      partition, worker -> worker == move.target(), StartReason.MOVE)
                  : Optional.empty();
          start.ifPresent(commands::add);
          if (start.isPresent()
              || !move.target().isEligible()
              || nowMillis - move.startMillis() > Timeouts.LOSS_MILLIS) {
            commands.add(new EndMove(partition));
          }
        });
    return commands;
  }

  private boolean hasState(int partition, Move move) {
    return move.minCheckpointBatch() == 0
        || StateSources.hasSource(state, metadata, partition)
        || state.checkpoints.getCopies(partition).stream()
            .anyMatch(
                copy ->
                    copy.replica() == move.target()
                        && copy.getBatch() >= move.minCheckpointBatch());
  }
}
