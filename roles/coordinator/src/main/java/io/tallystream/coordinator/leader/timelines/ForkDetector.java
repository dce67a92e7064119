package io.tallystream.coordinator.leader.timelines;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.PublicationProgress;
import io.tallystream.coordinator.leader.state.ShardTable;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.HoldView;
import io.tallystream.coordinator.metadata.TimelineView;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.ForkEvidence;
import io.tallystream.protocol.proto.LogCopyStatus;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.proto.StorageInventory;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.protocol.proto.TimelineUpdate;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares every node's timeline with the metadata log, and stops the cluster while one disagrees.
 * The disagreeing nodes are logged, so that a later leader stays stopped while they are down. A
 * resolution ends the fork. So does the agreement of each of them, unless one has shown that the
 * log lost a batch: an emptied node agrees with every log.
 */
public final class ForkDetector {
  private static final AlarmType HISTORY_FORKED =
      new AlarmType(
          "history_forked",
          "Run `tally cluster resolve-fork --yes`, which keeps every published batch, or put back the data directories that belong together.");
  private static final AlarmType BILLING_HELD =
      new AlarmType(
          "billing_held",
          "An earlier release began this hold. Repeat the abandoned upgrades and table loads, send its exported records.csv with `tally send FILE`, and run `tally cluster end-hold`.");
  private static final int MAX_LISTED_DISAGREEMENTS = 5;

  private final LeaderContext context;
  private final PublicationProgress publication;
  private final ShardTable shards;
  private final TimelineView logTimeline;
  private final TimelineComparison comparison;
  private final Map<String, Disagreement> disagreementsByNode = new TreeMap<>();

  /** The nodes whose disagreement awaits the confirmation of this leader's quorum. */
  private final Set<String> suspectedNodes = new HashSet<>();

  private final Map<String, WorkerReport> reportsByWorker = new TreeMap<>();

  /** The latest batch that each node saw published. One that the log lacks is never forgotten. */
  private final Map<String, TimelineMark> publishedMarksByNode = new TreeMap<>();

  private final StartVerifier verifier;
  private final Set<String> divergedFollowers = new TreeSet<>();
  private int maxCoordinatorHistoryNumber;
  private boolean needsEntryAfterResolution;
  private boolean resolving;
  private boolean loggingEvidence;

  public ForkDetector(LeaderContext context, ClusterState state) {
    this.context = context;
    publication = state.publication;
    shards = state.shards;
    logTimeline = new TimelineView(context.metadata);
    verifier = new StartVerifier(context, state);
    comparison = new TimelineComparison(logTimeline, context.epoch);
    needsEntryAfterResolution =
        logTimeline.getResolution().getHistoryNumber()
            > context.metadata.getLastHeader().getHistoryNumber();
    ForkEvidence logged = getLoggedEvidence();
    publishedMarksByNode.putAll(logged.getPublishedMarksByNodeMap());
    logged
        .getDisagreementsByNodeMap()
        .forEach(
            (node, description) ->
                disagreementsByNode.put(
                    node,
                    new Disagreement(
                        description, logged.getNodesWithLostBatchesList().contains(node))));
    // A leader is compared with the log by applying it, and sends itself no report.
    context.getLogStatus().leader().ifPresent(this::forgetStandby);
  }

  public TimelineComparison getComparison() {
    return comparison;
  }

  public boolean isForked() {
    return resolving
        || !disagreementsByNode.isEmpty()
        || loggingEvidence
        || context.metadata.getTimeline().isForked();
  }

  /** Returns whether the log must not grow, because a fork is known or suspected. */
  public boolean isHalted() {
    return isForked() || !suspectedNodes.isEmpty();
  }

  /** Returns whether the log is known to be no older than a shard that has kept running. */
  public boolean isLogCurrent() {
    return verifier.isLogCurrent();
  }

  /** Returns whether a shard that was restored together with the log would have been found out. */
  public boolean canFenceStartedShard() {
    return !isHalted() && verifier.hasComparedWorkers();
  }

  /** Returns whether the workers and the ledger rule out a restore of the log. */
  public boolean isVerified() {
    return !isHalted() && verifier.isVerified();
  }

  /** Returns whether the workers rule out a restore of the log. */
  public boolean isVerifiedByWorkers() {
    return !isHalted() && verifier.hasAgreeingWorkers();
  }

  /** Returns by node how its copy disagrees with the log. */
  Map<String, String> getDisagreements() {
    Map<String, String> descriptions = new TreeMap<>();
    disagreementsByNode.forEach(
        (node, disagreement) -> descriptions.put(node, disagreement.description()));
    return descriptions;
  }

  Map<String, TimelineMark> getPublishedMarks() {
    return new TreeMap<>(publishedMarksByNode);
  }

  /** Returns each worker's latest full report, whether or not it was accepted. */
  Collection<WorkerReport> getWorkerReports() {
    return reportsByWorker.values();
  }

  /** Keeps the cluster stopped for the rest of this epoch, which the resolution ends. */
  void startResolution() {
    resolving = true;
  }

  /** Brings the logged evidence and the alarm up to date. */
  public void reportFork() {
    if (needsEntryAfterResolution) {
      // Only a later branch shows a restarted coordinator that the resolution is committed.
      needsEntryAfterResolution = false;
      context.appendEntryAtFork(
          MetadataEntry.newBuilder().setForkEvidence(getLoggedEvidence()), () -> {});
    }
    logEvidenceIfChanged();
    verifier.updateAlarm(isForked());
    if (isVerified()) {
      context.markLogVerified();
    }
    HoldView hold = new HoldView(context.metadata);
    if (hold.isEventTimeHeld()) {
      context.alarms.raiseAlarm(
          BILLING_HELD,
          "",
          hold.isBillingHeld()
              ? "Since the fork was resolved, new records are stored but not billed."
              : "Since the fork was resolved, no window closes and no key expires.");
    } else {
      context.alarms.clearAlarm(BILLING_HELD, "");
    }
    if (isForked()) {
      context.alarms.raiseAlarm(HISTORY_FORKED, "", describeFork());
    } else {
      context.alarms.clearAlarm(HISTORY_FORKED, "");
    }
  }

  /**
   * Returns a full report without the checkpoints of an abandoned timeline, whose deletion it
   * requests; or null if the report describes another timeline.
   */
  public @Nullable WorkerReport filterReport(WorkerView worker, WorkerReport report) {
    if (report.getEpoch() != context.epoch) {
      return null;
    }

    if (!checkWorker(worker.name, report)
        || logTimeline.precedesResolution(report.getTimelineMark())) {
      return null;
    }
    verifier.recordAgreement(worker, report);
    List<CheckpointRef> checkpoints = report.getStorage().getCheckpointsList();
    if (checkpoints.stream().allMatch(logTimeline::containsCheckpoint)) {
      return report;
    }
    StorageInventory.Builder inventory = report.getStorage().toBuilder().clearCheckpoints();
    for (CheckpointRef checkpoint : checkpoints) {
      if (logTimeline.containsCheckpoint(checkpoint)) {
        inventory.addCheckpoints(checkpoint);
      } else {
        context.outbox.getStorageCommands(worker.name).addObsoleteCheckpoints(checkpoint);
      }
    }
    return report.toBuilder().setStorage(inventory).build();
  }

  /** Receives the answer to a poll that the worker ignored, usually because it was delayed. */
  public void checkIgnoredPoll(WorkerView worker, WorkerReport report) {
    if (comparison.compareWorker(worker.name, report).isPresent()) {
      checkWorker(worker.name, report);
    }
  }

  /** Receives the last entry that a follower has applied. */
  public void checkCoordinator(String name, TimelineMark mark) {
    // An adoption replaces the branches, and a follower may apply it before or after this leader.
    if (resolving || logTimeline.precedesResolution(mark)) {
      return;
    }
    if (checkCopy(name, () -> comparison.compareCoordinator(name, mark))) {
      divergedFollowers.remove(name);
    } else {
      divergedFollowers.add(name);
    }
  }

  /**
   * Receives the mark of a coordinator that follows no leader who lacks it. After a resolution,
   * that coordinator discards its log.
   */
  public void checkCommittedMark(String name, TimelineMark mark) {
    if (!logTimeline.containsEntry(mark) && !logTimeline.precedesResolution(mark)) {
      divergedFollowers.remove(name);
      maxCoordinatorHistoryNumber = Math.max(maxCoordinatorHistoryNumber, mark.getHistoryNumber());
      checkCopy(name, () -> comparison.compareCoordinator(name, mark));
    }
  }

  /** Returns a follower that has applied entries of another timeline, and so applies no more. */
  Optional<String> findDivergedFollower() {
    return divergedFollowers.stream().filter(disagreementsByNode::containsKey).findFirst();
  }

  int getMaxCoordinatorHistoryNumber() {
    return maxCoordinatorHistoryNumber;
  }

  /** Returns whether the shard agrees with the log, and holds nothing of an abandoned timeline. */
  public boolean checkShard(String name, ShardStatus status) {
    comparison.streamPublishedMarks(status).forEach(mark -> recordPublishedMark(name, mark));
    return checkCopy(name, () -> comparison.compareShard(name, status))
        && !comparison.precedesResolution(status)
        && comparison.streamForeignCopies(status).findAny().isEmpty();
  }

  /** Returns whether the log may continue or replace the copy on the ledger node {@code name}. */
  boolean checkLogCopy(String name, LogCopyStatus status) {
    shards.recordCopiedIntent(name, status.getEnd().getIntentMark().getBatch());
    String copyName = "the log copy on " + name;
    // The node may publish any batch whose intent it has copied.
    recordPublishedMark(copyName, comparison.getPublishedMark(status));
    boolean agrees = checkCopy(copyName, () -> comparison.compareLogCopy(copyName, status));
    if (agrees) {
      verifier.recordAgreeingLogCopy(name);
    }
    return agrees;
  }

  /**
   * Notes that the copy {@code name} agrees or does not exist. Evidence of lost batches remains.
   */
  public void forgetStandby(String name) {
    disagreementsByNode.computeIfPresent(
        name, (node, known) -> known.hasLostBatches() ? known : null);
  }

  public TimelineUpdate.Builder createUpdate(WorkerView worker) {
    boolean lineageMissing = verifier.isLineageMissing();
    TimelineUpdate.Builder update =
        TimelineUpdate.newBuilder()
            .setMark(logTimeline.getMark())
            .setPublishedMark(logTimeline.getBatchMark(publication.getPublishedBatch()))
            .setForked(isForked())
            .setVerified(isVerified() && !lineageMissing)
            .setLineageMissing(lineageMissing)
            .setLastReversalBatch(context.metadata.getReversedIds().getLastReversalBatch())
            .setReleasedBatch(context.metadata.getPlans().getLatestReleasedCheckpointBatch());
    WorkerReport report = reportsByWorker.get(worker.name);
    if (report != null && !suspectedNodes.contains(worker.name)) {
      update.setComparedMark(report.getTimelineMark());
    }
    return update;
  }

  private ForkEvidence getLoggedEvidence() {
    return context.metadata.getTimeline().getEvidence();
  }

  /** A diverged leader logs nothing, because no other replica could apply its entry. */
  private void logEvidenceIfChanged() {
    List<String> nodesWithLostBatches =
        disagreementsByNode.entrySet().stream()
            .filter(entry -> entry.getValue().hasLostBatches())
            .map(Map.Entry::getKey)
            .toList();
    if (resolving
        || loggingEvidence
        || context.metadata.getTimeline().isDiverged()
        || !isForked()) {
      return;
    }
    Map<String, TimelineMark> missingMarks = getPublishedMarks();
    missingMarks.values().removeIf(logTimeline::coversBatch);
    ForkEvidence logged = getLoggedEvidence();
    if (!disagreementsByNode.keySet().equals(logged.getDisagreementsByNodeMap().keySet())
        || !nodesWithLostBatches.equals(logged.getNodesWithLostBatchesList())
        || !missingMarks.equals(logged.getPublishedMarksByNodeMap())) {
      loggingEvidence = true;
      context.appendEntryAtFork(
          MetadataEntry.newBuilder()
              .setForkEvidence(
                  ForkEvidence.newBuilder()
                      .putAllDisagreementsByNode(getDisagreements())
                      .addAllNodesWithLostBatches(nodesWithLostBatches)
                      .putAllPublishedMarksByNode(missingMarks)),
          () -> loggingEvidence = false);
    }
  }

  private boolean checkWorker(String name, WorkerReport report) {
    reportsByWorker.put(name, report);
    recordPublishedMark(name, comparison.getPublishedMark(report));
    return checkCopy(name, () -> comparison.compareWorker(name, report));
  }

  private void recordPublishedMark(String node, TimelineMark mark) {
    publishedMarksByNode.merge(
        node,
        mark,
        BinaryOperator.maxBy(
            Comparator.comparing((TimelineMark candidate) -> !logTimeline.coversBatch(candidate))
                .thenComparingLong(TimelineMark::getBatch)));
  }

  /** Returns whether {@code compare} finds no disagreement now. */
  private boolean checkCopy(String node, Supplier<Optional<Disagreement>> compare) {
    Optional<Disagreement> disagreement = compare.get();
    if (disagreement.isEmpty()) {
      forgetStandby(node);
      return true;
    }
    if (disagreementsByNode.containsKey(node)) {
      recordDisagreement(node, disagreement.get());
    } else if (suspectedNodes.add(node)) {
      // A deposed leader also sees copies that are ahead of it, but cannot confirm its quorum.
      context.confirmLeadership(
          leading -> {
            suspectedNodes.remove(node);
            if (leading) {
              compare.get().ifPresent(found -> recordDisagreement(node, found));
            }
          });
    }
    return false;
  }

  private void recordDisagreement(String node, Disagreement disagreement) {
    disagreementsByNode.merge(
        node, disagreement, (known, found) -> known.hasLostBatches() ? known : found);
  }

  private String describeFork() {
    List<String> listed =
        new ArrayList<>(
            getDisagreements().values().stream().limit(MAX_LISTED_DISAGREEMENTS).toList());
    if (disagreementsByNode.size() > listed.size()) {
      listed.add(
          "%d more disagree, including %s"
              .formatted(
                  disagreementsByNode.size() - listed.size(),
                  disagreementsByNode.keySet().stream()
                      .skip(listed.size())
                      .limit(MAX_LISTED_DISAGREEMENTS)
                      .collect(Collectors.joining(", "))));
    }
    if (context.metadata.getTimeline().isDiverged()) {
      listed.add("the leader has applied entries that the log lost");
    }
    return ("The history has forked, so the cluster publishes nothing and refuses input and reads."
            + " The metadata log has epoch=%d, planned batch=%d and published batch=%d, but %s."
            + " Some of the coordinators' data is missing.")
        .formatted(
            context.epoch,
            context.metadata.getPlannedBatch(),
            context.metadata.getIntentBatch(),
            String.join("; ", listed));
  }
}
