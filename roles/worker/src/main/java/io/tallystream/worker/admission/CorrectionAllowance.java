package io.tallystream.worker.admission;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the streams and gaps that a site may open with corrections outside its limit. Any sender
 * can choose a stream id with the tag of corrections, but each real correction has an open reject.
 */
public final class CorrectionAllowance {
  /** Covers corrections that are sent again, or rejected and corrected again. */
  private static final int OPENINGS_PER_REJECT = 4;

  private static final long PERIOD_MILLIS = Duration.ofHours(1).toMillis();
  private static final int MAX_SITE_COUNT = 65_536;

  private final Map<Long, Long> openingCountsBySite = new HashMap<>();
  private long periodEndMillis = Long.MIN_VALUE;
  private boolean reported;
  private long openRejectCount;

  /** The cluster's open rejects at the period's start, plus every increase since. */
  private long periodRejectCount;

  void setOpenRejectCount(long count) {
    periodRejectCount += Math.max(0, count - openRejectCount);
    openRejectCount = count;
    reported = true;
  }

  /** Returns the openings that the site has left; unlimited until a leader reports the rejects. */
  public long getRemainingCount(long siteId, long nowMillis) {
    if (nowMillis >= periodEndMillis) {
      periodEndMillis = nowMillis + PERIOD_MILLIS;
      periodRejectCount = openRejectCount;
      openingCountsBySite.clear();
    }
    if (!reported) {
      return Long.MAX_VALUE;
    }
    return isTracked(siteId)
        ? Math.max(
            0,
            OPENINGS_PER_REJECT * periodRejectCount - openingCountsBySite.getOrDefault(siteId, 0L))
        : 0;
  }

  public void chargeOpenings(long siteId, long openingCount) {
    if (openingCount > 0 && isTracked(siteId)) {
      openingCountsBySite.merge(siteId, openingCount, Long::sum);
    }
  }

  private boolean isTracked(long siteId) {
    return openingCountsBySite.size() < MAX_SITE_COUNT || openingCountsBySite.containsKey(siteId);
  }
}
