package io.tallystream.kafka;

import io.tallystream.protocol.TimelineProgress;
import io.tallystream.protocol.TimelineStatus;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's latest history. One thread refreshes it, so that no consumer waits for a leader.
 */
final class TimelineTracker {
  private static final Logger LOG = LoggerFactory.getLogger(TimelineTracker.class);
  private static final int VERSION_1_BRANCH_ID = 0;

  /** A status that is at least as recent as {@code requestNanos}. */
  record Snapshot(TimelineStatus status, long requestNanos, long planningDelayMillis) {
    /**
     * Returns whether the status has every record that was acknowledged before {@code timeNanos}.
     */
    boolean hasInputBefore(long timeNanos) {
      return TimeUnit.NANOSECONDS.toMillis(requestNanos - timeNanos) > planningDelayMillis;
    }
  }

  private final String clusterId;
  private final Supplier<Optional<TimelineProgress>> reader;
  private volatile @Nullable Snapshot snapshot;
  private volatile boolean available = true;
  private volatile boolean hasVersion1Batch;

  TimelineTracker(String clusterId, Supplier<Optional<TimelineProgress>> reader) {
    this.clusterId = clusterId;
    this.reader = reader;
  }

  /** Returns null until a leader has answered. */
  @Nullable Snapshot getSnapshot() {
    return snapshot;
  }

  /** Returns whether a leader has reported that release 0.1 has planned a batch. */
  boolean hasBatchOfVersion1() {
    return hasVersion1Batch;
  }

  boolean isAvailable() {
    return available;
  }

  /** Returns whether the cluster's leader answered. */
  boolean refreshSnapshot() {
    long requestNanos = System.nanoTime();
    Optional<TimelineProgress> progress =
        reader
            .get()
            .filter(
                answer ->
                    answer.status().clusterId().equals(clusterId) && !answer.status().forked());
    if (progress.isPresent()) {
      hasVersion1Batch =
          progress.get().status().branches().stream()
              .anyMatch(branch -> branch.id() == VERSION_1_BRANCH_ID && branch.lastBatch() > 0);
      snapshot =
          new Snapshot(progress.get().status(), requestNanos, progress.get().planningDelayMillis());
    } else if (available) {
      LOG.warn(
          "No offset is committed until the leader of cluster={} answers GET /v1/history and reports no fork",
          clusterId);
    }
    available = progress.isPresent();
    return available;
  }
}
