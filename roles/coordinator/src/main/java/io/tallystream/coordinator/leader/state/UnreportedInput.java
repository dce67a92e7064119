package io.tallystream.coordinator.leader.state;

import java.util.List;

/** Finds the workers that may have acknowledged a block which no live worker lists. */
public record UnreportedInput(ClusterState state) {
  /**
   * Returns the unreachable and the unreconciled workers if they span enough domains for an
   * acknowledgement and one of them is unreachable; otherwise an empty list.
   */
  public List<WorkerView> listPossibleHolders() {
    List<WorkerView> holders =
        state.workers.getWorkers().stream().filter(worker -> !worker.isReconciled()).toList();
    return holders.stream().allMatch(WorkerView::isLive)
            || WorkerRegistry.countDomains(holders) < state.cluster.getDurableDomainCount()
        ? List.of()
        : holders;
  }
}
