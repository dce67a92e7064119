package io.tallystream.protocol;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.LedgerProcess;
import io.tallystream.protocol.proto.LedgerView;
import io.tallystream.protocol.proto.ShardPrimary;

/** Reads and changes the assignment of ledger shards to ledger nodes. */
public final class LedgerViews {
  private LedgerViews() {}

  /** Returns the primary of the shard {@code shardIndex}. */
  public static ShardPrimary getPrimary(LedgerView view, ClusterSpec cluster, int shardIndex) {
    for (ShardPrimary primary : view.getPrimariesList()) {
      if (primary.getShardIndex() == shardIndex) {
        return primary;
      }
    }
    return ShardPrimary.newBuilder()
        .setShardIndex(shardIndex)
        .setNode(cluster.getFirstPrimary(shardIndex))
        .build();
  }

  /** Returns how often the primary of the shard {@code shardIndex} has changed. */
  public static long getViewNumber(LedgerView view, int shardIndex) {
    for (ShardPrimary primary : view.getPrimariesList()) {
      if (primary.getShardIndex() == shardIndex) {
        return primary.getViewNumber();
      }
    }
    return 0;
  }

  /** Returns {@code view} with {@code primary}, unless it has that view number or a later one. */
  public static LedgerView mergePrimary(LedgerView view, ShardPrimary primary) {
    if (primary.getViewNumber() <= getViewNumber(view, primary.getShardIndex())) {
      return view;
    }
    return view.toBuilder()
        .clearPrimaries()
        .addAllPrimaries(
            view.getPrimariesList().stream()
                .filter(other -> other.getShardIndex() != primary.getShardIndex())
                .toList())
        .addPrimaries(primary)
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

  /** Returns the later primary of each shard, and the later process of each node. */
  public static LedgerView mergeViews(LedgerView first, LedgerView second) {
    LedgerView merged = first;
    for (ShardPrimary primary : second.getPrimariesList()) {
      merged = mergePrimary(merged, primary);
    }
    for (LedgerProcess process : second.getProcessesList()) {
      merged = mergeProcess(merged, process);
    }
    return merged;
  }
}
