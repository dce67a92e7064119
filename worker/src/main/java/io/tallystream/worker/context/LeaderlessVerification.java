package io.tallystream.worker.context;

import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.StoredMarks;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Lets a worker accept input after a start of all nodes, while no leader polls it. Its data
 * directory counts as current if neither a ledger node nor the workers of all failure domains but
 * one are ahead of it, by more than a power loss explains.
 */
final class LeaderlessVerification {
  private final WorkerContext context;
  private final HistoryWitness history;
  private final Set<String> comparedNodes = new HashSet<>();
  private final Set<Integer> comparedShards = new HashSet<>();
  private boolean hasNodeAhead;
  private long lastRequestMillis;

  LeaderlessVerification(WorkerContext context) {
    this.context = context;
    history = context.history();
    lastRequestMillis = context.getEventLoop().getMonotonicMillis();
    comparedNodes.add(context.node().name());
  }

  /** Returns the nodes to ask for their stored marks now. */
  List<String> selectRequestTargets() {
    long nowMillis = context.getEventLoop().getMonotonicMillis();
    if (hasNodeAhead
        || history.allowsInput()
        || nowMillis - history.getLastPollMillis() < Timeouts.RESTART_MILLIS
        || nowMillis - lastRequestMillis < Timeouts.REPORT_MILLIS) {
      return List.of();
    }
    lastRequestMillis = nowMillis;
    return Stream.concat(streamAwaitedLedgerNodes(), streamAwaitedWorkers())
        .map(NodeSpec::name)
        .toList();
  }

  void handleMarks(String sender, StoredMarks marks) {
    hasNodeAhead |=
        history.isBehind(marks.getWorkerMark())
            || marks.getMarksByShardMap().values().stream().anyMatch(history::isBehind);
    comparedNodes.add(sender);
    comparedShards.addAll(marks.getMarksByShardMap().keySet());
    if (!hasNodeAhead
        && comparedShards.size() == context.cluster().getShardCount()
        && streamAwaitedLedgerNodes().findAny().isEmpty()
        && streamAwaitedWorkers().map(NodeSpec::domain).distinct().count() <= 1) {
      history.markCurrent();
    }
  }

  private Stream<NodeSpec> streamAwaitedLedgerNodes() {
    return context.cluster().getNodes(Role.LEDGER).stream().filter(this::isAwaited);
  }

  private Stream<NodeSpec> streamAwaitedWorkers() {
    return context.roster().getActiveWorkers().stream().filter(this::isAwaited);
  }

  private boolean isAwaited(NodeSpec node) {
    return !comparedNodes.contains(node.name());
  }
}
