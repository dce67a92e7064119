package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.StateMemoryLimit;
import io.tallystream.protocol.proto.AttemptProgress;
import java.util.Optional;

/**
 * The limit on one partition's state, at which no input is planned. Spilling does not help such a
 * partition, because a task needs its whole state in the heap.
 */
public final class PartitionSizeLimit {
  /** A checkpoint's image can be as large as the state, and is in the heap beside it. */
  private static final double HEAP_SHARE = 0.4;

  private PartitionSizeLimit() {}

  public static long computeLimitBytes(long heapBytes) {
    return Math.min(
        StateMemoryLimit.computeLimitBytes(heapBytes), (long) (HEAP_SHARE * (double) heapBytes));
  }

  /** The limit applies from feature level 5, so that a rolling upgrade does not stop billing. */
  public static boolean isAtLimit(AttemptProgress progress, long heapBytes) {
    return progress.hasReduceSizes() && progress.getStateBytes() >= computeLimitBytes(heapBytes);
  }

  /** Returns the cause of the alarm, if a partition is at its limit. */
  static Optional<String> findAlarmCause(ClusterState state) {
    for (WorkerView worker : state.workers.getWorkers()) {
      long heapBytes = worker.getReport().getMaxHeapBytes();
      for (AttemptProgress progress : worker.getReport().getAttemptsList()) {
        if (worker.isLive() && isAtLimit(progress, heapBytes)) {
          return Optional.of(
              "The state of partition %d takes %d MiB, and the heap of %s allows %d MiB for one partition, so acknowledged input is not billed yet."
                  .formatted(
                      progress.getPartition(),
                      progress.getStateBytes() >> 20,
                      worker.name,
                      computeLimitBytes(heapBytes) >> 20));
        }
      }
    }
    return Optional.empty();
  }
}
