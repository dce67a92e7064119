package io.tallystream.simulation.invariant;

import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.runtime.MessageFaults.Message;

/** A worker makes no block if it started as a non-member, or with a file that disagrees. */
record OnlyMembersAcceptInput(SimulatedCluster cluster) implements Invariant {
  @Override
  public void checkSentMessage(Message message) {
    if (message.envelope().getStorage().hasReplicateBlock()
        && !cluster.getNode(message.sender()).mayAcceptInput()) {
      throw createViolation(
          message.sender() + " made a block, but is not a member or has a wrong file");
    }
  }
}
