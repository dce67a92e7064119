package io.tallystream.simulation.invariant;

import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.runtime.SimulatedHost;
import java.time.Duration;
import java.util.List;

/**
 * Expiry time never runs faster than true time, whatever the clocks do. Plan time is never ahead of
 * true time while a majority of the coordinators' clocks have been right. A plan accepts true time
 * as an event time, unless the first plan was made on clocks that were a day behind.
 */
final class PlanTimeFollowsTrueTime implements Invariant {
  /** A leader prefers its own clock while that is this close to the majority's. */
  static final long MAX_ERROR_MILLIS = 2_000;

  private static final long MAX_FUTURE_MILLIS = Duration.ofDays(1).toMillis();

  private final SimulatedCluster cluster;
  private BatchHeader previous = BatchHeader.getDefaultInstance();
  private long firstExpiryTimeMillis;
  private long firstPlanTimeMillis;

  PlanTimeFollowsTrueTime(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  static long getTrueTimeMillis(SimulatedCluster cluster) {
    return SimulatedHost.START_WALL_CLOCK_MILLIS + cluster.getSimulator().getNowMillis();
  }

  static boolean hasRightMajority(SimulatedCluster cluster) {
    List<SimulatedNode> coordinators = cluster.listNodes(Role.COORDINATOR);
    return coordinators.stream()
            .filter(node -> node.getHost().getMaxClockErrorMillis() == 0)
            .count()
        > coordinators.size() / 2;
  }

  @Override
  public void checkNewPlan(BatchPlan plan) {
    BatchHeader header = plan.getManifest().getHeader();
    long expiryTimeMillis = header.getTimes().getExpiryTimeMillis();
    if (header.getBatch() == 1) {
      firstExpiryTimeMillis = expiryTimeMillis;
      firstPlanTimeMillis = header.getCutTimeMillis();
    } else if (expiryTimeMillis < previous.getTimes().getExpiryTimeMillis()
        || expiryTimeMillis - firstExpiryTimeMillis > cluster.getSimulator().getNowMillis()) {
      throw createViolation(
          "expiryTimeMillis=%d of batch=%d decreased or outran true time: firstExpiryTimeMillis=%d"
              .formatted(expiryTimeMillis, header.getBatch(), firstExpiryTimeMillis));
    }
    if (header.getCutTimeMillis() < previous.getCutTimeMillis()
        && header.getTimes().getAcceptBatch() != header.getBatch()) {
      throw createViolation("the plan time of batch=%d decreased".formatted(header.getBatch()));
    }
    long aheadMillis = header.getCutTimeMillis() - getTrueTimeMillis(cluster);
    if (aheadMillis > MAX_ERROR_MILLIS && hasRightMajority(cluster)) {
      throw createViolation(
          "the plan time of batch=%d is aheadMillis=%d ahead of true time"
              .formatted(header.getBatch(), aheadMillis));
    }
    checkEventTimeLimit(header);
    previous = header;
  }

  private void checkEventTimeLimit(BatchHeader header) {
    long minLimitMillis = getTrueTimeMillis(cluster);
    if (!hasRightMajority(cluster)) {
      minLimitMillis = Math.min(minLimitMillis, firstPlanTimeMillis + MAX_FUTURE_MILLIS);
    }
    if (header.getTimes().getMaxEventTimeMillis() < minLimitMillis) {
      throw createViolation(
          "maxEventTimeMillis=%d of batch=%d is before minLimitMillis=%d"
              .formatted(
                  header.getTimes().getMaxEventTimeMillis(), header.getBatch(), minLimitMillis));
    }
  }
}
