package io.tallystream.coordinator.leader.state;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.LedgerViews;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.ShardPrimary;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** The primaries and the standbys of the ledger's shards. */
public final class ShardTable {
  private final ClusterSpec cluster;
  private final Metadata metadata;
  private final List<ShardReplicas> replicaSets = new ArrayList<>();
  private List<ShardView> shards;
  private long requestNumber;

  ShardTable(ClusterSpec cluster, Metadata metadata) {
    this.cluster = cluster;
    this.metadata = metadata;
    List<NodeSpec> nodes = cluster.getNodes(Role.LEDGER);
    for (int index = 0; index < cluster.getShardCount(); index++) {
      replicaSets.add(
          new ShardReplicas(
              nodes,
              getLoggedPrimary(index),
              cluster.getSetting(CoordinatorSettings.LEDGER_FAILOVER_MILLIS)));
    }
    shards = listPrimaries();
  }

  /** Returns the replicas of each shard, by shard index. */
  public List<ShardReplicas> getReplicaSets() {
    return replicaSets;
  }

  /** Returns the primaries, by shard index. */
  public List<ShardView> getShards() {
    return shards;
  }

  /** Returns the primaries and the standbys. */
  public List<ShardView> listReplicas() {
    return replicaSets.stream().flatMap(replicas -> replicas.getViews().stream()).toList();
  }

  /** Returns whether every shard has a standby that could take over, or there is only one node. */
  public boolean hasAllCopies() {
    return replicaSets.stream().allMatch(ShardReplicas::hasCurrentStandby);
  }

  /** Returns the last batch that every standby has, or {@link Long#MAX_VALUE} if there is none. */
  public long getStandbyBatch() {
    return replicaSets.stream().mapToLong(ShardReplicas::getStandbyBatch).min().orElseThrow();
  }

  /** Like {@link #getStandbyBatch()}, for a standby of {@code partition} that is known to exist. */
  public long getStandbyBatch(int partition) {
    return replicaSets.get(getShard(partition).index).getReportedStandbyBatch();
  }

  /** Counts the silence of each primary from before this epoch. */
  public void adoptSilence(ToLongFunction<String> silenceMillis) {
    replicaSets.forEach(
        replicas -> replicas.adoptSilence(silenceMillis.applyAsLong(replicas.getPrimary().name)));
  }

  /** Starts a round of fences. */
  public void startRound() {
    replicaSets.forEach(
        replicas -> replicas.startRound(metadata.getPlans().getLatestReleasedCheckpointBatch()));
    SlowReplicas.markSlowReplicas(replicaSets);
  }

  public ShardView getShard(int partition) {
    return shards.get(ClusterSpec.getShardIndex(partition, shards.size()));
  }

  /**
   * Returns the last batch that the fenced shard of {@code partition} has of it; -1 if it needs a
   * bootstrap.
   */
  public long getCommittedBatch(int partition) {
    return getShard(partition).status.getCommittedBatches(partition / shards.size());
  }

  /**
   * Returns the number of the latest fence; a status that echoes a later one was read after now.
   */
  public long getRequestNumber() {
    return requestNumber;
  }

  /**
   * Returns whether a retained checkpoint can supply what the fenced shard of {@code partition}
   * needs next.
   */
  public boolean canResume(int partition) {
    long committedBatch = getCommittedBatch(partition);
    return committedBatch < 0
        || committedBatch >= metadata.getPlans().getReleasedCheckpointBatch(partition);
  }

  /** Returns the latest batch that every primary has now. */
  public long getLeastPublishedBatch() {
    return shards.stream()
        .mapToLong(shard -> shard.status.getRebuilding() ? 0 : shard.status.getPublishedBatch())
        .min()
        .orElseThrow();
  }

  /**
   * Returns whether every primary has published {@code batch}, or has all its commits as the next.
   */
  public boolean hasAllCommits(long batch) {
    return shards.stream()
        .allMatch(
            shard -> shard.status.getPublishedBatch() >= batch || shard.status.hasNextTotals());
  }

  /** Returns the number of a fence that is about to be sent. */
  public long takeRequestNumber() {
    return ++requestNumber;
  }

  /** Follows the logged primary of a shard. */
  public void applyLoggedPrimary(int shardIndex) {
    replicaSets.get(shardIndex).applyAssignment(getLoggedPrimary(shardIndex));
    shards = listPrimaries();
  }

  public void handleDisconnect(String name) {
    shards.stream()
        .filter(shard -> shard.name.equals(name))
        .forEach(
            shard -> {
              shard.statusMillis = Long.MIN_VALUE / 2;
              shard.disconnected = true;
            });
  }

  private ShardPrimary getLoggedPrimary(int shardIndex) {
    return LedgerViews.getPrimary(metadata.getLedgerView(), cluster, shardIndex);
  }

  private List<ShardView> listPrimaries() {
    return replicaSets.stream().map(ShardReplicas::getPrimary).toList();
  }
}
