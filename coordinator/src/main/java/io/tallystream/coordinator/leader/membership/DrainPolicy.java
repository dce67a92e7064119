package io.tallystream.coordinator.leader.membership;

import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import java.util.Collection;
import java.util.Optional;

/** Decides whether anything still depends on a draining worker. */
final class DrainPolicy {
  private DrainPolicy() {}

  /**
   * Returns a draining worker that runs nothing and whose data has all its copies elsewhere, if
   * every active worker knows of the drain and so sends it no more replicas.
   */
  static Optional<WorkerView> findDrainedWorker(ClusterState state, Metadata metadata) {
    long version = metadata.getMembership().getVersion();
    Collection<WorkerView> workers = state.workers.getWorkers();
    return workers.stream()
        .filter(worker -> worker.isDraining() && (!worker.isLive() || worker.attempts.isEmpty()))
        .findFirst()
        .filter(
            drained ->
                state.repair.isDrained()
                    && workers.stream()
                        .allMatch(
                            worker ->
                                worker.isLive()
                                    ? worker.getReport().getMembershipVersion() == version
                                    : worker.isDraining()));
  }
}
