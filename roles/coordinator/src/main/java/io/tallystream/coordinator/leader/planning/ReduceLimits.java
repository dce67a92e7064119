package io.tallystream.coordinator.leader.planning;

import io.tallystream.coordinator.leader.scheduling.PartitionSizeLimit;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.AttemptProgress;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;

/**
 * Bounds a batch by what the latest reduce tasks added to each worker's heap per record. A planned
 * batch cannot be divided, and one partition can get all of its records.
 */
record ReduceLimits(ClusterState state, Metadata metadata) {
  /** A batch's events, forwarded rows and rejects may take one part in this many of a heap. */
  private static final int EMITTED_HEAP_DIVISOR = 8;

  /** Those of all unpublished batches may take one part in this many of a ledger node's heap. */
  private static final int LEDGER_HEAP_DIVISOR = 2;

  /**
   * The state rows that concurrent tasks touch may take one part in this many of a heap. The tasks'
   * buffers take up to 6 times as much: they hold several copies, and grow by doubling. They stay
   * allocated, so they must fit beside a state that later reaches its limit.
   */
  private static final int TOUCHED_HEAP_DIVISOR = 64;

  /** With this much heap per record, one reducer can reject a whole batch. */
  private static final long HEAP_BYTES_PER_UNMEASURED_RECORD = 2_048;

  /** A larger batch has at most this many times the records of the measured one. */
  private static final int MAX_GROWTH_FACTOR = 4;

  /** The unpublished records at which planning waits for a partition's measurement. */
  private static final long MAX_UNMEASURED_RECORD_COUNT = 4_096;

  /** Planning waits for the measurement of a state from one part in this many of its limit. */
  private static final int LARGE_STATE_DIVISOR = 4;

  private static final int MIN_FEATURE_LEVEL = 5;

  /** Returns the records at which the next batch ends. It has one block unless this is 0. */
  long computeMaxRecordCount() {
    if (metadata.getFormatVersion() < MIN_FEATURE_LEVEL) {
      return Long.MAX_VALUE;
    }
    List<WorkerReport> reports =
        state.workers.getWorkers().stream()
            .filter(WorkerView::isLive)
            .map(WorkerView::getReport)
            .toList();
    return reports.stream()
        .mapToLong(report -> Math.min(limitByWorkerHeap(report), limitByPartitionSize(report)))
        .reduce(
            Math.min(limitByUnmeasuredPartitions(reports), limitByLedgerHeap(reports)), Math::min);
  }

  /** A shard keeps the events and rejects of its commits in the heap until they are published. */
  private long limitByLedgerHeap(List<WorkerReport> reports) {
    double bytesPerRecord = reports.stream().mapToDouble(this::sumEmittedBytesPerRecord).sum();
    OptionalLong heapBytes =
        state.shards.getShards().stream()
            .mapToLong(shard -> shard.getStatus().getMaxHeapBytes())
            .filter(bytes -> bytes > 0)
            .min();
    return heapBytes.isEmpty()
        ? Long.MAX_VALUE
        : subtractUnpublishedRecords(
            divideBytes(heapBytes.getAsLong() / LEDGER_HEAP_DIVISOR, bytesPerRecord));
  }

  private double sumEmittedBytesPerRecord(WorkerReport report) {
    double bytesPerRecord = 0;
    for (AttemptProgress progress : report.getAttemptsList()) {
      long measuredCount = countMeasuredRecords(progress);
      if (measuredCount > 0) {
        bytesPerRecord +=
            (double) progress.getReduceSizes().getEmittedBytes() / (double) measuredCount;
      }
    }
    return bytesPerRecord;
  }

  /** Returns the records that reach {@code byteCount}, rounded up. */
  private static long divideBytes(long byteCount, double bytesPerRecord) {
    return bytesPerRecord == 0
        ? Long.MAX_VALUE
        : (long) Math.ceil((double) byteCount / bytesPerRecord);
  }

  /** A partition has no measurement after idle time, and while it is loaded or replayed. */
  private long limitByUnmeasuredPartitions(List<WorkerReport> reports) {
    BitSet measuredPartitions = new BitSet();
    BitSet loadedPartitions = new BitSet();
    boolean emitsRows = false;
    long limitBytes = Long.MAX_VALUE;
    for (WorkerReport report : reports) {
      if (report.getAttemptsCount() > 0) {
        limitBytes = Math.min(limitBytes, PartitionSizeLimit.computeLimitBytes(report));
      }
      for (AttemptProgress progress : report.getAttemptsList()) {
        emitsRows |= progress.getReduceSizes().getEmitsRows();
        // A worker that has yet to learn the feature level sends no measurement to wait for.
        if (!progress.hasReduceSizes() || countMeasuredRecords(progress) > 0) {
          measuredPartitions.set(progress.getPartition());
        }
        if (!progress.getLoading()) {
          loadedPartitions.set(progress.getPartition());
        }
      }
    }
    boolean awaitsMeasurement = false;
    for (int partition = measuredPartitions.nextClearBit(0);
        partition < state.cluster.partitionCount();
        partition = measuredPartitions.nextClearBit(partition + 1)) {
      long stateBytes = state.stateSizes.getStateBytes(partition);
      if (stateBytes >= limitBytes && !loadedPartitions.get(partition)) {
        return 0;
      }
      awaitsMeasurement |=
          emitsRows
              || !state.stateSizes.hasAllSizes()
              || stateBytes >= limitBytes / LARGE_STATE_DIVISOR;
    }
    return awaitsMeasurement
        ? subtractUnpublishedRecords(MAX_UNMEASURED_RECORD_COUNT)
        : Long.MAX_VALUE;
  }

  private long limitByWorkerHeap(WorkerReport report) {
    long heapBytes = Math.max(BatchLimits.MIN_HEAP_BYTES, report.getMaxHeapBytes());
    return report.getAttemptsList().stream()
        .filter(AttemptProgress::hasReduceSizes)
        .mapToLong(
            progress ->
                Math.max(
                    heapBytes / HEAP_BYTES_PER_UNMEASURED_RECORD,
                    MAX_GROWTH_FACTOR * countMeasuredRecords(progress)))
        .reduce(
            Math.min(
                divideBytes(heapBytes / EMITTED_HEAP_DIVISOR, sumEmittedBytesPerRecord(report)),
                divideBytes(
                    heapBytes / TOUCHED_HEAP_DIVISOR, computeTouchedBytesPerRecord(report))),
            Math::min);
  }

  /** Tasks reuse their buffers, so each may keep those of the worker's largest partition. */
  private double computeTouchedBytesPerRecord(WorkerReport report) {
    double totalBytes = 0;
    double concurrentBytes = 0;
    for (AttemptProgress progress : report.getAttemptsList()) {
      long measuredCount = countMeasuredRecords(progress);
      if (measuredCount > 0) {
        double bytes =
            (double) progress.getReduceSizes().getTouchedBytes() / (double) measuredCount;
        totalBytes += bytes;
        concurrentBytes =
            Math.max(concurrentBytes, bytes * progress.getReduceSizes().getMaxTaskCount());
      }
    }
    return Math.min(totalBytes, concurrentBytes);
  }

  /** Returns how many more records may be planned until a growing state reaches its limit. */
  private long limitByPartitionSize(WorkerReport report) {
    long maxCount = Long.MAX_VALUE;
    for (AttemptProgress progress : report.getAttemptsList()) {
      if (PartitionSizeLimit.isAtLimit(progress, report)) {
        return 0;
      }
      long measuredCount = countMeasuredRecords(progress);
      if (measuredCount > 0) {
        long fittingCount =
            divideBytes(
                PartitionSizeLimit.computeLimitBytes(report)
                    - PartitionSizeLimit.computeRequiredBytes(progress),
                (double) progress.getReduceSizes().getStateGrowthBytes() / (double) measuredCount);
        long unappliedCount =
            metadata
                .getPlans()
                .countRecords(progress.getAppliedBatch(), metadata.getPlannedBatch());
        maxCount = Math.min(maxCount, Math.max(0, fittingCount - unappliedCount));
      }
    }
    return maxCount;
  }

  private long subtractUnpublishedRecords(long recordCount) {
    return Math.max(
        0,
        recordCount
            - metadata
                .getPlans()
                .countRecords(state.publication.getPublishedBatch(), metadata.getPlannedBatch()));
  }

  /** Returns 0 for a released batch, whose measurement is too old to use. */
  private long countMeasuredRecords(AttemptProgress progress) {
    long batch = progress.getReduceSizes().getBatch();
    return metadata.hasPlan(batch) ? metadata.getPlan(batch).getManifest().getRecordCount() : 0;
  }
}
