package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.state.WorkerView;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Moves one batch's map tasks from a worker with too much input to the other replicas of its
 * blocks. Sites may be too few or too unequal to balance, and a batch takes as long as its slowest
 * mapper.
 */
final class MapperBalancer {
  /** A replica reads the blocks from its disk, so a smaller imbalance is not worth a move. */
  private static final double MAX_LOAD_RATIO = 1.3;

  private final Map<WorkerView, Long> recordCounts = new HashMap<>();

  void addTask(WorkerView mapper, long recordCount) {
    recordCounts.merge(mapper, recordCount, Long::sum);
  }

  /** Moves an added task to the least loaded of {@code replicas} if it pays; returns its mapper. */
  WorkerView balanceTask(WorkerView mapper, List<WorkerView> replicas, long recordCount) {
    WorkerView target =
        replicas.stream()
            .filter(replica -> !replica.isDegraded())
            .min(Comparator.comparingDouble(replica -> computeLoad(replica, 0)))
            .filter(
                idlest ->
                    computeLoad(mapper, 0) > MAX_LOAD_RATIO * computeLoad(idlest, recordCount))
            .orElse(mapper);
    addTask(mapper, -recordCount);
    addTask(target, recordCount);
    return target;
  }

  private double computeLoad(WorkerView worker, long addedCount) {
    return (recordCounts.getOrDefault(worker, 0L) + addedCount) / worker.getLoadShare();
  }
}
