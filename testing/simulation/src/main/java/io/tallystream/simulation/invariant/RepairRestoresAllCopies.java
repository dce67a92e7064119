package io.tallystream.simulation.invariant;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.simulation.cluster.DurableState;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.model.BatchHistory;
import java.util.Set;

/**
 * When {@code fully_replicated} is reported after damage to a worker's disk, every retained block
 * that was planned before the damage is synced in three domains, or in all if there are fewer.
 */
final class RepairRestoresAllCopies implements Invariant {
  private final SimulatedCluster cluster;
  private final BatchHistory history;
  private long damageCount;
  private long lastBatchBeforeDamage;

  RepairRestoresAllCopies(SimulatedCluster cluster, BatchHistory history) {
    this.cluster = cluster;
    this.history = history;
  }

  @Override
  public void checkNewPlan(BatchPlan plan) {
    detectDamage();
  }

  @Override
  public void checkRepairedState(DurableState state) {
    detectDamage();
    long domainCount =
        cluster.listNodes(Role.WORKER).stream()
            .map(worker -> worker.getSpec().domain())
            .distinct()
            .count();
    long expectedCount = Math.min(ClusterSpec.TARGET_COPY_COUNT, domainCount);
    for (long batch = history.getReleasedBatch() + 1; batch <= lastBatchBeforeDamage; batch++) {
      history.visitBlocks(
          batch,
          (segment, index) -> {
            Set<String> domains = state.findBlockDomains(segment, index);
            if (domains.size() < expectedCount) {
              throw createViolation(
                  "block=%d of segment=%s is synced only in domains=%s, expected %d"
                      .formatted(index, segment, domains, expectedCount));
            }
          });
    }
  }

  private void detectDamage() {
    long newDamageCount =
        cluster.listNodes(Role.WORKER).stream().mapToLong(SimulatedNode::getDamageCount).sum();
    if (newDamageCount > damageCount) {
      lastBatchBeforeDamage = history.getPlannedBatch();
    }
    damageCount = newDamageCount;
  }
}
