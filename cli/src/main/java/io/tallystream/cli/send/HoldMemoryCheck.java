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
  /** Leaves room for the rows that are sent while an update of the hold is being published. */
  private static final double MAX_FREE_MEMORY_SHARE = 0.75;

  private HoldMemoryCheck() {}

  /**
   * Throws {@link MalformedDataException} if the windows would make the cluster refuse all input.
   *
   * @param spool is read with the ids of its last {@link ChunkSpool#startReading}
   * @param acceptedIdCounter returns how many ids of the runs the cluster has
   */
  static void checkMemory(
      Pipeline pipeline,
      ChunkSpool spool,
      ReportResponse memory,
      long minValidMillis,
      ToLongFunction<List<Run>> acceptedIdCounter)
      throws IOException {
    long capacityBytes = memory.stateCapacityBytes();
    double freeBytes = capacityBytes * Math.max(0, 1 - memory.stateMemoryUsage());
    long maxBytes = Math.min(capacityBytes / 2, (long) (MAX_FREE_MEMORY_SHARE * freeBytes));
    int bucketRowCount = SpoolSender.computeBucketRowCount(spool);
    if (spool.getRecordCount() <= bucketRowCount
        || HeldWindowEstimator.computeMaxBytes(pipeline, spool) <= maxBytes) {
      return;
    }
    long nowMillis = System.currentTimeMillis();
    try (HeldWindowEstimator estimator =
            new HeldWindowEstimator(pipeline, minValidMillis, nowMillis);
        EventTimeSorter sorter =
            new EventTimeSorter(spool, bucketRowCount, minValidMillis, nowMillis)) {
      sorter.distributeRecords();
      while (sorter.hasNextChunk()) {
        long minUnsentMillis = sorter.findMinRemainingMillis();
        Chunk chunk = sorter.readChunk();
        int acceptedCount = Math.toIntExact(acceptedIdCounter.applyAsLong(chunk.runs()));
        if (acceptedCount > 0) {
          // The windows of an interrupted send take memory until its repetition has finished.
          maxBytes = capacityBytes / 2;
        }
        estimator.addChunk(chunk.records(), acceptedCount, minUnsentMillis);
      }
      if (estimator.getPeakBytes() > maxBytes) {
        throw new MalformedDataException(
            ("it is so far out of time order that about %d MiB of windows must stay open for no row to be late, and the workers' heaps allow a file %d MiB; add workers or heap, or sort the unsent rows by event time "
                    + "(if the rows have ids, first add their count to the settings max_site_openings_per_hour and max_cluster_openings_per_hour, and restart the cluster)")
                .formatted(estimator.getPeakBytes() >> 20, maxBytes >> 20));
      }
    }
  }
}
