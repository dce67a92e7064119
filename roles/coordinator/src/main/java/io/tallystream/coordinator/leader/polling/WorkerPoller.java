package io.tallystream.coordinator.leader.polling;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.placement.RefusedSiteUnion;
import io.tallystream.coordinator.leader.scheduling.WarmStatePlanner;
import io.tallystream.coordinator.leader.state.Attempt;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Assignment;
import io.tallystream.protocol.proto.AttemptProgress;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.StorageCommands;
import io.tallystream.protocol.proto.StorageInventory;
import io.tallystream.protocol.proto.WorkerPoll;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends polls, which carry every standing command, and waits for a round of reports. While nothing
 * is wrong, only the poll at an allocation and one shortly before it ask for full reports; see
 * journal/worker-polls.md.
 */
public final class WorkerPoller {
  /** Adds one job's standing commands to every poll and heartbeat. */
  public interface CommandSource {
    void addToPoll(WorkerView worker, WorkerPoll.Builder poll);
  }

  private static final long MIN_COLLECT_TIMEOUT_MILLIS = 30;
  private static final int MAX_COLLECT_ROUNDS = 4;

  private final LeaderContext context;
  private final ClusterState state;
  private final RefusedSiteUnion refusedSites;
  private final DiskContinuity diskContinuity;

  private final List<CommandSource> sources;
  private final Map<WorkerView, Long> sentAssignmentVersions = new HashMap<>();
  private final Set<WorkerView> awaitedWorkers = new TreeSet<>();
  private @Nullable Runnable onRoundFinished;
  private long awaitedPollNumber;
  private long pollNumber;
  private long lastRoundMillis = Long.MIN_VALUE / 2;
  private long lastFullRoundMillis = Long.MIN_VALUE / 2;

  public WorkerPoller(
      LeaderContext context,
      ClusterState state,
      RefusedSiteUnion refusedSites,
      List<CommandSource> sources) {
    this.sources = sources;
    this.context = context;
    this.state = state;
    this.refusedSites = refusedSites;
    diskContinuity = new DiskContinuity(state);
  }

  public long getLastFullRoundMillis() {
    return lastFullRoundMillis;
  }

  /** {@code reportsNeeded} says that a decision of the leader waits for full reports. */
  public void pollIfDue(boolean reportsNeeded) {
    long nowMillis = context.getMonotonicMillis();
    long intervalMillis = state.workers.getPollIntervalMillis();
    if (nowMillis - lastRoundMillis < intervalMillis) {
      return;
    }
    // The round before an allocation limits the input that is left out if a worker answers the
    // allocation late.
    long batchIntervalMillis =
        Math.min(Timeouts.REPORT_MILLIS, context.cluster.batchIntervalMillis());
    if (!reportsNeeded
        && nowMillis - lastFullRoundMillis < batchIntervalMillis - 2 * intervalMillis) {
      lastRoundMillis = nowMillis;
      state.workers.getWorkers().forEach(this::sendHeartbeat);
    } else {
      requestRuns();
      pollAll();
    }
  }

  /** Sends changed assignments now, so that they precede the launches that rely on them. */
  public void sendChangedAssignments() {
    List<WorkerView> changed = new ArrayList<>();
    for (WorkerView worker : state.workers.getWorkers()) {
      if (worker.isLive()
          && sentAssignmentVersions.getOrDefault(worker, 0L) != worker.getAssignmentVersion()
          && state.publication.hasFencedAll()) {
        changed.add(worker);
      }
    }
    if (!changed.isEmpty()) {
      sendPolls(changed);
    }
  }

  /** Polls every worker; {@code onFinished} runs when the live ones have answered or are late. */
  public void collectReports(Runnable onFinished) {
    requestRuns();
    startRound(1, onFinished);
  }

  public void handleReport(WorkerView worker) {
    if (worker.getReport().getPollNumber() >= awaitedPollNumber
        && awaitedWorkers.remove(worker)
        && awaitedWorkers.isEmpty()) {
      finishRound(awaitedPollNumber);
    }
  }

  private void startRound(int roundNumber, Runnable onFinished) {
    long roundPollNumber = pollNumber + 1;
    awaitedPollNumber = roundPollNumber;
    state.workers.getWorkers().stream()
        .filter(worker -> worker.isLive())
        .forEach(awaitedWorkers::add);
    onRoundFinished =
        () -> {
          // Runs of a new segment, or of a backlog longer than one page, take further rounds.
          if (roundNumber < MAX_COLLECT_ROUNDS
              && awaitedWorkers.isEmpty()
              && state.runs.hasBacklog()) {
            requestRuns();
            startRound(roundNumber + 1, onFinished);
          } else {
            awaitedWorkers.clear();
            onFinished.run();
          }
        };
    pollAll();
    context.schedule(
        Math.max(MIN_COLLECT_TIMEOUT_MILLIS, state.workers.getWorkers().size() / 6),
        () -> finishRound(roundPollNumber));
  }

  private void finishRound(long roundPollNumber) {
    Runnable action = onRoundFinished;
    if (action != null && roundPollNumber == awaitedPollNumber) {
      onRoundFinished = null;
      action.run();
    }
  }

  private void requestRuns() {
    state
        .runs
        .listRequests()
        .forEach(
            request ->
                context
                    .outbox
                    .getStorageCommands(request.replica().name)
                    .addRunRequests(request.blocks()));
  }

  private void pollAll() {
    lastRoundMillis = context.getMonotonicMillis();
    lastFullRoundMillis = lastRoundMillis;
    sendPolls(state.workers.getWorkers());
  }

  private void sendHeartbeat(WorkerView worker) {
    context.sendMessage(
        worker.name, Envelope.newBuilder().setWorkerPoll(startPoll(worker).setHeartbeat(true)));
  }

  /** Takes the commands that any poll carries. */
  private WorkerPoll.Builder startPoll(WorkerView worker) {
    worker.recordPoll(++pollNumber, context.getMonotonicMillis());
    WorkerPoll.Builder poll = context.outbox.takePoll(worker.name);
    sources.forEach(source -> source.addToPoll(worker, poll));
    return poll.setEpoch(context.epoch)
        .setPollNumber(pollNumber)
        .setLeastAppliedBatch(state.launches.getLeastAppliedBatch())
        .setReplanCount(context.metadata.getPlans().getReplanCount())
        .setIntentBatch(context.metadata.getIntentBatch())
        .setPublishedBatch(
            worker.getReport().getAttemptsList().stream()
                    .allMatch(progress -> isCurrentAttempt(worker, progress))
                ? state.publication.getPublishedBatch()
                : 0);
  }

  /**
   * Any other attempt may have committed output that was discarded, and must store no checkpoint.
   */
  private boolean isCurrentAttempt(WorkerView worker, AttemptProgress progress) {
    Attempt attempt = worker.attempts.get(progress.getPartition());
    ShardView shard = state.shards.getShard(progress.getPartition());
    return attempt != null
        && attempt.getSpec().getAttempt() == progress.getAttempt()
        && progress.getViewNumber() == shard.getViewNumber()
        && progress.getGeneration() == shard.getStatus().getGeneration();
  }

  private void sendPolls(Collection<WorkerView> workers) {
    diskContinuity.recordIntactDisks();
    WarmStatePlanner warmStates = new WarmStatePlanner(state, context.metadata);
    workers.forEach(worker -> sendPoll(worker, warmStates));
  }

  private void sendPoll(WorkerView worker, WarmStatePlanner warmStates) {
    WorkerPoll.Builder poll = startPoll(worker);
    StorageCommands.Builder storage = context.outbox.takeStorageCommands(worker.name);
    if (worker.isLive()) {
      addDeletions(worker, storage);
      StorageInventory inventory = worker.getReport().getStorage();
      if (worker.isReconciled() && state.repair.isComplete()) {
        boolean isRedundant =
            worker.mayHideUnknownBlocks()
                && context.environment.getFeatureLevel().getActiveLevel() >= 5
                && diskContinuity.hasContinuousPeers(worker);
        if (isRedundant || inventory.getUnreadable().getIncompleteScan()) {
          storage.setRepairedStart(inventory.getOwnSegment()).setBadSectorsRedundant(isRedundant);
        }
      }
      poll.addAllWarmStates(warmStates.planCommands(worker));
      refusedSites.updateResendLimit(
          context.metadata, state.workers.getWorkers().size(), context.getMonotonicMillis());
      refusedSites.addToPoll(worker.getReport(), poll);
      refusedSites.addOpenRejectCount(context.environment.getFeatureLevel().getActiveLevel(), poll);
      if (worker.getReport().getMembershipVersion()
          != context.metadata.getMembership().getVersion()) {
        poll.setMembership(context.metadata.getMembership());
      }
      storage.setReportedStart(worker.getReport().getStorage().getOwnSegment());
      poll.setStorage(storage.setScrubId(state.repair.getScrubId()));
      if (worker.getReport().getAssignmentVersion() != worker.getAssignmentVersion()
          && state.publication.hasFencedAll()) {
        Assignment.Builder assignment =
            Assignment.newBuilder()
                .setVersion(worker.getAssignmentVersion())
                .setIncarnation(worker.getReport().getIncarnation());
        worker.attempts.values().forEach(attempt -> assignment.addAttempts(attempt.getSpec()));
        poll.setAssignment(assignment);
        sentAssignmentVersions.put(worker, worker.getAssignmentVersion());
      }
    }

    context.sendMessage(worker.name, Envelope.newBuilder().setWorkerPoll(poll));
  }

  /** Requests the deletion of whatever the worker reported that the committed release covers. */
  private void addDeletions(WorkerView worker, StorageCommands.Builder storage) {
    StorageInventory inventory = worker.getReport().getStorage();
    addReleasedBlocks(inventory.getBlocksList(), storage);
    addReleasedBlocks(inventory.getDamagedBlocksList(), storage);
    addReleasedBlocks(inventory.getUnreadable().getBlocksList(), storage);
    CheckpointRef previous = CheckpointRef.getDefaultInstance();
    for (CheckpointRef checkpoint : inventory.getCheckpointsList()) {
      // A retry stores the same state again, and the inventory lists such images in a row.
      if (isSuperseded(checkpoint) || hasSameState(checkpoint, previous)) {
        storage.addObsoleteCheckpoints(checkpoint);
      }
      previous = checkpoint;
    }
    inventory.getUnreadable().getCheckpointsList().stream()
        .filter(checkpoint -> isSuperseded(checkpoint) || isFullyReplicated(checkpoint))
        .forEach(storage::addObsoleteCheckpoints);
  }

  private static boolean hasSameState(CheckpointRef first, CheckpointRef second) {
    return first.getPartition() == second.getPartition()
        && first.getBatch() == second.getBatch()
        && TimelineMarks.getBranchId(first) == TimelineMarks.getBranchId(second);
  }

  private boolean isSuperseded(CheckpointRef checkpoint) {
    return checkpoint.getBatch()
        < context.metadata.getPlans().getReleasedCheckpointBatch(checkpoint.getPartition());
  }

  private boolean isFullyReplicated(CheckpointRef checkpoint) {
    return checkpoint.getBatch()
        == state.checkpoints.findReplicatedBatch(
            checkpoint.getPartition(), checkpoint.getBatch(), ClusterSpec.TARGET_COPY_COUNT);
  }

  private void addReleasedBlocks(List<BlockInterval> heldBlocks, StorageCommands.Builder storage) {
    for (BlockInterval held : heldBlocks) {
      SegmentId segment = SegmentId.fromProto(held.getSegment());
      for (Interval released :
          context
              .metadata
              .getPlans()
              .getReleasedBlocks()
              .getBlocks(segment)
              .listPresent(held.getStart(), held.getEnd())) {
        storage.addReleasedBlocks(released.toBlockInterval(segment));
      }
    }
  }
}
