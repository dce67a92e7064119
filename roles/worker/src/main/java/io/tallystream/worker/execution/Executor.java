package io.tallystream.worker.execution;

import com.google.protobuf.ByteString;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.JobSandbox;
import io.tallystream.http.HttpRoutes;
import io.tallystream.protocol.Messenger;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Assignment;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.CheckpointCommand;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Envelope.BodyCase;
import io.tallystream.protocol.proto.ReceivedRanges;
import io.tallystream.protocol.proto.RecordLookup;
import io.tallystream.protocol.proto.StorageCommands;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.worker.admission.RefusedSiteSet;
import io.tallystream.worker.context.WorkerContext;
import io.tallystream.worker.context.WorkerMembership;
import io.tallystream.worker.ingest.SiteRedirector;
import io.tallystream.worker.storage.WorkerHealth;
import io.tallystream.worker.storage.WorkerStorage;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The worker's side of scheduling: follows the leader of the highest epoch, and keeps its state
 * when leaders change.
 */
public final class Executor {
  /** Retries run at every full poll; this timer covers the time without a leader. */
  private static final long TICK_MILLIS = Timeouts.REPORT_MILLIS;

  private final ExecutorContext context;
  private final WorkerContext worker;
  private final WorkerMembership roster;
  private final SiteRedirector steering;
  private final WorkerHealth health;
  private final RefusedSiteSet refusedSites;
  private final long incarnation;
  private final AttemptSet attempts;
  private final ShuffleInbox inbox = new ShuffleInbox();
  private final StageTimer stageTimer;
  private final LoadReporter loadReporter;
  private final TaskScreener screener;
  private final MapRunner mapRunner;
  private final ReduceRunner reduceRunner;
  private final LedgerWriter ledgerWriter;
  private final WarmStates warmStates;
  private final StateFetcher stateFetcher;
  private final RejectFetcher rejectFetcher;
  private final JobSampler jobSampler;
  private String leader = "";
  private long epoch;
  private long pollNumber;
  private long acceptedPollMillis;

  /** Whether this worker's history mark is that of the last accepted poll. */
  private boolean sharesLeaderHistory;

  private long assignmentVersion;
  private long reportNumber;
  private long publishedBatch;
  private int replanCount;
  private boolean advanceScheduled;
  private @Nullable Executor successor;

  private Executor(
      ExecutorContext context, WorkerContext worker, SiteRedirector steering, WorkerHealth health) {
    this.health = health;
    this.worker = worker;
    roster = worker.roster();
    this.steering = steering;
    refusedSites = worker.refusedSites();
    this.context = context;
    incarnation = context.environment().getRandom().nextLong();
    attempts = new AttemptSet(context);
    screener =
        new TaskScreener(
            context,
            this::scheduleAdvance,
            () -> context.environment().getEventLoop().execute(this::sendUnaskedReport));
    mapRunner = new MapRunner(context, screener);
    stageTimer = new StageTimer(context);
    loadReporter = new LoadReporter(context, worker);
    reduceRunner =
        new ReduceRunner(context, attempts, inbox, screener, stageTimer, this::scheduleAdvance);
    ledgerWriter = new LedgerWriter(context, attempts, this::scheduleAdvance);
    rejectFetcher =
        new RejectFetcher(
            attempts, context.environment().getComputeExecutor(), this::scheduleAdvance);
    warmStates = new WarmStates(context, attempts, this::scheduleAdvance);
    stateFetcher = new StateFetcher(context, attempts, warmStates, this::scheduleAdvance);
    jobSampler = new JobSampler(context, worker, screener, this::sendUnaskedReport);
  }

  public static Executor start(
      WorkerContext worker,
      CompiledJob job,
      JobSandbox sandbox,
      WorkerStorage storage,
      SiteRedirector steering,
      WorkerHealth health) {
    Executor executor =
        new Executor(
            new ExecutorContext(
                worker.environment(),
                worker.cluster(),
                worker.messenger(),
                job,
                sandbox,
                storage,
                new JobErrorTracker(worker.getEventLoop())),
            worker,
            steering,
            health);
    executor.registerHandlers(worker.messenger());
    worker.getEventLoop().schedule(TICK_MILLIS, executor::runTick);
    return executor;
  }

  /** Adds {@code GET /v1/lookup-table} to {@code routes}. */
  public void addRoutes(HttpRoutes routes) {
    new LookupTableRoutes(
            context,
            () -> getCurrentExecutor().attempts,
            () -> getCurrentExecutor().scheduleAdvance())
        .addRoutes(routes);
  }

  private Executor getCurrentExecutor() {
    return successor == null ? this : successor.getCurrentExecutor();
  }

  private void registerHandlers(Messenger messenger) {
    Relay relay = new Relay(context, mapRunner.getCredits());
    messenger.setHandler(
        BodyCase.WORKER_POLL, (sender, envelope) -> handlePoll(sender, envelope.getWorkerPoll()));
    JarFetcher jarFetcher = new JarFetcher(context, this::handleLaunch);
    messenger.setHandler(
        BodyCase.BATCH_LAUNCH,
        (sender, envelope) -> jarFetcher.handleLaunch(sender, envelope.getBatchLaunch()));
    messenger.setHandler(
        BodyCase.RELAY_MESSAGE,
        (sender, envelope) -> relay.addMessage(sender, envelope.getRelayMessage()));
    messenger.setHandler(
        BodyCase.RECORD_LOOKUP,
        (sender, envelope) -> mapRunner.answerLookup(envelope.getRecordLookup()));
    messenger.setHandler(
        BodyCase.SHUFFLE_MESSAGE,
        (sender, envelope) -> {
          stageTimer.recordMapOutput(envelope.getShuffleMessage().getBatch());
          if (inbox.addMessage(envelope.getShuffleMessage(), context.getMonotonicMillis())) {
            scheduleAdvance();
          }
        });
    messenger.setHandler(
        BodyCase.RECORD_LOOKUP_RESULT,
        (sender, envelope) -> rejectFetcher.handleResult(envelope.getRecordLookupResult()));
    messenger.setHandler(
        BodyCase.COMMIT_RESPONSE,
        (sender, envelope) -> ledgerWriter.handleResponse(sender, envelope.getCommitResponse()));
    messenger.setHandler(
        BodyCase.JOB_SAMPLE,
        (sender, envelope) -> jobSampler.handleSample(sender, envelope.getJobSample()));
  }

  private void handlePoll(String sender, WorkerPoll poll) {
    if (poll.getEpoch() < epoch
        || (poll.getEpoch() == epoch && poll.getPollNumber() <= pollNumber)) {
      answerIgnoredPoll(sender, poll);
      if (followsStoppedForkLeader()) {
        abandonState();
      }
      return;
    }
    if (worker.history().applyUpdate(poll.getHistory())) {
      abandonState();
      return;
    }
    if (poll.getEpoch() > epoch) {
      epoch = poll.getEpoch();
      assignmentVersion = 0;
    }
    leader = sender;
    pollNumber = poll.getPollNumber();
    acceptedPollMillis = context.getMonotonicMillis();
    sharesLeaderHistory = worker.history().getMark().equals(poll.getHistory().getMark());
    if (poll.getReplanCount() != replanCount) {
      handleReplan(poll.getReplanCount());
    }
    screener.handlePoll(poll);
    boolean publishedMore = poll.getPublishedBatch() > publishedBatch;
    publishedBatch = Math.max(publishedBatch, poll.getPublishedBatch());
    if (poll.hasAssignment() && poll.getAssignment().getIncarnation() == incarnation) {
      assignmentVersion = poll.getAssignment().getVersion();
      attempts.applyAssignment(poll.getAssignment());
      ledgerWriter.setEpoch(epoch);
    }
    ledgerWriter.setCopiedBatch(poll.hasCopiedBatch() ? poll.getCopiedBatch() : Long.MAX_VALUE);
    roster.applyMembership(poll.getMembership());
    loadReporter.handlePoll(poll);
    worker.inputReporter().handlePoll(poll);
    worker.admission().handlePoll(poll);
    worker.inputLimiter().renewLimit(poll.getInputRateLimit());
    mapRunner.handlePoll(poll);
    health.handlePoll(poll);
    if (poll.hasRefusedSites()) {
      refusedSites.replaceSites(poll.getRefusedSites(), poll.getRefusedSitesHash());
    }
    if (poll.hasSiteTransfer()) {
      steering.startTransfer(poll.getSiteTransfer());
    }
    for (CheckpointCommand command : poll.getCheckpointCommandsList()) {
      PartitionAttempt attempt = attempts.findAttempt(command.getPartition());
      if (attempt != null) {
        attempt.checkpoints.requestCheckpoint(command.getReplicasList());
      }
    }
    if (!poll.getHeartbeat()) {
      warmStates.applyCommands(poll.getWarmStatesList());
    }
    if (poll.getHeartbeat()) {
      sendToLeader(WorkerReport.newBuilder().setHeartbeat(true));
    } else {
      sendReport(worker.history().filterCommands(poll.getStorage(), poll.getHistory()), List.of());
    }
    if (!poll.getHeartbeat() || poll.getCheckpointCommandsCount() > 0 || publishedMore) {
      scheduleAdvance();
    }
  }

  /** Ends every attempt, so that none stores or extends the state of a replaced plan. */
  private void handleReplan(int newReplanCount) {
    replanCount = newReplanCount;
    attempts.applyAssignment(Assignment.getDefaultInstance());
    inbox.clearHeaders();
    mapRunner.cancelTasks(Long.MAX_VALUE);
    jobSampler.handleReplan();
    screener.handleReplan();
    context.jobErrors().clear();
  }

  /** The poll was delayed or its sender deposed, unless the sender's log was restored. */
  private void answerIgnoredPoll(String sender, WorkerPoll poll) {
    worker.history().applyIgnoredUpdate(poll.getHistory());
    if (!poll.getHeartbeat()) {
      WorkerReport.Builder report =
          WorkerReport.newBuilder().setEpoch(epoch).setHistoryMark(worker.history().getMark());
      if (poll.getHistory().getForked()) {
        report.setStorage(context.storage().applyCommands(StorageCommands.getDefaultInstance()));
      }
      context.messenger().sendMessage(sender, Envelope.newBuilder().setHistoryReport(report));
    }
  }

  /**
   * The epoch and the poll number of another history's leader may exceed those of the current log
   * after an undone restore. A restart also resets them, and keeps the mark that shows a fork.
   */
  private boolean followsStoppedForkLeader() {
    return worker.history().isForked()
        && !sharesLeaderHistory
        && context.getMonotonicMillis() - acceptedPollMillis > Timeouts.RESTART_MILLIS;
  }

  /** Continues with a new executor, because anything in memory may be of an abandoned history. */
  private void abandonState() {
    mapRunner.cancelTasks(Long.MAX_VALUE);
    attempts.applyAssignment(Assignment.getDefaultInstance());
    successor =
        start(worker, context.job(), context.sandbox(), context.storage(), steering, health);
  }

  private void handleLaunch(BatchLaunch launch) {
    if (launch.getEpoch() < epoch || launch.getReplanCount() != replanCount) {
      return;
    }
    if (launch.hasMaxPoisonCount()) {
      screener.screenRanges(launch);
    } else {
      inbox.addHeader(launch.getHeader(), context.getMonotonicMillis());
      stageTimer.recordLaunch(launch.getHeader().getBatch());
      jobSampler.handleLaunch(launch);
      mapRunner.runMaps(launch);
      scheduleAdvance();
    }
  }

  private void runTick() {
    if (successor != null) {
      return;
    }
    worker.getEventLoop().schedule(TICK_MILLIS, this::runTick);
    long leastAppliedBatch =
        attempts.getAttempts().stream()
            .mapToLong(attempt -> attempt.getAppliedBatch())
            .min()
            .orElse(Long.MAX_VALUE);
    inbox.removeExpired(
        partition -> {
          PartitionAttempt attempt = attempts.findAttempt(partition);
          return attempt == null ? Long.MAX_VALUE : attempt.getAppliedBatch();
        },
        leastAppliedBatch,
        context.getMonotonicMillis());
    context
        .getMetric("partition_attempts", "Partitions that this worker computes.")
        .set(attempts.getAttempts().size());
    advanceAttempts();
  }

  /** Lets the events of one loop iteration share one pass over the attempts. */
  private void scheduleAdvance() {
    if (!advanceScheduled) {
      advanceScheduled = true;
      context
          .environment()
          .getEventLoop()
          .execute(
              () -> {
                advanceScheduled = false;
                advanceAttempts();
              });
    }
  }

  private void advanceAttempts() {
    ledgerWriter.sendWrites();
    stateFetcher.sendRequests();
    reduceRunner.startTasks();
    reduceRunner.storeCheckpoints(publishedBatch);
    List<RecordLookup> lookups = rejectFetcher.takeDueLookups(context.getMonotonicMillis());
    if (!lookups.isEmpty()) {
      sendReport(StorageCommands.getDefaultInstance(), lookups);
    }
  }

  private void sendUnaskedReport() {
    if (successor == null && !leader.isEmpty()) {
      sendReport(StorageCommands.getDefaultInstance(), List.of());
    }
  }

  private void sendReport(StorageCommands commands, List<RecordLookup> lookups) {
    WorkerReport.Builder report =
        WorkerReport.newBuilder()
            .setReportNumber(++reportNumber)
            .setHistoryVerified(worker.history().isVerified())
            .setHistoryMark(worker.history().getMark())
            .setStorage(context.storage().applyCommands(commands))
            .setAssignmentVersion(assignmentVersion)
            .setRefusedSitesHash(refusedSites.getHash())
            .addAllRecordLookups(lookups)
            .setJobError(context.jobErrors().describeRecentError())
            .addAllJobErrorBatches(context.jobErrors().listRecentBatches())
            .addAllStageTimes(stageTimer.listTimes())
            .setMembershipVersion(roster.getVersion())
            .setReceivedRecordCount(steering.getReceivedRecordCount())
            .setInputLimited(worker.inputLimiter().isLimited())
            .setMaxHeapBytes(context.environment().getMaxHeapBytes());
    mapRunner.addToReport(report);
    loadReporter.addToReport(report);
    worker.inputReporter().addToReport(report);
    report.addAllAlarms(worker.admission().listAlarms(context.getMonotonicMillis()));
    report.setJobSamples(jobSampler.getStatus()).addAllScreenings(screener.listScreenings());
    Map<Long, BitSet> receivedByBatch = new TreeMap<>();
    for (PartitionAttempt attempt : attempts.getAttempts()) {
      long nextBatch = attempt.getAppliedBatch() + 1;
      boolean awaitingInput = attempt.isIdle() && !inbox.isComplete(attempt.partition, nextBatch);
      report.addAttempts(attempt.getProgress(awaitingInput));
      if (awaitingInput) {
        receivedByBatch.merge(
            nextBatch,
            inbox.getReceivedRanges(attempt.partition, nextBatch),
            (common, received) -> {
              common.and(received);
              return common;
            });
      }
    }
    receivedByBatch.forEach(
        (batch, ranges) ->
            report.addReceived(
                ReceivedRanges.newBuilder()
                    .setBatch(batch)
                    .setSilenceMillis(inbox.getSilenceMillis(batch, context.getMonotonicMillis()))
                    .setRanges(ByteString.copyFrom(ranges.toByteArray()))));
    sendToLeader(report);
  }

  private void sendToLeader(WorkerReport.Builder report) {
    report.setEpoch(epoch).setPollNumber(pollNumber).setIncarnation(incarnation);
    report.setHealth(health.createReport());
    report.setAdmittedRecordCount(worker.inputLimiter().getAdmittedRecordCount());
    context.messenger().sendMessage(leader, Envelope.newBuilder().setWorkerReport(report));
  }
}
