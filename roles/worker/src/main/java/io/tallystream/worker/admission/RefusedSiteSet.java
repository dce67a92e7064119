package io.tallystream.worker.admission;

import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.ResendCost;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.RefusedSites;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** The sites that wait for reject budget or for their resends, as the leader last reported them. */
public final class RefusedSiteSet {
  /** The credit per second while no batch is planned: about a quarter of what a worker compares. */
  private static final long OUTAGE_CREDIT = 1 << 18;

  /** The corrections of a refused site, and the cluster's open rejects at the first of them. */
  private record Corrections(long initialRejectCount, long recordCount) {}

  private final Map<Long, Corrections> correctionsBySite = new HashMap<>();
  private final LongSupplier clock;
  private final long creditTimeoutMillis;
  private long[] siteIds = new long[0];
  private long[] resendingSiteIds = new long[0];
  private long resendCredit;
  private long creditBatch;
  private long creditExpiryMillis;
  private boolean refusesNewSites;
  private long hash;
  private long openRejectCount;

  /** {@code clock} returns monotonic milliseconds. */
  public RefusedSiteSet(LongSupplier clock, long batchIntervalMillis) {
    this.clock = clock;
    creditTimeoutMillis = batchIntervalMillis + Timeouts.MAX_PAUSE_MILLIS;
  }

  public void replaceSites(RefusedSites sites, long newHash) {
    siteIds = sites.getSiteIdsList().stream().mapToLong(Long::longValue).toArray();
    resendingSiteIds =
        sites.getResendingSiteIdsList().stream().mapToLong(Long::longValue).toArray();
    if (sites.getCreditBatch() != creditBatch) {
      creditBatch = sites.getCreditBatch();
      resendCredit = sites.getResendCredit();
      creditExpiryMillis = clock.getAsLong() + creditTimeoutMillis;
    }
    refusesNewSites = sites.getRefusesNewSites();
    hash = newHash;
    correctionsBySite.keySet().removeIf(siteId -> !isRefused(siteId));
  }

  public void setOpenRejectCount(long count) {
    openRejectCount = count;
  }

  /** Returns whether only the sites that the ledger already counts may send. */
  public boolean refusesNewSites() {
    return refusesNewSites;
  }

  /** Returns the hash that came with the sites; 0 before the first. */
  public long getHash() {
    return hash;
  }

  /** Any positive credit admits a whole frame or request, however large. */
  public boolean lacksResendCredit(long siteId) {
    if (resendCredit > 0 || Arrays.binarySearch(resendingSiteIds, siteId) < 0) {
      return false;
    }
    // Only a planned batch brings credit, and input must not depend on a leader or the ledger.
    long nowMillis = clock.getAsLong();
    if (nowMillis >= creditExpiryMillis) {
      resendCredit = OUTAGE_CREDIT;
      creditExpiryMillis = nowMillis + Timeouts.REPORT_MILLIS;
    }
    return resendCredit <= 0;
  }

  public void chargeFrame(long siteId, int recordCount) {
    if (Arrays.binarySearch(resendingSiteIds, siteId) >= 0) {
      resendCredit -= ResendCost.computeCost(1, recordCount);
    }
    // A refused site gets only corrections admitted.
    if (openRejectCount > 0 && isRefused(siteId)) {
      correctionsBySite.merge(
          siteId,
          new Corrections(openRejectCount, recordCount),
          (earlier, added) ->
              new Corrections(
                  earlier.initialRejectCount(), earlier.recordCount() + added.recordCount()));
    }
  }

  /**
   * Corrections free budget, so they are admitted. A real one adds no open reject, so streams with
   * their tag are refused once both their records and the open rejects exceed twice the initial
   * count.
   */
  public boolean refusesStream(long siteId, long streamId) {
    if (!isRefused(siteId)) {
      return false;
    }
    Corrections sent = correctionsBySite.get(siteId);
    return !CorrectionIds.isCorrectionStream(streamId)
        || (sent != null
            && Math.min(sent.recordCount(), openRejectCount) > 2 * sent.initialRejectCount());
  }

  private boolean isRefused(long siteId) {
    return Arrays.binarySearch(siteIds, siteId) >= 0;
  }
}
