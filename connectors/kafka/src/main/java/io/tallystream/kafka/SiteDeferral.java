package io.tallystream.kafka;

import io.tallystream.client.ClientStatus;
import java.util.Set;
import java.util.TreeSet;

/**
 * Bounds a consumer's unacknowledged frames, without letting a site that the cluster limits hold
 * back the others. Such a site's frames are dropped, and read again once its earlier ones are
 * acknowledged.
 */
final class SiteDeferral {
  private static final long MAX_PENDING_BYTES = 16 << 20;

  /** The deferred sites catch up when their frames are below this. */
  private static final long RESUME_BYTES = MAX_PENDING_BYTES / 8;

  /** Each site adds frames before its limit is known, so many limited sites need a bound too. */
  private static final long MAX_TOTAL_BYTES = 8 * MAX_PENDING_BYTES;

  private final Set<Long> siteIds = new TreeSet<>();
  private boolean dropping;
  private boolean full;
  private boolean restartNeeded;

  /** The sites whose frames an earlier session discarded. They are deferred with the first one. */
  private final Set<Long> earlierSiteIds = new TreeSet<>();

  /** Called for each new client, which has no frames. */
  void startSession() {
    earlierSiteIds.addAll(siteIds);
    siteIds.clear();
    dropping = false;
    restartNeeded = false;
  }

  /**
   * Decides for the next poll.
   *
   * @param hasDroppedFrames whether a partition must still be read again
   */
  void updateState(ClientStatus status, boolean hasDroppedFrames) {
    long limitedBytes =
        status.limitedBytesBySite().values().stream().mapToLong(Long::longValue).sum();
    dropping = limitedBytes >= (dropping ? RESUME_BYTES : MAX_PENDING_BYTES);
    if (dropping) {
      siteIds.addAll(status.limitedBytesBySite().keySet());
      siteIds.addAll(earlierSiteIds);
    } else if (!hasDroppedFrames && !siteIds.isEmpty()) {
      siteIds.clear();
      earlierSiteIds.clear();
    }
    boolean overTotal = status.pendingBytes() >= MAX_TOTAL_BYTES && siteIds.size() > 1;
    restartNeeded =
        overTotal && limitedBytes >= MAX_TOTAL_BYTES && !earlierSiteIds.containsAll(siteIds);
    full = status.pendingBytes() - limitedBytes >= MAX_PENDING_BYTES || overTotal;
  }

  /**
   * Returns whether only discarding the limited sites' frames, with the client, makes room for
   * others.
   */
  boolean needsRestart() {
    return restartNeeded;
  }

  Set<Long> getSiteIds() {
    return siteIds;
  }

  /** Returns false while the deferred sites have room to catch up. */
  boolean isDropping() {
    return dropping;
  }

  /** Returns whether the consumer must not fetch. */
  boolean isFull() {
    return full;
  }
}
