package io.tallystream.simulation.invariant;

import io.tallystream.simulation.cluster.DurableState;
import io.tallystream.simulation.model.BatchHistory;
import java.util.Set;

/**
 * Invariant 7: every partition can be rebuilt, because it has a durable checkpoint at or after the
 * released batch. {@link PlansAreCommittedAndDurable} checks the blocks of the later batches.
 */
record LineageIsRetained(BatchHistory history, int partitionCount) implements Invariant {
  @Override
  public void checkDurableState(DurableState state) {
    long releasedBatch = history.getReleasedBatch();
    for (int partition = 0; releasedBatch > 0 && partition < partitionCount; partition++) {
      Set<String> domains = state.findCheckpointDomains(partition, releasedBatch);
      if (!state.isDurable(domains)) {
        throw createViolation(
            "partition=%d has a checkpoint at or after releasedBatch=%d only in domains=%s"
                .formatted(partition, releasedBatch, domains));
      }
    }
  }
}
