package io.tallystream.coordinator.leader.planning;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.BlockDirectory.Span;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.config.Timeouts;
import java.util.HashMap;
import java.util.Map;

/** Names a worker whose unplanned blocks no other failure domain succeeds in copying. */
public final class UncopiedInputMonitor {
  public static final AlarmType INPUT_UNCOPIED =
      new AlarmType(
          "input_uncopied",
          "Start it, repair its links to the other workers, or free their disks. Otherwise stop it, keep its data directory, and run 'tally cluster remove-worker --accept-loss NAME'; that loses acknowledged records only if another worker has lost its copy.");

  private record UncopiedBlock(SegmentId segment, long index, String workerName) {}

  private final LeaderContext context;
  private Map<UncopiedBlock, Long> firstMillisByBlock = Map.of();

  UncopiedInputMonitor(LeaderContext context) {
    this.context = context;
  }

  /** Receives, by segment, the first blocks in too few domains that something waits for. */
  void updateAlarms(Map<SegmentId, Span> awaitedSpans) {
    long nowMillis = context.getMonotonicMillis();
    Map<UncopiedBlock, Long> previous = firstMillisByBlock;
    firstMillisByBlock = new HashMap<>();
    awaitedSpans.forEach(
        (segment, span) -> {
          UncopiedBlock block =
              new UncopiedBlock(
                  segment,
                  span.start(),
                  span.listLiveReplicas().stream().findFirst().orElse(span.replicas().get(0)).name);
          long firstMillis = previous.getOrDefault(block, nowMillis);
          firstMillisByBlock.put(block, firstMillis);
          if (nowMillis - firstMillis > Timeouts.LOSS_MILLIS) {
            context.alarms.raiseAlarm(
                INPUT_UNCOPIED,
                block.workerName(),
                "No other failure domain has copied input of %s. Drains wait for that, and after a worker's restart so do the watermark, expiry and period closes."
                    .formatted(block.workerName()));
          }
        });
  }
}
