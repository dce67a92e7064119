package io.tallystream.coordinator.leader.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.WaitingSite;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WaitingSitesTest {
  private final WaitingSites sites = new WaitingSites(List.of(), 0);

  @ParameterizedTest
  @CsvSource({"1000, 500", "50, 350"})
  void keepsSiteThroughALeaderChangeUntilItCanHaveDelivered(long maxLagMillis, long endMillis) {
    sites.updateSites(List.of(9L), 100, maxLagMillis);
    WaitingSites inherited = new WaitingSites(sites.listSites(), 200);
    inherited.updateSites(List.of(9L), 300, maxLagMillis);

    inherited.updateSites(List.of(), endMillis, maxLagMillis);
    assertThat(inherited.listSites())
        .containsExactly(WaitingSite.newBuilder().setSiteId(9).setSinceMillis(100).build());
    inherited.updateSites(List.of(), endMillis + 1, maxLagMillis);
    assertThat(inherited.listSites()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0.1, 0.39, 0.41", "0.55, 0.69, 0.71"})
  void listsNoSiteWhileAThirdOfTheFreeMemoryIsUsed(
      double baselineUsage, double allowedUsage, double excessUsage) {
    List<Integer> siteCounts = new ArrayList<>();
    for (double usage :
        List.of(0.0, baselineUsage, allowedUsage, excessUsage, excessUsage, allowedUsage)) {
      sites.updateSites(List.of(9L), siteCounts.size(), 1000);
      sites.applyMemoryLimit(usage);
      siteCounts.add(sites.listSites().size());
    }

    assertThat(siteCounts).containsExactly(1, 1, 1, 0, 0, 1);
  }

  @Test
  void boundsSiteCount() {
    sites.updateSites(LongStream.range(0, 2_000).boxed().toList(), 0, 1);

    assertThat(sites.listSites()).hasSize(WaitingSites.MAX_SITE_COUNT);
  }
}
