package io.tallystream.protocol;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.LedgerProcess;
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
    return view.toBuilder()
        .clearHolders()
        .addAllHolders(
            view.getHoldersList().stream()
                .filter(other -> other.getShardIndex() != holder.getShardIndex())
                .toList())
        .addHolders(holder)
        .build();
  }

  /** Returns the logged process of {@code nodeName}, whose start number is 0 if there is none. */
  public static LedgerProcess getProcess(LedgerView view, String nodeName) {
    return view.getProcessesList().stream()
        .filter(process -> process.getNode().equals(nodeName))
        .findAny()
        .orElse(LedgerProcess.getDefaultInstance());
  }

  /** Returns {@code view} with {@code process}, unless it has that start number or a later one. */
  public static LedgerView mergeProcess(LedgerView view, LedgerProcess process) {
    if (process.getStartNumber() <= getProcess(view, process.getNode()).getStartNumber()) {
      return view;
    }
    return view.toBuilder()
        .clearProcesses()
        .addAllProcesses(
            view.getProcessesList().stream()
                .filter(other -> !other.getNode().equals(process.getNode()))
                .toList())
        .addProcesses(process)
        .build();
  }

  /** Returns the later holder of each shard, and the later process of each node. */
  public static LedgerView mergeViews(LedgerView first, LedgerView second) {
    LedgerView merged = first;
    for (ShardHolder holder : second.getHoldersList()) {
      merged = mergeHolder(merged, holder);
    }
    for (LedgerProcess process : second.getProcessesList()) {
      merged = mergeProcess(merged, process);
    }
    return merged;
  }
}
