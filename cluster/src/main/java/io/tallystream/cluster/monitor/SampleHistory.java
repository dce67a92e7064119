package io.tallystream.cluster.monitor;

import io.tallystream.cluster.monitor.CoordinatorReport.Sample;
import io.tallystream.coordinator.ClusterStatus.BatchTimeline;
import io.tallystream.coordinator.ClusterStatus.LeaderStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** The recent samples of one leader's status. */
final class SampleHistory {
  private static final int MAX_SAMPLE_COUNT = 300;
  private static final long MIN_RATE_WINDOW_MILLIS = 3000;

  private final Deque<Sample> samples = new ArrayDeque<>();
  private final long rateWindowMillis;
  private long sampledEpoch;
  private long sampledBatch;

  SampleHistory(long batchIntervalMillis) {
    rateWindowMillis = Math.max(MIN_RATE_WINDOW_MILLIS, 3 * batchIntervalMillis);
  }

  void addSample(long timeMillis, LeaderStatus status) {
    if (status.epoch() != sampledEpoch) {
      samples.clear();
      sampledEpoch = status.epoch();
    }
    if (samples.size() == MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    Optional<Long> latencyMillis =
        status.batches().stream()
            .filter(batch -> batch.batch() > sampledBatch)
            .map(
                batch ->
                    batch.publishedMillis() >= 0
                        ? batch.publishedMillis()
                        : Math.max(0, timeMillis - batch.cutTimeMillis()))
            .max(Long::compare);
    Sample sample =
        new Sample(
            timeMillis,
            computeRate(timeMillis, status.batches()),
            status.pendingRecordCount(),
            latencyMillis);
    samples.addLast(sample);
    sampledBatch = status.publishedBatch();
  }

  List<Sample> listSamples() {
    return List.copyOf(samples);
  }

  /**
   * Measures from cut to cut where it can, because a window that is not aligned with the cuts holds
   * a varying number of batches.
   */
  private long computeRate(long timeMillis, List<BatchTimeline> batches) {
    long windowStartMillis = timeMillis - rateWindowMillis;
    long recordCount = 0;
    long startMillis = windowStartMillis - rateWindowMillis;
    long endMillis = timeMillis;
    for (BatchTimeline batch : batches) {
      if (batch.cutTimeMillis() <= windowStartMillis || batch.equals(batches.get(0))) {
        startMillis = Math.max(startMillis, batch.cutTimeMillis());
      } else {
        recordCount += batch.recordCount();
        endMillis = batch.cutTimeMillis();
      }
    }
    return recordCount * 1000 / Math.max(1, endMillis - startMillis);
  }
}
