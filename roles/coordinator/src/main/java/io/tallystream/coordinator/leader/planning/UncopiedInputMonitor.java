package io.tallystream.coordinator.leader.planning;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.BlockDirectory.Span;
import io.tallystream.coordinator.leader.state.WorkerRegistry;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.ActiveCopy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Names a worker whose unplanned blocks no other failure domain succeeds in copying. */
public final class UncopiedInputMonitor {
  public static final AlarmType INPUT_UNCOPIED =
      new AlarmType(
          "input_uncopied",
          "Start it, repair its links to the other workers, or free their disks. Otherwise stop it, keep its data directory, and run 'tally cluster remove-worker --accept-loss {subject}'; that loses acknowledged records only if another worker has lost its copy.");

  private record UncopiedBlock(SegmentId segment, long index, String workerName) {}

  private final LeaderContext context;
  private final WorkerRegistry workers;
  private Set<String> alarmedNames = Set.of();
  private Map<UncopiedBlock, Long> firstMillisByBlock = Map.of();

  UncopiedInputMonitor(LeaderContext context, WorkerRegistry workers) {
    this.context = context;
    this.workers = workers;
  }

  /** Receives, by segment, the first blocks in too few domains that something waits for. */
  void updateAlarms(Map<SegmentId, Span> awaitedSpans) {
    long nowMillis = context.getMonotonicMillis();
    Map<UncopiedBlock, Long> previous = firstMillisByBlock;
    firstMillisByBlock = new HashMap<>();
    Set<String> names = new TreeSet<>();
    for (UncopiedBlock block : listUncopiedBlocks(awaitedSpans)) {
      long firstMillis = previous.getOrDefault(block, nowMillis);
      firstMillisByBlock.put(block, firstMillis);
      if (nowMillis - firstMillis > Timeouts.LOSS_MILLIS) {
        names.add(block.workerName());
      }
    }
    alarmedNames.stream()
        .filter(name -> !names.contains(name))
        .forEach(name -> context.alarms.clearAlarm(INPUT_UNCOPIED, name));
    alarmedNames = names;
    for (String name : names) {
      context.alarms.raiseAlarm(
          INPUT_UNCOPIED,
          name,
          "No other failure domain has copied input of %s. Drains wait for that, and after a worker's restart so do the watermark, expiry and period closes."
              .formatted(name));
    }
  }

  /** Omits the segments that repair is copying, since it may need long to reach their ends. */
  private List<UncopiedBlock> listUncopiedBlocks(Map<SegmentId, Span> awaitedSpans) {
    if (awaitedSpans.isEmpty()) {
      return List.of();
    }
    Set<ActiveCopy> activeCopies = new HashSet<>();
    for (WorkerView worker : workers.listEligible()) {
      activeCopies.addAll(worker.getReport().getStorage().getActiveCopiesList());
    }
    List<UncopiedBlock> blocks = new ArrayList<>();
    awaitedSpans.forEach(
        (segment, span) -> {
          ActiveCopy.Builder copy = ActiveCopy.newBuilder().setSegment(segment.toProto());
          if (span.replicas().stream()
              .noneMatch(source -> activeCopies.contains(copy.setSource(source.name).build()))) {
            WorkerView holder =
                span.listLiveReplicas().stream().findFirst().orElse(span.replicas().get(0));
            blocks.add(new UncopiedBlock(segment, span.start(), holder.name));
          }
        });
    return blocks;
  }
}
