package io.tallystream.cluster.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.monitor.CoordinatorReport.Sample;
import io.tallystream.coordinator.ClusterStatus.BatchTimeline;
import io.tallystream.coordinator.ClusterStatus.LeaderStatus;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SampleHistoryTest {
  private final SampleHistory history = new SampleHistory(1000);

  /** Ten batches of 500 records, cut at 1 s to 10 s and published 80 ms later. */
  private Sample sampleAt(long timeMillis, long publishedBatch) {
    List<BatchTimeline> batches =
        LongStream.rangeClosed(1, 10)
            .mapToObj(
                batch ->
                    new BatchTimeline(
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
    history.addSample(
        timeMillis,
        new LeaderStatus(
            1, publishedBatch, true, 0, 0, 0, "", List.of(), List.of(), List.of(), batches));
    List<Sample> samples = history.listSamples();
    return samples.get(samples.size() - 1);
  }

  @Test
  void rateDoesNotDependOnSamplingPhaseAndFallsToZero() {
    assertThat(sampleAt(10_010, 10).recordsPerSecond()).isEqualTo(500);
    assertThat(sampleAt(10_990, 10).recordsPerSecond()).isEqualTo(500);
    assertThat(sampleAt(14_000, 10).recordsPerSecond()).isZero();
  }

  @Test
  void latencyGrowsDuringStallAndIsAbsentWhenIdle() {
    assertThat(sampleAt(12_500, 9).latencyMillis()).contains(2500L);
    assertThat(sampleAt(13_500, 10).latencyMillis()).contains(80L);
    assertThat(sampleAt(14_500, 10).latencyMillis()).isEmpty();
  }
}
