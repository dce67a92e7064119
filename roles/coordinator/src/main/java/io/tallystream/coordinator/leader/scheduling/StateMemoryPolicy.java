package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.ReplaceShortages;
import io.tallystream.coordinator.leader.state.Command.Shortage;
import io.tallystream.coordinator.leader.state.MapExpansions;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.StateMemoryLimit;
import io.tallystream.protocol.proto.MapExpansion;
import java.util.List;

/**
 * Finds where the job's state nearly or fully uses the heaps, and bounds what the unpublished
 * batches may add to it.
 */
public record StateMemoryPolicy(ClusterState state, Metadata metadata, long nowMillis)
    implements Policy {
  /** The share of the heaps that the keys of the unpublished batches may take. */
  private static final double UNPUBLISHED_HEAP_SHARE = 0.25;

  /** A row of a few integers, with its share of the index and of the table's unused capacity. */
  private static final int ESTIMATED_KEY_BYTES = 100;

  /** A string may be in the state, in its table's unused capacity and in the batch's output. */
  private static final int HEAP_BYTES_PER_BLOCK_BYTE = 3;

  @Override
  public List<Command> planCommands() {
    return List.of(new ReplaceShortages(listHeapShortages(state)));
  }

  /**
   * Returns the state that input may add, in keys of {@link #ESTIMATED_KEY_BYTES}. The limits of
   * this class count such weighted records; a short record with one key has weight 1.
   */
  public static long countWeightedRecords(long keysPerRecord, long recordCount, long byteCount) {
    return keysPerRecord
        * Math.max(recordCount, byteCount * HEAP_BYTES_PER_BLOCK_BYTE / ESTIMATED_KEY_BYTES);
  }

  /** Returns the keys that one record may add: its measured rows, in each of their windows. */
  public static long computeKeysPerRecord(ClusterState state) {
    long rowsPerRecord =
        MapExpansions.fromReports(
                state.workers.getWorkers().stream()
                    .filter(WorkerView::isLive)
                    .map(WorkerView::getReport)
                    .toList())
            .findRecentMaximum(MapExpansion::getRowsPerRecord)
            .orElse(1);
    return Math.max(1, rowsPerRecord) * Math.max(1, getMaxWindowsPerRow(state));
  }

  /** Returns the most windows that contain one row, or 0 if the job has no windows. */
  public static int getMaxWindowsPerRow(ClusterState state) {
    return state.workers.getWorkers().stream()
        .mapToInt(worker -> worker.getReport().getMaxWindowsPerRow())
        .max()
        .orElse(0);
  }

  private static long countUnpublishedRecords(ClusterState state, Metadata metadata) {
    return metadata
        .getPlans()
        .countRecords(state.publication.getPublishedBatch(), metadata.getPlannedBatch());
  }

  /**
   * Returns how many more weighted records may be unpublished. The size of the state does not
   * count, because workers spill it.
   */
  public static long countFittingRecords(ClusterState state, Metadata metadata) {
    long heapBytes =
        state.workers.getWorkers().stream()
            .filter(WorkerView::isLive)
            .mapToLong(worker -> worker.getReport().getMaxHeapBytes())
            .sum();
    if (heapBytes == 0) {
      return Long.MAX_VALUE;
    }
    long keyCount = 1 + (long) (UNPUBLISHED_HEAP_SHARE * (double) heapBytes / ESTIMATED_KEY_BYTES);
    long unpublishedCount =
        countWeightedRecords(
            computeKeysPerRecord(state),
            countUnpublishedRecords(state, metadata),
            state.publication.sumUnpublishedBytes());
    return Math.max(0, keyCount - unpublishedCount);
  }

  /** Returns the most state that one worker has to spill. */
  public static long findMaxSpilledBytes(ClusterState state) {
    return listMembers(state).stream()
        .filter(worker -> worker.heapBytes() > 0)
        .mapToLong(
            worker -> worker.stateBytes() - StateMemoryLimit.computeLimitBytes(worker.heapBytes()))
        .reduce(0, Math::max);
  }

  /** Returns whether the unplanned records may exceed {@code windowRecordCount}. */
  public static boolean hasLongBacklog(ClusterState state, long windowRecordCount) {
    return countWeightedRecords(
                computeKeysPerRecord(state),
                state.runs.getPendingRecordCount(),
                state.runs.getPendingByteCount())
            > windowRecordCount
        || state.runs.hasBacklog();
  }

  /**
   * Returns the ratio of the job's state to the size at which a worker spills, now or after the
   * loss of a failure domain, or 0 while a size is unknown.
   */
  public static double computeUsage(ClusterState state) {
    return state.stateSizes.hasAllSizes()
        ? MemoryPolicy.computeUsage(listMembers(state), state.stateSizes.getTotalBytes())
        : 0;
  }

  /** Returns the size of an evenly divided state that reaches that limit, or 0 if unknown. */
  public static long computeCapacityBytes(ClusterState state) {
    return MemoryPolicy.computeCapacityBytes(listMembers(state));
  }

  public static List<Shortage> listHeapShortages(ClusterState state) {
    return MemoryPolicy.listShortages(listMembers(state), state.stateSizes.getTotalBytes());
  }

  private static List<MemoryPolicy.Worker> listMembers(ClusterState state) {
    return state.workers.getWorkers().stream()
        .filter(worker -> !worker.isDraining())
        .map(
            worker ->
                new MemoryPolicy.Worker(
                    worker.name,
                    worker.domain,
                    worker.getReport().getMaxHeapBytes(),
                    worker.isLive() ? state.stateSizes.sumStateBytes(worker) : 0))
        .toList();
  }
}
