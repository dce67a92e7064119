package io.tallystream.coordinator.leader.planning;

import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.MapExpansions;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.proto.MapExpansion;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.List;
import java.util.Optional;

/**
 * Bounds the map output of a job that enlarges records by the workers' heaps. Batches and ranges
 * are sized by the measured output per record, so that a range reaches its limit only if that grows
 * fourfold at once. See journal/map-output-limit.md.
 */
record MapOutputLimits(long batchBytes, long rangeBytes, long bytesPerRecord) {
  private static final int HEAP_BYTES_PER_BATCH_BYTE = 32;
  private static final int HEAP_BYTES_PER_RANGE_BYTE = 16;

  /** Keeps a shuffle block, at twice the limit, below the size of an array. */
  private static final long MAX_RANGE_BYTES = 512 << 20;

  /**
   * A batch is sized for this share of its limit, since a range is sure of only half of its part.
   */
  private static final int HEADROOM_FACTOR = 8;

  private static final long UNMEASURED_BYTES_PER_RECORD = 4096;

  /** Input that expands little says nothing about the next, so batches never grow beyond this. */
  private static final long MIN_BYTES_PER_RECORD = 64;

  /** Returns the limits that follow from the live workers' reports, if the job enlarges records. */
  static Optional<MapOutputLimits> computeLimits(ClusterState state) {
    return computeLimits(
        state.workers.getWorkers().stream()
            .filter(WorkerView::isLive)
            .map(WorkerView::getReport)
            .toList());
  }

  static Optional<MapOutputLimits> computeLimits(List<WorkerReport> reports) {
    MapExpansions measured = MapExpansions.fromReports(reports);
    if (measured.expansions().isEmpty()) {
      return Optional.empty();
    }
    long bytesPerRecord =
        measured
            .findRecentMaximum(MapExpansion::getBytesPerRecord)
            .orElse(UNMEASURED_BYTES_PER_RECORD);
    long leastHeapBytes =
        reports.stream().mapToLong(WorkerReport::getMaxHeapBytes).min().orElseThrow();
    return Optional.of(
        new MapOutputLimits(
            reports.stream()
                .mapToLong(report -> report.getMaxHeapBytes() / HEAP_BYTES_PER_BATCH_BYTE)
                .sum(),
            Math.min(MAX_RANGE_BYTES, leastHeapBytes / HEAP_BYTES_PER_RANGE_BYTE),
            Math.max(MIN_BYTES_PER_RECORD, bytesPerRecord)));
  }

  long getMaxBatchRecords() {
    return Math.max(1, batchBytes / HEADROOM_FACTOR / bytesPerRecord);
  }

  /** Returns how many ranges of a batch can each have the limit {@code rangeBytes}. */
  long countFullRanges() {
    return Math.max(1, batchBytes / Math.max(1, rangeBytes));
  }

  long getMaxRangeRecords() {
    return Math.max(1, 2 * rangeBytes / HEADROOM_FACTOR / bytesPerRecord);
  }

  /**
   * Half of the batch's limit is divided evenly, so that a short range has room for a large record.
   */
  long computeRangeLimitBytes(long rangeRecordCount, long batchRecordCount, int rangeCount) {
    double share = ((double) rangeRecordCount / (double) batchRecordCount + 1.0 / rangeCount) / 2;
    return Math.max(1, Math.min(rangeBytes, (long) (share * (double) batchBytes)));
  }
}
