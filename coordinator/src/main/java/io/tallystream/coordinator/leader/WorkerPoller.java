package io.tallystream.coordinator.leader;

import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.Assignment;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.StorageOrders;
import io.tallystream.protocol.proto.WorkerPoll;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends polls, which carry every standing order, and waits for a round of reports. While nothing is
 * wrong, only the poll at a cut and one shortly before it ask for full reports; see
 * journal/worker-polls.md.
 */
final class WorkerPoller {
  private static final long MIN_COLLECT_TIMEOUT_MILLIS = 30;
  private static final int MAX_COLLECT_ROUNDS = 4;
  private static final long MAX_REPORT_AGE_MILLIS = 1_000;

  private final LeaderContext context;
  private final WorkerRegistry workers;
  private final RunCollector runs;
  private final Publisher publisher;
  private final RefusedSiteUnion refusedSites;
  private final MemoryGuard memory;
  private final IndexGuard index;
  private final Set<WorkerView> awaitedWorkers = new TreeSet<>();
  private @Nullable Runnable onRoundFinished;
  private long awaitedPollNumber;
  private long pollNumber;
  private long lastRoundMillis = Long.MIN_VALUE / 2;
  private long lastFullRoundMillis = Long.MIN_VALUE / 2;

  WorkerPoller(
      LeaderContext context,
      WorkerRegistry workers,
      RunCollector runs,
      Publisher publisher,
      RefusedSiteUnion refusedSites,
      MemoryGuard memory,
      IndexGuard index) {
    this.context = context;
    this.workers = workers;
    this.runs = runs;
    this.publisher = publisher;
    this.refusedSites = refusedSites;
    this.memory = memory;
    this.index = index;
  }

  long getLastFullRoundMillis() {
    return lastFullRoundMillis;
  }

  /** {@code steady} says that no decision of the leader waits for a report. */
  void pollIfDue(boolean steady) {
    long nowMillis = context.getMonotonicMillis();
    long intervalMillis = workers.getPollIntervalMillis();
    if (nowMillis - lastRoundMillis < intervalMillis) {
      return;
    }
    // The round before a cut limits the input that is left out if a worker answers the cut late.
    long cutIntervalMillis = Math.min(MAX_REPORT_AGE_MILLIS, context.cluster.batchIntervalMillis());
    if (steady && nowMillis - lastFullRoundMillis < cutIntervalMillis - 2 * intervalMillis) {
      lastRoundMillis = nowMillis;
      workers.getWorkers().forEach(this::sendBriefPoll);
    } else {
      runs.requestRuns();
      pollAll();
    }
  }

  /** Sends changed assignments now, so that they precede the launches that rely on them. */
  void sendChangedAssignments() {
    for (WorkerView worker : workers.getWorkers()) {
      if (worker.live
          && worker.sentAssignmentVersion != worker.assignmentVersion
          && publisher.hasFencedAll()) {
        sendPoll(worker);
      }
    }
  }

  /** Polls every worker; {@code onFinished} runs when the live ones have answered or are late. */
  void collectReports(Runnable onFinished) {
    runs.requestRuns();
    startRound(1, onFinished);
  }

  void handleReport(WorkerView worker) {
    if (worker.report.getPollNumber() >= awaitedPollNumber
        && awaitedWorkers.remove(worker)
        && awaitedWorkers.isEmpty()) {
      finishRound(awaitedPollNumber);
    }
  }

  private void startRound(int roundNumber, Runnable onFinished) {
    long roundPollNumber = pollNumber + 1;
    awaitedPollNumber = roundPollNumber;
    workers.getWorkers().stream().filter(worker -> worker.live).forEach(awaitedWorkers::add);
    onRoundFinished =
        () -> {
          // Runs of a new segment, or of a backlog longer than one page, take further rounds.
          if (roundNumber < MAX_COLLECT_ROUNDS && awaitedWorkers.isEmpty() && runs.hasBacklog()) {
            runs.requestRuns();
            startRound(roundNumber + 1, onFinished);
          } else {
            awaitedWorkers.clear();
            onFinished.run();
          }
        };
    pollAll();
    context.schedule(
        Math.max(MIN_COLLECT_TIMEOUT_MILLIS, workers.getWorkers().size() / 6),
        () -> finishRound(roundPollNumber));
  }

  private void finishRound(long roundPollNumber) {
    Runnable action = onRoundFinished;
    if (action != null && roundPollNumber == awaitedPollNumber) {
      onRoundFinished = null;
      action.run();
    }
  }

  private void pollAll() {
    lastRoundMillis = context.getMonotonicMillis();
    lastFullRoundMillis = lastRoundMillis;
    workers.getWorkers().forEach(this::sendPoll);
  }

  private void sendBriefPoll(WorkerView worker) {
    context.sendMessage(
        worker.name, Envelope.newBuilder().setWorkerPoll(startPoll(worker).setBrief(true)));
  }

  /** Takes the orders that any poll carries. */
  private WorkerPoll.Builder startPoll(WorkerView worker) {
    if (worker.sentPollNumber == worker.answeredPollNumber) {
      worker.awaitedSinceMillis = context.getMonotonicMillis();
    }
    worker.sentPollNumber = ++pollNumber;
    WorkerPoll.Builder poll = worker.nextPoll;
    worker.nextPoll = WorkerPoll.newBuilder();
    memory.addToPoll(poll);
    index.addToPoll(poll);
    if (worker.healthOrders != null) {
      poll.setHealth(worker.healthOrders);
    }
    publisher.findCopiedBatch().ifPresent(poll::setCopiedBatch);
    return poll.setEpoch(context.epoch)
        .setPollNumber(pollNumber)
        .setLeastAppliedBatch(worker.leastAppliedBatch)
        .setInputRateLimit(worker.inputRateLimit)
        .setHistory(context.forks.createUpdate(worker))
        .setReplanCount(context.metadata.getReplanCount())
        .setIntentBatch(context.metadata.getIntentBatch())
        .addAllSuspectBatches(context.suspectBatches)
        .setPublishedBatch(publisher.getPublishedBatch());
  }

  private void sendPoll(WorkerView worker) {
    WorkerPoll.Builder poll = startPoll(worker);
    if (worker.live) {
      addDeletions(worker);
      refusedSites.addToPoll(worker.report, poll);
      if (worker.report.getMembershipVersion() != context.metadata.getMembership().getVersion()) {
        poll.setMembership(context.metadata.getMembership());
      }
      poll.setStorage(worker.nextStorageOrders);
      if (worker.report.getAssignmentVersion() != worker.assignmentVersion
          && publisher.hasFencedAll()) {
        Assignment.Builder assignment =
            Assignment.newBuilder()
                .setVersion(worker.assignmentVersion)
                .setIncarnation(worker.report.getIncarnation());
        worker.attempts.values().forEach(attempt -> assignment.addAttempts(attempt.spec));
        poll.setAssignment(assignment);
        worker.sentAssignmentVersion = worker.assignmentVersion;
      }
    }
    worker.nextStorageOrders = StorageOrders.newBuilder();
    context.sendMessage(worker.name, Envelope.newBuilder().setWorkerPoll(poll));
  }

  /** Orders the deletion of whatever the worker reported that the committed release covers. */
  private void addDeletions(WorkerView worker) {
    for (BlockInterval held : worker.report.getStorage().getBlocksList()) {
      SegmentId segment = SegmentId.fromProto(held.getSegment());
      for (Interval released :
          context
              .metadata
              .getReleasedBlocks()
              .getBlocks(segment)
              .listPresent(held.getStart(), held.getEnd())) {
        worker.nextStorageOrders.addReleasedBlocks(released.toBlockInterval(segment));
      }
    }
    for (CheckpointRef checkpoint : worker.report.getStorage().getCheckpointsList()) {
      if (checkpoint.getBatch()
          < context.metadata.getReleasedCheckpointBatch(checkpoint.getPartition())) {
        worker.nextStorageOrders.addObsoleteCheckpoints(checkpoint);
      }
    }
  }
}
