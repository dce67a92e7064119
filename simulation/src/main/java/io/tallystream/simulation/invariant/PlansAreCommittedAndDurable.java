package io.tallystream.simulation.invariant;

import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.simulation.cluster.DurableState;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import java.util.Set;

/**
 * Invariant 3: a batch has one plan for ever, committed before its first task, and the blocks of
 * its ranges are durable from then until its release.
 */
record PlansAreCommittedAndDurable(BatchHistory history) implements Invariant {
  @Override
  public void checkRepeatedPlan(BatchPlan plan) {
    long batch = plan.getManifest().getHeader().getBatch();
    if (!plan.equals(history.getPlan(batch))) {
      throw createViolation("batch=%d has two different plans".formatted(batch));
    }
  }

  @Override
  public void checkSentMessage(Message message) {
    if (message.envelope().hasBatchLaunch()) {
      BatchHeader header = message.envelope().getBatchLaunch().getHeader();
      if (header.getBatch() > history.getPlannedBatch()
          || !header.equals(history.getPlan(header.getBatch()).getManifest().getHeader())) {
        throw createViolation(
            "%s launches batch=%d from a plan that is not committed"
                .formatted(message.sender(), header.getBatch()));
      }
    }
  }

  @Override
  public void checkDurableState(DurableState state) {
    for (long batch = history.getReleasedBatch() + 1; batch <= history.getPlannedBatch(); batch++) {
      checkBlocks(state, batch);
    }
  }

  private void checkBlocks(DurableState state, long batch) {
    history.visitBlocks(
        batch,
        (segment, index) -> {
          Set<String> domains = state.findBlockDomains(segment, index);
          if (!state.isDurable(domains)) {
            throw createViolation(
                "block=%d of segment=%s in unreleased batch=%d is synced only in domains=%s"
                    .formatted(index, segment, batch, domains));
          }
        });
  }
}
