package io.tallystream.worker.execution;

import io.tallystream.protocol.proto.Assignment;
import io.tallystream.protocol.proto.AttemptSpec;
import java.util.Collection;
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
  private long highestAttemptId;

  AttemptSet(ExecutorContext context) {
    this.context = context;
  }

  Collection<PartitionAttempt> getAttempts() {
    return attemptsByPartition.values();
  }

  @Nullable PartitionAttempt findAttempt(int partition) {
    return attemptsByPartition.get(partition);
  }

  @Nullable PartitionAttempt findAttempt(int partition, long attemptId) {
    PartitionAttempt attempt = findAttempt(partition);
    return attempt != null && attempt.spec.getAttempt() == attemptId ? attempt : null;
  }

  boolean contains(PartitionAttempt attempt) {
    return findAttempt(attempt.partition) == attempt;
  }

  void applyAssignment(Assignment assignment) {
    Set<Long> assignedIds =
        assignment.getAttemptsList().stream()
            .map(AttemptSpec::getAttempt)
            .collect(Collectors.toSet());
    getAttempts().removeIf(attempt -> !assignedIds.contains(attempt.spec.getAttempt()));
    long previousHighestId = highestAttemptId;
    for (AttemptSpec spec : assignment.getAttemptsList()) {
      if (spec.getAttempt() > previousHighestId) {
        attemptsByPartition.put(spec.getPartition(), new PartitionAttempt(spec));
        highestAttemptId = Math.max(highestAttemptId, spec.getAttempt());
      }
      PartitionAttempt attempt = findAttempt(spec.getPartition(), spec.getAttempt());
      if (attempt != null && spec.getViewNumber() > attempt.target.getViewNumber()) {
        attempt.redirectWrites(spec);
      }
    }
  }

  /** Discards {@code attempt} and its state. The leader sees it missing and starts another. */
  void failAttempt(PartitionAttempt attempt, String reason) {
    if (attemptsByPartition.remove(attempt.partition, attempt)) {
      LOGGER.warn(
          "Attempt {} of partition={} failed after batch={}: {}",
          attempt.spec.getAttempt(),
          attempt.partition,
          attempt.appliedBatch,
          reason);
      context
          .getMetric("attempt_failures_total", "Attempts whose state was discarded after an error.")
          .increment();
    }
  }
}
