package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.proto.StateSource;
import java.util.Comparator;
import java.util.Optional;

/**
 * Decides whether a new attempt fetches its state from the ledger, and from which node. Otherwise
 * it replays lineage from a checkpoint. See journal/state-changelog.md.
 */
public final class StateSources {
  /** One failure is no reason for a long replay, because the named batch may just be outdated. */
  private static final int MAX_FAILURE_COUNT = 3;

  private StateSources() {}

  /** Returns the latest published state of {@code partition} on a ledger node that answers. */
  public static Optional<StateSource> findSource(
      ClusterState state, Metadata metadata, int partition) {
    ShardView holder = state.shards.getShard(partition);
    if (!holder.isFenced()
        || holder.getStatus().getReseeding()
        || state.attempts.getSourceFailureCount(partition) >= MAX_FAILURE_COUNT) {
      return Optional.empty();
    }
    // A silent holder is about to be replaced, and the fetch from its copy overlaps that.
    ShardView source =
        state.shards.getReplicaSets().get(holder.index).listSubstitutes().stream()
            .filter(view -> hasState(view, holder, metadata))
            .max(Comparator.comparingLong(view -> view.getStatus().getPublishedBatch()))
            .orElse(holder);
    if (!hasState(source, holder, metadata)) {
      return Optional.empty();
    }
    BatchHeader header = metadata.getHeader(source.getStatus().getPublishedBatch());
    return Optional.of(
        StateSource.newBuilder()
            .setNode(source.name)
            .setBatch(header.getBatch())
            .setPlanHash(header.getPlanHash())
            .setBranchId(header.getBranchId())
            .build());
  }

  /** A plan is retained from the released batch on, so the input of all later batches exists. */
  private static boolean hasState(ShardView view, ShardView holder, Metadata metadata) {
    ShardStatus status = view.getStatus();
    long batch = status.getPublishedBatch();
    return view.isFenced()
        && status.getStoresState()
        && !status.getReseeding()
        && batch <= holder.getStatus().getPublishedBatch()
        && metadata.hasPlan(batch)
        && metadata.getHeader(batch).getPlanVersion() != 0;
  }
}
