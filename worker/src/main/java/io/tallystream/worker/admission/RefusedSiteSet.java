package io.tallystream.worker.admission;

import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.proto.RefusedSites;
import java.util.Arrays;

/** The sites whose input the ledger has no reject budget for, as the leader last reported them. */
public final class RefusedSiteSet {
  private long[] siteIds = new long[0];
  private long hash;

  public void replaceSites(RefusedSites sites, long newHash) {
    siteIds = sites.getSiteIdsList().stream().mapToLong(Long::longValue).toArray();
    hash = newHash;
  }

  /** Returns the hash that came with the sites; 0 before the first. */
  public long getHash() {
    return hash;
  }

  /** A correction is never refused, because it frees budget. */
  public boolean refusesStream(long siteId, long streamId) {
    return Arrays.binarySearch(siteIds, siteId) >= 0 && !CorrectionIds.isCorrectionStream(streamId);
  }
}
