package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.state.CheckpointDirectory.Copy;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.CopyCheckpoint;
import io.tallystream.coordinator.leader.state.Command.ReplaceShortages;
import io.tallystream.coordinator.leader.state.Command.Shortage;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finds where the job's state nearly or fully uses the heaps, and copies the checkpoints of
 * partitions that fit none of their replicas to workers that have room.
 */
public record StateMemoryPolicy(ClusterState state, Metadata metadata, long nowMillis)
    implements Policy {
  private static final int BATCHES_PER_WINDOW = 8;

  /** A row of a few integers, with its share of the index and of the table's unused capacity. */
  private static final int ESTIMATED_KEY_BYTES = 100;

  /** A string may be in the state, in its table's unused capacity and in the batch's output. */
  private static final int HEAP_BYTES_PER_BLOCK_BYTE = 3;

  @Override
  public List<Command> planCommands() {
    List<Command> commands = new ArrayList<>();
    List<Shortage> shortages = new ArrayList<>();
    copyUnplacedCheckpoints(commands).ifPresent(shortages::add);
    shortages.addAll(listHeapShortages(state));
    commands.add(new ReplaceShortages(shortages));
    return commands;
  }

  /**
   * Returns the state that input may add, in keys of {@link #ESTIMATED_KEY_BYTES}. The limits of
   * this class count such weighted records; a short record in at most one window has weight 1.
   */
  public static long countWeightedRecords(int windowsPerRow, long recordCount, long byteCount) {
    return Math.max(1, windowsPerRow)
        * Math.max(recordCount, byteCount * HEAP_BYTES_PER_BLOCK_BYTE / ESTIMATED_KEY_BYTES);
  }

  /** Returns the most windows that contain one row, or 0 if the job has no windows. */
  public static int getMaxWindowsPerRow(ClusterState state) {
    return state.workers.getWorkers().stream()
        .mapToInt(worker -> worker.getReport().getMaxWindowsPerRow())
        .max()
        .orElse(0);
  }

  /**
   * Returns the most records for the next batch. An outage's backlog has passed no limit on state,
   * so it is planned in small steps near that limit, until {@link #isBacklogStopped}.
   *
   * @param windowRecordCount the records that may be in flight without an outage
   */
  public static long getMaxBatchRecords(
      ClusterState state, Metadata metadata, long windowRecordCount) {
    if (listBacklogShortages(state, windowRecordCount).isEmpty()) {
      return countFittingRecords(state, metadata, windowRecordCount);
    }
    return isBacklogStopped(state, windowRecordCount)
            || countUnpublishedRecords(state, metadata) > 0
        ? 0
        : getStepRecordCount(windowRecordCount);
  }

  /**
   * Returns whether the state is too large for a further step of a backlog. While input is refused,
   * only the backlog can close windows, so a job with windows may use the heap that is reserved for
   * the loss of a failure domain.
   */
  public static boolean isBacklogStopped(ClusterState state, long windowRecordCount) {
    if (listBacklogShortages(state, windowRecordCount).stream().noneMatch(Shortage::refusesInput)) {
      return false;
    }
    if (getMaxWindowsPerRow(state) == 0 || !state.stateSizes.hasAllSizes()) {
      return true;
    }
    // A backlog that is long only by its weights arises without an outage, and gets the higher
    // limit.
    boolean hasFewRecords = !hasOutageBacklog(state, windowRecordCount);
    double growthFactor =
        1
            + (double) estimateStepBytes(state, windowRecordCount)
                / (double) Math.max(1, state.stateSizes.getTotalBytes());
    for (MemoryPolicy.Worker worker : listMembers(state)) {
      long stateBytes = (long) (growthFactor * (double) worker.stateBytes());
      boolean fitsHeap =
          hasFewRecords
              ? MemoryPolicy.canHoldState(worker.heapBytes(), stateBytes)
              : MemoryPolicy.canAdmitWithState(worker.heapBytes(), stateBytes);
      if (worker.heapBytes() > 0 && !fitsHeap) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the backlog is long without its weights, or was when it met the limit. */
  public static boolean hasOutageBacklog(ClusterState state, long windowRecordCount) {
    return state.runs.getPendingRecordCount() > windowRecordCount
        || state.runs.hasBacklog()
        || state.stateSizes.isBacklogBeyondLimit();
  }

  /** Returns the state that one step may add. Its last block can exceed its record limit. */
  private static long estimateStepBytes(ClusterState state, long windowRecordCount) {
    int windowsPerRow = getMaxWindowsPerRow(state);
    long blockRecordCount =
        state
            .runs
            .streamPendingBlocks()
            .mapToLong(
                block ->
                    countWeightedRecords(windowsPerRow, block.recordCount(), block.byteCount()))
            .max()
            .orElse(0);
    return (getStepRecordCount(windowRecordCount) + blockRecordCount) * ESTIMATED_KEY_BYTES;
  }

  private static long countUnpublishedRecords(ClusterState state, Metadata metadata) {
    return metadata
        .getPlans()
        .countRecords(state.publication.getPublishedBatch(), metadata.getPlannedBatch());
  }

  /**
   * Returns how many more records may be unpublished. The reported sizes lack them, and each may
   * add a key. One small step always fits, because most records add none.
   */
  public static long countFittingRecords(
      ClusterState state, Metadata metadata, long windowRecordCount) {
    long capacityBytes = computeCapacityBytes(state);
    if (capacityBytes == 0) {
      return Long.MAX_VALUE;
    }
    long keyCount = (long) (capacityBytes * (1 - computeUsage(state)) / ESTIMATED_KEY_BYTES);
    long unpublishedCount =
        countWeightedRecords(
            getMaxWindowsPerRow(state),
            countUnpublishedRecords(state, metadata),
            state.publication.sumUnpublishedBytes());
    return Math.max(
        0, Math.max(keyCount, getStepRecordCount(windowRecordCount)) - unpublishedCount);
  }

  /** Returns the records of one small step of {@link #getMaxBatchRecords}. */
  public static long getStepRecordCount(long windowRecordCount) {
    return Math.max(1, windowRecordCount / BATCHES_PER_WINDOW);
  }

  /** Returns the shortages that limit the planning of a backlog. */
  public static List<Shortage> listBacklogShortages(ClusterState state, long windowRecordCount) {
    return hasLongBacklog(state, windowRecordCount) || state.stateSizes.isBacklogBeyondLimit()
        ? listHeapShortages(state)
        : List.of();
  }

  /** Returns whether the unplanned records may exceed {@code windowRecordCount}. */
  public static boolean hasLongBacklog(ClusterState state, long windowRecordCount) {
    return countWeightedRecords(
                getMaxWindowsPerRow(state),
                state.runs.getPendingRecordCount(),
                state.runs.getPendingByteCount())
            > windowRecordCount
        || state.runs.hasBacklog();
  }

  /**
   * Returns the ratio of the job's state to the size at which input is refused, or 0 while a size
   * is unknown.
   */
  public static double computeUsage(ClusterState state) {
    return state.stateSizes.hasAllSizes()
        ? MemoryPolicy.computeUsage(listMembers(state), state.stateSizes.getTotalBytes())
        : 0;
  }

  /** Returns the size of an evenly divided state at which input is refused, or 0 if unknown. */
  public static long computeCapacityBytes(ClusterState state) {
    return MemoryPolicy.computeCapacityBytes(listMembers(state));
  }

  private static List<Shortage> listHeapShortages(ClusterState state) {
    return MemoryPolicy.listShortages(listMembers(state), state.stateSizes.getTotalBytes());
  }

  private static List<MemoryPolicy.Worker> listMembers(ClusterState state) {
    return state.workers.getWorkers().stream()
        .filter(worker -> !worker.isDraining())
        .map(
            worker ->
                new MemoryPolicy.Worker(
                    worker.name,
                    worker.domain,
                    worker.getReport().getMaxHeapBytes(),
                    worker.isLive() ? state.stateSizes.sumStateBytes(worker) : 0))
        .toList();
  }

  /** Requests copies onto the workers with the most room. Returns a shortage if none has enough. */
  private Optional<Shortage> copyUnplacedCheckpoints(List<Command> commands) {
    Map<Integer, Copy> unplacedCopies = new TreeMap<>();
    AttemptPlacer placer = new AttemptPlacer(state, metadata, nowMillis);
    for (int partition : Partitions.listSchedulable(state, metadata)) {
      placer.findCopyWithoutRoom(partition).ifPresent(copy -> unplacedCopies.put(partition, copy));
    }
    if (unplacedCopies.isEmpty()) {
      return Optional.empty();
    }
    Map<WorkerView, Long> plannedBytes = new TreeMap<>();
    state
        .workers
        .listEligible()
        .forEach(worker -> plannedBytes.put(worker, state.stateSizes.sumStateBytes(worker)));
    Optional<Shortage> shortage = Optional.empty();
    for (Map.Entry<Integer, Copy> unplaced : unplacedCopies.entrySet()) {
      long byteCount = state.stateSizes.getStateBytes(unplaced.getKey());
      Copy source = unplaced.getValue();
      Optional<WorkerView> target =
          plannedBytes.entrySet().stream()
              .filter(
                  planned ->
                      MemoryPolicy.canHoldState(
                          planned.getKey().getReport().getMaxHeapBytes(),
                          planned.getValue() + byteCount))
              .min(
                  Comparator.comparingDouble(
                      planned ->
                          (double) planned.getValue()
                              / planned.getKey().getReport().getMaxHeapBytes()))
              .map(Map.Entry::getKey);
      if (target.isEmpty()) {
        String cause =
            "No live worker has room for the job's state of partition %d, which takes %d MiB; %s holds its checkpoint."
                .formatted(unplaced.getKey(), byteCount >> 20, source.replica().name);
        shortage = Optional.of(new Shortage("partitions", true, cause));
        continue;
      }
      plannedBytes.merge(target.get(), byteCount, Long::sum);
      if (source.getBatch() > 0 && source.replica() != target.get()) {
        commands.add(new CopyCheckpoint(source, target.get(), /* spare= */ false));
      }
    }
    return shortage;
  }
}
