package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.RangeQuarantine;
import io.tallystream.protocol.proto.ScreeningResult;
import io.tallystream.protocol.proto.SuspectBatch;
import io.tallystream.protocol.proto.TaskId;
import io.tallystream.protocol.proto.TaskScreening;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Turns failed tasks into confirmed poison records. Its state is soft: the workers keep reporting
 * their failures and screenings until the batch has an intent or another plan.
 */
final class PoisonSearch {
  private static final long ORDER_INTERVAL_MILLIS = 1_000;

  /**
   * A replan voids the screenings in progress, so it waits this long for those of later batches.
   */
  private static final long LATER_BATCH_TIMEOUT_MILLIS = 20_000;

  private static final long FIRST_BATCH_TIMEOUT_MILLIS = 120_000;

  private final LeaderContext context;
  private final Metadata metadata;
  private final WorkerRegistry workers;
  private final BlockDirectory blocks;
  private final AttemptTable attempts;
  private final AttemptPlacer placer;

  /** The plans whose map tasks are screened, and those whose reduce tasks are. */
  private final Set<Long> mapPlanHashes = new HashSet<>();

  private final Set<Long> reducePlanHashes = new HashSet<>();
  private long nextOrderMillis = Long.MIN_VALUE;

  /**
   * When the next batch first had confirmed records; its plan hash tells whether that still holds.
   */
  private long confirmedMillis;

  private long confirmedPlanHash;

  PoisonSearch(
      LeaderContext context,
      WorkerRegistry workers,
      BlockDirectory blocks,
      AttemptTable attempts,
      AttemptPlacer placer) {
    this.context = context;
    this.workers = workers;
    this.blocks = blocks;
    this.attempts = attempts;
    this.placer = placer;
    metadata = context.metadata;
  }

  /** Orders the missing screenings, and returns the quarantines once a replan is due. */
  List<RangeQuarantine> advanceSearch() {
    SortedMap<Long, PoisonEvidence> evidenceByBatch = collectEvidence();
    List<SuspectBatch> suspects = new ArrayList<>();
    boolean ordersDue = context.getMonotonicMillis() >= nextOrderMillis;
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
          if (mapPlanHashes.contains(planHash) && ordersDue) {
            nextOrderMillis = context.getMonotonicMillis() + ORDER_INTERVAL_MILLIS;
            orderMapScreenings(metadata.getPlan(batch), evidence.getMaxPoisonCount());
          }
        });
    context.suspectBatches = suspects;
    return selectQuarantines(evidenceByBatch);
  }

  /** Returns the evidence of every batch without an intent, or of none if no task has failed. */
  private SortedMap<Long, PoisonEvidence> collectEvidence() {
    SortedMap<Long, PoisonEvidence> evidenceByBatch = new TreeMap<>();
    if (mapPlanHashes.isEmpty()
        && reducePlanHashes.isEmpty()
        && workers.getWorkers().stream()
            .allMatch(worker -> worker.report.getScreeningsCount() == 0)) {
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
    for (WorkerView worker : workers.getWorkers()) {
      for (TaskScreening screening : worker.report.getScreeningsList()) {
        TaskId task = screening.getTask();
        PoisonEvidence evidence = evidenceByBatch.get(task.getBatch());
        if (evidence == null
            || !planHashes.contains(task.getPlanHash())
            || !(worker.live || screening.hasResult())) {
          continue;
        }
        evidence.addScreening(screening);
        if (isUnresolved(screening)) {
          // Map tasks need no state, so one search covers every batch that is planned.
          if (task.getReduce()) {
            reducePlanHashes.add(task.getPlanHash());
          } else if (!mapPlanHashes.contains(task.getPlanHash())) {
            mapPlanHashes.addAll(planHashes);
          }
          context.alarms.raiseAlarm(
              Alarms.JOB_ERROR,
              "",
              "The job fails in batch %d, and child processes are searching for the records at fault."
                  .formatted(task.getBatch()));
        }
      }
    }
    return evidenceByBatch;
  }

  private static boolean isUnresolved(TaskScreening screening) {
    return screening.hasResult()
        ? !screening.getResult().equals(ScreeningResult.getDefaultInstance())
        : screening.getFailed();
  }

  private int getRequiredWitnessCount() {
    return Math.min(2, workers.getWorkers().size());
  }

  /** Only a second attempt has the state on which another worker can repeat a reduce task. */
  private void addWitness(TaskId task) {
    int partition = task.getIndex();
    if (attempts.getAttempts(partition).stream()
        .noneMatch(attempt -> attempt.worker.live && !hasScreening(attempt.worker, task, false))) {
      placer.startAttempt(partition, worker -> !hasScreening(worker, task, false), false);
    }
  }

  private void orderMapScreenings(BatchPlan plan, int maxPoisonCount) {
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
      for (WorkerView holder :
          blocks.getSegment(interval).listLiveHolders(interval.getStart(), interval.getEnd())) {
        if (!range.getRejectsOnly() && !hasScreening(holder, task, true)) {
          launches.computeIfAbsent(holder, worker -> BatchLaunch.newBuilder()).addRanges(range);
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
                            .setReplanCount(metadata.getReplanCount())
                            .setHeader(header)
                            .setMaxPoisonCount(maxPoisonCount))));
  }

  private static boolean hasScreening(WorkerView worker, TaskId task, boolean includesPending) {
    return worker.report.getScreeningsList().stream()
        .anyMatch(
            screening ->
                screening.getTask().equals(task)
                    && (screening.hasResult() || (includesPending && screening.getPending())));
  }

  private List<RangeQuarantine> selectQuarantines(SortedMap<Long, PoisonEvidence> evidenceByBatch) {
    long firstBatch = metadata.getIntentBatch() + 1;
    PoisonEvidence first = evidenceByBatch.get(firstBatch);
    if (first == null) {
      return List.of();
    }
    if (first.isOverLimit()) {
      context.alarms.raiseAlarm(
          Alarms.JOB_FAILS_WIDELY,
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
    if ((first.isIncomplete() && waitMillis < FIRST_BATCH_TIMEOUT_MILLIS)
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
