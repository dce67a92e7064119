package io.tallystream.coordinator.leader;

import io.tallystream.protocol.proto.AttemptProgress;
import io.tallystream.protocol.proto.AttemptSpec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/** Every partition's attempts, most preferred first, kept in step with the workers' reports. */
final class AttemptTable {
  /** An attempt id is the epoch times this, plus a counter. */
  private static final long IDS_PER_EPOCH = 1_000_000_000;

  private static final long MAX_FAILURE_BACKOFF_MILLIS = 5_000;

  private final LeaderContext context;
  private final ShardRegistry shards;
  private final List<List<Attempt>> attemptsByPartition = new ArrayList<>();
  private final int[] failureCounts;
  private final long[] failureMillis;
  private long lastAttemptId;
  private boolean adoptedAny;

  AttemptTable(LeaderContext context, ShardRegistry shards) {
    this.context = context;
    this.shards = shards;
    lastAttemptId = context.epoch * IDS_PER_EPOCH;
    failureCounts = new int[context.cluster.partitionCount()];
    failureMillis = new long[failureCounts.length];
    for (int partition = 0; partition < failureCounts.length; partition++) {
      attemptsByPartition.add(new ArrayList<>());
    }
  }

  List<Attempt> getAttempts(int partition) {
    return attemptsByPartition.get(partition);
  }

  /** Returns whether any worker kept state from an earlier epoch. */
  boolean hasAdoptedAny() {
    return adoptedAny;
  }

  /** Returns whether {@code partition} failed repeatedly and too recently for another attempt. */
  boolean isBackingOff(int partition) {
    long backoffMillis =
        Math.min(MAX_FAILURE_BACKOFF_MILLIS, 250L * (failureCounts[partition] - 1));
    return backoffMillis > 0
        && context.getMonotonicMillis() - failureMillis[partition] < backoffMillis;
  }

  /** Starts an attempt from {@code spec}, which lacks only its id and its ledger node. */
  void startAttempt(WorkerView worker, AttemptSpec.Builder spec, boolean preferred) {
    // The attempt also outputs the batches that a hot copy would lack after a failover.
    shards
        .getShard(spec.getPartition())
        .addressAttempt(spec)
        .setCommitAfterBatch(Math.min(spec.getCommitAfterBatch(), shards.getCopiedBatch()));
    long checkpointBatch = spec.getCheckpoint().getBatch();
    AttemptProgress progress =
        AttemptProgress.newBuilder()
            .setAppliedBatch(checkpointBatch)
            .setCommittedBatch(
                spec.getSeed() ? -1 : Math.max(checkpointBatch, spec.getCommitAfterBatch()))
            .setViewNumber(spec.getViewNumber())
            .setLoading(true)
            .build();
    addAttempt(worker, spec.setAttempt(++lastAttemptId).build(), progress, preferred);
  }

  /** Points the attempts of {@code partition} from earlier views at the fenced {@code holder}. */
  void redirectAttempts(int partition, ShardView holder) {
    for (Attempt attempt : getAttempts(partition)) {
      if (attempt.spec.getViewNumber() < holder.viewNumber) {
        attempt.spec = holder.addressAttempt(attempt.spec.toBuilder()).build();
        attempt.worker.assignmentVersion++;
      }
    }
  }

  void removeAttempts(int partition, Predicate<Attempt> filter) {
    List<Attempt> attempts = getAttempts(partition);
    for (int index = attempts.size() - 1; index >= 0; index--) {
      if (filter.test(attempts.get(index))) {
        removeAttempt(attempts.get(index));
      }
    }
  }

  /**
   * Removes every attempt, as the workers do after a replan. That is no failure to back off from.
   */
  void handleReplan(Collection<WorkerView> workers) {
    // A worker ignores the new launches until it has a poll, which a changed assignment sends
    // first.
    workers.forEach(worker -> worker.assignmentVersion++);
    for (int partition = 0; partition < failureCounts.length; partition++) {
      removeAttempts(partition, attempt -> true);
      failureCounts[partition] = 0;
    }
  }

  void removeAttempt(Attempt attempt) {
    getAttempts(attempt.partition).remove(attempt);
    attempt.worker.attempts.remove(attempt.partition);
    attempt.worker.assignmentVersion++;
  }

  /**
   * Replaces the attempts of a worker that reports for the first time since it or this epoch
   * started.
   */
  void adoptAttempts(WorkerView worker) {
    List.copyOf(worker.attempts.values()).forEach(this::removeAttempt);
    worker.assignmentVersion++;
    for (AttemptProgress progress : worker.report.getAttemptsList()) {
      AttemptSpec spec =
          AttemptSpec.newBuilder()
              .setAttempt(progress.getAttempt())
              .setPartition(progress.getPartition())
              .setGeneration(progress.getGeneration())
              .setViewNumber(progress.getViewNumber())
              .build();
      addAttempt(worker, spec, progress, false);
      adoptedAny = true;
      context
          .getMetric("attempts_adopted_total", "Attempts that kept their state across a failover.")
          .increment();
    }
  }

  /** Copies the progress in the worker's report, and removes the attempts that failed there. */
  void updateProgress(WorkerView worker) {
    int matchedCount = 0;
    for (AttemptProgress progress : worker.report.getAttemptsList()) {
      Attempt attempt = worker.attempts.get(progress.getPartition());
      if (attempt != null && attempt.spec.getAttempt() == progress.getAttempt()) {
        if (progress.getCommittedBatch() != attempt.progress.getCommittedBatch()
            || progress.getViewNumber() != attempt.progress.getViewNumber()) {
          attempt.committedRequestNumber = shards.getRequestNumber();
        }
        attempt.progress = progress;
        attempt.launchedBatch = Math.max(attempt.launchedBatch, progress.getAppliedBatch());
        matchedCount++;
      }
    }
    if (matchedCount < worker.attempts.size()) {
      removeFailedAttempts(worker);
    }
  }

  private void removeFailedAttempts(WorkerView worker) {
    List<Long> reportedIds =
        worker.report.getAttemptsList().stream().map(AttemptProgress::getAttempt).toList();
    long nowMillis = context.getMonotonicMillis();
    for (Attempt attempt : List.copyOf(worker.attempts.values())) {
      if (attempt.assignmentVersion <= worker.report.getAssignmentVersion()
          && !reportedIds.contains(attempt.spec.getAttempt())) {
        removeAttempt(attempt);
        boolean repeated =
            nowMillis - failureMillis[attempt.partition] < 2 * MAX_FAILURE_BACKOFF_MILLIS;
        failureCounts[attempt.partition] = repeated ? failureCounts[attempt.partition] + 1 : 1;
        failureMillis[attempt.partition] = nowMillis;
      }
    }
  }

  private void addAttempt(
      WorkerView worker, AttemptSpec spec, AttemptProgress progress, boolean preferred) {
    worker.assignmentVersion++;
    Attempt attempt = new Attempt(worker, spec, progress, context.metadata.getPlannedBatch());
    attempt.committedRequestNumber = shards.getRequestNumber();

    List<Attempt> attempts = getAttempts(attempt.partition);
    attempts.add(preferred ? 0 : attempts.size(), attempt);
    worker.attempts.put(attempt.partition, attempt);
  }
}
