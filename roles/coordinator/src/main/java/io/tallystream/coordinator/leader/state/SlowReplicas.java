package io.tallystream.coordinator.leader.state;

import java.util.ArrayList;
import java.util.List;

/**
 * Finds the ledger nodes that answer but are slow, by comparison with the other nodes. A copy
 * receives and writes what its holder does, so it is a standing test of its node's link and disk.
 * When all replicas trail, the cause is overload, and none is slow. See journal/ledger-failover.md.
 */
final class SlowReplicas {
  /** A slow replica trails for this much more of the time than the fastest one in its role. */
  private static final double MAX_EXCESS_FRACTION = 0.2;

  private SlowReplicas() {}

  /** Call once per round. A shared sink is as slow for every node, and is left out. */
  static void markSlowReplicas(List<ShardReplicas> replicaSets) {
    List<ShardView> holders = replicaSets.stream().map(ShardReplicas::getHolder).toList();
    List<ShardView> currentCopies = new ArrayList<>();
    for (ShardReplicas replicas : replicaSets) {
      replicas.streamCopies().filter(replicas::isCurrent).forEach(currentCopies::add);
    }
    for (ShardReplicas replicas : replicaSets) {
      ShardView holder = replicas.getHolder();
      if (!holder.sharesSink) {
        long aheadCount =
            holders.stream().filter(other -> getProgress(other) > getProgress(holder)).count();
        addSample(holder, 2 * aheadCount >= holders.size(), holders);
        replicas.streamCopies().forEach(copy -> markCopy(copy, holder, currentCopies));
      }
    }
  }

  private static void markCopy(ShardView copy, ShardView holder, List<ShardView> currentCopies) {
    long lagBatches = holder.status.getPublishedBatch() - copy.status.getPublishedBatch();
    if (copy.caughtUp) {
      addSample(copy, lagBatches > 0, currentCopies);
    }
    if (copy.lagRounds > 0
        && copy.lagRounds % ShardReplicas.MAX_LAG_ROUNDS == 0
        && !copy.status.getReseeding()) {
      copy.fallingBehind |=
          lagBatches >= copy.checkedLagBatches
              && currentCopies.stream().anyMatch(other -> !other.name.equals(copy.name));
      copy.checkedLagBatches = lagBatches;
    }
  }

  private static void addSample(ShardView view, boolean trailing, List<ShardView> peers) {
    view.trailingFraction +=
        ((trailing ? 1 : 0) - view.trailingFraction) / ShardReplicas.MAX_LAG_ROUNDS;
    view.slow =
        peers.stream()
            .filter(peer -> !peer.name.equals(view.name))
            .anyMatch(peer -> view.trailingFraction - peer.trailingFraction > MAX_EXCESS_FRACTION);
  }

  /** Counts the commit and the publication of each batch as one step. */
  private static long getProgress(ShardView holder) {
    return 2 * holder.status.getPublishedBatch() + (holder.status.hasNextTotals() ? 1 : 0);
  }
}
