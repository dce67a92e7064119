package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.state.CheckpointDirectory.Copy;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command.StartAttempt;
import io.tallystream.coordinator.leader.state.Command.StartReason;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.leader.state.WorkerRegistry;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.DiskLevel;
import io.tallystream.protocol.proto.StateSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the workers and the first states of new attempts, for one run of a policy. An attempt
 * starts beside a ledger node that has its state, or on any worker, and otherwise where its
 * checkpoint is stored. It counts toward its worker's load in later choices.
 */
public final class AttemptPlacer {
  /** A disk with such a wait may have hung too recently to be marked as degraded. */
  private static final long BUSY_DISK_MILLIS = 500;

  /** A worker takes no optional attempt beyond this multiple of an even share. */
  private static final double MAX_SHARE = 1.75;

  private final ClusterState state;
  private final Metadata metadata;
  private final long nowMillis;
  private final Map<WorkerView, Set<Integer>> placedPartitionsByWorker = new HashMap<>();

  /** The states of each worker's attempts, the placed ones included. */
  private final Map<WorkerView, Long> stateBytesByWorker = new HashMap<>();

  private final long maxAttemptCount;
  private final boolean recovering;
  private final LedgerDomains ledgerDomains;

  /** A worker takes attempts for being near the ledger only up to this number. */
  private final long maxNearAttemptCount;

  public AttemptPlacer(ClusterState state, Metadata metadata, long nowMillis) {
    this.state = state;
    this.metadata = metadata;
    this.nowMillis = nowMillis;
    double attemptCount =
        state.cluster.partitionCount()
            * (1 + state.cluster.getSetting(CoordinatorSettings.STANDBY_PERCENT) / 100.0);
    int liveCount = state.workers.getWorkers().size() - state.workers.countUnreachable();
    maxAttemptCount = 4 + (long) (MAX_SHARE * attemptCount / Math.max(1, liveCount));
    ledgerDomains = new LedgerDomains(state);
    recovering = state.workers.countUnreachable() > 0;
    // A lost machine's states take seconds over one link, so its standby's machine takes them all.
    maxNearAttemptCount =
        (recovering ? 2 : 1) * (long) Math.ceil(attemptCount / Math.max(1, liveCount));
  }

  /**
   * Places an attempt on a live worker that {@code filter} accepts and that has none of {@code
   * partition}, and on a degraded one only if no other attempt runs. Returns nothing if no such
   * worker holds a usable checkpoint. A speculative or standby attempt also needs room in the heap.
   */
  public Optional<StartAttempt> placeAttempt(
      int partition, Predicate<WorkerView> filter, StartReason reason) {
    if (!state.shards.getShard(partition).isFenced()
        || state.attempts.isBackingOff(partition, nowMillis)) {
      return Optional.empty();
    }
    List<StateSource> sources = StateSources.listSources(state, metadata, partition);
    boolean maySpill =
        reason != StartReason.SPECULATION
            && (reason != StartReason.ASSIGNMENT || isRequired(partition));
    Optional<Copy> source =
        listUsableCopies(partition, sources).stream()
            .filter(
                copy ->
                    filter.test(copy.replica()) && (maySpill || hasRoom(copy.replica(), partition)))
            .min(getPreference(partition, sources));
    source.ifPresent(copy -> recordPlacement(copy.replica(), partition));
    return source.map(
        copy ->
            new StartAttempt(copy.replica(), createSpec(partition, copy, sources, reason), reason));
  }

  /** Returns whether {@code worker} may take an attempt that its partition can do without. */
  boolean acceptsOptionalAttempt(WorkerView worker) {
    return countAttempts(worker) < maxAttemptCount;
  }

  /** Until a state's size is known, only a worker's even share of all partitions is sure to fit. */
  boolean acceptsUnmeasuredAttempt(WorkerView worker) {
    return !recovering
        || state.stateSizes.hasAnySize()
        || metadata.getIntentBatch() == 0
        || (long) countAttempts(worker) * state.workers.getWorkers().size()
            < state.cluster.partitionCount();
  }

  private List<Copy> listUsableCopies(int partition, List<StateSource> sources) {
    long committedBatch = state.shards.getCommittedBatch(partition);
    long minBatch = metadata.getPlans().getReleasedCheckpointBatch(partition);
    long maxBatch =
        committedBatch < 0
            ? metadata.getPlans().getLatestReleasedCheckpointBatch()
            : committedBatch;
    long maxStartBatch =
        Math.min(maxBatch, StagePolicy.findMaxStartBatch(state, metadata, partition));
    Stream<Copy> candidates =
        state.checkpoints.getCopies(partition).stream()
            .filter(copy -> copy.getBatch() >= minBatch && copy.getBatch() <= maxStartBatch);
    Stream<Copy> withoutCheckpoint =
        state.workers.getWorkers().stream()
            .map(worker -> new Copy(worker, CheckpointRef.getDefaultInstance()));
    if (!sources.isEmpty()) {
      candidates = withoutCheckpoint;
    } else if (minBatch == 0) {
      candidates = Stream.concat(candidates, withoutCheckpoint);
    }
    boolean required = isRequired(partition);
    return candidates
        .filter(copy -> required ? copy.replica().isLive() : copy.replica().isHealthy())
        .filter(
            copy ->
                !copy.replica().attempts.containsKey(partition)
                    && !listPlacedPartitions(copy.replica()).contains(partition))
        .toList();
  }

  private AttemptSpec createSpec(
      int partition, Copy source, List<StateSource> sources, StartReason reason) {
    long committedBatch = state.shards.getCommittedBatch(partition);
    // The last committed batch is sent again, so that the ledger compares the rebuilt state's hash.
    // So are the batches that a standby would lack after a failover.
    AttemptSpec.Builder spec =
        AttemptSpec.newBuilder()
            .setPartition(partition)
            .setCommitAfterBatch(
                Math.min(Math.max(0, committedBatch - 1), state.shards.getStandbyBatch(partition)))
            .setBootstrap(committedBatch < 0);
    if (source.getBatch() > 0) {
      spec.setCheckpoint(source.checkpoint());
    }
    sources.stream()
        .min(
            Comparator.comparing(
                ledger -> !ledgerDomains.isBeside(source.replica(), ledger.getNode())))
        .ifPresent(
            ledger ->
                spec.setStateSource(ledger.toBuilder().setBackground(reason == StartReason.MOVE)));
    ShardView shard = state.shards.getShard(partition);
    return shard.addressAttempt(spec).setSendsChangelog(shard.getStatus().getStoresState()).build();
  }

  /**
   * Returns a rank that is lowest beside the best source, or without one at the partition's home.
   */
  private int rankDistance(WorkerView worker, int partition, List<StateSource> sources) {
    if (countAttempts(worker) >= maxNearAttemptCount) {
      return Integer.MAX_VALUE;
    }
    for (int index = 0; index < sources.size(); index++) {
      if (ledgerDomains.isBeside(worker, sources.get(index).getNode())) {
        return 2 * index + (ledgerDomains.isSuccessor(worker, partition) || !recovering ? 0 : 1);
      }
    }
    return ledgerDomains.isHome(worker, partition) ? 2 * sources.size() : Integer.MAX_VALUE;
  }

  private Comparator<Copy> getPreference(int partition, List<StateSource> sources) {
    return Comparator.comparing((Copy copy) -> !copy.replica().isEligible())
        .thenComparing(copy -> state.attempts.isFailingOn(copy.replica(), partition, nowMillis))
        .thenComparing(copy -> lacksSpillSpace(copy.replica(), partition))
        .thenComparing(copy -> copy.replica().getDiskWaitMillis() >= BUSY_DISK_MILLIS)
        .thenComparing(copy -> !hasRoom(copy.replica(), partition))
        .thenComparingLong(copy -> -copy.getBatch())
        .thenComparingInt(
            copy ->
                hasRoom(copy.replica(), partition)
                    ? rankDistance(copy.replica(), partition, sources)
                    : 0)
        .thenComparingInt(copy -> countAttempts(copy.replica()));
  }

  private boolean lacksSpillSpace(WorkerView worker, int partition) {
    return !hasRoom(worker, partition)
        && !WorkerRegistry.isDiskBelow(worker, DiskLevel.DISK_LEVEL_NO_SPARE_COPIES);
  }

  private boolean hasRoom(WorkerView worker, int partition) {
    return MemoryPolicy.canHoldState(
        worker.getReport().getMaxHeapBytes(),
        sumStateBytes(worker) + state.stateSizes.getStateBytes(partition));
  }

  private void recordPlacement(WorkerView worker, int partition) {
    placedPartitionsByWorker.computeIfAbsent(worker, absent -> new HashSet<>()).add(partition);
    stateBytesByWorker.put(
        worker, sumStateBytes(worker) + state.stateSizes.getStateBytes(partition));
  }

  private long sumStateBytes(WorkerView worker) {
    return stateBytesByWorker.computeIfAbsent(worker, state.stateSizes::sumStateBytes);
  }

  private boolean isRequired(int partition) {
    return state.attempts.getAttempts(partition).stream()
        .noneMatch(attempt -> attempt.worker.isLive());
  }

  private int countAttempts(WorkerView worker) {
    return worker.attempts.size() + listPlacedPartitions(worker).size();
  }

  private Set<Integer> listPlacedPartitions(WorkerView worker) {
    return placedPartitionsByWorker.getOrDefault(worker, Set.of());
  }
}
