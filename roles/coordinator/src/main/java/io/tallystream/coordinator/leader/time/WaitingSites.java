package io.tallystream.coordinator.leader.time;

import io.tallystream.protocol.proto.WaitingSite;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The sites that their own limits defer while expiry time runs. For their records, no key expires
 * until they have had time to deliver what waited. All times are expiry times.
 */
public final class WaitingSites {
  /** Bounds a batch's header. */
  static final int MAX_SITE_COUNT = 1_024;

  /** Leaves room for tables that double, and for the delay of reports and sweeps. */
  private static final double MAX_FREE_MEMORY_SHARE = 1.0 / 3;

  private record Wait(long sinceMillis, long lastLimitedMillis) {}

  private final Map<Long, Wait> waitsBySite = new TreeMap<>();

  /** The state memory usage before the first site waited; 0 if unknown. */
  private double baselineUsage;

  /** Continues the previous leader's {@code loggedSites}, as if each were still limited. */
  public WaitingSites(List<WaitingSite> loggedSites, long nowMillis) {
    loggedSites.forEach(
        site -> waitsBySite.put(site.getSiteId(), new Wait(site.getSinceMillis(), nowMillis)));
  }

  /** A site leaves once it has been unlimited for as long as it waited, or {@code maxLagMillis}. */
  public void updateSites(Collection<Long> limitedSiteIds, long nowMillis, long maxLagMillis) {
    for (long siteId : limitedSiteIds) {
      Wait wait = waitsBySite.get(siteId);
      if (wait != null || waitsBySite.size() < MAX_SITE_COUNT) {
        waitsBySite.put(siteId, new Wait(wait == null ? nowMillis : wait.sinceMillis, nowMillis));
      }
    }
    waitsBySite
        .values()
        .removeIf(
            wait ->
                nowMillis - wait.lastLimitedMillis
                    > Math.min(maxLagMillis, wait.lastLimitedMillis - wait.sinceMillis));
  }

  /**
   * Removes all sites if the state has grown too much during their wait. Call it after {@link
   * #updateSites}.
   *
   * @param usage the ratio of the state to the size at which input is refused; 0 if unknown
   */
  public void applyMemoryLimit(double usage) {
    if (waitsBySite.isEmpty() || baselineUsage == 0) {
      baselineUsage = usage;
    } else if (usage - baselineUsage > MAX_FREE_MEMORY_SHARE * (1 - baselineUsage)) {
      clearSites();
    }
  }

  public void clearSites() {
    waitsBySite.clear();
  }

  public List<WaitingSite> listSites() {
    return waitsBySite.entrySet().stream()
        .map(
            site ->
                WaitingSite.newBuilder()
                    .setSiteId(site.getKey())
                    .setSinceMillis(site.getValue().sinceMillis)
                    .build())
        .toList();
  }
}
