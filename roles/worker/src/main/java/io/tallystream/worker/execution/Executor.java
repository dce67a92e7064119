package io.tallystream.worker.execution;

import com.google.protobuf.ByteString;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.JobSandbox;
import io.tallystream.http.HttpRoutes;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Assignment;
import io.tallystream.protocol.proto.AttemptProgress;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.CheckpointCommand;
import io.tallystream.protocol.proto.Envelope.BodyCase;
import io.tallystream.protocol.proto.ReceivedRanges;
import io.tallystream.protocol.proto.RecordLookup;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.worker.context.WorkerContext;
import io.tallystream.worker.spill.SpillDirectory;
import io.tallystream.worker.spill.StateCache;
import io.tallystream.worker.storage.WorkerStorage;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs the map and reduce tasks that the leader assigns. Their state survives a change of leader.
 */
public final class Executor {
  /** Retries run at every full poll; this timer covers the time without a leader. */
  private static final long TICK_MILLIS = Timeouts.REPORT_MILLIS;

  private static final int REDUCE_SIZES_LEVEL = 5;

  private final ExecutorContext context;
  private final Consumer<List<RecordLookup>> reportSender;
  private final long incarnation;
  private final AttemptSet attempts;
  private final ShuffleInbox inbox = new ShuffleInbox();
  private final StageTimer stageTimer;
  private final TaskIsolator isolator;
  private final MapRunner mapRunner;
  private final ReduceRunner reduceRunner;
  private final StageExchange stageExchange;
  private final LedgerWriter ledgerWriter;
  private final WarmStates warmStates;
  private final StateFetcher stateFetcher;
  private final RejectFetcher rejectFetcher;
  private final JobSampler jobSampler;
  private long epoch;
  private long assignmentVersion;
  private long publishedBatch;
  private int replanCount;
  private boolean advanceScheduled;
  private boolean stopped;

  /** The parts of a worker that outlive its executors. */
  public record Factory(
      WorkerContext worker,
      CompiledJob job,
      JobSandbox sandbox,
      WorkerStorage storage,
      SpillDirectory spillDirectory) {
    /**
     * Starts an executor that follows the assignments for {@code incarnation}. It calls {@code
     * reportSender} to send a report, with lookups of rejected records, before the next poll.
     */
    public Executor startExecutor(long incarnation, Consumer<List<RecordLookup>> reportSender) {
      ExecutorContext context =
          new ExecutorContext(
              worker.environment(),
              worker.cluster(),
              worker.messenger(),
              job,
              sandbox,
              storage,
              spillDirectory,
              new StateCache(worker.environment(), spillDirectory),
              worker.schemas(),
              new JobErrorTracker(worker.getEventLoop()));
      Executor executor = new Executor(context, worker, incarnation, reportSender);
      executor.registerHandlers(worker.messenger());
      worker.getEventLoop().schedule(TICK_MILLIS, executor::runTick);
      return executor;
    }
  }

  private Executor(
      ExecutorContext context,
      WorkerContext worker,
      long incarnation,
      Consumer<List<RecordLookup>> reportSender) {
    this.context = context;
    this.incarnation = incarnation;
    this.reportSender = reportSender;
    attempts = new AttemptSet(context);
    isolator =
        new TaskIsolator(
            context,
            this::scheduleAdvance,
            () -> context.environment().getEventLoop().execute(this::requestReport));
    mapRunner = new MapRunner(context, isolator);
    stageTimer = new StageTimer(context);
    stageExchange =
        new StageExchange(context, attempts, inbox, () -> worker.membership().listWorkerNames());
    reduceRunner =
        new ReduceRunner(
            context, attempts, inbox, stageExchange, isolator, stageTimer, this::scheduleAdvance);
    ledgerWriter = new LedgerWriter(context, attempts, this::scheduleAdvance);
    rejectFetcher =
        new RejectFetcher(
            attempts, context.environment().getComputeExecutor(), this::scheduleAdvance);
    warmStates = new WarmStates(context, attempts, this::scheduleAdvance);
    stateFetcher = new StateFetcher(context, attempts, warmStates, this::scheduleAdvance);
    jobSampler = new JobSampler(context, worker, isolator, this::requestReport);
  }

  /**
   * Adds {@code GET /v1/lookup-table} to {@code routes}, served by the {@code current} executor.
   */
  public static void addRoutes(HttpRoutes routes, Supplier<Executor> current) {
    new LookupTableRoutes(
            current.get().context,
            () -> current.get().attempts,
            () -> current.get().scheduleAdvance())
        .addRoutes(routes);
  }

  private void registerHandlers(Messenger messenger) {
    Relay relay = new Relay(context, mapRunner.getCredits());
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
        BodyCase.STAGE_REQUEST,
        (sender, envelope) -> {
          stageExchange.handleRequest(sender, envelope.getStageRequest());
          scheduleAdvance();
        });
    messenger.setHandler(
        BodyCase.STAGE_ROWS,
        (sender, envelope) -> {
          stageExchange.handleRows(envelope.getStageRows());
          scheduleAdvance();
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

  /** Returns whether the caller must call {@link #scheduleAdvance} after it has reported. */
  public boolean handlePoll(WorkerPoll poll) {
    if (poll.getEpoch() > epoch) {
      epoch = poll.getEpoch();
      assignmentVersion = 0;
    }
    if (poll.getReplanCount() != replanCount) {
      handleReplan(poll.getReplanCount());
    }
    isolator.handlePoll(poll);
    boolean publishedMore = poll.getPublishedBatch() > publishedBatch;
    publishedBatch = Math.max(publishedBatch, poll.getPublishedBatch());
    if (poll.hasAssignment() && poll.getAssignment().getIncarnation() == incarnation) {
      assignmentVersion = poll.getAssignment().getVersion();
      attempts.applyAssignment(poll.getAssignment());
      ledgerWriter.setEpoch(epoch);
    }
    ledgerWriter.setStandbyBatch(poll.hasStandbyBatch() ? poll.getStandbyBatch() : Long.MAX_VALUE);
    mapRunner.handlePoll(poll);
    stageExchange.handlePoll(poll);
    for (CheckpointCommand command : poll.getCheckpointCommandsList()) {
      PartitionAttempt attempt = attempts.findAttempt(command.getPartition());
      if (attempt != null) {
        attempt.checkpoints.requestCheckpoint(command);
      }
    }
    if (!poll.getHeartbeat()) {
      warmStates.applyCommands(poll.getWarmStatesList());
    }
    return !poll.getHeartbeat() || poll.getCheckpointCommandsCount() > 0 || publishedMore;
  }

  /** Ends every attempt, so that none stores or extends the state of a replaced plan. */
  private void handleReplan(int newReplanCount) {
    replanCount = newReplanCount;
    attempts.applyAssignment(Assignment.getDefaultInstance());
    inbox.clearHeaders();
    mapRunner.cancelTasks(Long.MAX_VALUE);
    jobSampler.handleReplan();
    isolator.handleReplan();
    context.jobErrors().clear();
  }

  /** Cancels all tasks and attempts. */
  public void stop() {
    mapRunner.cancelTasks(Long.MAX_VALUE);
    attempts.applyAssignment(Assignment.getDefaultInstance());
    stopped = true;
  }

  private void handleLaunch(BatchLaunch launch) {
    if (launch.getEpoch() < epoch || launch.getReplanCount() != replanCount) {
      return;
    }
    if (launch.hasMaxPoisonCount()) {
      isolator.isolateRanges(launch);
    } else {
      inbox.addHeader(launch.getHeader(), context.getMonotonicMillis());
      stageTimer.recordLaunch(launch.getHeader().getBatch());
      jobSampler.handleLaunch(launch);
      mapRunner.runMaps(launch);
      scheduleAdvance();
    }
  }

  private void runTick() {
    if (stopped) {
      return;
    }
    context.environment().getEventLoop().schedule(TICK_MILLIS, this::runTick);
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
  public void scheduleAdvance() {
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
    context
        .stateCache()
        .updateSizes(attempts.getAttempts().stream().map(PartitionAttempt::getState));
    ledgerWriter.sendWrites();
    stageExchange.sendMessages();
    stateFetcher.sendRequests();
    reduceRunner.storeCheckpoints(publishedBatch);
    reduceRunner.startTasks(publishedBatch);
    List<RecordLookup> lookups = rejectFetcher.takeDueLookups(context.getMonotonicMillis());
    if (!lookups.isEmpty()) {
      reportSender.accept(lookups);
    }
  }

  private void requestReport() {
    if (!stopped) {
      reportSender.accept(List.of());
    }
  }

  public void addToReport(WorkerReport.Builder report) {
    report
        .setAssignmentVersion(assignmentVersion)
        .setLaterStageCount(context.job().getStageLayout().stageCount() - 1)
        .setJobError(context.jobErrors().describeRecentError())
        .addAllJobErrorBatches(context.jobErrors().listRecentBatches())
        .addAllStageTimes(stageTimer.listTimes())
        .setMaxHeapBytes(context.environment().getMaxHeapBytes());
    mapRunner.addToReport(report);
    report.setJobSamples(jobSampler.getStatus()).addAllIsolatedRuns(isolator.listIsolatedRuns());
    Map<Long, BitSet> receivedByBatch = new TreeMap<>();
    for (PartitionAttempt attempt : attempts.getAttempts()) {
      long nextBatch = attempt.getAppliedBatch() + 1;
      boolean awaitingInput = attempt.isIdle() && !inbox.isComplete(attempt.partition, nextBatch);
      AttemptProgress.Builder progress = attempt.getProgress(awaitingInput).toBuilder();
      if (context.environment().getFeatureLevel().getActiveLevel() >= REDUCE_SIZES_LEVEL) {
        progress.setReduceSizes(
            attempt.getLatestSizes().toBuilder()
                .setMaxTaskCount(context.environment().getComputeExecutor().getParallelism())
                .setEmitsRows(context.job().emitsRows()));
      }
      report.addAttempts(progress);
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
  }
}
