package io.tallystream.protocol;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.LedgerView;
import io.tallystream.protocol.proto.ShardHolder;

/** Reads and changes the assignment of ledger shards to ledger nodes. */
public final class LedgerViews {
  private LedgerViews() {}

  /** Returns the holder of the shard {@code shardIndex}. */
  public static ShardHolder getHolder(LedgerView view, ClusterSpec cluster, int shardIndex) {
    for (ShardHolder holder : view.getHoldersList()) {
      if (holder.getShardIndex() == shardIndex) {
        return holder;
      }
    }
    return ShardHolder.newBuilder()
        .setShardIndex(shardIndex)
        .setNode(cluster.getFirstHolder(shardIndex).name())
        .build();
  }

  /** Returns how often the holder of the shard {@code shardIndex} has changed. */
  public static long getViewNumber(LedgerView view, int shardIndex) {
    for (ShardHolder holder : view.getHoldersList()) {
      if (holder.getShardIndex() == shardIndex) {
        return holder.getViewNumber();
      }
    }
    return 0;
  }

  /** Returns {@code view} with {@code holder}, unless it has that view number or a later one. */
  public static LedgerView mergeHolder(LedgerView view, ShardHolder holder) {
    if (holder.getViewNumber() <= getViewNumber(view, holder.getShardIndex())) {
      return view;
    }
    return LedgerView.newBuilder()
        .addAllHolders(
            view.getHoldersList().stream()
                .filter(other -> other.getShardIndex() != holder.getShardIndex())
                .toList())
        .addHolders(holder)
        .build();
  }
}
