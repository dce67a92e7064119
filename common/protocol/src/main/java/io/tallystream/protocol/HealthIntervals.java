package io.tallystream.protocol;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Role;

/**
 * The time scale of health measurements; see journal/health.md.
 *
 * @param probeMillis the time between samples, which grows with the cluster to bound their cost
 */
public record HealthIntervals(long probeMillis) {
  public static HealthIntervals fromCluster(ClusterSpec cluster) {
    long workerCount = cluster.getNodes(Role.WORKER).size();
    return new HealthIntervals(Math.max(250, Math.min(2_000, 8 * workerCount)));
  }

  /** Returns the least wait that makes a disk or a link slow. */
  public long getSlowWaitMillis() {
    return Math.max(1_000, 2 * probeMillis);
  }

  /** Returns how long a finished wait is still reported. */
  public long getRetentionMillis() {
    return getSlowWaitMillis() * 3 / 2;
  }
}
