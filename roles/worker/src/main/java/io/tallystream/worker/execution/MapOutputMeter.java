package io.tallystream.worker.execution;

import io.tallystream.protocol.proto.MapExpansion;
import io.tallystream.protocol.proto.PlanRange;

/**
 * Measures the map output per record of a job that enlarges records, by which the leader sizes
 * batches.
 */
final class MapOutputMeter {
  /** The weight that the earlier tasks keep after each new one. */
  private static final double DECAY = 0.75;

  /** A task that reached its limit rejected records, whose output is unknown. */
  private static final int LIMITED_FACTOR = 16;

  private long latestBatch;
  private double byteCount;
  private double rowCount;
  private double recordCount;

  /** Adds a task that produced the shuffle blocks of all partitions. */
  void recordTask(long batch, PlanRange range, long taskByteCount, long taskRowCount) {
    if (batch >= latestBatch && range.getRecordCount() > 0 && !range.getRejectsOnly()) {
      boolean limited =
          range.getOutputLimitBytes() > 0 && taskByteCount >= range.getOutputLimitBytes();
      latestBatch = batch;
      byteCount = DECAY * byteCount + (double) taskByteCount * (limited ? LIMITED_FACTOR : 1);
      rowCount = DECAY * rowCount + (double) taskRowCount;
      recordCount = DECAY * recordCount + range.getRecordCount();
    }
  }

  MapExpansion getExpansion() {
    return MapExpansion.newBuilder()
        .setBatch(latestBatch)
        .setBytesPerRecord(latestBatch == 0 ? 0 : (long) Math.ceil(byteCount / recordCount))
        .setRowsPerRecord(latestBatch == 0 ? 0 : (long) Math.ceil(rowCount / recordCount))
        .build();
  }
}
