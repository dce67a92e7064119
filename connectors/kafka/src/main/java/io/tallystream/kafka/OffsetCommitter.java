package io.tallystream.kafka;

import io.tallystream.protocol.TimelineStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.jspecify.annotations.Nullable;

/** Commits one consumer's positions, each with the part of the cluster's history that has it. */
final class OffsetCommitter {
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(500);
  private static final long HANDOVER_POLL_MILLIS = 20;

  interface RewindListener {
    void handleRewind(TopicPartition partition);
  }

  private final Consumer<?, ?> consumer;
  private final Map<TopicPartition, PartitionState> partitions;
  private final PendingOffsets pendingOffsets;
  private final OffsetAuditor auditor;
  private final TimelineTracker tracker;
  private final RewindListener onRewound;
  private Map<TopicPartition, OffsetAndMetadata> lastCommits = Map.of();
  private long commitDueNanos = System.nanoTime();
  private long assignmentNanos = System.nanoTime();
  private @Nullable RuntimeException commitRefusal;

  /** The history that every partition has been compared with. */
  private TimelineTracker.@Nullable Snapshot history;

  OffsetCommitter(
      Consumer<?, ?> consumer,
      Map<TopicPartition, PartitionState> partitions,
      PendingOffsets pendingOffsets,
      OffsetAuditor auditor,
      TimelineTracker tracker,
      RewindListener onRewound) {
    this.onRewound = onRewound;
    this.consumer = consumer;
    this.partitions = partitions;
    this.pendingOffsets = pendingOffsets;
    this.auditor = auditor;
    this.tracker = tracker;
  }

  /** Returns a batch that is already planned, or 0. */
  long getKnownBatch() {
    return history == null ? 0 : history.status().batch();
  }

  /**
   * Notes that commits were just read. Another source may have written them with a later history,
   * so only one that is requested from now on can show that the cluster lacks their records. Waits
   * up to {@code timeout} for it if a rewind is likely, which keeps the partition's records in
   * order.
   */
  void handleAssignment(Duration timeout) throws InterruptedException {
    assignmentNanos = System.nanoTime();
    while (contradictsStaleHistory() && System.nanoTime() - assignmentNanos < timeout.toNanos()) {
      Thread.sleep(HANDOVER_POLL_MILLIS);
    }
    updateHistory();
  }

  private boolean contradictsStaleHistory() {
    TimelineTracker.Snapshot latest = tracker.getSnapshot();
    return latest != null
        && isStale(latest)
        && !partitions.values().stream().allMatch(state -> state.isContainedIn(latest.status()));
  }

  private boolean isStale(TimelineTracker.Snapshot snapshot) {
    return snapshot.requestNanos() - assignmentNanos <= 0;
  }

  /** Adopts the latest history, and rewinds each partition whose acknowledged records it lacks. */
  private void updateHistory() {
    TimelineTracker.Snapshot latest = tracker.getSnapshot();
    if (latest == null || latest.equals(history) || isStale(latest)) {
      return;
    }
    TimelineStatus status = latest.status();
    boolean forked =
        history != null
            && (status.historyNumber() != history.status().historyNumber()
                || !status.containsBatch(history.status().batch(), history.status().branchId()));
    history = latest;
    if (forked) {
      pendingOffsets.forgetIds();
    }
    partitions.forEach(
        (partition, state) -> {
          if (forked || !state.isContainedIn(status)) {
            state.rewindToAncestor(status);
            onRewound.handleRewind(partition);
          }
        });
    if (forked) {
      pendingOffsets.forgetBatches();
    }
  }

  /** Commits in the background, about twice a second. */
  void commitIfDue() {
    if (commitRefusal != null) {
      throw commitRefusal;
    }
    collectCommittable();
    if (System.nanoTime() - commitDueNanos < 0) {
      return;
    }
    commitDueNanos = System.nanoTime() + COMMIT_INTERVAL.toNanos();
    Map<TopicPartition, OffsetAndMetadata> commits = createCommits();
    if (!commits.isEmpty() && !commits.equals(lastCommits)) {
      // After any other failure, the next commit repeats the positions.
      consumer.commitAsync(
          commits,
          (ignored, failure) -> {
            if (failure == null) {
              lastCommits = commits;
              auditor.recordCommits(commits);
            } else if (failure instanceof AuthorizationException
                || failure instanceof OffsetMetadataTooLarge) {
              commitRefusal = (RuntimeException) failure;
            }
          });
    }
  }

  /** Commits what becomes committable within {@code timeout}. Only saves sending it again. */
  void commitBeforeHandover(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (pendingOffsets.hasPositions() && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(HANDOVER_POLL_MILLIS);
      collectCommittable();
    }
    Map<TopicPartition, OffsetAndMetadata> commits = createCommits();
    lastCommits = Map.of();
    consumer.commitSync(commits, timeout);
    auditor.recordCommits(commits);
  }

  private void collectCommittable() {
    updateHistory();
    if (pendingOffsets.hasLostRecords()) {
      pendingOffsets.forgetIds();
      partitions.forEach(
          (partition, state) -> {
            state.rewindToCommittable();
            onRewound.handleRewind(partition);
          });
    }
    if (history != null) {
      pendingOffsets
          .takeCommittable(history)
          .forEach(
              (partition, position) ->
                  Objects.requireNonNull(partitions.get(partition)).setCommittable(position));
    }
  }

  private Map<TopicPartition, OffsetAndMetadata> createCommits() {
    Map<TopicPartition, OffsetAndMetadata> commits = new HashMap<>();
    for (Map.Entry<TopicPartition, PartitionState> entry : partitions.entrySet()) {
      OffsetAndMetadata commit =
          history == null
              ? null
              : entry.getValue().createCommit(auditor.getOwner(), history.status());
      if (commit != null) {
        commits.put(entry.getKey(), commit);
        auditor.recordConfirmed(entry.getKey(), commit, entry.getValue().getCommittableChecksum());
      }
    }
    return commits;
  }
}
