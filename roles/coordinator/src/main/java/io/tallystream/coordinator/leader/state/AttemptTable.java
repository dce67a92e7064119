package io.tallystream.coordinator.leader.state;

import io.tallystream.coordinator.leader.state.Command.StartAttempt;
import io.tallystream.coordinator.leader.state.Command.StartReason;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.AttemptProgress;
import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.runtime.Metrics;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Every partition's attempts, most preferred first, kept in step with the workers' reports. */
public final class AttemptTable {
  /**
   * An attempt id is the epoch within its timeline times this, plus a counter. No attempt outlives
   * its timeline.
   */
  private static final long IDS_PER_EPOCH = 1_000_000_000;

  private final Metadata metadata;
  private final Metrics metrics;
  private final ShardTable shards;
  private final List<List<Attempt>> attemptsByPartition = new ArrayList<>();
  private final int[] failureCounts;
  private final long[] failureMillis;
  private final String[] failedWorkerNames;

  /** By partition, the attempts in a row that could not load their state from the ledger. */
  private final int[] sourceFailureCounts;

  private long lastAttemptId;
  private boolean adoptedAny;
  private boolean placementEnabled;

  AttemptTable(
      int partitionCount, Metadata metadata, long epoch, ShardTable shards, Metrics metrics) {
    this.metadata = metadata;
    this.shards = shards;
    this.metrics = metrics;
    lastAttemptId = Integer.toUnsignedLong((int) epoch) * IDS_PER_EPOCH;
    failureCounts = new int[partitionCount];
    sourceFailureCounts = new int[partitionCount];
    failureMillis = new long[failureCounts.length];
    failedWorkerNames = new String[failureCounts.length];
    for (int partition = 0; partition < failureCounts.length; partition++) {
      attemptsByPartition.add(new ArrayList<>());
    }
  }

  public List<Attempt> getAttempts(int partition) {
    return attemptsByPartition.get(partition);
  }

  /** Returns whether any worker kept state from an earlier epoch. */
  public boolean hasAdoptedAny() {
    return adoptedAny;
  }

  /** Returns whether {@code partition} failed repeatedly and too recently for another attempt. */
  public boolean isBackingOff(int partition, long nowMillis) {
    long backoffMillis = Math.min(Timeouts.RESTART_MILLIS, 250L * (failureCounts[partition] - 1));
    return backoffMillis > 0 && nowMillis - failureMillis[partition] < backoffMillis;
  }

  /** Returns whether the partition's attempts keep failing, most recently on {@code worker}. */
  public boolean isFailingOn(WorkerView worker, int partition, long nowMillis) {
    return failureCounts[partition] > 1
        && nowMillis - failureMillis[partition] < 2 * Timeouts.RESTART_MILLIS
        && worker.name.equals(failedWorkerNames[partition]);
  }

  public int getSourceFailureCount(int partition) {
    return sourceFailureCounts[partition];
  }

  /** Returns whether the wait for the workers' first reports has ended. */
  public boolean isPlacementEnabled() {
    return placementEnabled;
  }

  public void enablePlacement() {
    placementEnabled = true;
  }

  public void startAttempt(StartAttempt command) {
    AttemptSpec spec = command.spec();
    long startBatch = Math.max(spec.getCheckpoint().getBatch(), spec.getStateSource().getBatch());
    AttemptProgress progress =
        AttemptProgress.newBuilder()
            .setAppliedBatch(startBatch)
            .setForwardsAfterBatch(startBatch)
            .setCommittedBatch(
                spec.getBootstrap() ? -1 : Math.max(startBatch, spec.getCommitAfterBatch()))
            .setViewNumber(spec.getViewNumber())
            .setLoading(true)
            .build();
    boolean preferred =
        command.reason() == StartReason.MOVE || command.reason() == StartReason.EVACUATION;
    addAttempt(
                command.worker(),
                spec.toBuilder().setAttempt(++lastAttemptId).build(),
                progress,
                preferred)
            .recovery =
        command.reason() == StartReason.RECOVERY;
  }

  public void redirectAttempt(Attempt attempt, AttemptSpec spec) {
    attempt.spec = spec;
    attempt.worker.assignmentVersion++;
  }

  /**
   * Removes every attempt, as the workers do after a replan. That is no failure to back off from.
   */
  public void handleReplan(Collection<WorkerView> workers) {
    // A worker ignores the new launches until it has a poll, which a changed assignment sends
    // first.
    workers.forEach(worker -> worker.assignmentVersion++);
    for (int partition = 0; partition < failureCounts.length; partition++) {
      List.copyOf(getAttempts(partition)).forEach(this::removeAttempt);
      failureCounts[partition] = 0;
    }
  }

  public void removeAttempt(Attempt attempt) {
    getAttempts(attempt.partition).remove(attempt);
    attempt.worker.mutableAttempts.remove(attempt.partition);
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
      metrics
          .getMetric("attempts_adopted_total", "Attempts that kept their state across a failover.")
          .increment();
    }
  }

  /** Copies the progress in the worker's report, and removes the attempts that failed there. */
  void updateProgress(WorkerView worker, long nowMillis) {
    int matchedCount = 0;
    for (AttemptProgress progress : worker.report.getAttemptsList()) {
      Attempt attempt = worker.attempts.get(progress.getPartition());
      if (attempt != null && attempt.spec.getAttempt() == progress.getAttempt()) {
        if (progress.getCommittedBatch() != attempt.progress.getCommittedBatch()
            || progress.getViewNumber() != attempt.progress.getViewNumber()) {
          attempt.committedRequestNumber = shards.getRequestNumber();
        }
        if (progress.getSourceFailed() && !attempt.progress.getSourceFailed()) {
          sourceFailureCounts[attempt.partition]++;
        } else if (attempt.progress.getLoading() && !progress.getLoading()) {
          sourceFailureCounts[attempt.partition] = 0;
        }
        attempt.progress = progress;
        attempt.launchedBatch = Math.max(attempt.launchedBatch, progress.getAppliedBatch());
        matchedCount++;
      }
    }
    if (matchedCount < worker.attempts.size()) {
      removeFailedAttempts(worker, nowMillis);
    }
  }

  private void removeFailedAttempts(WorkerView worker, long nowMillis) {
    List<Long> reportedIds =
        worker.report.getAttemptsList().stream().map(AttemptProgress::getAttempt).toList();

    for (Attempt attempt : List.copyOf(worker.attempts.values())) {
      if (attempt.assignmentVersion <= worker.report.getAssignmentVersion()
          && !reportedIds.contains(attempt.spec.getAttempt())) {
        removeAttempt(attempt);
        boolean repeated =
            nowMillis - failureMillis[attempt.partition] < 2 * Timeouts.RESTART_MILLIS;
        failureCounts[attempt.partition] = repeated ? failureCounts[attempt.partition] + 1 : 1;
        failureMillis[attempt.partition] = nowMillis;
        failedWorkerNames[attempt.partition] = worker.name;
      }
    }
  }

  private Attempt addAttempt(
      WorkerView worker, AttemptSpec spec, AttemptProgress progress, boolean preferred) {
    worker.assignmentVersion++;
    Attempt attempt = new Attempt(worker, spec, progress, metadata.getPlannedBatch());
    attempt.committedRequestNumber = shards.getRequestNumber();

    List<Attempt> attempts = getAttempts(attempt.partition);
    attempts.add(preferred ? 0 : attempts.size(), attempt);
    worker.mutableAttempts.put(attempt.partition, attempt);
    return attempt;
  }
}
