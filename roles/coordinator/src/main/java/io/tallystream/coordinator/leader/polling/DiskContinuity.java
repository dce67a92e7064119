package io.tallystream.coordinator.leader.polling;

import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerView;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Proves that a bad sector hides no block's only copy. An acknowledged block has a copy in another
 * failure domain, and a worker that keeps running reports the loss of a copy.
 */
final class DiskContinuity {
  private final ClusterState state;

  /** Each worker's incarnation when all disks were last intact, and repair was complete. */
  private final Map<WorkerView, Long> intactIncarnations = new HashMap<>();

  DiskContinuity(ClusterState state) {
    this.state = state;
  }

  void recordIntactDisks() {
    Collection<WorkerView> workers = state.workers.getWorkers();
    if (state.repair.isComplete() && workers.stream().allMatch(DiskContinuity::isIntact)) {
      intactIncarnations.clear();
      workers.forEach(
          worker -> intactIncarnations.put(worker, worker.getReport().getIncarnation()));
    } else if (workers.stream().anyMatch(this::hasLostBlockWhileRunning)) {
      intactIncarnations.clear();
    }
  }

  /**
   * Returns whether the same intact workers have run in the other domains since all disks were
   * intact. {@code worker} must be reconciled, so that their reports follow its start.
   */
  boolean hasContinuousPeers(WorkerView worker) {
    Collection<WorkerView> workers = state.workers.getWorkers();
    return state.cluster.getDurableDomainCount() > 1
        && workers.size() == intactIncarnations.size()
        && intactIncarnations.keySet().containsAll(workers)
        && workers.stream()
            .filter(peer -> !peer.domain.equals(worker.domain))
            .allMatch(peer -> isIntact(peer) && hasSameIncarnation(peer));
  }

  private boolean hasLostBlockWhileRunning(WorkerView worker) {
    return hasSameIncarnation(worker) && worker.getReport().getUnreconciledInventoryId() != 0;
  }

  private boolean hasSameIncarnation(WorkerView worker) {
    return Long.valueOf(worker.getReport().getIncarnation()).equals(intactIncarnations.get(worker));
  }

  private static boolean isIntact(WorkerView worker) {
    return worker.isReconciled()
        && !worker.hasLostData()
        && !worker.hasUnreadableBlocks()
        && !worker.mayHideUnknownBlocks();
  }
}
