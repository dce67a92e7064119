package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.EnablePlacement;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.config.Timeouts;
import java.util.List;

/**
 * Holds back new attempts until the workers have reported, so that a new leader adopts their state
 * and a first assignment is even.
 */
public record StartupPolicy(ClusterState state, Metadata metadata, long nowMillis)
    implements Policy {

  @Override
  public List<Command> planCommands() {
    if (state.attempts.isPlacementEnabled()) {
      return List.of();
    }
    long timeoutMillis =
        state.attempts.hasAdoptedAny()
            ? state.workers.getTimeoutMillis()
            : getColdStartTimeoutMillis();
    boolean allKnown =
        state.workers.getWorkers().stream()
            .allMatch(
                worker ->
                    worker.isLive()
                        || (state.attempts.hasAdoptedAny() && state.workers.hasTimedOut(worker)));
    return allKnown || nowMillis - state.startMillis > timeoutMillis
        ? List.of(new EnablePlacement())
        : List.of();
  }

  /** Grows by up to a poll interval per worker while they keep arriving, as on a dense host. */
  private long getColdStartTimeoutMillis() {
    long arrivalMillis = state.budget.getLastChangeMillis() - state.startMillis;
    return Timeouts.RESTART_MILLIS
        + Math.min(
            arrivalMillis,
            state.cluster.getSetting(CoordinatorSettings.POLL_INTERVAL)
                * state.workers.getWorkers().size());
  }
}
