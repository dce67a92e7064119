package io.tallystream.simulation.invariant;

import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import java.util.HashMap;
import java.util.Map;

/**
 * Once a shard has published a batch, no shard publishes that number with another plan, and no
 * leader of that epoch or a later one launches another plan for it.
 */
public final class PublishedPlansNeverChange implements Invariant {
  private record Publication(long planHash, long epoch) {}

  private final Map<Long, Publication> publicationsByBatch = new HashMap<>();

  /**
   * Checks only this invariant, for a run that loses unpublished plans, which the others forbid.
   */
  public static void checkCluster(SimulatedCluster cluster) {
    Invariant invariant = new PublishedPlansNeverChange();
    cluster.getMessageFaults().addSendListener(invariant::checkSentMessage);
  }

  @Override
  public void checkSentMessage(Message message) {
    ShardStatus status = message.envelope().getShardStatus();
    if (status.getPublishedPlanHash() != 0) {
      publicationsByBatch.putIfAbsent(
          status.getPublishedBatch(),
          new Publication(status.getPublishedPlanHash(), status.getEpoch()));
      checkPlan(message, status.getPublishedBatch(), status.getPublishedPlanHash(), Long.MAX_VALUE);
    }
    BatchLaunch launch = message.envelope().getBatchLaunch();
    if (launch.hasHeader()) {
      checkPlan(
          message,
          launch.getHeader().getBatch(),
          launch.getHeader().getPlanHash(),
          launch.getEpoch());
    }
  }

  private void checkPlan(Message message, long batch, long planHash, long epoch) {
    Publication first = publicationsByBatch.get(batch);
    if (first != null && epoch >= first.epoch() && planHash != first.planHash()) {
      throw createViolation(
          "%s has planHash=%d for batch=%d, which was published with planHash=%d"
              .formatted(message.sender(), planHash, batch, first.planHash()));
    }
  }
}
