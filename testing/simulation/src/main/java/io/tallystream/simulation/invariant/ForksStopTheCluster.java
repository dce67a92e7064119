package io.tallystream.simulation.invariant;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.runtime.MessageFaults.Message;

/** A leader that knows of a fork publishes nothing, and lets no shard answer reads. */
final class ForksStopTheCluster implements Invariant {
  private final SimulatedCluster cluster;

  ForksStopTheCluster(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void checkSentMessage(Message message) {
    Coordinator coordinator = cluster.getNode(message.sender()).findCoordinator();
    boolean enablesShard =
        message.envelope().hasPublish()
            || (message.envelope().getFence().getStartNonce() != 0
                && !message.envelope().getFence().getForked());
    if (coordinator != null && enablesShard && coordinator.getTimelines().isForked()) {
      throw createViolation(
          "%s sends %s at a fork".formatted(message.sender(), message.envelope().getBodyCase()));
    }
  }
}
