package io.tallystream.worker.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.RefusedSites;
import org.junit.jupiter.api.Test;

class RefusedSiteSetTest {
  private long nowMillis;
  private final RefusedSiteSet sites = new RefusedSiteSet(() -> nowMillis, 1_000);

  @Test
  void grantsCreditByTimeOnlyWhileNoBatchIsPlanned() {
    for (long batch = 1; batch <= 10; batch++) {
      denyCredit(batch);
      nowMillis += 1_000;
      assertThat(sites.lacksResendCredit(7)).isTrue();
    }
    for (nowMillis = 15_000; nowMillis < 20_000; nowMillis += 1_000) {
      assertThat(sites.lacksResendCredit(7)).isFalse();
      sites.chargeFrame(7, 1 << 18);
      assertThat(sites.lacksResendCredit(7)).isTrue();
    }
    denyCredit(11);
    assertThat(sites.lacksResendCredit(7)).isTrue();
  }

  private void denyCredit(long batch) {
    sites.replaceSites(
        RefusedSites.newBuilder().addResendingSiteIds(7).setCreditBatch(batch).build(), batch);
  }
}
