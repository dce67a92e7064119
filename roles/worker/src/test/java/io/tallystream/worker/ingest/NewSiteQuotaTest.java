package io.tallystream.worker.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NewSiteQuotaTest {
  private final NewSiteQuota quota = new NewSiteQuota(() -> 4, 17);

  @Test
  void admitsItsShareOfTheFreeIdsUntilTheLedgerConfirmsThem() {
    quota.applyAnswer(List.of(), OptionalLong.of(400), 0);
    assertThat(quota.hasRoomFor(listSites(0, 101), 0)).isFalse();
    assertThat(quota.hasRoomFor(listSites(0, 100), 0)).isTrue();
    quota.addSites(listSites(0, 100));
    assertThat(quota.hasRoomFor(listSites(0, 100), 0)).isTrue();
    assertThat(quota.hasRoomFor(listSites(100, 101), 0)).isFalse();

    assertThat(quota.selectUnconfirmedSites(60)).isEqualTo(listSites(0, 60));
    assertThat(quota.selectUnconfirmedSites(40)).isEqualTo(listSites(60, 100));
    quota.applyAnswer(listSites(0, 100), OptionalLong.of(300), 0);
    assertThat(quota.hasRoomFor(listSites(100, 175), 0)).isTrue();
    assertThat(quota.hasRoomFor(listSites(100, 176), 0)).isFalse();
  }

  @Test
  void usesALargeShareOnlyWhileTheAnswerIsRecent() {
    assertThat(quota.computeQuota(0)).isEqualTo(32_768);
    quota.applyAnswer(List.of(), OptionalLong.of(400_000), 0);
    assertThat(quota.computeQuota(0)).isEqualTo(100_000);
    quota.applyAnswer(List.of(), OptionalLong.empty(), 59_000);
    assertThat(quota.computeQuota(60_000)).isEqualTo(32_768);
  }

  private static List<Long> listSites(long firstId, long endId) {
    return LongStream.range(firstId, endId).boxed().toList();
  }
}
