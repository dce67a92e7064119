package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.config.ClusterSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The failure domains of the ledger nodes. Commits and states that stay in one use no link. */
public final class LedgerDomains {
  private final Map<String, String> domainsByNode = new HashMap<>();

  private final Map<String, List<WorkerView>> workersByDomain;

  /** By shard index. */
  private final List<String> homeDomains = new ArrayList<>();

  public LedgerDomains(ClusterState state) {
    state.shards.getNodes().forEach(node -> domainsByNode.put(node.name(), node.domain()));
    workersByDomain =
        state.workers.listEligible().stream()
            .collect(Collectors.groupingBy(worker -> worker.domain));
    for (ShardView primary : state.shards.getShards()) {
      // A shard returns to its first node later than that machine's worker takes partitions.
      String firstDomain = state.shards.getReplicaSets().get(primary.index).getHomeNode().domain();
      homeDomains.add(
          workersByDomain.containsKey(firstDomain)
              ? firstDomain
              : domainsByNode.getOrDefault(primary.name, ""));
    }
  }

  /** Returns whether {@code worker} is where the primary of {@code partition} is or will be. */
  public boolean isHome(WorkerView worker, int partition) {
    return worker.domain.equals(
        homeDomains.get(ClusterSpec.getShardIndex(partition, homeDomains.size())));
  }

  public boolean isAnyHome(WorkerView worker) {
    return homeDomains.contains(worker.domain);
  }

  /** Returns whether, of the workers in its domain, {@code worker} keeps {@code partition} warm. */
  boolean isSuccessor(WorkerView worker, int partition) {
    List<WorkerView> peers = workersByDomain.getOrDefault(worker.domain, List.of());
    return !peers.isEmpty() && peers.get(partition / homeDomains.size() % peers.size()) == worker;
  }

  boolean isBeside(WorkerView worker, String ledgerNode) {
    return worker.domain.equals(domainsByNode.get(ledgerNode));
  }
}
