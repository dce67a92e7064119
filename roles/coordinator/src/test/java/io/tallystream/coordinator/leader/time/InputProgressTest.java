package io.tallystream.coordinator.leader.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.SegmentId;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class InputProgressTest {
  private final InputProgress progress = new InputProgress(1_000, 0);

  @Test
  void capsQueuedWatermarkByStreamThatWaitedInTheBacklog() {
    Map<SegmentId, InputProgress.Unplanned> backlog =
        Map.of(new SegmentId(1, 1), new InputProgress.Unplanned(0, 10));
    allocateBatch(1_000, backlog, 100);
    allocateBatch(2_000, backlog, 900);
    allocateBatch(3_000, Map.of(new SegmentId(1, 1), new InputProgress.Unplanned(5, 20)), 900);

    allocateBatch(4_000, Map.of(new SegmentId(1, 1), new InputProgress.Unplanned(10, 30)), 200);

    assertThat(progress.findWatermarkMillis()).hasValue(200);
  }

  @Test
  void releasesWatermarkUpToEarliestRecordOfTheBacklog() {
    Map<SegmentId, InputProgress.Unplanned> backlog =
        Map.of(new SegmentId(1, 1), new InputProgress.Unplanned(0, 10));
    allocateBatch(1_000, backlog, 100);
    assertThat(progress.findWatermarkMillis()).isEmpty();

    progress.startAllocation(2_000, backlog, OptionalLong.of(2_000));
    progress.recordBacklogMinimum(2_000, 500);
    progress.proposeWatermark(900);

    assertThat(progress.findWatermarkMillis()).hasValue(500);
  }

  @Test
  void omitsOnlyABacklogOfLaterEventTimesFromTheWait() {
    Map<SegmentId, InputProgress.Unplanned> backlog =
        Map.of(new SegmentId(1, 1), new InputProgress.Unplanned(0, 10));
    allocateBatch(1_000, Map.of(), 100);
    progress.startAllocation(9_000, backlog, OptionalLong.of(8_900));
    progress.recordBacklogMinimum(8_900, 500);

    assertThat(progress.findWaitMillis(9_000, 500)).hasValue(100);
    assertThat(progress.findWaitMillis(9_000, 501)).hasValue(8_000);

    // The event times of this backlog are unknown.
    progress.startAllocation(10_000, backlog, OptionalLong.of(9_900));

    assertThat(progress.findWaitMillis(10_000, 500)).hasValue(9_000);
  }

  private void allocateBatch(
      long nowMillis, Map<SegmentId, InputProgress.Unplanned> unplanned, long proposedMillis) {
    progress.startAllocation(nowMillis, unplanned, OptionalLong.of(nowMillis));
    progress.proposeWatermark(proposedMillis);
    progress.finishAllocation(nowMillis);
  }
}
