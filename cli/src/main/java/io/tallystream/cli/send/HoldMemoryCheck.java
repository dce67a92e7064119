package io.tallystream.cli.send;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.job.Pipeline;
import io.tallystream.cluster.routes.TimeRoutes.ReportResponse;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import java.io.IOException;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Compares the windows that a file keeps open with the workers' memory, before anything is sent.
 */
final class HoldMemoryCheck {
  /** The hold's share of the free memory if its state is expected to take at most half. */
  static final double ESTIMATED_MEMORY_SHARE = 0.75;

  /** Sorted rows that keep their ids can each open a sequence gap. */
  static final String SORTED_IDS_ADVICE =
      "if the rows have ids, first add their count to the settings max_site_openings_per_hour and max_cluster_openings_per_hour, and restart the cluster";

  private HoldMemoryCheck() {}

  /**
   * Returns the share of the free state memory at which the {@link WatermarkHold} must end.
   *
   * @param spool is read with the ids of its last {@link ChunkSpool#startReading}
   * @param acceptedIdCounter returns how many ids of the runs the cluster has
   * @throws MalformedDataException if rows would be late because the hold cannot last
   */
  static double selectMemoryShare(
      Pipeline pipeline,
      ChunkSpool spool,
      ReportResponse memory,
      ToLongFunction<List<Run>> acceptedIdCounter)
      throws IOException {
    long capacityBytes = memory.stateCapacityBytes();
    if (capacityBytes == 0 || !HeldWindowEstimator.supportsPipeline(pipeline)) {
      return WatermarkHold.FREE_MEMORY_SHARE;
    }
    double freeBytes = capacityBytes * (1 - memory.stateMemoryUsage());
    long nowMillis = System.currentTimeMillis();
    HeldWindowEstimator estimator = new HeldWindowEstimator(pipeline, nowMillis);
    if (estimator.computeMaxBytes(spool) <= freeBytes / 2) {
      return ESTIMATED_MEMORY_SHARE;
    }
    try (EventTimeSorter sorter =
        new EventTimeSorter(spool, SpoolSender.computeBucketRowCount(spool), nowMillis)) {
      sorter.distributeRecords();
      while (sorter.hasNextChunk()) {
        long minUnsentMillis = sorter.findMinRemainingMillis();
        Chunk chunk = sorter.readChunk();
        int acceptedCount = Math.toIntExact(acceptedIdCounter.applyAsLong(chunk.runs()));
        estimator.addChunk(chunk.records(), acceptedCount, minUnsentMillis);
      }
    }
    long heldBytes = estimator.getPeakBytes();
    // The free memory would refuse the repetition of an interrupted send, whose windows are open.
    if (heldBytes > capacityBytes / 2 && !HeldWindowEstimator.hasFilter(pipeline)) {
      throw new MalformedDataException(
          "it is so far out of time order that about %d MiB of windows must stay open for no row to be late, and the workers' heaps allow a file %d MiB; add workers or heap, or sort the unsent rows by event time (%s)"
              .formatted(heldBytes >> 20, (capacityBytes / 2) >> 20, SORTED_IDS_ADVICE));
    }
    return heldBytes > 0 && heldBytes <= freeBytes / 2
        ? ESTIMATED_MEMORY_SHARE
        : WatermarkHold.FREE_MEMORY_SHARE;
  }
}
