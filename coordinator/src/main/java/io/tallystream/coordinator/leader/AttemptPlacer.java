package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.leader.CheckpointDirectory.Copy;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.protocol.proto.CheckpointRef;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the worker and the checkpoint of a new attempt. An attempt always starts where its
 * checkpoint is stored.
 */
final class AttemptPlacer {
  /** A disk with such a wait may have hung too recently to be marked as degraded. */
  private static final long BUSY_DISK_MILLIS = 500;

  private static final Comparator<Copy> PREFERENCE =
      Comparator.comparing((Copy copy) -> !copy.holder().isEligible())
          .thenComparing(copy -> copy.holder().diskWaitMillis >= BUSY_DISK_MILLIS)
          .thenComparingLong(copy -> -copy.getBatch())
          .thenComparingInt(copy -> copy.holder().attempts.size());

  private final Metadata metadata;
  private final WorkerRegistry workers;
  private final CheckpointDirectory checkpoints;
  private final ShardRegistry shards;
  private final AttemptTable attempts;
  private final MemoryGuard memory;

  AttemptPlacer(
      Metadata metadata,
      WorkerRegistry workers,
      CheckpointDirectory checkpoints,
      ShardRegistry shards,
      AttemptTable attempts,
      MemoryGuard memory) {
    this.metadata = metadata;
    this.workers = workers;
    this.checkpoints = checkpoints;
    this.shards = shards;
    this.attempts = attempts;
    this.memory = memory;
  }

  /** Returns whether {@code partition} has a checkpoint, but only on workers without room. */
  boolean lacksMemory(int partition) {
    return memory.isUnplaced(partition);
  }

  /**
   * Starts an attempt on a live worker that {@code filter} accepts and that has none of {@code
   * partition}, and on a degraded one only if no other attempt runs. Returns false if no such
   * worker holds a usable checkpoint and has room for it.
   */
  boolean startAttempt(int partition, Predicate<WorkerView> filter, boolean preferred) {
    ShardView shard = shards.getShard(partition);
    if (!shard.fenced || attempts.isBackingOff(partition)) {
      return false;
    }
    long committedBatch = shards.getCommittedBatch(partition);
    boolean seed = committedBatch < 0;
    long minBatch = metadata.getReleasedCheckpointBatch(partition);
    long maxBatch = seed ? metadata.getLatestReleasedCheckpointBatch() : committedBatch;
    Stream<Copy> candidates = checkpoints.getCopies(partition).stream();
    if (minBatch == 0) {
      candidates =
          Stream.concat(
              candidates,
              workers.getWorkers().stream()
                  .map(worker -> new Copy(worker, CheckpointRef.getDefaultInstance())));
    }
    boolean required =
        attempts.getAttempts(partition).stream().noneMatch(other -> other.worker.live);
    List<Copy> usable =
        candidates
            .filter(copy -> copy.getBatch() >= minBatch && copy.getBatch() <= maxBatch)
            .filter(
                copy ->
                    (required ? copy.holder().live : copy.holder().isHealthy())
                        && !copy.holder().attempts.containsKey(partition)
                        && filter.test(copy.holder()))
            .toList();
    Copy source =
        usable.stream()
            .filter(copy -> memory.hasRoom(copy.holder(), partition, required))
            .min(PREFERENCE)
            .orElse(null);
    memory.clearUnplaced(partition);
    if (source == null) {
      if (required) {
        usable.stream().min(PREFERENCE).ifPresent(copy -> memory.markUnplaced(partition, copy));
      }
      return false;
    }
    // The last committed batch is sent again, so that the ledger compares the rebuilt state's hash.
    AttemptSpec.Builder spec =
        AttemptSpec.newBuilder()
            .setPartition(partition)
            .setGeneration(shard.status.getGeneration())
            .setCommitAfterBatch(Math.max(0, committedBatch - 1))
            .setSeed(seed);
    if (source.getBatch() > 0) {
      spec.setCheckpoint(source.checkpoint());
    }
    attempts.startAttempt(source.holder(), spec, preferred);
    return true;
  }
}
