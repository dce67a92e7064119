package io.tallystream.cluster.monitor;

import io.tallystream.cluster.monitor.CoordinatorReport.Sample;
import io.tallystream.coordinator.status.ClusterStatus.BatchTiming;
import io.tallystream.coordinator.status.ClusterStatus.LeaderStatus;
import io.tallystream.coordinator.status.ClusterStatus.RecordFlow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The recent samples of one leader's status. */
final class SampleHistory {
  private static final int MAX_SAMPLE_COUNT = 300;
  private static final int RATE_SAMPLE_COUNT = 5;

  private static final int MAX_SLOW_BATCH_COUNT = 20;

  /** Beyond the batch interval. A failover takes less. */
  private static final long STALL_MILLIS = 5_000;

  private record Latency(long batch, long millis) {}

  private record InputCount(long timeMillis, long admittedRecordCount) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private final Deque<InputCount> inputCounts = new ArrayDeque<>();
  private final List<BatchTiming> slowBatches = new ArrayList<>();

  /** The time of the latest sample that showed a publication, or no waiting record. */
  private long progressTimeMillis;

  private long sampledEpoch;
  private long sampledBatch;

  void addSample(long timeMillis, LeaderStatus status) {
    if (status.epoch() != sampledEpoch) {
      samples.clear();
      inputCounts.clear();
      slowBatches.clear();
      progressTimeMillis = timeMillis;
      sampledEpoch = status.epoch();
    }
    if (samples.size() == MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    RecordFlow flow = status.flow();
    Optional<BatchTiming> slowestPublished =
        status.batches().stream()
            .filter(batch -> batch.batch() > sampledBatch && batch.publishedMillis() >= 0)
            .max(Comparator.comparingLong(BatchTiming::publishedMillis));
    long unpublishedBatch = findOldestUnpublishedBatch(status);
    Optional<Latency> latency =
        Stream.concat(
                slowestPublished
                    .map(batch -> new Latency(batch.batch(), batch.publishedMillis()))
                    .stream(),
                flow
                    .findUnpublishedAgeMillis(timeMillis)
                    .map(millis -> new Latency(unpublishedBatch, millis))
                    .stream())
            .max(Comparator.comparingLong(Latency::millis));
    samples.addLast(
        new Sample(
            timeMillis,
            updateRate(new InputCount(timeMillis, flow.admittedRecordCount())),
            flow.publishedBatchKnown()
                ? Optional.of(status.pendingRecordCount())
                : Optional.empty(),
            latency.map(Latency::millis),
            latency.map(Latency::batch)));
    updateSlowBatches(status);
    if (status.publishedBatch() > sampledBatch
        || (status.pendingRecordCount() == 0 && flow.oldestUnpublishedCutTimeMillis().isEmpty())) {
      progressTimeMillis = timeMillis;
    }
    sampledBatch = status.publishedBatch();
  }

  /** Returns whether records have waited longer than a batch takes, and none was published. */
  boolean isStalled(long batchIntervalMillis) {
    return !samples.isEmpty()
        && samples.getLast().timeMillis() - progressTimeMillis > batchIntervalMillis + STALL_MILLIS;
  }

  /** Returns the slowest published batches of the samples' period, which the status soon omits. */
  List<BatchTiming> listSlowBatches() {
    return List.copyOf(slowBatches);
  }

  private static long findOldestUnpublishedBatch(LeaderStatus status) {
    return status.batches().stream()
        .filter(
            batch ->
                status
                    .flow()
                    .oldestUnpublishedCutTimeMillis()
                    .equals(Optional.of(batch.cutTimeMillis())))
        .mapToLong(BatchTiming::batch)
        .findFirst()
        // If the next batch may be published, the age is that of its successor.
        .orElse(status.publishedBatch() + (status.flow().publishedBatchKnown() ? 1 : 2));
  }

  private void updateSlowBatches(LeaderStatus status) {
    long firstBatch =
        samples.stream()
            .flatMap(sample -> sample.latencyBatch().stream())
            .mapToLong(Long::longValue)
            .min()
            .orElse(Long.MAX_VALUE);
    // The workers' times can arrive after the publication, so the latest timeline replaces a copy.
    for (BatchTiming batch : status.batches()) {
      if (batch.publishedMillis() >= 0) {
        slowBatches.removeIf(copy -> copy.batch() == batch.batch());
        slowBatches.add(batch);
      }
    }
    slowBatches.removeIf(batch -> batch.batch() < firstBatch);
    slowBatches.sort(Comparator.comparingLong(BatchTiming::publishedMillis).reversed());
    slowBatches
        .subList(Math.min(slowBatches.size(), MAX_SLOW_BATCH_COUNT), slowBatches.size())
        .clear();
  }

  List<Sample> listSamples() {
    return List.copyOf(samples);
  }

  private Optional<Double> updateRate(InputCount latest) {
    if (inputCounts.size() > RATE_SAMPLE_COUNT) {
      inputCounts.removeFirst();
    }
    inputCounts.addLast(latest);
    InputCount oldest = inputCounts.getFirst();
    long elapsedMillis = latest.timeMillis() - oldest.timeMillis();
    long recordCount = latest.admittedRecordCount() - oldest.admittedRecordCount();
    return elapsedMillis > 0 ? Optional.of(recordCount * 1000.0 / elapsedMillis) : Optional.empty();
  }
}
