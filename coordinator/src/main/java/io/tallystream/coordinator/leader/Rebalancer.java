package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.leader.BackgroundBudget.Work;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Moves partitions from loaded or draining workers to light ones without a stall: the owner sends a
 * fresh checkpoint to the target, whose attempt runs beside the owner's until it has caught up.
 */
final class Rebalancer {
  private static final long INTERVAL_MILLIS = 500;
  private static final long MOVE_TIMEOUT_MILLIS = 10_000;
  private static final long GROUP_TIMEOUT_MILLIS = 5_000;
  private static final int MAX_SOURCE_COUNT = 16;
  private static final long SETTLE_MILLIS = 2_000;

  /** Below this mean, differences in input bytes per batch are noise. */
  private static final long MIN_MEAN_INPUT_BYTES = 4_096;

  private record Move(WorkerView target, long minCheckpointBatch, long startMillis) {}

  private final LeaderContext context;
  private final WorkerRegistry workers;
  private final Publisher publisher;
  private final AttemptTable attempts;
  private final AttemptPlacer placer;
  private final CheckpointDirectory checkpoints;
  private final CheckpointScheduler checkpointScheduler;
  private final Map<Integer, Move> movesByPartition = new TreeMap<>();
  private long lastRunMillis;

  Rebalancer(
      LeaderContext context,
      WorkerRegistry workers,
      Publisher publisher,
      AttemptTable attempts,
      AttemptPlacer placer,
      CheckpointDirectory checkpoints,
      CheckpointScheduler checkpointScheduler) {
    this.context = context;
    this.workers = workers;
    this.publisher = publisher;
    this.attempts = attempts;
    this.placer = placer;
    this.checkpoints = checkpoints;
    this.checkpointScheduler = checkpointScheduler;
  }

  boolean isMoving() {
    return !movesByPartition.isEmpty();
  }

  void rebalanceIfDue() {
    long nowMillis = context.getMonotonicMillis();
    if (nowMillis - lastRunMillis < INTERVAL_MILLIS || !publisher.isLedgerCaughtUp()) {
      return;
    }
    lastRunMillis = nowMillis;
    // Attempts that start together share one scan of the batches since their checkpoints.
    if (movesByPartition.entrySet().stream()
        .anyMatch(
            entry ->
                nowMillis - entry.getValue().startMillis() < GROUP_TIMEOUT_MILLIS
                    && !hasCheckpoint(entry.getKey(), entry.getValue()))) {
      return;
    }
    movesByPartition
        .entrySet()
        .removeIf(entry -> finishMove(entry.getKey(), entry.getValue(), nowMillis));
    if (movesByPartition.isEmpty() && nowMillis - workers.getLastChangeMillis() > SETTLE_MILLIS) {
      planMoves(nowMillis);
    }
  }

  /**
   * Starts the target's attempt if its checkpoint has arrived. Returns whether the move has ended.
   */
  private boolean finishMove(int partition, Move move, long nowMillis) {
    if (hasCheckpoint(partition, move)
        && placer.startAttempt(partition, worker -> worker == move.target(), true)) {
      context
          .getMetric("partition_moves_total", "Partitions moved to balance or drain workers.")
          .increment();
      return true;
    }
    return !move.target().isEligible() || nowMillis - move.startMillis() > MOVE_TIMEOUT_MILLIS;
  }

  private boolean hasCheckpoint(int partition, Move move) {
    return move.minCheckpointBatch() == 0
        || checkpoints.getCopies(partition).stream()
            .anyMatch(
                copy ->
                    copy.holder() == move.target() && copy.getBatch() >= move.minCheckpointBatch());
  }

  private void planMoves(long nowMillis) {
    List<WorkerView> targets = workers.listEligible();
    if (targets.isEmpty()) {
      return;
    }
    int partitionCount = context.cluster.partitionCount();
    double[] weights = computeWeights();
    // Each load is the excess over the worker's share.
    Map<WorkerView, Double> loads = new TreeMap<>();
    double weightPerShare =
        partitionCount / targets.stream().mapToDouble(WorkerView::getLoadShare).sum();
    for (WorkerView worker : workers.getWorkers()) {
      if (worker.live) {
        loads.put(
            worker,
            worker.attempts.values().stream()
                    .filter(this::isPreferred)
                    .mapToDouble(attempt -> weights[attempt.partition])
                    .sum()
                - worker.getLoadShare() * weightPerShare);
      }
    }
    double toleratedGap = 0.15 * partitionCount / Math.max(1, loads.size());
    Comparator<WorkerView> byLoad =
        Comparator.comparingDouble(worker -> loads.getOrDefault(worker, 0.0));
    // Only the most loaded workers are sources, which keeps a round linear in the worker count.
    Comparator<WorkerView> byUrgency =
        Comparator.comparing((WorkerView worker) -> !worker.isEligible()).thenComparing(byLoad);
    List<WorkerView> sources =
        new ArrayList<>(
            loads.keySet().stream().sorted(byUrgency.reversed()).limit(MAX_SOURCE_COUNT).toList());
    while (movesByPartition.size() < Math.max(1, partitionCount / 16) && !sources.isEmpty()) {
      WorkerView source = sources.stream().max(byUrgency).orElseThrow();
      // The lightest worker may already run every partition that a draining one has left.
      WorkerView target =
          targets.stream()
              .min(
                  Comparator.comparing(
                          (WorkerView worker) -> !source.isEligible() && !canMove(source, worker))
                      .thenComparing(byLoad))
              .orElseThrow();
      double gap =
          source.isEligible()
              ? loads.getOrDefault(source, 0.0) - loads.getOrDefault(target, 0.0)
              : Double.POSITIVE_INFINITY;
      if (gap <= toleratedGap
          || (source.isEligible() && !workers.getBudget().allows(Work.PARTITION_MOVE))) {
        return;
      }
      Attempt moved =
          source.attempts.values().stream()
              .filter(
                  attempt -> isMovable(attempt, target) && weights[attempt.partition] < 0.6 * gap)
              .max(Comparator.comparingDouble(attempt -> weights[attempt.partition]))
              .orElse(null);
      if (moved == null) {
        sources.remove(source);
      } else {
        loads.merge(source, -weights[moved.partition], Double::sum);
        loads.merge(target, weights[moved.partition], Double::sum);
        movesByPartition.put(
            moved.partition, new Move(target, publisher.getPublishedBatch(), nowMillis));
        checkpointScheduler.orderCheckpoint(moved, List.of(target));
      }
    }
  }

  private boolean canMove(WorkerView source, WorkerView target) {
    return source.attempts.values().stream().anyMatch(attempt -> isMovable(attempt, target));
  }

  private boolean isPreferred(Attempt attempt) {
    return attempts.getAttempts(attempt.partition).stream()
            .filter(other -> other.worker.live)
            .findFirst()
            .orElse(null)
        == attempt;
  }

  private boolean isMovable(Attempt attempt, WorkerView target) {
    // Its last full report may predate the published batch.
    return attempt.hasApplied(publisher.getPublishedBatch() - 1)
        && (attempt.worker.isEligible()
            ? isPreferred(attempt)
            : attempts.getAttempts(attempt.partition).stream().allMatch(Attempt::isEstablished))
        && !movesByPartition.containsKey(attempt.partition)
        && !target.attempts.containsKey(attempt.partition);
  }

  /**
   * Returns weights with a mean of 1: half for a partition's state, half for its share of the
   * input.
   */
  private double[] computeWeights() {
    double[] weights = new double[context.cluster.partitionCount()];
    double meanBytes = 0;
    for (int partition = 0; partition < weights.length; partition++) {
      weights[partition] =
          attempts.getAttempts(partition).stream()
              .mapToLong(attempt -> attempt.progress.getInputBytes())
              .max()
              .orElse(0);
      meanBytes += weights[partition] / weights.length;
    }
    for (int partition = 0; partition < weights.length; partition++) {
      weights[partition] =
          meanBytes < MIN_MEAN_INPUT_BYTES ? 1 : 0.5 + 0.5 * weights[partition] / meanBytes;
    }
    return weights;
  }
}
