package io.tallystream.simulation.invariant;

import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.simulation.cluster.DurableState;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import java.util.Set;

/**
 * Invariant 3: a plan is committed before its first task, a replan changes only the job version and
 * the quarantines of batches without an intent, and the blocks of a batch are durable until its
 * release.
 */
record PlansAreCommittedAndDurable(BatchHistory history) implements Invariant {
  @Override
  public void checkRepeatedPlan(BatchPlan plan) {
    long batch = plan.getManifest().getHeader().getBatch();
    if (!plan.equals(history.findPlan(plan.getManifest().getHeader().getPlanHash()))) {
      throw createViolation("batch=%d has two different plans".formatted(batch));
    }
  }

  @Override
  public void checkReplacingPlan(BatchPlan plan) {
    long batch = plan.getManifest().getHeader().getBatch();
    if (batch <= history.getIntentBatch()) {
      throw createViolation("batch=%d is replanned after its intent".formatted(batch));
    }
    checkReplacedPlan(plan);
  }

  @Override
  public void checkReplacedPlan(BatchPlan plan) {
    long batch = plan.getManifest().getHeader().getBatch();
    if (!clearReplaceableFields(plan).equals(clearReplaceableFields(history.getPlan(batch)))) {
      throw createViolation("a replan changes the input of batch=%d".formatted(batch));
    }
  }

  @Override
  public void checkSentMessage(Message message) {
    if (message.envelope().hasBatchLaunch()) {
      BatchHeader header = message.envelope().getBatchLaunch().getHeader();
      BatchPlan plan = history.findPlan(header.getPlanHash());
      if (plan == null || !header.equals(plan.getManifest().getHeader())) {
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

  private static BatchPlan clearReplaceableFields(BatchPlan plan) {
    BatchHeader.Builder header =
        plan.getManifest().getHeader().toBuilder()
            .clearPlanHash()
            .clearPreviousPlanHash()
            .clearFirstPlanHash()
            .clearJobVersion();
    BatchPlan.Builder cleared =
        BatchPlan.newBuilder().setManifest(plan.getManifest().toBuilder().setHeader(header));
    plan.getRangesList()
        .forEach(range -> cleared.addRanges(range.toBuilder().clearQuarantinedRecords()));
    return cleared.build();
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
