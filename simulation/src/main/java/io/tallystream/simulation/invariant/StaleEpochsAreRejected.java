package io.tallystream.simulation.invariant;

import io.tallystream.protocol.proto.CommitResult;
import io.tallystream.protocol.proto.CommitStatus;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.PartitionCommit;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Invariant 6: once a shard has answered a fence, it applies no request of a lower epoch. Every
 * commit, publication and discard must stem from a request that was not stale when it arrived.
 */
final class StaleEpochsAreRejected implements Invariant {
  private record CommitKey(long batch, int partition, long attempt) {}

  private static final class Shard {
    final Set<CommitKey> permittedCommits = new HashSet<>();
    long fencedEpoch;
    int damageCount;
    long permittedBatch;
    long permittedGeneration;
  }

  private final SimulatedCluster cluster;
  private final Map<String, Shard> shardsByName = new HashMap<>();

  StaleEpochsAreRejected(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void checkDeliveredMessage(Message message) {
    Envelope envelope = message.envelope();
    if (envelope.hasCommitRequest()) {
      Shard shard = getShard(message.recipient());
      if (envelope.getCommitRequest().getEpoch() >= shard.fencedEpoch) {
        for (PartitionCommit commit : envelope.getCommitRequest().getCommitsList()) {
          shard.permittedCommits.add(
              new CommitKey(
                  commit.getOutput().getBatch(),
                  commit.getOutput().getPartition(),
                  commit.getAttempt()));
        }
      }
    } else if (envelope.hasPublish()) {
      Shard shard = getShard(message.recipient());
      if (envelope.getPublish().getEpoch() >= shard.fencedEpoch) {
        long batch = envelope.getPublish().getManifest().getHeader().getBatch();
        shard.permittedBatch = Math.max(shard.permittedBatch, batch);
      }
    } else if (envelope.hasDiscard()) {
      Shard shard = getShard(message.recipient());
      if (envelope.getDiscard().getEpoch() >= shard.fencedEpoch) {
        long generation = envelope.getDiscard().getGeneration() + 1;
        shard.permittedGeneration = Math.max(shard.permittedGeneration, generation);
      }
    }
  }

  @Override
  public void checkSentMessage(Message message) {
    if (message.envelope().hasShardStatus()) {
      checkStatus(message.sender(), message.envelope().getShardStatus());
    }
    for (CommitResult result : message.envelope().getCommitResponse().getResultsList()) {
      CommitKey key = new CommitKey(result.getBatch(), result.getPartition(), result.getAttempt());
      if (result.getStatus() == CommitStatus.COMMIT_STATUS_COMMITTED
          && !result.getSeed()
          && !getShard(message.sender()).permittedCommits.contains(key)) {
        throw createViolation("%s applied the stale %s".formatted(message.sender(), key));
      }
    }
  }

  private void checkStatus(String name, ShardStatus status) {
    Shard shard = getShard(name);
    if (status.getFenced() && status.getEpoch() < shard.fencedEpoch) {
      throw createViolation(
          "%s went from epoch=%d to %d".formatted(name, shard.fencedEpoch, status.getEpoch()));
    }
    if (status.getPublishedBatch() > shard.permittedBatch
        || status.getGeneration() > shard.permittedGeneration) {
      throw createViolation(
          "%s reached publishedBatch=%d and generation=%d through a stale request"
              .formatted(name, status.getPublishedBatch(), status.getGeneration()));
    }
    if (status.getFenced()) {
      shard.fencedEpoch = status.getEpoch();
    }
  }

  private Shard getShard(String name) {
    Shard shard = shardsByName.computeIfAbsent(name, key -> new Shard());
    int damageCount = cluster.getNode(name).getDamageCount();
    if (shard.damageCount != damageCount) {
      shard.damageCount = damageCount;
      shard.fencedEpoch = 0;
    }
    return shard;
  }
}
