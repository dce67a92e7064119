package io.tallystream.coordinator.leader.planning;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerRegistry;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.WorkerFence;
import java.util.List;

/**
 * Logs the {@link WorkerFence}. An unreachable worker may only be cut off from the leader, so
 * without a fence, a worker that restarts may have acknowledged input with it.
 */
final class WorkerFencer {
  private final LeaderContext context;
  private final ClusterState state;
  private boolean appending;

  WorkerFencer(LeaderContext context, ClusterState state) {
    this.context = context;
    this.state = state;
  }

  boolean hasLiveFencedWorker() {
    return listWorkers(true).stream().anyMatch(this::isFenced);
  }

  void updateFence() {
    if (appending) {
      return;
    }
    WorkerFence logged = context.metadata.getWorkerFence();
    List<WorkerView> unreachable = listWorkers(false);
    List<WorkerView> stillFenced = unreachable.stream().filter(this::isFenced).toList();
    if (stillFenced.size() < logged.getWorkerNamesCount()) {
      appendFence(stillFenced.isEmpty() ? 0 : logged.getId(), stillFenced);
    } else if (stillFenced.size() < unreachable.size() && canFenceWorkers(unreachable)) {
      appendFence(context.environment.getRandom().nextLong() | 1, unreachable);
    }
  }

  /** A new fence invalidates the previous one, which an unreconciled worker may still need. */
  private boolean canFenceWorkers(List<WorkerView> unreachable) {
    List<WorkerView> live = listWorkers(true);
    int durableDomainCount = state.cluster.getDurableDomainCount();
    long maxChangeMillis = context.getMonotonicMillis() - Timeouts.RESTART_MILLIS;
    return WorkerRegistry.countDomains(unreachable) < durableDomainCount
        && WorkerRegistry.countDomains(live) >= durableDomainCount
        && unreachable.stream()
            .allMatch(worker -> worker.getLivenessChangeMillis() <= maxChangeMillis)
        && live.stream().allMatch(WorkerView::isReconciled);
  }

  private void appendFence(long id, List<WorkerView> workers) {
    WorkerFence.Builder fence = WorkerFence.newBuilder().setId(id);
    workers.forEach(worker -> fence.addWorkerNames(worker.name));
    appending = true;
    context.appendEntry(MetadataEntry.newBuilder().setWorkerFence(fence), () -> appending = false);
  }

  private boolean isFenced(WorkerView worker) {
    return context.metadata.getWorkerFence().getWorkerNamesList().contains(worker.name);
  }

  private List<WorkerView> listWorkers(boolean live) {
    return state.workers.getWorkers().stream().filter(worker -> worker.isLive() == live).toList();
  }
}
