package io.tallystream.coordinator.leader.resends;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.metadata.resends.FrameRangeSet;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.RefusedSites;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResendLimitTest {
  private final ResendLimit limit = new ResendLimit();
  private final RefusedSites.Builder sites = RefusedSites.newBuilder();
  private FrameRangeSet pending = new FrameRangeSet();

  @Test
  void limitsOnlyTheSitesThatResendManyFramesUntilTheyHaveStopped() {
    addFrames(5, 100, 50);
    addFrames(9, 60_000, 1);
    limit.applyLimit(pending, 1, 4, 0, sites);
    assertThat(sites.build()).isEqualTo(RefusedSites.getDefaultInstance());

    addFrames(7, 80_000, 1);
    limit.applyLimit(pending, 2, 4, 1_000, sites);
    assertThat(sites.getResendingSiteIdsList()).containsExactly(7L, 9L);
    assertThat(sites.getResendCredit()).isZero();

    pending = new FrameRangeSet();
    limit.applyLimit(pending, 3, 4, 2_000, sites);
    assertThat(sites.getResendingSiteIdsList()).containsExactly(7L, 9L);
    assertThat(sites.getResendCredit()).isEqualTo(ResendLimit.MAX_PENDING_COST / 4);

    limit.applyLimit(pending, 3, 4, 1_001 + Timeouts.SETTLE_MILLIS, sites);
    assertThat(sites.build()).isEqualTo(RefusedSites.getDefaultInstance());
  }

  @Test
  void limitsASiteThatResendsManyRecordsInFewFrames() {
    addFrames(5, 1_000, 1);
    addFrames(7, 200, 65_536);
    limit.applyLimit(pending, 1, 4, 0, sites);
    assertThat(sites.getResendingSiteIdsList()).containsExactly(7L);
  }

  @Test
  void countsOnlyWhatIsStillPendingOfASite() {
    addFrames(5, 200, 65_536);
    List.copyOf(pending.getRanges())
        .forEach(frame -> pending.removeRange(frame.sliceRecords(1, 65_534)));
    addFrames(7, 200, 65_536);

    limit.applyLimit(pending, 1, 4, 0, sites);

    assertThat(sites.getResendingSiteIdsList()).containsExactly(7L);
    List.copyOf(pending.getRanges()).forEach(pending::removeRange);
    assertThat(pending.getCostsBySite()).isEmpty();
  }

  private void addFrames(long siteId, int frameCount, int recordCount) {
    for (long index = 0; index < frameCount; index++) {
      pending.addRange(
          new FrameRange(
              new SegmentId(siteId, 1), index, 0, recordCount, siteId, 1, index * recordCount));
    }
  }
}
