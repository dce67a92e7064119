package io.tallystream.worker.execution;

import io.tallystream.protocol.proto.Assignment;
import io.tallystream.protocol.proto.AttemptSpec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The attempts that this worker runs. One that is removed is never resumed. */
final class AttemptSet {
  private static final Logger LOGGER = LoggerFactory.getLogger(AttemptSet.class);

  private final ExecutorContext context;
  private final Map<Integer, PartitionAttempt> attemptsByPartition = new TreeMap<>();

  /** The map's values, or null after a change. Every event visits them several times. */
  private @Nullable List<PartitionAttempt> orderedAttempts;

  private long highestAttemptId;

  AttemptSet(ExecutorContext context) {
    this.context = context;
  }

  /** Returns the attempts in partition order. A later change does not affect the list. */
  List<PartitionAttempt> getAttempts() {
    if (orderedAttempts == null) {
      orderedAttempts = List.copyOf(attemptsByPartition.values());
    }
    return orderedAttempts;
  }

  @Nullable PartitionAttempt findAttempt(int partition) {
    return attemptsByPartition.get(partition);
  }

  @Nullable PartitionAttempt findAttempt(int partition, long attemptId) {
    PartitionAttempt attempt = findAttempt(partition);
    return attempt != null && attempt.spec.getAttempt() == attemptId ? attempt : null;
  }

  void applyAssignment(Assignment assignment) {
    Set<Long> assignedIds =
        assignment.getAttemptsList().stream()
            .map(AttemptSpec::getAttempt)
            .collect(Collectors.toSet());
    getAttempts().stream()
        .filter(attempt -> !assignedIds.contains(attempt.spec.getAttempt()))
        .forEach(this::removeAttempt);
    long previousHighestId = highestAttemptId;
    for (AttemptSpec spec : assignment.getAttemptsList()) {
      if (spec.getAttempt() > previousHighestId) {
        attemptsByPartition.put(
            spec.getPartition(), new PartitionAttempt(spec, context.stateCache().createState()));
        orderedAttempts = null;
        highestAttemptId = Math.max(highestAttemptId, spec.getAttempt());
      }
      PartitionAttempt attempt = findAttempt(spec.getPartition(), spec.getAttempt());
      if (attempt != null && spec.getViewNumber() > attempt.getTarget().getViewNumber()) {
        attempt.redirectWrites(spec);
      }
    }
  }

  /** Discards {@code attempt} and its state. The leader sees it missing and starts another. */
  void failAttempt(PartitionAttempt attempt, String reason) {
    if (removeAttempt(attempt)) {
      LOGGER.warn(
          "Attempt {} of partition={} failed after batch={}: {}",
          attempt.spec.getAttempt(),
          attempt.partition,
          attempt.getAppliedBatch(),
          reason);
      context
          .getMetric("attempt_failures_total", "Attempts whose state was discarded after an error.")
          .increment();
    }
  }

  private boolean removeAttempt(PartitionAttempt attempt) {
    attempt.markEnded();
    orderedAttempts = null;
    return attemptsByPartition.remove(attempt.partition, attempt);
  }
}
