package io.tallystream.coordinator.leader.state;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.LedgerViews;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.LedgerMembers;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.ShardPrimary;
import io.tallystream.protocol.proto.WorkerMember;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** The primaries and the standbys of the ledger's shards. */
public final class ShardTable {
  private final ClusterSpec cluster;
  private final Metadata metadata;
  private final List<ShardReplicas> replicaSets = new ArrayList<>();
  private List<ShardView> shards;
  private List<WorkerMember> members = List.of();
  private List<NodeSpec> nodes = List.of();
  private final Map<String, Long> copiedIntentBatchesByNode = new HashMap<>();
  private final Map<String, Long> answerMillisByNode = new HashMap<>();
  private long requestNumber;
  private long finishedScrubId;

  ShardTable(ClusterSpec cluster, Metadata metadata) {
    this.cluster = cluster;
    this.metadata = metadata;
    List<WorkerMember> logged = LedgerMembers.listMembers(cluster, metadata.getMembership());
    for (int index = 0; index < cluster.getShardCount(); index++) {
      replicaSets.add(
          new ShardReplicas(
              LedgerMembers.listNodes(logged),
              getLoggedPrimary(index),
              cluster.getSetting(CoordinatorSettings.LEDGER_FAILOVER_MILLIS)));
      replicaSets.get(index).setFirstPrimary(cluster.getFirstPrimary(index));
    }
    shards = listPrimaries();
    applyMembers(logged);
  }

  /** Follows a change of the ledger nodes. */
  public void applyMembers(List<WorkerMember> next) {
    if (next.equals(members)) {
      return;
    }
    members = next;
    nodes = LedgerMembers.listNodes(next);
    List<NodeSpec> activeNodes =
        LedgerMembers.listNodes(
            next.stream()
                .filter(member -> member.getState() == WorkerMember.State.ACTIVE)
                .toList());
    // The merged lists of two timelines may have no active node.
    List<List<NodeSpec>> rankings =
        ShardPlacement.rankNodes(
            replicaSets.stream().map(ShardReplicas::getReachedHomeName).toList(),
            activeNodes.isEmpty() ? nodes : activeNodes);
    replicaSets.forEach(replicas -> replicas.setNodes(rankings.get(replicas.index), nodes));
  }

  /** Returns whether a round of fences has run with the ledger nodes {@code expected}. */
  public boolean hasAppliedMembers(List<WorkerMember> expected) {
    return requestNumber > 0 && members.equals(expected);
  }

  public void recordCopiedIntent(String nodeName, long batch) {
    copiedIntentBatchesByNode.put(nodeName, batch);
  }

  /** Returns the last intent in the log copy of {@code nodeName}, or -1 if it has not answered. */
  public long getCopiedIntentBatch(String nodeName) {
    return copiedIntentBatchesByNode.getOrDefault(nodeName, -1L);
  }

  /** Returns the ledger nodes that are not removed. */
  public List<NodeSpec> getNodes() {
    return nodes;
  }

  public Optional<NodeSpec> findNode(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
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

  public void recordAnswer(String nodeName, long nowMillis) {
    answerMillisByNode.put(nodeName, nowMillis);
  }

  /**
   * Finishes the scrub once every replica has, and every ledger node answers. It then stays
   * finished, so that a node that restarts later need not repeat hours of reads. Without {@code
   * scrubsShards}, a replica only needs to have answered.
   */
  public void updateScrub(long scrubId, boolean scrubsShards, long nowMillis) {
    if (!hasFinishedScrub(scrubId)
        && nodes.stream()
            .map(node -> answerMillisByNode.get(node.name()))
            .allMatch(millis -> millis != null && nowMillis - millis < Timeouts.SETTLE_MILLIS)
        && listStoringReplicas().stream()
            .allMatch(
                replica ->
                    scrubsShards
                        ? replica.status.getScrub().getFinishedId() == scrubId
                        : replica.hasAnswered())) {
      finishedScrubId = scrubId;
    }
  }

  /** A standby that shares its primary's sink has no open storage, and at most a former status. */
  private List<ShardView> listStoringReplicas() {
    return listReplicas().stream()
        .filter(replica -> !replica.sharesSink || shards.contains(replica))
        .toList();
  }

  /** {@code scrubId} is that of the latest request, or 0. */
  public boolean hasFinishedScrub(long scrubId) {
    return scrubId == finishedScrubId;
  }

  /** Returns the time since the oldest of the last complete passes over an audit trail started. */
  public Optional<Long> findScrubAgeMillis(long nowMillis) {
    long maxAgeMillis = 0;
    for (ShardView replica : listStoringReplicas()) {
      if (replica.status.getScrub().hasAgeMillis()) {
        long statusAgeMillis = nowMillis - answerMillisByNode.getOrDefault(replica.name, nowMillis);
        maxAgeMillis =
            Math.max(maxAgeMillis, replica.status.getScrub().getAgeMillis() + statusAgeMillis);
      } else {
        return Optional.empty();
      }
    }
    return Optional.of(maxAgeMillis);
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
