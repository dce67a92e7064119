package io.tallystream.worker.admission;

import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.ResendCost;
import io.tallystream.protocol.proto.RefusedSites;
import java.util.Arrays;

/** The sites that wait for reject budget or for their resends, as the leader last reported them. */
public final class RefusedSiteSet {
  private long[] siteIds = new long[0];
  private long[] resendingSiteIds = new long[0];
  private long resendCredit;
  private long creditBatch;
  private long hash;

  public void replaceSites(RefusedSites sites, long newHash) {
    siteIds = sites.getSiteIdsList().stream().mapToLong(Long::longValue).toArray();
    resendingSiteIds =
        sites.getResendingSiteIdsList().stream().mapToLong(Long::longValue).toArray();
    if (sites.getCreditBatch() != creditBatch) {
      creditBatch = sites.getCreditBatch();
      resendCredit = sites.getResendCredit();
    }
    hash = newHash;
  }

  /** Returns the hash that came with the sites; 0 before the first. */
  public long getHash() {
    return hash;
  }

  /** Any positive credit admits a whole frame or request, however large. */
  public boolean lacksResendCredit(long siteId) {
    return resendCredit <= 0 && Arrays.binarySearch(resendingSiteIds, siteId) >= 0;
  }

  public void chargeFrame(long siteId, int recordCount) {
    if (Arrays.binarySearch(resendingSiteIds, siteId) >= 0) {
      resendCredit -= ResendCost.computeCost(1, recordCount);
    }
  }

  /** A correction is never refused, because it frees budget. */
  public boolean refusesStream(long siteId, long streamId) {
    return Arrays.binarySearch(siteIds, siteId) >= 0 && !CorrectionIds.isCorrectionStream(streamId);
  }
}
