package io.tallystream.coordinator.leader;

import java.util.List;

/**
 * Replaces the attempts that a degraded worker holds up, as if it had failed. An attempt on a slow
 * disk that is still on time needs no replay, so it is left to the {@link Rebalancer}.
 */
record Evacuator(
    LeaderContext context,
    WorkerRegistry workers,
    Publisher publisher,
    AttemptTable attempts,
    AttemptPlacer placer,
    Timelines timelines) {
  void replaceAttempts() {
    if (!publisher.hasFencedAll()) {
      return;
    }
    for (WorkerView worker : workers.getWorkers()) {
      if (worker.degradation != null) {
        boolean slowLink = worker.degradation.getPeersCount() > 0;
        for (Attempt attempt : List.copyOf(worker.attempts.values())) {
          if ((slowLink || isLate(attempt)) && ensureReplacement(attempt.partition)) {
            attempts.removeAttempt(attempt);
            context
                .getMetric("attempts_evacuated_total", "Attempts taken from a degraded worker.")
                .increment();
          }
        }
      }
    }
  }

  private boolean isLate(Attempt attempt) {
    long awaitedBatch = publisher.getPublishedBatch() + 1;
    return !attempt.isEstablished()
        || (awaitedBatch <= context.metadata.getPlannedBatch()
            && !attempt.hasCommitted(awaitedBatch)
            && publisher.getWaitMillis() >= timelines.getStragglerTimeoutMillis());
  }

  private boolean ensureReplacement(int partition) {
    return attempts.getAttempts(partition).stream().anyMatch(other -> other.worker.isHealthy())
        || placer.startAttempt(partition, WorkerView::isHealthy, true);
  }
}
