package io.tallystream.cluster.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.monitor.CoordinatorReport.Sample;
import io.tallystream.coordinator.status.ClusterStatus.BatchTiming;
import io.tallystream.coordinator.status.ClusterStatus.LeaderStatus;
import io.tallystream.coordinator.status.ClusterStatus.RecordFlow;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SampleHistoryTest {
  private final SampleHistory history = new SampleHistory();

  /** Ten batches, cut at 1 s to 10 s and published 80 ms later. Input continues until 20 s. */
  private Sample sampleAt(long timeMillis, long publishedBatch) {
    List<BatchTiming> batches =
        LongStream.rangeClosed(1, 10)
            .mapToObj(
                batch ->
                    new BatchTiming(
                        batch,
                        batch * 1000,
                        500,
                        0,
                        1,
                        2,
                        3,
                        4,
                        batch <= publishedBatch ? 80 : -1,
                        0,
                        0))
            .toList();
    return addSample(timeMillis, publishedBatch, batches);
  }

  private Sample addSample(long timeMillis, long publishedBatch, List<BatchTiming> batches) {
    RecordFlow flow =
        new RecordFlow(
            Math.min(timeMillis, 20_000) / 2,
            true,
            publishedBatch < 10 ? Optional.of((publishedBatch + 1) * 1000) : Optional.empty(),
            Optional.empty());
    return addSample(timeMillis, publishedBatch, batches, flow);
  }

  private Sample addSample(
      long timeMillis, long publishedBatch, List<BatchTiming> batches, RecordFlow flow) {
    history.addSample(
        timeMillis,
        new LeaderStatus(
            1,
            publishedBatch,
            true,
            0,
            0,
            0,
            "",
            List.of(),
            List.of(),
            List.of(),
            batches,
            List.of(),
            flow,
            Optional.empty()));
    List<Sample> samples = history.listSamples();
    return samples.get(samples.size() - 1);
  }

  @Test
  void rateFollowsInputWithoutCutsAndFallsToZero() {
    assertThat(sampleAt(9_000, 10).recordsPerSecond()).isEmpty();
    for (long timeMillis : List.of(10_010L, 10_990L, 14_000L, 19_000L)) {
      assertThat(sampleAt(timeMillis, 10).recordsPerSecond()).contains(500.0);
    }
    LongStream.range(20, 25).forEach(second -> sampleAt(second * 1000, 10));
    assertThat(sampleAt(25_000, 10).recordsPerSecond()).contains(0.0);
  }

  @Test
  void latencyGrowsDuringStallAndIsAbsentWhenIdle() {
    assertThat(sampleAt(12_500, 9).latencyMillis()).contains(2500L);
    assertThat(sampleAt(13_500, 10).latencyMillis()).contains(80L);
    assertThat(sampleAt(14_500, 10).latencyMillis()).isEmpty();
  }

  @Test
  void keepsTheTimelineOfASampledBatchThatTheStatusOmits() {
    assertThat(sampleAt(12_500, 9).latencyBatch()).contains(10L);
    sampleAt(13_500, 10);
    addSample(14_500, 10, List.of());

    assertThat(history.listSlowBatches()).extracting(BatchTiming::batch).containsExactly(10L);
  }

  @Test
  void keepsEverySlowBatchOfOneSample() {
    addSample(20_000, 0, List.of());
    addSample(30_000, 2, List.of(createTiming(1, 4, 25_000), createTiming(2, 4, 24_000)));
    addSample(31_000, 3, List.of(createTiming(3, 4, 155)));

    assertThat(history.listSlowBatches())
        .extracting(BatchTiming::batch)
        .containsExactly(1L, 2L, 3L);
  }

  @Test
  void keepsTheStageTimesThatArriveAfterThePublication() {
    addSample(2_000, 1, List.of(createTiming(1, -1, 180)));
    addSample(3_000, 1, List.of(createTiming(1, 170, 180)));
    addSample(4_000, 1, List.of());

    assertThat(history.listSlowBatches()).containsExactly(createTiming(1, 170, 180));
  }

  private static BatchTiming createTiming(long batch, long committedMillis, long publishedMillis) {
    return new BatchTiming(
        batch, batch * 1000, 500, 0, 1, 2, 3, committedMillis, publishedMillis, 0, 0);
  }

  @Test
  void isStalledOnlyWhileRecordsWaitWithoutPublication() {
    sampleAt(10_000, 9);
    sampleAt(16_000, 9);
    assertThat(history.isStalled(1000)).isFalse();
    sampleAt(16_001, 9);
    assertThat(history.isStalled(1000)).isTrue();
    assertThat(history.isStalled(60_000)).isFalse();
    sampleAt(17_000, 10);
    sampleAt(90_000, 10);
    assertThat(history.isStalled(1000)).isFalse();
  }

  @Test
  void latencyNamesTheBatchAfterAnIntentWithUnknownOutcome() {
    RecordFlow flow = new RecordFlow(0, false, Optional.of(9_000L), Optional.empty());

    assertThat(addSample(40_000, 7, List.of(), flow).latencyBatch()).contains(9L);
  }

  @Test
  void latencyCoversBatchesOfEarlierEpoch() {
    assertThat(addSample(40_000, 9, List.of()).latencyMillis()).contains(30_000L);
  }
}
