package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.CoordinatorSettings;
import io.tallystream.coordinator.leader.BackgroundBudget.Work;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.proto.ShardStatus;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps an attempt running for every partition. Recovery and speculation are one mechanism: a
 * second attempt starts beside a missing or late one, and whichever is not needed later is removed.
 */
final class AttemptScheduler {
  private static final AlarmType CHECKPOINT_MISSING =
      new AlarmType(
          "checkpoint_missing", "Start the nodes that held the data, on their original disks.");

  /**
   * How long a leader that found no state waits for all workers, so that the first assignment is
   * even.
   */
  private static final long COLD_START_GRACE_MILLIS = 5_000;

  private static final long START_MILLIS_PER_WORKER = 100;

  /**
   * For this long, a silent worker may be the victim of overload, so its replacement is rationed.
   */
  private static final long SILENCE_GRACE_MILLIS = 3_000;

  private static final long SPECULATION_INTERVAL_MILLIS = 5_000;

  /** A replay slows its mappers, and speculating against them would add another replay. */
  private static final long REPLAY_GRACE_MILLIS = 2_000;

  private final LeaderContext context;
  private final WorkerRegistry workers;
  private final ShardRegistry shards;
  private final Publisher publisher;
  private final AttemptTable attempts;
  private final AttemptPlacer placer;
  private final Timelines timelines;
  private final long startMillis;
  private final long standbyPercent;

  private long nextSpeculationMillis;
  private boolean started;

  /** The attempts from which a worker takes no optional one: 1.75 times an even share. */
  private long maxAttemptCount;

  AttemptScheduler(
      LeaderContext context,
      WorkerRegistry workers,
      ShardRegistry shards,
      Publisher publisher,
      AttemptTable attempts,
      AttemptPlacer placer,
      Timelines timelines) {
    this.context = context;
    this.workers = workers;
    this.shards = shards;
    this.publisher = publisher;
    this.attempts = attempts;
    this.placer = placer;
    this.timelines = timelines;
    startMillis = context.getMonotonicMillis();
    nextSpeculationMillis = startMillis + SPECULATION_INTERVAL_MILLIS;
    standbyPercent = context.getSetting(CoordinatorSettings.STANDBY_PERCENT);
  }

  void scheduleAttempts() {
    long nowMillis = context.getMonotonicMillis();
    int unreachableCount = workers.countUnreachable();
    long graceMillis =
        attempts.hasAdoptedAny() ? workers.getTimeoutMillis() : getColdStartGraceMillis();
    started |= unreachableCount == 0 || nowMillis - startMillis > graceMillis;
    if (!started || !publisher.hasFencedAll()) {
      return;
    }
    boolean massFailure = unreachableCount > Math.max(2, workers.getWorkers().size() / 4);
    maxAttemptCount =
        4
            + (long)
                (1.75
                    * context.cluster.partitionCount()
                    * (1 + standbyPercent / 100.0)
                    / Math.max(1, workers.getWorkers().size() - unreachableCount));
    long latestReleasedBatch = context.metadata.getLatestReleasedCheckpointBatch();
    for (int partition = 0; partition < context.cluster.partitionCount(); partition++) {
      ShardView shard = shards.getShard(partition);
      if (shard.fenced
          && shards.canResume(partition)
          && (shard.status.getReseeding()
              || shard.status.getPublishedBatch() >= latestReleasedBatch)) {
        attempts.redirectAttempts(partition, shard);
        attempts.removeAttempts(partition, attempt -> isUseless(attempt, shard.status));
        cancelNeedlessReplay(partition);
        removeSurplusAttempts(partition);
        addMissingAttempt(partition, massFailure, nowMillis);
      }
    }
    speculateOnStragglers(nowMillis);
  }

  /** Grows while workers keep arriving, as on a host that starts hundreds of them. */
  private long getColdStartGraceMillis() {
    long arrivalMillis = Math.max(0, workers.getLastChangeMillis() - startMillis);
    return COLD_START_GRACE_MILLIS
        + Math.min(arrivalMillis, START_MILLIS_PER_WORKER * workers.getWorkers().size());
  }

  /** Returns whether {@code attempt} can never supply the next commit that its shard needs. */
  private boolean isUseless(Attempt attempt, ShardStatus status) {
    boolean commitsLost =
        attempt.progress.getViewNumber() == attempt.spec.getViewNumber()
            && status.getRequestNumber() > attempt.committedRequestNumber
            && attempt.progress.getCommittedBatch() > shards.getCommittedBatch(attempt.partition);
    if (commitsLost) {
      context
          .getMetric(
              "attempts_redriven_total",
              "Attempts restarted because the ledger lost their commits.")
          .increment();
    }
    return commitsLost
        || attempt.spec.getGeneration() != status.getGeneration()
        || needsReleasedBatch(attempt);
  }

  /** An unconfirmed output may still need its rejected records, which a release deletes. */
  private boolean needsReleasedBatch(Attempt attempt) {
    long releasedBatch = context.metadata.getReleasedBatch();
    long committedBatch = attempt.progress.getCommittedBatch();
    return attempt.getAppliedBatch() < releasedBatch
        || (committedBatch >= 0 && committedBatch < releasedBatch);
  }

  /** Stops a recovery that has not caught up with the attempt of a worker that has returned. */
  private void cancelNeedlessReplay(int partition) {
    List<Attempt> partitionAttempts = attempts.getAttempts(partition);
    if (partitionAttempts.size() <= getExpectedAttemptCount(partition)) {
      return;
    }
    Attempt original = partitionAttempts.get(0);
    Attempt replacement = partitionAttempts.get(partitionAttempts.size() - 1);
    if (replacement.recovery && original.hasApplied(replacement.getAppliedBatch() + 1)) {
      attempts.removeAttempt(replacement);
      context
          .getMetric("partition_recoveries_canceled_total", "Replays stopped by a worker's return.")
          .increment();
    }
  }

  /** Removes attempts once enough preferred ones have passed the point at which any was added. */
  private void removeSurplusAttempts(int partition) {
    List<Attempt> partitionAttempts = attempts.getAttempts(partition);
    long requiredBatch = publisher.getPublishedBatch();
    for (Attempt attempt : partitionAttempts) {
      requiredBatch = Math.max(requiredBatch, attempt.startPlannedBatch);
    }
    int caughtUpCount = 0;
    for (int index = 0; index < partitionAttempts.size(); index++) {
      Attempt attempt = partitionAttempts.get(index);
      if (caughtUpCount >= getExpectedAttemptCount(partition)) {
        attempts.removeAttempt(partitionAttempts.get(index--));
      } else if (attempt.hasCommitted(requiredBatch)) {

        caughtUpCount++;
      }
    }
    if (caughtUpCount > 0 && partitionAttempts.size() > 1) {
      attempts.removeAttempts(partition, attempt -> !workers.isRecentlyLive(attempt.worker));
    }
  }

  private static boolean mayResume(WorkerView worker, long nowMillis) {
    return !worker.disconnected && nowMillis - worker.livenessChangeMillis < SILENCE_GRACE_MILLIS;
  }

  private boolean hasSpareMemory(WorkerView worker) {
    return worker.attempts.size() < maxAttemptCount;
  }

  private void addMissingAttempt(int partition, boolean massFailure, long nowMillis) {
    int runningCount = 0;
    for (Attempt attempt : attempts.getAttempts(partition)) {
      WorkerView worker = attempt.worker;
      if (worker.live || (massFailure && mayResume(worker, nowMillis))) {
        runningCount++;
      }
    }
    if (runningCount >= getExpectedAttemptCount(partition)) {
      return;
    }
    // While an attempt may still resume, its replacement must not exhaust another worker's memory.
    boolean optional =
        attempts.getAttempts(partition).stream()
            .anyMatch(attempt -> !attempt.worker.live && mayResume(attempt.worker, nowMillis));
    if (optional && runningCount > 0) {
      return; // The standby computes the partition, and a replay would only slow it.
    }
    if (placer.startAttempt(partition, worker -> !optional || hasSpareMemory(worker), false)) {
      if (runningCount == 0 && context.metadata.getPlannedBatch() > 0) {
        List<Attempt> partitionAttempts = attempts.getAttempts(partition);
        partitionAttempts.get(partitionAttempts.size() - 1).recovery = true;
        nextSpeculationMillis = Math.max(nextSpeculationMillis, nowMillis + REPLAY_GRACE_MILLIS);
        context
            .getMetric(
                "partition_recoveries_total", "Partitions rebuilt from a checkpoint and lineage.")
            .increment();
      }
    } else if (runningCount == 0
        && !attempts.isBackingOff(partition)
        && !placer.lacksMemory(partition)
        && workers.isStable()) {
      context.alarms.raiseAlarm(
          CHECKPOINT_MISSING,
          "",
          "Partition %d cannot be rebuilt: its checkpoint of batch %d is missing on every worker."
              .formatted(partition, context.metadata.getReleasedCheckpointBatch(partition)));
    }
  }

  /**
   * Adds attempts for partitions that have their input and still hold up a late batch. If many
   * partitions are late, the cause is load, which more attempts would raise.
   */
  private void speculateOnStragglers(long nowMillis) {
    if (publisher.getWaitMillis() < timelines.getStragglerTimeoutMillis()
        || nowMillis < nextSpeculationMillis
        || !workers.getBudget().allows(Work.SPECULATION)
        || !publisher.isLedgerCaughtUp()) {
      return;
    }
    long batch = publisher.getPublishedBatch() + 1;
    List<Attempt> stragglers = new ArrayList<>();
    for (int partition = 0; partition < context.cluster.partitionCount(); partition++) {
      List<Attempt> partitionAttempts = attempts.getAttempts(partition);
      if (shards.getCommittedBatch(partition) < batch && partitionAttempts.size() == 1) {
        stragglers.add(partitionAttempts.get(0));
      }
    }
    if (stragglers.stream().map(attempt -> attempt.worker).distinct().count()
        > Math.max(1, workers.getWorkers().size() / 8)) {
      return;
    }
    for (Attempt straggler : stragglers) {
      if (straggler.isEstablished()
          && placer.startAttempt(
              straggler.partition,
              worker -> worker.isEligible() && hasSpareMemory(worker),
              false)) {
        nextSpeculationMillis = nowMillis + SPECULATION_INTERVAL_MILLIS;
        timelines.recordSpeculativeAttempt(batch);
        context
            .getMetric(
                "speculative_attempts_total",
                "Attempts started beside a late attempt on a live worker.")
            .increment();
      }
    }
  }

  /**
   * A standby attempt removes the replay from a partition's recovery, but doubles its reduce CPU,
   * memory and ledger writes, so the default is none. Use it where recovery from lineage is too
   * slow, such as with an expensive map function. See journal/recovery.md.
   */
  private int getExpectedAttemptCount(int partition) {
    return partition * 100L < standbyPercent * context.cluster.partitionCount() ? 2 : 1;
  }
}
