package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.leader.CheckpointDirectory.Copy;
import io.tallystream.coordinator.leader.MemoryPolicy.Shortage;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.proto.AttemptProgress;
import io.tallystream.protocol.proto.CheckpointCopyOrder;
import io.tallystream.protocol.proto.WorkerPoll;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Tracks the size of every partition's state and applies {@link MemoryPolicy}: it refuses input,
 * keeps partitions off full workers, and copies their checkpoints to workers that have room.
 */
final class MemoryGuard {
  private static final String NEXT_STEP =
      "Add workers, or raise -Xmx in jvm_options.worker and restart the workers one at a time.";
  private static final AlarmType MEMORY_LOW = new AlarmType("state_memory_low", NEXT_STEP);
  private static final AlarmType MEMORY_FULL = new AlarmType("state_memory_full", NEXT_STEP);
  private static final long INTERVAL_MILLIS = 250;
  private static final long UNKNOWN = -1;

  private final LeaderContext context;
  private final WorkerRegistry workers;

  /** By partition, the size at the latest batch that an attempt has reported, and that batch. */
  private final long[] stateBytes;

  private final long[] measuredBatches;

  /** For each partition that no holder has room for, the checkpoint that it would start from. */
  private final Map<Integer, Copy> unplacedCopies = new TreeMap<>();

  private List<Shortage> shortages = List.of();

  /** Empty until this leader knows enough to replace the decision that the workers remember. */
  private Optional<Boolean> refusesInput = Optional.empty();

  private long meanStateBytes;
  private long nextCheckMillis = Long.MIN_VALUE;

  MemoryGuard(LeaderContext context, WorkerRegistry workers) {
    this.context = context;
    this.workers = workers;
    stateBytes = new long[context.cluster.partitionCount()];
    measuredBatches = new long[stateBytes.length];
    Arrays.fill(stateBytes, UNKNOWN);
  }

  /** Records the sizes in the worker's report. They outlast its crash and an older checkpoint. */
  void handleReport(WorkerView worker) {
    for (AttemptProgress progress : worker.report.getAttemptsList()) {
      int partition = progress.getPartition();
      if (worker.attempts.containsKey(partition)) {
        clearUnplaced(partition);
      }
      if (!progress.getLoading() && progress.getAppliedBatch() >= measuredBatches[partition]) {
        measuredBatches[partition] = progress.getAppliedBatch();
        stateBytes[partition] = progress.getStateBytes();
      }
    }
  }

  /** A second attempt, such as a move's, is not {@code required} and must not stop the input. */
  boolean hasRoom(WorkerView worker, int partition, boolean required) {
    long heapBytes = worker.report.getMaxHeapBytes();
    long byteCount = sumStateBytes(worker) + getStateBytes(partition);
    return required
        ? MemoryPolicy.canHoldState(heapBytes, byteCount)
        : MemoryPolicy.canAdmitWithState(heapBytes, byteCount);
  }

  /** Records that {@code partition} has no attempt, and the holder of {@code copy} no room. */
  void markUnplaced(int partition, Copy copy) {
    unplacedCopies.put(partition, copy);
  }

  void clearUnplaced(int partition) {
    unplacedCopies.remove(partition);
  }

  boolean isUnplaced(int partition) {
    return unplacedCopies.containsKey(partition);
  }

  void addToPoll(WorkerPoll.Builder poll) {
    refusesInput.ifPresent(poll::setStateMemoryFull);
  }

  void checkIfDue() {
    if (context.getMonotonicMillis() < nextCheckMillis) {
      return;
    }
    nextCheckMillis = context.getMonotonicMillis() + INTERVAL_MILLIS;
    meanStateBytes =
        (long) Arrays.stream(stateBytes).filter(bytes -> bytes != UNKNOWN).average().orElse(0);
    long totalBytes = meanStateBytes * stateBytes.length;
    context
        .getMetric("state_bytes", "Heap that the job's state takes, without second attempts.")
        .set(totalBytes);
    List<MemoryPolicy.Worker> members =
        workers.getWorkers().stream()
            .filter(worker -> !worker.draining)
            .map(
                worker ->
                    new MemoryPolicy.Worker(
                        worker.name,
                        worker.domain,
                        worker.report.getMaxHeapBytes(),
                        worker.live ? sumStateBytes(worker) : 0))
            .toList();
    List<Shortage> current = new ArrayList<>();
    copyUnplacedCheckpoints().ifPresent(current::add);
    current.addAll(MemoryPolicy.listShortages(members, totalBytes));
    replaceAlarms(current);
    boolean full = current.stream().anyMatch(Shortage::refusesInput);
    if (full
        || refusesInput.isPresent()
        || Arrays.stream(stateBytes).noneMatch(bytes -> bytes == UNKNOWN)) {
      refusesInput = Optional.of(full);
    }
  }

  /** Orders copies onto the workers with the most room. Returns a shortage if none has enough. */
  private Optional<Shortage> copyUnplacedCheckpoints() {
    if (unplacedCopies.isEmpty()) {
      return Optional.empty();
    }
    Map<WorkerView, Long> plannedBytes = new TreeMap<>();
    workers.listEligible().forEach(worker -> plannedBytes.put(worker, sumStateBytes(worker)));
    Optional<Shortage> shortage = Optional.empty();
    for (Map.Entry<Integer, Copy> unplaced : unplacedCopies.entrySet()) {
      long byteCount = getStateBytes(unplaced.getKey());
      Copy source = unplaced.getValue();
      Optional<WorkerView> target =
          plannedBytes.entrySet().stream()
              .filter(
                  planned ->
                      MemoryPolicy.canHoldState(
                          planned.getKey().report.getMaxHeapBytes(),
                          planned.getValue() + byteCount))
              .min(
                  Comparator.comparingDouble(
                      planned ->
                          (double) planned.getValue() / planned.getKey().report.getMaxHeapBytes()))
              .map(Map.Entry::getKey);
      if (target.isEmpty()) {
        String cause =
            "No live worker has room for the job's state of partition %d, which takes %d MiB; %s holds its checkpoint."
                .formatted(unplaced.getKey(), byteCount >> 20, source.holder().name);
        shortage = Optional.of(new Shortage("partitions", true, cause));
        continue;
      }
      plannedBytes.merge(target.get(), byteCount, Long::sum);
      if (source.getBatch() > 0 && source.holder() != target.get()) {
        target
            .get()
            .nextStorageOrders
            .addCheckpointCopies(
                CheckpointCopyOrder.newBuilder()
                    .setCheckpoint(source.checkpoint())
                    .setSource(source.holder().name));
      }
    }
    return shortage;
  }

  private void replaceAlarms(List<Shortage> current) {
    for (Shortage previous : shortages) {
      if (current.stream()
          .noneMatch(
              shortage ->
                  shortage.subject().equals(previous.subject())
                      && shortage.refusesInput() == previous.refusesInput())) {
        context.alarms.clearAlarm(getAlarmType(previous), previous.subject());
      }
    }
    for (Shortage shortage : current) {
      context.alarms.raiseAlarm(
          getAlarmType(shortage),
          shortage.subject(),
          shortage.cause()
              + (shortage.refusesInput()
                  ? " Input is refused until there is room."
                  : " Input is refused at that limit."));
    }
    shortages = current;
  }

  private static AlarmType getAlarmType(Shortage shortage) {
    return shortage.refusesInput() ? MEMORY_FULL : MEMORY_LOW;
  }

  private long sumStateBytes(WorkerView worker) {
    long byteCount = 0;
    for (int partition : worker.attempts.keySet()) {
      byteCount += getStateBytes(partition);
    }
    return byteCount;
  }

  private long getStateBytes(int partition) {
    return stateBytes[partition] == UNKNOWN ? meanStateBytes : stateBytes[partition];
  }
}
