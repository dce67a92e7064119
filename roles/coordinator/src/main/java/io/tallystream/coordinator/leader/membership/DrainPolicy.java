package io.tallystream.coordinator.leader.membership;

import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.UnreportedInput;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Decides whether anything still depends on a draining worker. */
final class DrainPolicy {
  private DrainPolicy() {}

  /**
   * Returns a draining worker that runs nothing and whose data has all its copies elsewhere, if
   * every active worker knows of the drain and so sends it no more replicas. A worker that may have
   * acknowledged an unreported block stays, unless it and every other unreachable one of those are
   * among {@code lostWorkers}.
   */
  static Optional<WorkerView> findDrainedWorker(
      ClusterState state, Metadata metadata, Set<WorkerView> lostWorkers) {
    long version = metadata.getMembership().getVersion();
    Collection<WorkerView> workers = state.workers.getWorkers();
    List<WorkerView> holders = new UnreportedInput(state).listPossibleHolders();
    boolean lossAccepted =
        holders.stream().allMatch(worker -> worker.isLive() || lostWorkers.contains(worker));
    return workers.stream()
        .filter(worker -> worker.isDraining() && (!worker.isLive() || worker.attempts.isEmpty()))
        .filter(worker -> !holders.contains(worker) || (lossAccepted && !worker.isLive()))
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
