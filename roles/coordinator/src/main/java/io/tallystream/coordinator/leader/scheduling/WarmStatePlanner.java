package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.state.Attempt;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.proto.StateSource;
import io.tallystream.protocol.proto.WarmStateCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells the workers beside a standby which states to keep ready: those of the partitions that would
 * be lost together with the shard's primary. See journal/state-changelog.md.
 */
public final class WarmStatePlanner {
  /** Warm states must leave this factor of room, so that they never bring a heap near its limit. */
  private static final double MEMORY_MARGIN = 1.5;

  private final ClusterState state;
  private final Metadata metadata;
  private final Set<String> ledgerDomains;
  private final LedgerDomains domains;

  /** Plans one round of polls, during which the workers do not change. */
  public WarmStatePlanner(ClusterState state, Metadata metadata) {
    this.state = state;
    this.metadata = metadata;
    domains = new LedgerDomains(state);
    ledgerDomains =
        state.shards.getNodes().stream().map(NodeSpec::domain).collect(Collectors.toSet());
  }

  public List<WarmStateCommand> planCommands(WorkerView worker) {
    if (!ledgerDomains.contains(worker.domain) || !worker.isEligible()) {
      return List.of();
    }

    List<WarmStateCommand> commands = new ArrayList<>();
    long byteCount = state.stateSizes.sumStateBytes(worker);
    int shardCount = state.shards.getShards().size();
    for (ShardView primary : state.shards.getShards()) {
      Optional<StateSource> standby =
          StateSources.listShardSources(state, metadata, primary).stream()
              .filter(
                  source ->
                      domains.isBeside(worker, source.getNode())
                          && !domains.isBeside(worker, primary.name))
              .findFirst();
      WarmStateCommand.Builder command = WarmStateCommand.newBuilder();
      for (int partition = primary.index;
          standby.isPresent() && partition < state.cluster.partitionCount();
          partition += shardCount) {
        List<Attempt> attempts = state.attempts.getAttempts(partition);
        long nextByteCount = byteCount + state.stateSizes.getStateBytes(partition);
        if (!attempts.isEmpty()
            && domains.isBeside(attempts.get(0).worker, primary.name)
            && domains.isSuccessor(worker, partition)
            && !worker.attempts.containsKey(partition)
            && MemoryPolicy.canHoldState(
                worker.getReport().getMaxHeapBytes(), (long) (MEMORY_MARGIN * nextByteCount))) {
          command.addPartitions(partition);
          byteCount = nextByteCount;
        }
      }
      if (command.getPartitionsCount() > 0) {
        commands.add(command.setSource(standby.orElseThrow()).build());
      }
    }
    return commands;
  }
}
