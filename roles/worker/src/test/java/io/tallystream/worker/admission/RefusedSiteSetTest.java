package io.tallystream.worker.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.CorrectionIds;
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

  @Test
  void refusesTaggedStreamOnlyIfItsRecordsAddOpenRejects() {
    long streamId = CorrectionIds.toStreamId(1);
    RefusedSites refused = RefusedSites.newBuilder().addSiteIds(7).build();
    sites.replaceSites(refused, 1);
    sites.setOpenRejectCount(100);
    sites.chargeFrame(7, 1_000);
    assertThat(sites.refusesStream(7, streamId)).isFalse();

    sites.setOpenRejectCount(1_100);
    assertThat(sites.refusesStream(7, streamId)).isTrue();

    sites.replaceSites(RefusedSites.getDefaultInstance(), 0);
    sites.replaceSites(refused, 1);
    assertThat(sites.refusesStream(7, streamId)).isFalse();
  }

  private void denyCredit(long batch) {
    sites.replaceSites(
        RefusedSites.newBuilder().addResendingSiteIds(7).setCreditBatch(batch).build(), batch);
  }
}
