package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.proto.StateSource;
import java.util.List;

/**
 * Decides whether a new attempt fetches its state from the ledger, and from which node. Otherwise
 * it replays lineage from a checkpoint. See journal/state-changelog.md.
 */
public final class StateSources {
  /** One failure is no reason for a long replay, because the named batch may just be outdated. */
  private static final int MAX_FAILURE_COUNT = 3;

  /** Each batch that a standby lacks is mapped again. */
  private static final int MAX_LAG_BATCHES = 2;

  private StateSources() {}

  /**
   * Returns the published states of {@code partition} from which an attempt can start, the best
   * first. A fetch from a standby overlaps the replacement of a silent primary.
   */
  public static List<StateSource> listSources(
      ClusterState state, Metadata metadata, int partition) {
    return listSources(
        state, metadata, partition, StagePolicy.findMaxStartBatch(state, metadata, partition));
  }

  /** Names the state as of {@code maxBatch} in place of a later one. */
  static List<StateSource> listSources(
      ClusterState state, Metadata metadata, int partition, long maxBatch) {
    if (state.attempts.getSourceFailureCount(partition) >= MAX_FAILURE_COUNT) {
      return List.of();
    }
    return listShardSources(state, metadata, state.shards.getShard(partition)).stream()
        .filter(source -> source.getBatch() <= maxBatch || metadata.hasPlan(maxBatch))
        .map(
            source ->
                source.getBatch() <= maxBatch
                    ? source
                    : describeSource(source.getNode(), metadata.getHeader(maxBatch)))
        .toList();
  }

  static List<StateSource> listShardSources(
      ClusterState state, Metadata metadata, ShardView primary) {
    if (!primary.isFenced() || primary.getStatus().getRebuilding()) {
      return List.of();
    }
    List<ShardView> views =
        state.shards.getReplicaSets().get(primary.index).listAnsweringViews().stream()
            .filter(view -> hasState(view, primary, metadata))
            .toList();
    if (views.isEmpty() && hasState(primary, primary, metadata)) {
      views = List.of(primary);
    }
    long latestBatch =
        views.stream().mapToLong(view -> view.getStatus().getPublishedBatch()).max().orElse(0);
    return views.stream()
        .filter(view -> view.getStatus().getPublishedBatch() >= latestBatch - MAX_LAG_BATCHES)
        .map(
            view ->
                describeSource(view.name, metadata.getHeader(view.getStatus().getPublishedBatch())))
        .toList();
  }

  public static boolean hasSource(ClusterState state, Metadata metadata, int partition) {
    return !listSources(state, metadata, partition).isEmpty();
  }

  private static StateSource describeSource(String nodeName, BatchHeader header) {
    return StateSource.newBuilder()
        .setNode(nodeName)
        .setBatch(header.getBatch())
        .setPlanHash(header.getPlanHash())
        .setBranchId(header.getBranchId())
        .build();
  }

  /** A plan is retained from the released batch on, so the input of all later batches exists. */
  private static boolean hasState(ShardView view, ShardView primary, Metadata metadata) {
    ShardStatus status = view.getStatus();
    long batch = status.getPublishedBatch();
    return view.isFenced()
        && status.getStoresState()
        && !status.getRebuilding()
        && batch <= primary.getStatus().getPublishedBatch()
        && metadata.hasPlan(batch)
        && metadata.getHeader(batch).getPlanVersion() != 0;
  }
}
