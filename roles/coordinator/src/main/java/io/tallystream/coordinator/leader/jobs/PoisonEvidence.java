package io.tallystream.coordinator.leader.jobs;

import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.IsolatedRunResult;
import io.tallystream.protocol.proto.IsolatedRunStatus;
import io.tallystream.protocol.proto.PoisonRecords;
import io.tallystream.protocol.proto.QuarantinedRecord;
import io.tallystream.protocol.proto.RangeQuarantine;
import io.tallystream.protocol.proto.TaskId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What the workers' isolated runs say about one plan. A finding counts once enough workers agree.
 */
final class PoisonEvidence {
  private static final long LARGE_BATCH_RECORD_COUNT = 10_000;
  private static final int MAX_POISON_PERCENT = 1;

  private final BatchPlan plan;
  private final int requiredWitnessCount;

  /** By task, each worker's result. */
  private final Map<TaskId, List<IsolatedRunResult>> resultsByTask = new LinkedHashMap<>();

  private boolean pending;

  PoisonEvidence(BatchPlan plan, int requiredWitnessCount) {
    this.plan = plan;
    this.requiredWitnessCount = requiredWitnessCount;
  }

  /** Adds one worker's status of a task. */
  void addIsolatedRun(IsolatedRunStatus isolatedRun) {
    pending |= isolatedRun.getPending();
    if (isolatedRun.hasResult()) {
      resultsByTask
          .computeIfAbsent(isolatedRun.getTask(), task -> new ArrayList<>())
          .add(isolatedRun.getResult());
    }
  }

  /** Returns how many more records may be quarantined. */
  int getMaxPoisonCount() {
    long recordCount = plan.getManifest().getRecordCount();
    long limit =
        recordCount < LARGE_BATCH_RECORD_COUNT
            ? recordCount
            : recordCount * MAX_POISON_PERCENT / 100;
    return Math.toIntExact(
        limit
            - plan.getRangesList().stream()
                .flatMap(range -> range.getQuarantinedRecordsList().stream())
                .filter(record -> !CorrectionIds.isQuarantinedForId(record))
                .count());
  }

  /** Returns whether further results are expected. */
  boolean isIncomplete() {
    return pending || !listUnconfirmedTasks().isEmpty();
  }

  /** Returns the tasks with a finding that too few workers have run in isolation. */
  List<TaskId> listUnconfirmedTasks() {
    return resultsByTask.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().size() < requiredWitnessCount
                    && entry.getValue().stream()
                        .anyMatch(result -> result.getRecordsCount() > 0 || result.getOverLimit()))
        .map(Map.Entry::getKey)
        .toList();
  }

  boolean isOverLimit() {
    return resultsByTask.values().stream()
            .anyMatch(
                results ->
                    results.stream().filter(IsolatedRunResult::getOverLimit).count()
                        >= requiredWitnessCount)
        || listQuarantines().stream().mapToInt(RangeQuarantine::getRecordsCount).sum()
            > getMaxPoisonCount();
  }

  /** Returns the records that enough workers found in the same task. */
  List<RangeQuarantine> listQuarantines() {
    SortedMap<Integer, SortedMap<Integer, String>> reasonsByRange = new TreeMap<>();
    for (List<IsolatedRunResult> results : resultsByTask.values()) {
      Map<Long, Integer> witnessCounts = new HashMap<>();
      for (IsolatedRunResult result : results) {
        for (PoisonRecords records : result.getRecordsList()) {
          for (int recordIndex : records.getRecordIndexesList()) {
            long recordKey = (long) records.getRangeIndex() << 32 | recordIndex;
            if (witnessCounts.merge(recordKey, 1, Integer::sum) == requiredWitnessCount) {
              reasonsByRange
                  .computeIfAbsent(records.getRangeIndex(), range -> new TreeMap<>())
                  .putIfAbsent(recordIndex, records.getReason());
            }
          }
        }
      }
    }
    List<RangeQuarantine> quarantines = new ArrayList<>();
    reasonsByRange.forEach(
        (rangeIndex, reasons) -> {
          RangeQuarantine.Builder quarantine =
              RangeQuarantine.newBuilder()
                  .setBatch(plan.getManifest().getHeader().getBatch())
                  .setRangeIndex(rangeIndex);
          reasons.forEach(
              (recordIndex, reason) ->
                  quarantine.addRecords(
                      QuarantinedRecord.newBuilder()
                          .setRecordIndex(recordIndex)
                          .setReason(reason)));
          quarantines.add(quarantine.build());
        });
    return quarantines;
  }
}
