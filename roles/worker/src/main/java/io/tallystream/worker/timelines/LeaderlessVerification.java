package io.tallystream.worker.timelines;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.StoredMarks;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.worker.context.TimelineStore;
import io.tallystream.worker.context.WorkerContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Lets a worker accept input after a start of all nodes, while no leader polls it. Its data
 * directory counts as current while no node is ahead of it by more than a power loss explains. That
 * needs a copy of each shard, a majority of the coordinators, and the ledger nodes and the workers
 * of all failure domains but one. Both roles must lack the same domain, because a worker and a
 * ledger node of different domains may be the only nodes that were not restored.
 */
final class LeaderlessVerification {
  private final WorkerContext context;
  private final TimelineStore timeline;
  private final Set<String> comparedNodes = new HashSet<>();
  private final Set<Integer> comparedShards = new HashSet<>();
  private long lastRequestMillis;

  LeaderlessVerification(WorkerContext context) {
    this.context = context;
    timeline = context.timeline();
    lastRequestMillis = context.getEventLoop().getMonotonicMillis();
    comparedNodes.add(context.node().name());
  }

  /**
   * Evaluates the previous round, so that every running node has had time to answer, and returns
   * the nodes to ask for their stored marks now.
   */
  List<String> startRoundIfDue() {
    long nowMillis = context.getEventLoop().getMonotonicMillis();
    if (timeline.isOutdated()
        || awaitsRestoredLeader()
        || nowMillis - timeline.getLastPollMillis() < Timeouts.RESTART_MILLIS
        || nowMillis - lastRequestMillis < Timeouts.REPORT_MILLIS) {
      return List.of();
    }
    lastRequestMillis = nowMillis;
    if (comparedShards.size() == context.cluster().getShardCount()
        && 2 * streamAwaitedNodes(Role.COORDINATOR).count()
            < context.cluster().getNodes(Role.COORDINATOR).size()
        && countDomains(Stream.concat(streamAwaitedNodes(Role.LEDGER), streamAwaitedWorkers()))
            <= 1) {
      timeline.markCurrent();
    }
    return Stream.of(
            streamAwaitedNodes(Role.COORDINATOR),
            streamAwaitedNodes(Role.LEDGER),
            streamAwaitedWorkers())
        .flatMap(nodes -> nodes)
        .map(NodeSpec::name)
        .toList();
  }

  void handleMarks(String sender, StoredMarks marks) {
    if (marks.getArchiveFenced()
        || timeline.isBehind(marks.getWorkerMark())
        || isBehindLog(marks.getLogMark())
        || marks.getMarksByShardMap().values().stream().anyMatch(timeline::isBehind)) {
      timeline.markOutdated();
    }
    comparedNodes.add(sender);
    comparedShards.addAll(marks.getMarksByShardMap().keySet());
  }

  /** Nodes that started without their restored data would all agree with each other. */
  private boolean awaitsRestoredLeader() {
    return context.getSetting(ClusterSpec.RESTORED) == 1
        && timeline.getMark().getHistoryNumber() == 0;
  }

  /** A coordinator may have started on the log of an abandoned timeline. */
  private boolean isBehindLog(TimelineMark logMark) {
    return logMark.getHistoryNumber() >= timeline.getMark().getHistoryNumber()
        && timeline.isBehind(logMark);
  }

  private static long countDomains(Stream<NodeSpec> nodes) {
    return nodes.map(NodeSpec::domain).distinct().count();
  }

  private Stream<NodeSpec> streamAwaitedNodes(Role role) {
    List<NodeSpec> nodes =
        role == Role.LEDGER
            ? context.messenger().listLedgerNodes()
            : context.cluster().getNodes(role);
    return nodes.stream().filter(this::isAwaited);
  }

  private Stream<NodeSpec> streamAwaitedWorkers() {
    return context.membership().getActiveWorkers().stream().filter(this::isAwaited);
  }

  private boolean isAwaited(NodeSpec node) {
    return !comparedNodes.contains(node.name());
  }
}
