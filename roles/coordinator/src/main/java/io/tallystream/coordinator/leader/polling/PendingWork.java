package io.tallystream.coordinator.leader.polling;

import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.metadata.Metadata;

/** Decides whether heartbeats suffice between batches; see journal/worker-polls.md. */
public final class PendingWork {
  private PendingWork() {}

  /** Returns whether a batch is nearly late, or a recovery, repair, move or resize is under way. */
  public static boolean needsFullReports(ClusterState state, Metadata metadata, long nowMillis) {
    boolean nearlyLate =
        state.publication.getPublishedBatch() < metadata.getPlannedBatch()
            && state.publication.getWaitMillis(nowMillis) >= state.getTaskTimeoutMillis() * 3 / 4;
    return nearlyLate
        || !state.hasAllInventories(nowMillis)
        || !state.repair.isComplete()
        || !state.isLedgerCaughtUp(nowMillis)
        || !state.balancing.getMoves().isEmpty()
        || state.workers.getWorkers().stream()
            .anyMatch(
                worker ->
                    worker.isDraining()
                        || !worker.isReconciled()
                        || worker.getReport().getAssignmentVersion()
                            != worker.getAssignmentVersion());
  }
}
