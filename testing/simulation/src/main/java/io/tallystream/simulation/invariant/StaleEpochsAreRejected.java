package io.tallystream.simulation.invariant;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.CommitResult;
import io.tallystream.protocol.proto.CommitStatus;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Fence;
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
 * commit, publication and discard must stem from a request that was not stale when it arrived. Each
 * epoch of a shard has one primary, because a shared sink tells its writers apart only by epoch.
 */
final class StaleEpochsAreRejected implements Invariant {
  private record CommitKey(long batch, int partition, long attempt) {}

  private record ShardEpoch(int shardIndex, long epoch) {}

  private static final class Shard {
    final Set<CommitKey> permittedCommits = new HashSet<>();
    long fencedEpoch;
    int damageCount;
    long permittedBatch;
    long permittedGeneration;
    long reportedGeneration;
    boolean copying;
    long copyEpoch;
    boolean mayBeDeleted;
    long startNonce;
  }

  private final SimulatedCluster cluster;
  private final Map<String, Shard> shardsByName = new HashMap<>();
  private final Map<ShardEpoch, String> primariesByEpoch = new HashMap<>();

  StaleEpochsAreRejected(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void checkDeliveredMessage(Message message) {
    Envelope envelope = message.envelope();
    if (envelope.hasCommitRequest()) {
      for (PartitionCommit commit : envelope.getCommitRequest().getCommitsList()) {
        Shard shard =
            getShard(message.recipient(), getShardIndex(commit.getOutput().getPartition()));
        if (envelope.getCommitRequest().getEpoch() >= shard.fencedEpoch) {
          shard.permittedCommits.add(
              new CommitKey(
                  commit.getOutput().getBatch(),
                  commit.getOutput().getPartition(),
                  commit.getAttempt()));
        }
      }
    } else if (envelope.hasFence()) {
      Fence fence = envelope.getFence();
      Shard shard = getShard(message.recipient(), fence.getPrimary().getShardIndex());
      if (fence.getRole() != Fence.Role.PRIMARY && fence.getEpoch() >= shard.fencedEpoch) {
        shard.copying = true;
        shard.copyEpoch = Math.max(shard.copyEpoch, fence.getEpoch());
      }
      if (fence.getRole() == Fence.Role.DROPPED_COPY && fence.getEpoch() >= shard.fencedEpoch) {
        shard.mayBeDeleted = true;
      }
      // The first fence of a new timeline is a request to discard.
      if (fence.getDiscardBeforeEpoch() > shard.fencedEpoch) {
        shard.permittedGeneration =
            Math.max(shard.permittedGeneration, shard.reportedGeneration + 1);
      }
    } else if (envelope.hasPublish()) {
      Shard shard = getShard(message.recipient(), envelope.getPublish().getShardIndex());
      if (envelope.getPublish().getEpoch() >= shard.fencedEpoch) {
        long batch = envelope.getPublish().getManifest().getHeader().getBatch();
        shard.permittedBatch = Math.max(shard.permittedBatch, batch);
      }
    } else if (envelope.hasDiscard()) {
      Shard shard = getShard(message.recipient(), envelope.getDiscard().getShardIndex());
      if (envelope.getDiscard().getEpoch() >= shard.fencedEpoch) {
        long generation = envelope.getDiscard().getGeneration() + 1;
        shard.permittedGeneration = Math.max(shard.permittedGeneration, generation);
      }
    }
  }

  @Override
  public void checkSentMessage(Message message) {
    if (message.envelope().hasShardStatus()
        && !message.envelope().getShardStatus().hasHeartbeat()) {
      checkStatus(message.sender(), message.envelope().getShardStatus());
    }
    for (CommitResult result : message.envelope().getCommitResponse().getResultsList()) {
      CommitKey key = new CommitKey(result.getBatch(), result.getPartition(), result.getAttempt());
      if (result.getStatus() == CommitStatus.COMMIT_STATUS_COMMITTED
          && !result.getBootstrap()
          && !getShard(message.sender(), getShardIndex(result.getPartition()))
              .permittedCommits
              .contains(key)) {
        throw createViolation("%s applied the stale %s".formatted(message.sender(), key));
      }
    }
  }

  private void checkStatus(String name, ShardStatus status) {
    Shard shard = getShard(name, status.getShardIndex());
    if (shard.startNonce != status.getStartNonce() && shard.mayBeDeleted) {
      shard.mayBeDeleted = false;
      shard.fencedEpoch = 0;
      shard.copying = true;
    }
    shard.startNonce = status.getStartNonce();
    if (status.getFenced() && status.getEpoch() < shard.fencedEpoch) {
      throw createViolation(
          "%s went from epoch=%d to %d".formatted(name, shard.fencedEpoch, status.getEpoch()));
    }
    if (shard.copying) {
      // A copy publishes and discards by itself, until it is fenced as the primary.
      shard.permittedBatch = Math.max(shard.permittedBatch, status.getPublishedBatch());
      shard.permittedGeneration = Math.max(shard.permittedGeneration, status.getGeneration());
      shard.copying =
          !status.getFenced() || status.getCopy() || status.getEpoch() <= shard.copyEpoch;
    }
    if (status.getPublishedBatch() > shard.permittedBatch
        || status.getGeneration() > shard.permittedGeneration) {
      throw createViolation(
          "%s reached publishedBatch=%d and generation=%d through a stale request"
              .formatted(name, status.getPublishedBatch(), status.getGeneration()));
    }
    shard.reportedGeneration = status.getGeneration();
    if (status.getFenced()) {
      shard.fencedEpoch = status.getEpoch();
    }
    if (status.getFenced() && !status.getCopy()) {
      ShardEpoch epoch = new ShardEpoch(status.getShardIndex(), status.getEpoch());
      String primary = primariesByEpoch.computeIfAbsent(epoch, absent -> name);
      if (!primary.equals(name)) {
        throw createViolation("%s and %s are both primaries in %s".formatted(primary, name, epoch));
      }
    }
  }

  private int getShardIndex(int partition) {
    return ClusterSpec.getShardIndex(partition, cluster.getSpec().getShardCount());
  }

  private Shard getShard(String name, int shardIndex) {
    Shard shard = shardsByName.computeIfAbsent(name + "/" + shardIndex, key -> new Shard());
    int damageCount = cluster.getNode(name).getDamageCount();
    if (shard.damageCount != damageCount) {
      shard.damageCount = damageCount;
      shard.fencedEpoch = 0;
    }
    return shard;
  }
}
