package io.tallystream.coordinator.leader.planning;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.state.ClusterState;
import java.util.Arrays;

/**
 * The size of a batch, and of the window of unpublished batches. Every worker adds to both what its
 * heap can hold, so that no constant bounds the cluster's rate.
 */
record BatchLimits(long recordCount, long byteCount, long windowRecordCount) {
  /** About two seconds of a worker's work, which keeps the batches of a backlog appearing. */
  private static final long BATCH_RECORDS_PER_WORKER = 3_000_000;

  private static final long BATCH_BYTES_PER_WORKER = 128 << 20;
  private static final long WINDOW_RECORDS_PER_WORKER = 8_000_000;

  /** A record's shuffle block and output take about 40 bytes, a tenth of this. */
  private static final long HEAP_BYTES_PER_WINDOW_RECORD = 400;

  /**
   * A reducer copies its rejects several times. Records of up to 16 bytes reach the record limit
   * first.
   */
  private static final long HEAP_BYTES_PER_BATCH_BYTE = 48;

  /** Each thread keeps map buffers for its largest range, at about 100 bytes per record. */
  private static final long HEAP_BYTES_PER_RANGE_RECORD = 4_096;

  /** Encoding rejects with distinct reasons takes several copies of a range, on each thread. */
  private static final long HEAP_BYTES_PER_RANGE_BYTE = 128;

  /**
   * A decoded row takes about 100 bytes, in the growing buffers of two stages and several tasks.
   */
  private static final long HEAP_BYTES_PER_FORWARDED_RECORD = 1_024;

  /** Stands in while no worker has reported. */
  static final long MIN_HEAP_BYTES = 64 << 20;

  static BatchLimits computeLimits(ClusterState state) {
    long configuredBytes = state.cluster.getSetting(CoordinatorSettings.MAX_BATCH_BYTES);
    long configuredRecords = state.cluster.getSetting(CoordinatorSettings.MAX_BATCH_RECORDS);
    BatchLimits shared = computeLimits(configuredRecords, configuredBytes, listHeapBytes(state));
    BatchLimits limits =
        configuredRecords == 0 && state.getStageLayout().stageCount() > 1
            ? shared.limitToOneHeap(listHeapBytes(state))
            : shared;
    long rangeBytes = computeRangeBytes(state);
    if (configuredBytes > 0
        || rangeBytes == state.cluster.getSetting(CoordinatorSettings.MAX_RANGE_BYTES)) {
      return limits;
    }
    // Ranges share their batch's output limit, so the batch shrinks with the ranges of small heaps.
    return MapOutputLimits.computeLimits(state)
        .map(
            outputLimits -> Math.min(limits.byteCount, outputLimits.countFullRanges() * rangeBytes))
        .map(byteCount -> new BatchLimits(limits.recordCount, byteCount, limits.windowRecordCount))
        .orElse(limits);
  }

  /** Returns the records of one map task, which any live worker may have to run. */
  static long computeRangeRecordCount(ClusterState state) {
    return limitBySmallestHeap(
        state.cluster.getSetting(CoordinatorSettings.MAX_RANGE_RECORDS),
        listHeapBytes(state),
        HEAP_BYTES_PER_RANGE_RECORD);
  }

  /** A configured value of 0 selects the one that follows from the live workers' heaps. */
  static BatchLimits computeLimits(long configuredRecords, long configuredBytes, long[] heapBytes) {
    long recordCount =
        Math.min(
            CoordinatorSettings.MAX_BATCH_RECORDS.maximum(),
            sumShares(heapBytes, 2 * HEAP_BYTES_PER_WINDOW_RECORD, BATCH_RECORDS_PER_WORKER));
    return new BatchLimits(
        configuredRecords > 0 ? configuredRecords : recordCount,
        configuredBytes > 0
            ? configuredBytes
            : sumShares(heapBytes, HEAP_BYTES_PER_BATCH_BYTE, BATCH_BYTES_PER_WORKER),
        configuredRecords > 0
            ? 2 * configuredRecords
            : sumShares(heapBytes, HEAP_BYTES_PER_WINDOW_RECORD, WINDOW_RECORDS_PER_WORKER));
  }

  /** A later stage decodes a partition's whole input, and one key can get all rows of a batch. */
  BatchLimits limitToOneHeap(long[] heapBytes) {
    return new BatchLimits(
        limitBySmallestHeap(recordCount, heapBytes, HEAP_BYTES_PER_FORWARDED_RECORD),
        byteCount,
        windowRecordCount);
  }

  /**
   * Returns whether an interval with {@code intervalRecordCount} records is planned as two batches.
   * Their shuffles and commits overlap, so the links carry an even load; see journal/peak-rate.md.
   */
  boolean splitsInterval(long intervalRecordCount) {
    return 2 * intervalRecordCount > recordCount;
  }

  /** Returns how many more block bytes may be unpublished: two batches' in all. */
  long computeFreeWindowBytes(long unpublishedBytes) {
    return Math.max(0, 2 * byteCount - unpublishedBytes);
  }

  static long computeRangeBytes(ClusterState state) {
    return computeRangeBytes(
        state.cluster.getSetting(CoordinatorSettings.MAX_RANGE_BYTES), listHeapBytes(state));
  }

  /** Returns the block bytes after which a map task's input continues in the next range. */
  static long computeRangeBytes(long configuredBytes, long[] heapBytes) {
    return limitBySmallestHeap(configuredBytes, heapBytes, HEAP_BYTES_PER_RANGE_BYTE);
  }

  private static long limitBySmallestHeap(long maxUnits, long[] heapBytes, long heapBytesPerUnit) {
    return Arrays.stream(heapBytes)
        .filter(bytes -> bytes > 0)
        .map(bytes -> Math.max(MIN_HEAP_BYTES, bytes) / heapBytesPerUnit)
        .reduce(maxUnits, Math::min);
  }

  private static long[] listHeapBytes(ClusterState state) {
    return state.workers.getWorkers().stream()
        .filter(worker -> worker.isLive())
        .mapToLong(worker -> worker.getReport().getMaxHeapBytes())
        .toArray();
  }

  private static long sumShares(long[] heapBytes, long heapBytesPerUnit, long maxUnitsPerWorker) {
    return Math.max(
        MIN_HEAP_BYTES / heapBytesPerUnit,
        Arrays.stream(heapBytes)
            .map(bytes -> Math.min(maxUnitsPerWorker, bytes / heapBytesPerUnit))
            .sum());
  }
}
