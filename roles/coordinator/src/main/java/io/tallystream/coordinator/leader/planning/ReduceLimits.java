package io.tallystream.coordinator.leader.planning;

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

  /** With this much heap per record, one reducer can reject a whole batch. */
  private static final long HEAP_BYTES_PER_UNMEASURED_RECORD = 2_048;

  /** A larger batch has at most this many times the records of the measured one. */
  private static final int MAX_GROWTH_FACTOR = 4;

  /** The unpublished records at which planning waits for a partition's measurement. */
  private static final long MAX_UNMEASURED_RECORD_COUNT = 4_096;

  private static final int MIN_FEATURE_LEVEL = 5;

  /**
   * Returns the records at which the next batch ends. It has one block unless this is 0, which it
   * is only while records are unpublished.
   */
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
        .mapToLong(this::limitByWorkerHeap)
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
    boolean emitsRows = false;
    for (WorkerReport report : reports) {
      for (AttemptProgress progress : report.getAttemptsList()) {
        emitsRows |= progress.getReduceSizes().getEmitsRows();
        // A worker that has yet to learn the feature level sends no measurement to wait for.
        if (!progress.hasReduceSizes() || countMeasuredRecords(progress) > 0) {
          measuredPartitions.set(progress.getPartition());
        }
      }
    }
    return emitsRows && measuredPartitions.cardinality() < state.cluster.partitionCount()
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
            divideBytes(heapBytes / EMITTED_HEAP_DIVISOR, sumEmittedBytesPerRecord(report)),
            Math::min);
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
