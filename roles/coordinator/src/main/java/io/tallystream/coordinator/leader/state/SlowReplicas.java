package io.tallystream.coordinator.leader.state;

import io.tallystream.protocol.config.Timeouts;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the ledger nodes that answer but are slow, by comparison with the other nodes. A standby
 * receives and writes what its primary does, so it is a standing test of its node's link and disk.
 * When all replicas trail, the cause is overload, and none is slow. See journal/ledger-failover.md.
 */
final class SlowReplicas {
  /** A slow replica trails for this much more of the time than the fastest one in its role. */
  private static final double MAX_EXCESS_FRACTION = 0.2;

  /** Under load, some primary is always the last. A move costs more than so short a delay. */
  private static final long TOLERATED_TRAILING_ROUNDS =
      Timeouts.RETRY_MILLIS / ShardReplicas.ROUND_MILLIS;

  private SlowReplicas() {}

  /** Call once per round. A shared sink is as slow for every node, and is left out. */
  static void markSlowReplicas(List<ShardReplicas> replicaSets) {
    List<ShardView> primaries = replicaSets.stream().map(ShardReplicas::getPrimary).toList();
    List<ShardView> currentStandbys = new ArrayList<>();
    for (ShardReplicas replicas : replicaSets) {
      replicas.streamCopies().filter(replicas::isCurrent).forEach(currentStandbys::add);
    }
    for (ShardReplicas replicas : replicaSets) {
      ShardView primary = replicas.getPrimary();
      if (!primary.sharesSink) {
        long aheadCount =
            primaries.stream().filter(other -> getProgress(other) > getProgress(primary)).count();
        boolean trailing = !replicas.wasPrimaryBusy() && 2 * aheadCount >= primaries.size();
        primary.trailingRounds = trailing ? primary.trailingRounds + 1 : 0;
        addSample(
            primary,
            primary.trailingRounds > (replicas.isLoaded() ? TOLERATED_TRAILING_ROUNDS : 0),
            primaries);
        replicas.streamCopies().forEach(standby -> markCopy(standby, primary, currentStandbys));
      }
    }
  }

  private static void markCopy(
      ShardView standby, ShardView primary, List<ShardView> currentStandbys) {
    long lagBatches = primary.status.getPublishedBatch() - standby.status.getPublishedBatch();
    if (standby.caughtUp) {
      addSample(standby, lagBatches > 0, currentStandbys);
    }
    if (standby.lagRounds > 0
        && standby.lagRounds % ShardReplicas.MAX_LAG_ROUNDS == 0
        && !standby.status.getRebuilding()) {
      standby.fallingBehind |=
          lagBatches >= standby.checkedLagBatches
              && currentStandbys.stream().anyMatch(other -> !other.name.equals(standby.name));
      standby.checkedLagBatches = lagBatches;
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
  private static long getProgress(ShardView primary) {
    return 2 * primary.status.getPublishedBatch() + (primary.status.hasNextTotals() ? 1 : 0);
  }
}
