package io.tallystream.coordinator.leader.timelines;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerRegistry;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.RaftLogOrigin;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.runtime.FeatureLevel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Decides whether enough nodes have been compared with the log to rule out a partial restore. Until
 * then, started shards answer no reads, and started workers accept no input.
 */
final class StartVerifier {
  private static final AlarmType HISTORY_UNVERIFIED =
      new AlarmType(
          "history_unverified",
          "Start these nodes. Start one whose disk is lost on an empty data directory, or remove such a worker with `tally cluster remove-worker NAME`.");
  private static final AlarmType LINEAGE_UNVERIFIED =
      new AlarmType(
          "history_unverified",
          "Start every worker on its current data directory, or restore all nodes from one backup.");
  private static final AlarmType RESTORE_MISSING =
      new AlarmType(
          "history_unverified",
          "Stop all nodes, replace their data directories by those that `tally restore` wrote, and start them. For a new cluster, remove the setting `restored`.");
  private static final int MAX_LISTED_NODE_COUNT = 10;

  private final LeaderContext context;
  private final ClusterState state;
  private final long startMillis;
  private final long inheritedBatch;
  private final Set<String> agreeingWorkers = new HashSet<>();
  private final Set<String> agreeingLedgerNodes = new HashSet<>();

  /**
   * Whether a worker agrees that has run, and so was not restored, since an earlier verification.
   */
  private boolean hasVerifiedWorker;

  private boolean hasFoundLineage;
  private boolean logCurrent;

  StartVerifier(LeaderContext context, ClusterState state) {
    this.context = context;
    this.state = state;
    startMillis = context.getMonotonicMillis();
    inheritedBatch = context.metadata.getPlannedBatch();
  }

  void recordAgreement(WorkerView worker, WorkerReport report) {
    agreeingWorkers.add(worker.name);
    worker.setCopiedWithLog(
        report.getDirectoryCopied() && (worker.isCopiedWithLog() || isLogCopied()));
    hasVerifiedWorker |= report.getTimelineVerified();
  }

  void recordAgreeingLogCopy(String nodeName) {
    agreeingLedgerNodes.add(nodeName);
  }

  /**
   * Returns whether a node that has kept running and agrees with the log is evidence for it. If a
   * majority of the coordinators has restarted, the log may be that of a member which was cut off
   * together with that node, while the others published further batches. Below feature level 5, the
   * coordinators report no origin, so the log counts as current.
   */
  boolean isLogCurrent() {
    if (!logCurrent && !lacksRestoredLog()) {
      RaftLogOrigin origin = context.getMajorityOrigin();
      logCurrent =
          context.metadata.getFormatVersion() < FeatureLevel.LEVEL_5
              || origin == RaftLogOrigin.RAFT_LOG_ORIGIN_VERIFIED
              || agreeingLedgerNodes.containsAll(context.listLedgerNames())
              || (hasAgreeingDomains()
                  && (inheritedBatch == 0
                      || (origin == RaftLogOrigin.RAFT_LOG_ORIGIN_RECOVERED
                          && !mayHideOtherSide())));
    }
    return logCurrent;
  }

  /** Returns whether both the workers and the ledger have been compared. */
  boolean isVerified() {
    return (hasVerifiedWorker && isLogCurrent()) || state.publication.hasFencedAll();
  }

  /** Returns whether the workers have been compared, apart from those of one failure domain. */
  boolean hasComparedWorkers() {
    return isVerified() || hasAgreeingWorkers();
  }

  /** As {@link #hasComparedWorkers}, but shards that have kept running do not suffice. */
  boolean hasAgreeingWorkers() {
    return (hasVerifiedWorker || hasAgreeingDomains()) && isLogCurrent();
  }

  /** After a restore of the log, a domain that is down may be the only one that was left out. */
  private boolean hasAgreeingDomains() {
    return !agreeingWorkers.isEmpty()
        && WorkerRegistry.countDomains(listAwaitedWorkers()) <= (isLogCopied() ? 0 : 1);
  }

  /**
   * Returns whether the silent nodes exceed the loss of one domain, and include a worker and a
   * ledger node. Those two suffice to publish beside coordinators that were rolled back since.
   */
  private boolean mayHideOtherSide() {
    List<WorkerView> workers = listAwaitedWorkers();
    return !workers.isEmpty()
        && context.listLedgerNodes().stream()
            .anyMatch(
                node ->
                    !agreeingLedgerNodes.contains(node.name())
                        && !node.domain().equals(workers.get(0).domain));
  }

  private boolean isLogCopied() {
    return context.getMajorityOrigin() == RaftLogOrigin.RAFT_LOG_ORIGIN_COPIED;
  }

  /**
   * Returns whether the workers, which have all started, cannot compute the batches of earlier
   * leaders. Their directories may then be older than the log, and input would be lost with them.
   */
  boolean isLineageMissing() {
    if (hasFoundLineage || !isVerified()) {
      return false;
    }
    hasFoundLineage =
        hasVerifiedWorker || (hasReleasedCheckpoints() && hasInheritedBlocks()) || hasRecovered();
    return !hasFoundLineage;
  }

  void updateAlarm(boolean forked) {
    // The leader of a fenced cluster fences no shard, so starting nodes would not verify it.
    if (forked
        || (context.metadata.getArchive().isFenced() && hasComparedWorkers() && !isVerified())
        || (isVerified() && !isLineageMissing())
        || context.getMonotonicMillis() - startMillis < Timeouts.LOSS_MILLIS) {
      context.alarms.clearAlarm(HISTORY_UNVERIFIED, "");
      return;
    }
    if (lacksRestoredLog()) {
      context.alarms.raiseAlarm(
          RESTORE_MISSING,
          "",
          "Started nodes refuse input and reads, because the configuration has restored=1, but the metadata log follows no restore.");
      return;
    }
    // Missing data suggests a restore only if the silent workers cannot hold every copy.
    List<WorkerView> silentWorkers =
        state.workers.getWorkers().stream()
            .filter(worker -> !worker.isLive() || !agreeingWorkers.contains(worker.name))
            .toList();
    if (isVerified()
        && WorkerRegistry.countDomains(silentWorkers) < state.cluster.getDurableDomainCount()) {
      context.alarms.raiseAlarm(
          LINEAGE_UNVERIFIED,
          "",
          "Started workers refuse input, because they lack blocks or checkpoints that the metadata log needs up to batch=%d."
              .formatted(inheritedBatch));
      return;
    }
    Stream<String> awaitedNames =
        hasComparedWorkers() && !isVerified()
            ? state.shards.getShards().stream()
                .filter(shard -> !shard.isFenced())
                .map(shard -> shard.name)
            : (isVerified() ? silentWorkers : listAwaitedWorkers())
                .stream().map(worker -> worker.name);
    if (!isLogCurrent()) {
      awaitedNames =
          Stream.concat(
              awaitedNames,
              context.listLedgerNames().stream()
                  .filter(name -> !agreeingLedgerNodes.contains(name)));
    }
    context.alarms.raiseAlarm(
        HISTORY_UNVERIFIED,
        "",
        "Started nodes refuse input and reads until the metadata log has been compared with %s."
            .formatted(
                awaitedNames
                    .distinct()
                    .limit(MAX_LISTED_NODE_COUNT)
                    .collect(Collectors.joining(", "))));
  }

  private boolean lacksRestoredLog() {
    return context.getSetting(ClusterSpec.RESTORED) == 1
        && context.metadata.getTimeline().getResolution().getHistoryNumber() == 0;
  }

  private boolean hasReleasedCheckpoints() {
    return IntStream.range(0, context.cluster.partitionCount())
        .allMatch(
            partition -> {
              long batch = context.metadata.getPlans().getReleasedCheckpointBatch(partition);
              return batch == 0
                  || !state.checkpoints.listReplicas(partition, batch, replica -> true).isEmpty();
            });
  }

  private boolean hasInheritedBlocks() {
    return LongStream.rangeClosed(context.metadata.getReleasedBatch() + 1, inheritedBatch)
        .mapToObj(context.metadata::getPlan)
        .flatMap(plan -> plan.getRangesList().stream())
        .map(PlanRange::getBlocks)
        .allMatch(
            blocks ->
                state.blocks.getSegment(blocks).hasLiveReplica(blocks.getStart(), blocks.getEnd()));
  }

  /** A partition may recover without its lineage, from a later checkpoint or from the ledger. */
  private boolean hasRecovered() {
    return state.workers.getWorkers().stream()
            .flatMap(worker -> worker.attempts.values().stream())
            .filter(attempt -> attempt.hasApplied(inheritedBatch))
            .mapToInt(attempt -> attempt.partition)
            .distinct()
            .count()
        == context.cluster.partitionCount();
  }

  private List<WorkerView> listAwaitedWorkers() {
    return state.workers.getWorkers().stream()
        .filter(worker -> !worker.isDraining() && !agreeingWorkers.contains(worker.name))
        .toList();
  }
}
