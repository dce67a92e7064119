package io.tallystream.cli.send;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.job.Pipeline;
import io.tallystream.cli.send.ChunkSpool.AssignedIds;
import io.tallystream.cluster.job.TimeRoutes.ReportResponse;
import java.io.IOException;

/**
 * Compares the windows that a file keeps open with the workers' memory, before anything is sent.
 */
final class HoldMemoryCheck {
  /** The hold's share of the free memory if its state is expected to take at most half. */
  static final double ESTIMATED_MEMORY_SHARE = 0.75;

  private HoldMemoryCheck() {}

  /**
   * Returns the share of the free state memory at which the {@link WatermarkHold} must end.
   *
   * @throws MalformedDataException if rows would be late because the hold cannot last
   */
  static double selectMemoryShare(Pipeline pipeline, ChunkSpool spool, ReportResponse memory)
      throws IOException {
    long capacityBytes = memory.stateCapacityBytes();
    if (capacityBytes == 0 || !HeldWindowEstimator.supportsPipeline(pipeline)) {
      return WatermarkHold.FREE_MEMORY_SHARE;
    }
    double freeBytes = capacityBytes * (1 - memory.stateMemoryUsage());
    long nowMillis = System.currentTimeMillis();
    HeldWindowEstimator estimator = new HeldWindowEstimator(pipeline, nowMillis);
    if (estimator.computeMaxBytes(spool.getRecordCount()) <= freeBytes / 2) {
      return ESTIMATED_MEMORY_SHARE;
    }
    spool.startReading(AssignedIds.NONE);
    try (EventTimeSorter sorter =
        new EventTimeSorter(spool, SpoolSender.computeBucketRowCount(spool), nowMillis)) {
      sorter.distributeRecords();
      while (sorter.hasNextChunk()) {
        long minUnsentMillis = sorter.findMinRemainingMillis();
        estimator.addChunk(sorter.readChunk().records(), minUnsentMillis);
      }
    }
    long heldBytes = estimator.getPeakBytes();
    // The free memory would refuse the repetition of an interrupted send, whose windows are open.
    if (heldBytes > capacityBytes / 2) {
      throw new MalformedDataException(
          "it is so far out of time order that about %d MiB of windows must stay open for no row to be late, and the workers' heaps allow a file %d MiB; sort it by event time, or add workers or heap"
              .formatted(heldBytes >> 20, (capacityBytes / 2) >> 20));
    }
    return heldBytes > 0 && heldBytes <= freeBytes / 2
        ? ESTIMATED_MEMORY_SHARE
        : WatermarkHold.FREE_MEMORY_SHARE;
  }
}
