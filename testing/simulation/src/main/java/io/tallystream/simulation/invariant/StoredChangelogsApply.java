package io.tallystream.simulation.invariant;

import io.tallystream.simulation.cluster.SimulatedCluster;

/**
 * Every changelog that a ledger node stores builds the reducer's state. A node that finds otherwise
 * has its shard reseeded, so no other invariant would notice.
 */
record StoredChangelogsApply(SimulatedCluster cluster) implements Invariant {
  @Override
  public void checkFinalState(long visibleBatch) {
    long count = cluster.sumCounters().getOrDefault("ledger_invalid_changelogs_total", 0L);
    if (count > 0 && !cluster.hasAlteredOutput()) {
      throw createViolation("%d reads found changes that do not fit their state".formatted(count));
    }
  }
}
