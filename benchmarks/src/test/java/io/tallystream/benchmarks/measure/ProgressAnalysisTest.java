package io.tallystream.benchmarks.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.benchmarks.check.ManifestAudit.VisibleBatch;
import io.tallystream.benchmarks.feed.FeedLog;
import io.tallystream.benchmarks.measure.ProgressAnalysis.Stall;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProgressAnalysisTest {
  private final ProgressAnalysis analysis =
      new ProgressAnalysis(
          List.of(
              createLog(Map.of(0, 10L, 900, 10L), Map.of(20, 10L, 920, 10L)),
              createLog(Map.of(9000, 5L), Map.of(9700, 5L))),
          List.of(
              new VisibleBatch(1000, 10, 0),
              new VisibleBatch(4000, 10, 900),
              new VisibleBatch(10_000, 5, 9000)));

  @Test
  void countsStallOnlyWhileAcknowledgedRecordsWait() {
    assertThat(analysis.listVisibilityStalls())
        .containsExactly(new Stall(20, 1000), new Stall(1000, 4000), new Stall(9700, 10_000));
  }

  @Test
  void countsAcknowledgementGapOnlyWhileRecordsAreDue() {
    assertThat(analysis.listAcknowledgementGaps())
        .extracting(Stall::getDurationMillis)
        .containsExactly(20L, 20L, 700L);
  }

  @Test
  void measuresBacklogOfRecordsDueBeforeFaultEnds() {
    assertThat(analysis.getBacklogClearMillis(2500)).isEqualTo(1500);
    assertThat(analysis.getBacklogClearMillis(5000)).isZero();
  }

  @Test
  void spreadsEachBatchOverTheTimeSinceThePreviousOne() {
    assertThat(analysis.computeVisibleRate(0, 1000)).isEqualTo(10);
    assertThat(analysis.computeVisibleRate(500, 2500)).isEqualTo(5);
    assertThat(analysis.computeVisibleRate(10_000, 11_000)).isZero();
  }

  private static FeedLog createLog(Map<Integer, Long> scheduled, Map<Integer, Long> acknowledged) {
    return new FeedLog(
        List.of(),
        new byte[0],
        new byte[0],
        toBuckets(scheduled),
        toBuckets(acknowledged),
        Map.of());
  }

  private static long[] toBuckets(Map<Integer, Long> countsByMillis) {
    long[] buckets = new long[971];
    countsByMillis.forEach((millis, count) -> buckets[millis / FeedLog.BUCKET_MILLIS] = count);
    return buckets;
  }
}
