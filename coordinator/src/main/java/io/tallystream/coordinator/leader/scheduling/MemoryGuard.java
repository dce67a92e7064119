package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.LeaderContext;
import io.tallystream.coordinator.leader.scheduling.MemoryPolicy.Shortage;
import io.tallystream.coordinator.leader.state.CheckpointDirectory.Copy;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.CopyCheckpoint;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.proto.WorkerPoll;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Applies {@link MemoryPolicy}: it refuses input, and copies the checkpoints of partitions that fit
 * none of their replicas to workers that have room.
 */
public final class MemoryGuard {
  private static final String NEXT_STEP =
      "Add workers, or raise -Xmx in jvm_options.worker and restart the workers one at a time.";
  private static final AlarmType MEMORY_LOW = new AlarmType("state_memory_low", NEXT_STEP);
  private static final AlarmType MEMORY_FULL = new AlarmType("state_memory_full", NEXT_STEP);

  private final LeaderContext context;
  private final ClusterState state;
  private final Consumer<Command> executor;

  private List<Shortage> shortages = List.of();

  /** Empty until this leader knows enough to replace the decision that the workers remember. */
  private Optional<Boolean> refusesInput = Optional.empty();

  public MemoryGuard(LeaderContext context, ClusterState state, Consumer<Command> executor) {
    this.context = context;
    this.state = state;
    this.executor = executor;
  }

  public void addToPoll(WorkerPoll.Builder poll) {
    refusesInput.ifPresent(poll::setStateMemoryFull);
  }

  public void checkMemory() {
    long totalBytes = state.stateSizes.getTotalBytes();
    context
        .getMetric("state_bytes", "Heap that the job's state takes, without second attempts.")
        .set(totalBytes);
    List<MemoryPolicy.Worker> members =
        state.workers.getWorkers().stream()
            .filter(worker -> !worker.isDraining())
            .map(
                worker ->
                    new MemoryPolicy.Worker(
                        worker.name,
                        worker.domain,
                        worker.getReport().getMaxHeapBytes(),
                        worker.isLive() ? state.stateSizes.sumStateBytes(worker) : 0))
            .toList();
    List<Shortage> current = new ArrayList<>();
    copyUnplacedCheckpoints().ifPresent(current::add);
    current.addAll(MemoryPolicy.listShortages(members, totalBytes));
    replaceAlarms(current);
    boolean full = current.stream().anyMatch(Shortage::refusesInput);
    if (full || refusesInput.isPresent() || state.stateSizes.hasAllSizes()) {
      refusesInput = Optional.of(full);
    }
  }

  /** Requests copies onto the workers with the most room. Returns a shortage if none has enough. */
  private Optional<Shortage> copyUnplacedCheckpoints() {
    Map<Integer, Copy> unplacedCopies = new TreeMap<>();
    AttemptPlacer placer = new AttemptPlacer(state, context.metadata, context.getMonotonicMillis());
    for (int partition : Partitions.listSchedulable(state, context.metadata)) {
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
        executor.accept(new CopyCheckpoint(source, target.get()));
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
}
