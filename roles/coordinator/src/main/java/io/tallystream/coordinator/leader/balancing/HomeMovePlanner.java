package io.tallystream.coordinator.leader.balancing;

import io.tallystream.coordinator.leader.scheduling.LedgerDomains;
import io.tallystream.coordinator.leader.state.Attempt;
import io.tallystream.coordinator.leader.state.WorkerView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/**
 * Chooses partitions that can move beside their shard's primary without unbalancing the workers.
 *
 * @param loads by worker, its load beyond its share; the chosen moves are applied to it
 * @param maxGap the greatest difference between two loads that a move may leave
 */
record HomeMovePlanner(
    LedgerDomains domains,
    List<WorkerView> workers,
    double[] weights,
    Map<WorkerView, Double> loads,
    double maxGap) {
  /** Returns the target of each of at most {@code maxCount} attempts. */
  Map<Attempt, WorkerView> chooseMoves(BiPredicate<Attempt, WorkerView> isMovable, int maxCount) {
    List<WorkerView> homes =
        workers.stream()
            .filter(domains::isAnyHome)
            .collect(Collectors.toCollection(ArrayList::new));
    Comparator<WorkerView> byLoad = Comparator.comparingDouble(this::getLoad);
    homes.sort(byLoad);
    Map<Attempt, WorkerView> moves = new LinkedHashMap<>();

    for (WorkerView source : workers) {
      for (Attempt attempt : source.attempts.values()) {
        if (moves.size() < maxCount && !domains.isHome(source, attempt.partition)) {
          homes.stream()
              .filter(worker -> domains.isHome(worker, attempt.partition))
              .findFirst()
              .filter(
                  target ->
                      keepsBalance(source, target, weights[attempt.partition])
                          && isMovable.test(attempt, target))
              .ifPresent(
                  target -> {
                    loads.merge(source, -weights[attempt.partition], Double::sum);
                    loads.merge(target, weights[attempt.partition], Double::sum);
                    moves.put(attempt, target);
                    homes.sort(byLoad);
                  });
        }
      }
    }
    return moves;
  }

  private boolean keepsBalance(WorkerView source, WorkerView target, double weight) {
    double sourceLoad = getLoad(source) - weight;
    double targetLoad = getLoad(target) + weight;
    return targetLoad - sourceLoad <= maxGap
        && targetLoad - Collections.min(loads.values()) <= maxGap
        && Collections.max(loads.values()) - sourceLoad <= maxGap;
  }

  private double getLoad(WorkerView worker) {
    return loads.getOrDefault(worker, 0.0);
  }
}
