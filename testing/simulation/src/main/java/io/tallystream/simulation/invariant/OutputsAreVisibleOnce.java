package io.tallystream.simulation.invariant;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.CommitResult;
import io.tallystream.protocol.proto.CommitStatus;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.PartitionCommit;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.simulation.cluster.LedgerRead;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Promise 2: one attempt wins each (batch, partition), and a reader of a batch sees all of its rows
 * exactly once. Only a discard, a failover or a damaged disk lets another attempt commit it again.
 */
final class OutputsAreVisibleOnce implements Invariant {
  private record CommitKey(
      long batch, int partition, String node, long generation, int damageCount, int dropCount) {}

  private record ShardCopy(String node, int shardIndex) {}

  private record DropRequest(ShardCopy copy, long requestNumber) {}

  private final SimulatedCluster cluster;
  private final BatchHistory history;
  private final Map<String, Long> generationsByAttempt = new HashMap<>();
  private final Map<CommitKey, Long> winningAttempts = new HashMap<>();
  private final Set<DropRequest> dropRequests = new HashSet<>();

  /** A node deletes a dropped copy with its commits, and its generation starts again. */
  private final Map<ShardCopy, Integer> dropCounts = new HashMap<>();

  OutputsAreVisibleOnce(SimulatedCluster cluster, BatchHistory history) {
    this.cluster = cluster;
    this.history = history;
  }

  @Override
  public void checkDeliveredMessage(Message message) {
    Fence fence = message.envelope().getFence();
    if (fence.getRole() == Fence.Role.DROPPED_COPY) {
      dropRequests.add(
          new DropRequest(
              new ShardCopy(message.recipient(), fence.getPrimary().getShardIndex()),
              fence.getRequestNumber()));
    }
  }

  @Override
  public void checkSentMessage(Message message) {
    countConfirmedDrop(message);
    for (PartitionCommit commit : message.envelope().getCommitRequest().getCommitsList()) {
      generationsByAttempt.put(
          commit.getAttempt() + "@" + message.recipient(),
          message.envelope().getCommitRequest().getGeneration());
    }
    for (CommitResult result : message.envelope().getCommitResponse().getResultsList()) {
      if (result.getStatus() == CommitStatus.COMMIT_STATUS_COMMITTED && !result.getBootstrap()) {
        int shardIndex =
            ClusterSpec.getShardIndex(result.getPartition(), cluster.getSpec().getShardCount());
        CommitKey key =
            new CommitKey(
                result.getBatch(),
                result.getPartition(),
                message.sender(),
                generationsByAttempt.getOrDefault(result.getAttempt() + "@" + message.sender(), 0L),
                cluster.getNode(message.sender()).getDamageCount(),
                dropCounts.getOrDefault(new ShardCopy(message.sender(), shardIndex), 0));
        Long winner = winningAttempts.putIfAbsent(key, result.getAttempt());
        if (winner != null && winner != result.getAttempt()) {
          throw createViolation(
              "attempts %d and %d both won %s".formatted(winner, result.getAttempt(), key));
        }
      }
    }
  }

  /** A node ignores a stale request to drop its copy, which then excuses no second winner. */
  private void countConfirmedDrop(Message message) {
    ShardStatus status = message.envelope().getShardStatus();
    if (status.hasHeartbeat() && !status.getHeartbeat().getHosted()) {
      ShardCopy copy = new ShardCopy(message.sender(), status.getShardIndex());
      if (dropRequests.remove(new DropRequest(copy, status.getRequestNumber()))) {
        dropCounts.merge(copy, 1, Integer::sum);
      }
    }
  }

  @Override
  public void checkLedgerRead(LedgerRead read) {
    if (read.kind() == LedgerRead.Kind.ROWS) {
      checkRows(read, history.getExpectedOutput(read.batch()).listChangedRows());
    }
  }
}
