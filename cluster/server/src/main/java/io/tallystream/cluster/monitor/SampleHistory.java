package io.tallystream.cluster.monitor;

import io.tallystream.cluster.monitor.CoordinatorReport.Sample;
import io.tallystream.coordinator.status.ClusterStatus.BatchTiming;
import io.tallystream.coordinator.status.ClusterStatus.LeaderStatus;
import io.tallystream.coordinator.status.ClusterStatus.RecordFlow;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The recent samples of one leader's status. */
final class SampleHistory {
  private static final int MAX_SAMPLE_COUNT = 300;
  private static final int RATE_SAMPLE_COUNT = 5;

  private record InputCount(long timeMillis, long admittedRecordCount) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private final Deque<InputCount> inputCounts = new ArrayDeque<>();
  private long sampledEpoch;
  private long sampledBatch;

  void addSample(long timeMillis, LeaderStatus status) {
    if (status.epoch() != sampledEpoch) {
      samples.clear();
      inputCounts.clear();
      sampledEpoch = status.epoch();
    }
    if (samples.size() == MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    RecordFlow flow = status.flow();
    Optional<Long> latencyMillis =
        Stream.concat(
                status.batches().stream()
                    .filter(batch -> batch.batch() > sampledBatch && batch.publishedMillis() >= 0)
                    .map(BatchTiming::publishedMillis),
                flow.findUnpublishedAgeMillis(timeMillis).stream())
            .max(Long::compare);
    samples.addLast(
        new Sample(
            timeMillis,
            updateRate(new InputCount(timeMillis, flow.admittedRecordCount())),
            flow.publishedBatchKnown()
                ? Optional.of(status.pendingRecordCount())
                : Optional.empty(),
            latencyMillis));
    sampledBatch = status.publishedBatch();
  }

  List<Sample> listSamples() {
    return List.copyOf(samples);
  }

  private Optional<Long> updateRate(InputCount latest) {
    if (inputCounts.size() > RATE_SAMPLE_COUNT) {
      inputCounts.removeFirst();
    }
    inputCounts.addLast(latest);
    InputCount oldest = inputCounts.getFirst();
    long elapsedMillis = latest.timeMillis() - oldest.timeMillis();
    long recordCount = latest.admittedRecordCount() - oldest.admittedRecordCount();
    return elapsedMillis > 0 ? Optional.of(recordCount * 1000 / elapsedMillis) : Optional.empty();
  }
}
