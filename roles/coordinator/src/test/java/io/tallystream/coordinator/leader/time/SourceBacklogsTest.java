package io.tallystream.coordinator.leader.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.BatchTimes;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Each allocation proposes its own time as the watermark. */
class SourceBacklogsTest {
  private static final BatchTimes TIMES =
      BatchTimes.newBuilder().setIdleTimeoutMillis(60_000).setMaxLagMillis(3_600_000).build();

  private SourceBacklogs backlogs = new SourceBacklogs(false, 0);

  @Test
  void releasesAWatermarkOnceEverySourceHasDeliveredWhatWaitedAtItsTime() {
    backlogs.recordReport("slow", OptionalLong.of(500), 0);
    assertThat(proposeWatermark(1_000)).isEmpty();
    backlogs.recordReport("fast", OptionalLong.of(0), 1_900);
    assertThat(proposeWatermark(2_000)).isEmpty();
    backlogs.recordReport("slow", OptionalLong.of(1_000), 2_500);
    assertThat(proposeWatermark(3_000)).isEmpty();
    assertThat(proposeWatermark(4_000)).hasValue(1_000);

    backlogs.recordReport("slow", OptionalLong.empty(), 4_500);
    backlogs.recordReport("fast", OptionalLong.empty(), 4_500);
    // This allocation may hold their last records.
    assertThat(proposeWatermark(5_000)).hasValue(1_000);
    assertThat(proposeWatermark(6_000)).hasValue(6_000);
  }

  @Test
  void forgetsASilentSourceAfterTheIdleTimeout() {
    backlogs.recordReport("killed", OptionalLong.of(0), 0);
    assertThat(proposeWatermark(59_000)).isEmpty();
    assertThat(proposeWatermark(60_000)).hasValue(60_000);
  }

  @Test
  void waitsForASourceThatDiesWithAShortBacklog() {
    backlogs.setRegisteredSources(List.of("killed"), 0);
    backlogs.recordReport("killed", OptionalLong.of(10_000), 0);

    for (long nowMillis : List.of(59_000L, 75_000L, 9_000_000L, 9_001_000L)) {
      assertThat(proposeWatermark(nowMillis)).isEmpty();
    }
  }

  @Test
  void followsARegisteredSourceUntilItsRemovalIsPlanned() {
    backlogs.setRegisteredSources(List.of("source"), 0);
    assertThat(proposeWatermark(1_000)).isEmpty();
    backlogs.recordReport("source", OptionalLong.of(500), 1_500);
    backlogs.recordReport("source", OptionalLong.empty(), 1_600);
    assertThat(proposeWatermark(2_000)).isEmpty();
    assertThat(proposeWatermark(3_000)).hasValue(1_000);

    backlogs.setRegisteredSources(List.of(), 4_000);

    assertThat(proposeWatermark(4_000)).hasValue(1_000);
    assertThat(proposeWatermark(5_000)).hasValue(1_000);
    assertThat(proposeWatermark(6_000)).hasValue(6_000);
  }

  @Test
  void waitsForASilentSourceWithABacklogAlsoUnderTheNextLeader() {
    backlogs.recordReport("killed", OptionalLong.of(20_000), 0);
    assertThat(proposeWatermark(600_000)).isEmpty();

    SourceBacklogs previous = backlogs;
    backlogs = new SourceBacklogs(true, 0);
    backlogs.inheritBacklogs(previous.listBacklogSourceIds());
    assertThat(proposeWatermark(600_000)).isEmpty();
    assertThat(proposeWatermark(700_000)).isEmpty();
    assertThat(proposeWatermark(3_600_000)).hasValue(3_600_000);
  }

  @Test
  void waitsForAStuckSourceOnlyUpToTheLagLimit() {
    for (long nowMillis = 0; nowMillis < 9_000_000; nowMillis += 1_000) {
      backlogs.recordReport("stuck", OptionalLong.of(nowMillis + 1), nowMillis);
      assertThat(proposeWatermark(nowMillis).isPresent()).isEqualTo(nowMillis >= 3_600_000);
    }
    assertThat(proposeWatermark(9_000_000).orElseThrow()).isBetween(5_340_000L, 5_400_000L);
  }

  @Test
  void awaitsTheSourcesOfThePreviousLeader() {
    backlogs = new SourceBacklogs(true, 0);
    assertThat(proposeWatermark(14_000)).isEmpty();
    assertThat(proposeWatermark(15_000)).hasValue(15_000);
  }

  private OptionalLong proposeWatermark(long nowMillis) {
    return backlogs.delayWatermark(OptionalLong.of(nowMillis), TIMES, nowMillis);
  }
}
