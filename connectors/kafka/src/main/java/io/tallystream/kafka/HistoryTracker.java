package io.tallystream.kafka;

import io.tallystream.protocol.HistoryStatus;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's latest history. One thread refreshes it, so that no consumer waits for a leader.
 */
final class HistoryTracker {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryTracker.class);

  /** A status that is at least as recent as {@code requestNanos}. */
  record Snapshot(HistoryStatus status, long requestNanos) {}

  private final String clusterId;
  private final Supplier<Optional<HistoryStatus>> reader;
  private volatile @Nullable Snapshot snapshot;
  private boolean available = true;

  HistoryTracker(String clusterId, Supplier<Optional<HistoryStatus>> reader) {
    this.clusterId = clusterId;
    this.reader = reader;
  }

  /** Returns null until a leader has answered. */
  @Nullable Snapshot getSnapshot() {
    return snapshot;
  }

  void refreshSnapshot() {
    long requestNanos = System.nanoTime();
    Optional<HistoryStatus> status =
        reader.get().filter(answer -> answer.clusterId().equals(clusterId) && !answer.forked());
    if (status.isPresent()) {
      snapshot = new Snapshot(status.get(), requestNanos);
    } else if (available) {
      LOG.warn(
          "No offset is committed until the leader of cluster={} answers GET /v1/history and reports no fork",
          clusterId);
    }
    available = status.isPresent();
  }
}
