package io.tallystream.coordinator.leader.jobs;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.scheduling.AttemptPlacer;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.JobAlarms;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.IsolatedRunResult;
import io.tallystream.protocol.proto.IsolatedRunStatus;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.RangeQuarantine;
import io.tallystream.protocol.proto.SuspectBatch;
import io.tallystream.protocol.proto.TaskId;
import io.tallystream.protocol.proto.WorkerPoll;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Turns failed tasks into confirmed poison records. Its state is soft: the workers keep reporting
 * their failures and isolated runs until the batch has an intent or another plan.
 */
public final class PoisonSearch {

  /**
   * A replan voids the isolated runs in progress, so it waits this long for those of later batches.
   */
  private static final long LATER_BATCH_TIMEOUT_MILLIS = 20_000;

  private final LeaderContext context;
  private final ClusterState state;
  private final Metadata metadata;
  private final Consumer<Command> executor;

  /** The plans whose map tasks are run in isolation, and those whose reduce tasks are. */
  private final Set<Long> mapPlanHashes = new HashSet<>();

  private final Set<Long> reducePlanHashes = new HashSet<>();
  private List<SuspectBatch> suspectBatches = List.of();
  private long nextRequestMillis = Long.MIN_VALUE;

  /**
   * When the next batch first had confirmed records; its plan hash tells whether that still holds.
   */
  private long confirmedMillis;

  private long confirmedPlanHash;

  public PoisonSearch(LeaderContext context, ClusterState state, Consumer<Command> executor) {
    this.context = context;
    this.state = state;
    this.executor = executor;
    metadata = context.metadata;
  }

  /** Tells the worker which batches to run in isolation. */
  public void addToPoll(WorkerPoll.Builder poll) {
    poll.addAllSuspectBatches(suspectBatches);
  }

  /** Requests the missing isolated runs, and returns the quarantines once a replan is due. */
  List<RangeQuarantine> advanceSearch() {
    SortedMap<Long, PoisonEvidence> evidenceByBatch = collectEvidence();
    List<SuspectBatch> suspects = new ArrayList<>();
    boolean requestsDue = context.getMonotonicMillis() >= nextRequestMillis;
    evidenceByBatch.forEach(
        (batch, evidence) -> {
          long planHash = metadata.getHeader(batch).getPlanHash();
          if (reducePlanHashes.contains(planHash)) {
            suspects.add(
                SuspectBatch.newBuilder()
                    .setPlanHash(planHash)
                    .setMaxPoisonCount(evidence.getMaxPoisonCount())
                    .build());
            evidence.listUnconfirmedTasks().stream()
                .filter(TaskId::getReduce)
                .forEach(this::addWitness);
          }
          if (mapPlanHashes.contains(planHash) && requestsDue) {
            nextRequestMillis = context.getMonotonicMillis() + Timeouts.REPORT_MILLIS;
            requestMapIsolatedRuns(metadata.getPlan(batch), evidence.getMaxPoisonCount());
          }
        });
    suspectBatches = suspects;
    return selectQuarantines(evidenceByBatch);
  }

  /** Returns the evidence of every batch without an intent, or of none if no task has failed. */
  private SortedMap<Long, PoisonEvidence> collectEvidence() {
    SortedMap<Long, PoisonEvidence> evidenceByBatch = new TreeMap<>();
    if (mapPlanHashes.isEmpty()
        && reducePlanHashes.isEmpty()
        && state.workers.getWorkers().stream()
            .allMatch(worker -> worker.getReport().getIsolatedRunsCount() == 0)) {
      return evidenceByBatch;
    }
    Set<Long> planHashes = new HashSet<>();
    for (long batch = metadata.getIntentBatch() + 1; batch <= metadata.getPlannedBatch(); batch++) {
      evidenceByBatch.put(
          batch, new PoisonEvidence(metadata.getPlan(batch), getRequiredWitnessCount()));
      planHashes.add(metadata.getHeader(batch).getPlanHash());
    }
    mapPlanHashes.retainAll(planHashes);
    reducePlanHashes.retainAll(planHashes);
    for (WorkerView worker : state.workers.getWorkers()) {
      for (IsolatedRunStatus isolatedRun : worker.getReport().getIsolatedRunsList()) {
        TaskId task = isolatedRun.getTask();
        PoisonEvidence evidence = evidenceByBatch.get(task.getBatch());
        if (evidence == null
            || !planHashes.contains(task.getPlanHash())
            || !(worker.isLive() || isolatedRun.hasResult())) {
          continue;
        }
        evidence.addIsolatedRun(isolatedRun);
        if (!isolatedRun.getResult().getStartFailure().isEmpty()) {
          context.alarms.raiseAlarm(
              JobAlarms.SCREENING_UNAVAILABLE,
              worker.name,
              "%s cannot start the process that finds poison records: %s"
                  .formatted(worker.name, isolatedRun.getResult().getStartFailure()));
        }
        if (isUnresolved(isolatedRun)) {
          // Map tasks need no state, so one search covers every batch that is planned.
          if (task.getReduce()) {
            reducePlanHashes.add(task.getPlanHash());
          } else if (!mapPlanHashes.contains(task.getPlanHash())) {
            mapPlanHashes.addAll(planHashes);
            nextRequestMillis = Long.MIN_VALUE;
          }
          state.publication.recordJobFailure(task.getBatch());
          context.alarms.raiseAlarm(
              JobAlarms.JOB_ERROR,
              "",
              "The job fails in batch %d, and child processes are searching for the records at fault."
                  .formatted(task.getBatch()));
        }
      }
    }
    return evidenceByBatch;
  }

  private static boolean isUnresolved(IsolatedRunStatus isolatedRun) {
    return isolatedRun.hasResult()
        ? !isolatedRun.getResult().equals(IsolatedRunResult.getDefaultInstance())
        : isolatedRun.getFailed();
  }

  private int getRequiredWitnessCount() {
    return Math.min(2, state.workers.getWorkers().size());
  }

  /** Only a second attempt has the state on which another worker can repeat a reduce task. */
  private void addWitness(TaskId task) {
    int partition = task.getIndex();
    if (state.attempts.getAttempts(partition).stream()
        .noneMatch(
            attempt -> attempt.worker.isLive() && !hasIsolatedRun(attempt.worker, task, false))) {
      new AttemptPlacer(state, metadata, context.getMonotonicMillis())
          .placeAttempt(
              partition,
              worker -> !hasIsolatedRun(worker, task, false),
              Command.StartReason.ISOLATED_RUN)
          .ifPresent(executor);
    }
  }

  private void requestMapIsolatedRuns(BatchPlan plan, int maxPoisonCount) {
    BatchHeader header = plan.getManifest().getHeader();
    Map<WorkerView, BatchLaunch.Builder> launches = new TreeMap<>();
    for (PlanRange range : plan.getRangesList()) {
      TaskId task =
          TaskId.newBuilder()
              .setBatch(header.getBatch())
              .setPlanHash(header.getPlanHash())
              .setIndex(range.getRangeIndex())
              .build();
      BlockInterval interval = range.getBlocks();
      for (WorkerView replica :
          state
              .blocks
              .getSegment(interval)
              .listLiveReplicas(interval.getStart(), interval.getEnd())) {
        if (!range.getRejectsOnly() && !hasIsolatedRun(replica, task, true)) {
          launches.computeIfAbsent(replica, worker -> BatchLaunch.newBuilder()).addRanges(range);
        }
      }
    }
    launches.forEach(
        (worker, launch) ->
            context.sendMessage(
                worker.name,
                Envelope.newBuilder()
                    .setBatchLaunch(
                        launch
                            .setEpoch(context.epoch)
                            .setReplanCount(metadata.getPlans().getReplanCount())
                            .setHeader(header)
                            .setMaxPoisonCount(maxPoisonCount))));
  }

  private static boolean hasIsolatedRun(WorkerView worker, TaskId task, boolean includesPending) {
    return worker.getReport().getIsolatedRunsList().stream()
        .anyMatch(
            isolatedRun ->
                isolatedRun.getTask().equals(task)
                    && (isolatedRun.hasResult() || (includesPending && isolatedRun.getPending())));
  }

  private List<RangeQuarantine> selectQuarantines(SortedMap<Long, PoisonEvidence> evidenceByBatch) {
    long firstBatch = metadata.getIntentBatch() + 1;
    PoisonEvidence first = evidenceByBatch.get(firstBatch);
    if (first == null) {
      return List.of();
    }
    if (first.isOverLimit()) {
      state.publication.recordJobFailure(firstBatch);
      context.alarms.raiseAlarm(
          JobAlarms.JOB_FAILS_WIDELY,
          "",
          "Batch %d is not published, because the job does not return, exhausts the heap or throws an Error on over 1%% of its %d records."
              .formatted(firstBatch, metadata.getPlan(firstBatch).getManifest().getRecordCount()));
      return List.of();
    }
    if (first.listQuarantines().isEmpty()) {
      return List.of();
    }
    long planHash = metadata.getHeader(firstBatch).getPlanHash();
    if (confirmedPlanHash != planHash) {
      confirmedPlanHash = planHash;
      confirmedMillis = context.getMonotonicMillis();
    }
    long waitMillis = context.getMonotonicMillis() - confirmedMillis;
    if ((first.isIncomplete() && waitMillis < Timeouts.HISTORY_MILLIS)
        || (evidenceByBatch.values().stream().anyMatch(PoisonEvidence::isIncomplete)
            && waitMillis < LATER_BATCH_TIMEOUT_MILLIS)) {
      return List.of();
    }
    return evidenceByBatch.values().stream()
        .filter(evidence -> !evidence.isOverLimit())
        .flatMap(evidence -> evidence.listQuarantines().stream())
        .toList();
  }
}
