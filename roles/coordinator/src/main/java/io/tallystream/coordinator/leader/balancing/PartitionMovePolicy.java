package io.tallystream.coordinator.leader.balancing;

import io.tallystream.coordinator.leader.replication.CheckpointPolicy;
import io.tallystream.coordinator.leader.scheduling.LedgerDomains;
import io.tallystream.coordinator.leader.scheduling.StateMemoryPolicy;
import io.tallystream.coordinator.leader.scheduling.StateSources;
import io.tallystream.coordinator.leader.state.Attempt;
import io.tallystream.coordinator.leader.state.BackgroundBudget.Work;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.StartMove;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Moves partitions from loaded or draining workers to light ones without a stall: the target's
 * attempt starts from the ledger's state, or else from a fresh checkpoint, and runs beside the
 * owner's until it has caught up.
 */
public record PartitionMovePolicy(ClusterState state, Metadata metadata, long nowMillis)
    implements Policy {
  private static final int MAX_SOURCE_COUNT = 16;

  /** Below this mean, differences in input bytes per batch are noise. */
  private static final long MIN_MEAN_INPUT_BYTES = 4_096;

  /** The gap between two workers, relative to the mean load, below which no partition moves. */
  private static final double TOLERANCE = 0.15;

  /** A heavier partition, relative to the gap, would only reverse the imbalance. */
  private static final double MAX_WEIGHT_PER_GAP = 0.6;

  /** The part of the tolerated gap that moves toward the ledger may use. */
  private static final double HOME_MOVE_TOLERANCE = 0.8;

  private static final int PARTITIONS_PER_MOVE = 16;

  /** The state that one round moves to a worker, about two seconds of a loaded link. */
  private static final long MAX_ROUND_BYTES_PER_TARGET = 256 << 20;

  /** While a worker has this much state left to load, no round starts. */
  private static final long MAX_LOADING_BYTES = MAX_ROUND_BYTES_PER_TARGET / 8;

  @Override
  public List<Command> planCommands() {
    List<WorkerView> targets = state.workers.listEligible();
    if (targets.isEmpty()
        || !state.balancing.getMoves().isEmpty()
        || !state.budget.isSettled(nowMillis)
        || targets.stream().anyMatch(worker -> sumLoadingBytes(worker) >= MAX_LOADING_BYTES)) {
      return List.of();
    }
    double[] weights = computeWeights();
    Map<WorkerView, Double> loads = computeExcessLoads(targets, weights);
    double toleratedGap = TOLERANCE * weights.length / Math.max(1, loads.size());
    Comparator<WorkerView> byLoad =
        Comparator.comparingDouble(worker -> loads.getOrDefault(worker, 0.0));
    Comparator<WorkerView> byUrgency =
        Comparator.comparing((WorkerView worker) -> !worker.isEligible()).thenComparing(byLoad);
    // Only the most loaded workers are sources, which keeps a round linear in the worker count.
    List<WorkerView> sources =
        new ArrayList<>(
            loads.keySet().stream().sorted(byUrgency.reversed()).limit(MAX_SOURCE_COUNT).toList());
    List<Command> commands = new ArrayList<>();
    BitSet movedPartitions = new BitSet();
    Map<WorkerView, Long> movedBytesByTarget = new HashMap<>();
    LedgerDomains domains = new LedgerDomains(state);
    int maxMoveCount = Math.max(1, weights.length / PARTITIONS_PER_MOVE);
    while (movedPartitions.cardinality() < maxMoveCount && !sources.isEmpty()) {
      WorkerView source = sources.stream().max(byUrgency).orElseThrow();
      // The lightest worker may already run every partition that a draining one has left.
      WorkerView target =
          targets.stream()
              .min(
                  Comparator.comparing(
                          (WorkerView worker) ->
                              !source.isEligible()
                                  && streamMovable(source, worker, movedPartitions)
                                      .findAny()
                                      .isEmpty())
                      .thenComparing(byLoad))
              .orElseThrow();
      double gap =
          source.isEligible()
              ? loads.getOrDefault(source, 0.0) - loads.getOrDefault(target, 0.0)
              : Double.POSITIVE_INFINITY;
      if (gap <= toleratedGap || (source.isEligible() && !allowsBalancing())) {
        break;
      }
      Attempt moved =
          streamMovable(source, target, movedPartitions)
              .filter(attempt -> weights[attempt.partition] < MAX_WEIGHT_PER_GAP * gap)
              .max(
                  Comparator.comparing(
                          (Attempt attempt) -> domains.isHome(target, attempt.partition))
                      .thenComparing(attempt -> !domains.isHome(source, attempt.partition))
                      .thenComparingDouble(attempt -> weights[attempt.partition]))
              .orElse(null);
      if (moved == null) {
        sources.remove(source);
      } else if (!reserveBytes(movedBytesByTarget, moved, target)) {
        break;
      } else {
        loads.merge(source, -weights[moved.partition], Double::sum);
        loads.merge(target, weights[moved.partition], Double::sum);
        movedPartitions.set(moved.partition);
        commands.addAll(planMove(moved, target));
      }
    }
    if (commands.isEmpty() && state.budget.allows(Work.PARTITION_MOVE, nowMillis)) {
      new HomeMovePlanner(domains, targets, weights, loads, HOME_MOVE_TOLERANCE * toleratedGap)
          .chooseMoves(
              (attempt, target) ->
                  canMoveCheaply(attempt, target)
                      && reserveBytes(movedBytesByTarget, attempt, target),
              maxMoveCount)
          .forEach((attempt, target) -> commands.addAll(planMove(attempt, target)));
    }
    return commands;
  }

  private long sumLoadingBytes(WorkerView worker) {
    return worker.attempts.values().stream()
        .filter(attempt -> attempt.getProgress().getLoading())
        .mapToLong(attempt -> state.stateSizes.getStateBytes(attempt.partition))
        .sum();
  }

  /** Adds the state of {@code attempt} to the bytes of {@code target}, unless its round is full. */
  private boolean reserveBytes(
      Map<WorkerView, Long> movedBytesByTarget, Attempt attempt, WorkerView target) {
    if (movedBytesByTarget.getOrDefault(target, 0L) >= MAX_ROUND_BYTES_PER_TARGET) {
      return false;
    }
    movedBytesByTarget.merge(target, state.stateSizes.getStateBytes(attempt.partition), Long::sum);
    return true;
  }

  /** Spilling counts as overload, which only moves can end. */
  private boolean allowsBalancing() {
    return state.budget.allows(Work.PARTITION_MOVE, nowMillis)
        || StateMemoryPolicy.computeUsage(state) >= 1;
  }

  private List<Command> planMove(Attempt attempt, WorkerView target) {
    StartMove start = new StartMove(attempt.partition, target);
    return StateSources.hasSource(state, metadata, attempt.partition)
        ? List.of(start)
        : List.of(start, CheckpointPolicy.planCheckpoint(state, attempt, List.of(target)));
  }

  private boolean canMoveCheaply(Attempt attempt, WorkerView target) {
    return state.attempts.getAttempts(attempt.partition).size() == 1
        && isMovable(attempt, target)
        && StateSources.hasSource(state, metadata, attempt.partition);
  }

  /** Returns by live worker the weight of its partitions beyond its share. */
  private Map<WorkerView, Double> computeExcessLoads(List<WorkerView> targets, double[] weights) {
    Map<WorkerView, Double> loads = new TreeMap<>();
    double weightPerShare =
        weights.length / targets.stream().mapToDouble(WorkerView::getLoadShare).sum();
    for (WorkerView worker : state.workers.getWorkers()) {
      if (worker.isLive()) {
        double weight =
            worker.attempts.values().stream()
                .filter(this::isPreferred)
                .mapToDouble(attempt -> weights[attempt.partition])
                .sum();
        loads.put(worker, weight - worker.getLoadShare() * weightPerShare);
      }
    }
    return loads;
  }

  private Stream<Attempt> streamMovable(
      WorkerView source, WorkerView target, BitSet movedPartitions) {
    return source.attempts.values().stream()
        .filter(attempt -> !movedPartitions.get(attempt.partition) && isMovable(attempt, target));
  }

  private boolean isPreferred(Attempt attempt) {
    return state.attempts.getAttempts(attempt.partition).stream()
            .filter(other -> other.worker.isLive())
            .findFirst()
            .orElse(null)
        == attempt;
  }

  private boolean isMovable(Attempt attempt, WorkerView target) {
    // Its last full report may predate the published batch.
    return attempt.hasApplied(state.publication.getPublishedBatch() - 1)
        && (attempt.worker.isEligible()
            ? isPreferred(attempt)
            : state.attempts.getAttempts(attempt.partition).stream()
                .allMatch(Attempt::isEstablished))
        && !target.attempts.containsKey(attempt.partition);
  }

  /**
   * Returns weights with a mean of 1: half for a partition's state, half for its share of the
   * input.
   */
  private double[] computeWeights() {
    double[] weights = new double[state.cluster.partitionCount()];
    double meanBytes = 0;
    for (int partition = 0; partition < weights.length; partition++) {
      weights[partition] =
          state.attempts.getAttempts(partition).stream()
              .mapToLong(attempt -> attempt.getProgress().getInputBytes())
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
