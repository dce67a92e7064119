package io.tallystream.coordinator.leader.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.AllocatedRange;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"1,0,40,false", "1,100,1000,true", "100,0,160,false", "100,200,1000,true"})
  void sampleDoesNotDependOnTheOrderOfSites(
      int blockCount, int firstAheadSite, int endAheadSite, boolean expectsAlarm) {
    int sitesPerBlock = 1_000 / blockCount;
    AllocatedRange.Builder range = AllocatedRange.newBuilder();
    for (int firstSite = 0; firstSite < 1_000; firstSite += sitesPerBlock) {
      RunList runs = new RunList();
      for (int site = firstSite; site < firstSite + sitesPerBlock; site++) {
        boolean isAhead = site >= firstAheadSite && site < endAheadSite;
        runs.addRun(site, 1, 0, 1, isAhead ? LIMIT_MILLIS + 1 : LIMIT_MILLIS);
      }
      range.addBlockRuns(runs.encodeRuns());
    }

    for (int batch = 0; batch < 10; batch++) {
      clocks.sampleRanges(List.of(range.build()), batch);
      assertThat(clocks.findAlarmCause(LIMIT_MILLIS).isPresent()).isEqualTo(expectsAlarm);
    }
  }

  private void sampleSites(long eventTimeMillis, long... siteIds) {
    RunList runs = new RunList();
    LongStream.of(siteIds).forEach(siteId -> runs.addRun(siteId, 1, 0, 1, eventTimeMillis));
    clocks.sampleRanges(
        List.of(AllocatedRange.newBuilder().addBlockRuns(runs.encodeRuns()).build()), 0);
  }
}
