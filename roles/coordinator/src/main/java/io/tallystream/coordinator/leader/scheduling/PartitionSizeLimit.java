package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.proto.AttemptProgress;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.Optional;

/**
 * The limit on one partition's state, at which no input is planned. Spilling does not help such a
 * partition, because a task needs its whole state in the heap.
 */
public final class PartitionSizeLimit {
  /** The remainder holds a batch's input and output, and the worker's buffers. */
  private static final double HEAP_SHARE = 0.6;

  private static final long MIN_LIMIT_BYTES = 16 << 20;

  private PartitionSizeLimit() {}

  /**
   * A job with windows has no limit, because only further input closes them and frees their state.
   */
  public static long computeLimitBytes(WorkerReport report) {
    return report.getMaxWindowsPerRow() > 0
        ? Long.MAX_VALUE
        : Math.max(MIN_LIMIT_BYTES, (long) (HEAP_SHARE * (double) report.getMaxHeapBytes()));
  }

  /** The limit applies from feature level 5, so that a rolling upgrade does not stop billing. */
  public static boolean isAtLimit(AttemptProgress progress, WorkerReport report) {
    return progress.hasReduceSizes() && computeRequiredBytes(progress) >= computeLimitBytes(report);
  }

  /** The key index doubles within one batch, so its reserve counts towards the limit. */
  public static long computeRequiredBytes(AttemptProgress progress) {
    return progress.getStateBytes() + progress.getReduceSizes().getIndexReserveBytes();
  }

  /** Returns the cause of the alarm, if a partition is at its limit. */
  public static Optional<String> findAlarmCause(ClusterState state) {
    for (WorkerView worker : state.workers.getWorkers()) {
      WorkerReport report = worker.getReport();
      for (AttemptProgress progress : report.getAttemptsList()) {
        if (worker.isLive() && isAtLimit(progress, report)) {
          return Optional.of(
              "The state of partition %d takes %d MiB, and the heap of %s allows %d MiB for one partition, so acknowledged input is not billed yet."
                  .formatted(
                      progress.getPartition(),
                      computeRequiredBytes(progress) >> 20,
                      worker.name,
                      computeLimitBytes(report) >> 20));
        }
      }
    }
    return Optional.empty();
  }
}
