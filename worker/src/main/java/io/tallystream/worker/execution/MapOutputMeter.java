package io.tallystream.worker.execution;

import io.tallystream.protocol.proto.MapExpansion;

/**
 * Measures the map output per record of a job with a flatMap, by which the leader sizes batches.
 */
final class MapOutputMeter {
  /** The weight that the earlier tasks keep after each new one. */
  private static final double DECAY = 0.75;

  private long latestBatch;
  private double byteCount;
  private double recordCount;

  /** Adds a task that produced the sections of all partitions. */
  void recordTask(long batch, long taskRecordCount, long taskByteCount) {
    if (batch >= latestBatch && taskRecordCount > 0) {
      latestBatch = batch;
      byteCount = DECAY * byteCount + (double) taskByteCount;
      recordCount = DECAY * recordCount + (double) taskRecordCount;
    }
  }

  MapExpansion getExpansion() {
    return MapExpansion.newBuilder()
        .setBatch(latestBatch)
        .setBytesPerRecord(latestBatch == 0 ? 0 : (long) Math.ceil(byteCount / recordCount))
        .build();
  }
}
