package io.tallystream.coordinator.leader.history;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.HistoryView;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.ForkEvidence;
import io.tallystream.protocol.proto.HistoryMark;
import io.tallystream.protocol.proto.HistoryUpdate;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.proto.StorageInventory;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares every node's copy of history with the metadata log, and stops the cluster while one
 * disagrees. The disagreeing nodes are logged, so that a later leader stays stopped while they are
 * down. The fork ends when each of them agrees again, or with a resolution.
 */
public final class ForkDetector {
  private static final AlarmType HISTORY_FORKED =
      new AlarmType(
          "history_forked",
          "Put back the data directories that belong together, or abandon the copies that disagree with `tally cluster resolve-fork`.");
  private static final int MAX_LISTED_DISAGREEMENTS = 5;

  /**
   * How long a started shard refuses reads because no worker has been compared yet. A restore
   * restarts every worker, and the recovery of a long log exceeds an ordinary restart.
   */
  private static final long WITNESS_TIMEOUT_MILLIS = 3 * Timeouts.LOSS_MILLIS;

  private final LeaderContext context;
  private final HistoryView history;
  private final HistoryComparison comparison;
  private final Map<String, String> disagreementsByNode = new TreeMap<>();

  /** The nodes whose disagreement awaits the confirmation of this leader's quorum. */
  private final Set<String> suspectedNodes = new HashSet<>();

  private final Map<String, WorkerReport> reportsByWorker = new TreeMap<>();
  private final long startMillis;
  private boolean resolving;
  private boolean loggingEvidence;

  public ForkDetector(LeaderContext context) {
    this.context = context;
    history = new HistoryView(context.metadata);
    startMillis = context.getMonotonicMillis();
    comparison = new HistoryComparison(history, context.epoch);
    disagreementsByNode.putAll(getLoggedDisagreements());
    // A leader is compared with the log by applying it, and sends itself no report.
    context.getLogStatus().leader().ifPresent(disagreementsByNode::remove);
  }

  public HistoryComparison getComparison() {
    return comparison;
  }

  public boolean isForked() {
    return resolving
        || !disagreementsByNode.isEmpty()
        || loggingEvidence
        || !getLoggedDisagreements().isEmpty()
        || context.metadata.getHistory().isDiverged();
  }

  /** Returns whether the log must not grow, because a fork is known or suspected. */
  public boolean isHalted() {
    return isForked() || !suspectedNodes.isEmpty();
  }

  /** Returns whether a shard that was restored together with the log would have been found out. */
  public boolean canFenceStartedShard() {
    return !isHalted()
        && (!reportsByWorker.isEmpty()
            || context.getMonotonicMillis() - startMillis > WITNESS_TIMEOUT_MILLIS);
  }

  /** Returns by node how its copy disagrees with the log. */
  Map<String, String> getDisagreements() {
    return disagreementsByNode;
  }

  /** Returns each worker's latest full report, whether or not it was accepted. */
  Collection<WorkerReport> getWorkerReports() {
    return reportsByWorker.values();
  }

  /** Keeps the cluster stopped for the rest of this epoch, which the resolution ends. */
  boolean startResolution() {
    boolean started = !resolving;
    resolving = true;
    return started;
  }

  /** Brings the logged evidence and the alarm up to date. */
  public void reportFork() {
    logEvidenceIfChanged();
    if (isForked()) {
      context.alarms.raiseAlarm(HISTORY_FORKED, "", describeFork());
    } else {
      context.alarms.clearAlarm(HISTORY_FORKED, "");
    }
  }

  /**
   * Returns a full report without the checkpoints of an abandoned history, whose deletion it
   * requests; or null if the report describes another history.
   */
  public @Nullable WorkerReport filterReport(WorkerView worker, WorkerReport report) {
    if (report.getEpoch() != context.epoch) {
      return null;
    }
    reportsByWorker.put(worker.name, report);
    if (!checkCopy(worker.name, () -> comparison.compareWorker(worker.name, report))
        || history.precedesResolution(report.getHistoryMark())) {
      return null;
    }
    List<CheckpointRef> checkpoints = report.getStorage().getCheckpointsList();
    if (checkpoints.stream().allMatch(history::containsCheckpoint)) {
      return report;
    }
    StorageInventory.Builder inventory = report.getStorage().toBuilder().clearCheckpoints();
    for (CheckpointRef checkpoint : checkpoints) {
      if (history.containsCheckpoint(checkpoint)) {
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
      reportsByWorker.put(worker.name, report);
      checkCopy(worker.name, () -> comparison.compareWorker(worker.name, report));
    }
  }

  public void checkCoordinator(String name, HistoryMark mark) {
    checkCopy(name, () -> comparison.compareCoordinator(name, mark));
  }

  /** Returns whether the shard agrees with the log, and holds nothing of an abandoned history. */
  public boolean checkShard(String name, ShardStatus status) {
    return checkCopy(name, () -> comparison.compareShard(name, status))
        && !comparison.precedesResolution(status)
        && comparison.streamForeignCopies(status).findAny().isEmpty();
  }

  /**
   * Notes that the copy of a shard that {@link #checkShard} knows as {@code name} does not exist.
   */
  public void forgetCopy(String name) {
    disagreementsByNode.remove(name);
  }

  public HistoryUpdate.Builder createUpdate(WorkerView worker) {
    HistoryUpdate.Builder update =
        HistoryUpdate.newBuilder()
            .setMark(history.getMark())
            .setForked(isForked())
            .setReleasedBatch(context.metadata.getLatestReleasedCheckpointBatch());
    WorkerReport report = reportsByWorker.get(worker.name);
    if (report != null && !suspectedNodes.contains(worker.name)) {
      update.setComparedMark(report.getHistoryMark());
    }
    return update;
  }

  private Map<String, String> getLoggedDisagreements() {
    return context.metadata.getHistory().getDisagreements();
  }

  /** A diverged leader logs nothing, because no other replica could apply its entry. */
  private void logEvidenceIfChanged() {
    if (!resolving
        && !loggingEvidence
        && !context.metadata.getHistory().isDiverged()
        && !disagreementsByNode.keySet().equals(getLoggedDisagreements().keySet())) {
      loggingEvidence = true;
      context.appendEntryAtFork(
          MetadataEntry.newBuilder()
              .setForkEvidence(
                  ForkEvidence.newBuilder().putAllDisagreementsByNode(disagreementsByNode)),
          () -> loggingEvidence = false);
    }
  }

  /** Returns whether {@code compare} finds no disagreement now. */
  private boolean checkCopy(String node, Supplier<Optional<String>> compare) {
    Optional<String> disagreement = compare.get();
    if (disagreement.isEmpty()) {
      disagreementsByNode.remove(node);
      return true;
    }
    if (disagreementsByNode.containsKey(node)) {
      disagreementsByNode.put(node, disagreement.get());
    } else if (suspectedNodes.add(node)) {
      // A deposed leader also sees copies that are ahead of it, but cannot confirm its quorum.
      context.confirmLeadership(
          leading -> {
            suspectedNodes.remove(node);
            if (leading) {
              compare.get().ifPresent(found -> disagreementsByNode.put(node, found));
            }
          });
    }
    return false;
  }

  private String describeFork() {
    List<String> listed =
        new ArrayList<>(
            disagreementsByNode.values().stream().limit(MAX_LISTED_DISAGREEMENTS).toList());
    if (disagreementsByNode.size() > listed.size()) {
      listed.add("%d more nodes disagree".formatted(disagreementsByNode.size() - listed.size()));
    }
    if (context.metadata.getHistory().isDiverged()) {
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
