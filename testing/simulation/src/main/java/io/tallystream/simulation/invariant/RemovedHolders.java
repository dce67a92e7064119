package io.tallystream.simulation.invariant;

import io.tallystream.protocol.Block;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.ReplicateBlock;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.simulation.workload.SentRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Finds the records whose acknowledgement may rest only on workers removed with --accept-loss. */
final class RemovedHolders {
  private final SimulatedCluster cluster;
  private final Map<ReplicateBlock, Set<String>> holdersByBlock = new HashMap<>();

  RemovedHolders(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  void handleDeliveredMessage(Message message) {
    if (message.envelope().getStorage().hasReplicateBlock()) {
      Set<String> holders =
          holdersByBlock.computeIfAbsent(
              message.envelope().getStorage().getReplicateBlock().toBuilder()
                  .clearWriterLogFull()
                  .build(),
              block -> new HashSet<>());
      holders.add(message.sender());
      holders.add(message.recipient());
    }
  }

  /** Returns whether two such workers hold the same block with the record {@code id}. */
  boolean isHeldByRemovedPair(SentRecord.Id id) {
    Set<SentRecord.Id> heldIds = new HashSet<>();
    holdersByBlock.forEach(
        (message, holders) -> {
          if (holders.stream().map(cluster::getNode).filter(SimulatedNode::isLossAccepted).count()
              > 1) {
            Block block = Block.decodeBlock(ByteStrings.toSlice(message.getBlock()));
            BatchHistory.visitIds(
                ByteStrings.wrapSlice(block.encodedRuns()),
                (heldId, timeMillis) -> heldIds.add(heldId));
          }
        });
    return heldIds.contains(id);
  }
}
