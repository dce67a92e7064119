package io.tallystream.coordinator.leader.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.AllocatedRange;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SiteClocksTest {
  private static final long LIMIT_MILLIS = 1_000_000;

  private final SiteClocks clocks = new SiteClocks();

  @Test
  void reportsAMajorityOfAtLeastThreeSites() {
    sampleSites(LIMIT_MILLIS + 1, 1, 2, 2, 2);
    assertThat(clocks.findAlarmCause(LIMIT_MILLIS)).isEmpty();
    sampleSites(LIMIT_MILLIS + 1, 3);
    sampleSites(LIMIT_MILLIS, 4, 5);
    assertThat(clocks.findAlarmCause(LIMIT_MILLIS).orElseThrow()).contains("1970-01-01T00:16:40Z");
    sampleSites(LIMIT_MILLIS, 6);
    assertThat(clocks.findAlarmCause(LIMIT_MILLIS)).isEmpty();
  }

  @Test
  void endsWithACorrectedLimitOrSilentSites() {
    sampleSites(LIMIT_MILLIS + 1, 1, 2, 3);
    assertThat(clocks.findAlarmCause(LIMIT_MILLIS)).isPresent();
    assertThat(clocks.findAlarmCause(LIMIT_MILLIS + 1)).isEmpty();
    clocks.sampleRanges(List.of(), Duration.ofMinutes(11).toMillis());
    assertThat(clocks.findAlarmCause(LIMIT_MILLIS)).isEmpty();
  }

  private void sampleSites(long eventTimeMillis, long... siteIds) {
    RunList runs = new RunList();
    LongStream.of(siteIds).forEach(siteId -> runs.addRun(siteId, 1, 0, 1, eventTimeMillis));
    clocks.sampleRanges(
        List.of(AllocatedRange.newBuilder().addBlockRuns(runs.encodeRuns()).build()), 0);
  }
}
