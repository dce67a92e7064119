package io.tallystream.coordinator.leader.state;

import io.tallystream.protocol.proto.WorkerFence;
import java.util.List;

/** Finds the workers that may have acknowledged a block which no live worker lists. */
public record UnreportedInput(ClusterState state, WorkerFence fence) {
  /**
   * Returns the unreachable and the unreconciled workers if they span enough domains for an
   * acknowledgement and one of them is unreachable; otherwise an empty list. If only fenced workers
   * are unreachable, a worker with that fence has acknowledged nothing with them, and is omitted.
   */
  public List<WorkerView> listPossibleHolders() {
    boolean unreachableAreFenced =
        state.workers.getWorkers().stream()
            .allMatch(
                worker -> worker.isLive() || fence.getWorkerNamesList().contains(worker.name));
    List<WorkerView> holders =
        state.workers.getWorkers().stream()
            .filter(
                worker ->
                    !worker.isReconciled() && !(unreachableAreFenced && hasReconciledFence(worker)))
            .toList();
    return holders.stream().allMatch(WorkerView::isLive)
            || WorkerRegistry.countDomains(holders) < state.cluster.getDurableDomainCount()
        ? List.of()
        : holders;
  }

  private boolean hasReconciledFence(WorkerView worker) {
    return worker.isLive() && worker.getReport().getReconciledFenceId() == fence.getId();
  }
}
