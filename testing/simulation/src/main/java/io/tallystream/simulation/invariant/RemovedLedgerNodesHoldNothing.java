package io.tallystream.simulation.invariant;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * A ledger node is removed only after another node has reported, for each shard, the last batch
 * that it published as the primary. A coordinator that has applied the removal never fences it.
 */
final class RemovedLedgerNodesHoldNothing implements Invariant {
  private record Replica(String nodeName, int shardIndex) {}

  private final SimulatedCluster cluster;
  private final Map<Replica, Long> reportedBatches = new LinkedHashMap<>();
  private final Map<Replica, Long> primaryBatches = new LinkedHashMap<>();
  private final Set<String> removedNames = new HashSet<>();

  RemovedLedgerNodesHoldNothing(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void checkSentMessage(Message message) {
    if (message.envelope().hasShardStatus()) {
      ShardStatus status = message.envelope().getShardStatus();
      Replica replica = new Replica(message.sender(), status.getShardIndex());
      reportedBatches.merge(replica, status.getPublishedBatch(), Math::max);
      if (status.getFenced() && !status.getCopy()) {
        primaryBatches.merge(replica, status.getPublishedBatch(), Math::max);
      }
    }
    Coordinator coordinator = cluster.getNode(message.sender()).findCoordinator();
    if (coordinator == null || !message.envelope().hasFence()) {
      return;
    }
    for (WorkerMember member : coordinator.getMetadata().getMembership().getOtherNodesList()) {
      if (member.getState() == WorkerMember.State.REMOVED) {
        if (message.recipient().equals(member.getName())) {
          throw createViolation(
              "%s fenced the removed %s".formatted(message.sender(), member.getName()));
        }
        if (removedNames.add(member.getName())) {
          primaryBatches.forEach(this::checkHandedOver);
        }
      }
    }
  }

  private void checkHandedOver(Replica replica, long batch) {
    if (reportedBatches.entrySet().stream()
        .noneMatch(
            other ->
                other.getKey().shardIndex() == replica.shardIndex()
                    && !removedNames.contains(other.getKey().nodeName())
                    && other.getValue() >= batch)) {
      throw createViolation("only the removed %s has batch=%d".formatted(replica, batch));
    }
  }
}
