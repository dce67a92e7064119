package io.tallystream.coordinator.leader.time;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.proto.WatermarkHold;
import io.tallystream.protocol.sources.WatermarkHolds;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Applies the registry's {@link WatermarkHold}s. Times without another name are monotonic. */
final class RegisteredHolds {
  private static final AlarmType WATERMARK_HELD =
      new AlarmType(
          "watermark_held",
          "Start that sender again, or give up its remaining records with `tally time release {subject}`.");
  private static final long ALARM_DELAY_MILLIS = 60_000;
  private static final int MAX_DESCRIBED_HOLD_COUNT = 10;

  /** A bound on the watermark that the registry no longer had at {@code replacedMillis}. */
  private record ReplacedBound(long replacedMillis, long eventTimeMillis) {}

  private final LeaderContext context;
  private final SourceBacklogs sources;
  private final Deque<ReplacedBound> replacedBounds = new ArrayDeque<>();

  /** When each hold last changed, or its sender last reported. */
  private final Map<String, Long> activeMillisById = new TreeMap<>();

  private SortedMap<String, WatermarkHold> holdsById = new TreeMap<>();
  private long previousUpdateMillis = Long.MIN_VALUE;

  RegisteredHolds(LeaderContext context, SourceBacklogs sources) {
    this.context = context;
    this.sources = sources;
  }

  /** Reads the registry. Call it once at the start of each allocation. */
  void updateHolds(long nowMillis) {
    SortedMap<String, WatermarkHold> previousHolds = holdsById;
    long previousBoundMillis = computeBoundMillis();
    holdsById = readHolds();
    // A sender raises its bound after an acknowledgement, but only a later allocation awaits the
    // plan of those records.
    if (computeBoundMillis() > previousBoundMillis) {
      replacedBounds.add(new ReplacedBound(nowMillis, previousBoundMillis));
    }
    replacedBounds.removeIf(
        bound -> bound.replacedMillis + InputProgress.CONCURRENCY_MILLIS <= previousUpdateMillis);
    previousUpdateMillis = nowMillis;
    sources.setRegisteredSources(
        holdsById.entrySet().stream()
            .filter(hold -> !hold.getValue().hasMinEventTimeMillis())
            .map(Map.Entry::getKey)
            .toList(),
        nowMillis);
    updateAlarms(previousHolds, nowMillis);
  }

  void recordReport(String sourceId) {
    activeMillisById.replace(sourceId, context.getMonotonicMillis());
  }

  /** Returns the latest watermark that the holds with an event time allow. */
  long getMaxWatermarkMillis() {
    return replacedBounds.stream()
        .mapToLong(ReplacedBound::eventTimeMillis)
        .reduce(computeBoundMillis(), Math::min);
  }

  boolean limitsWatermark() {
    return !describeHolds().isEmpty();
  }

  /** Names the holds whose senders have records left to deliver. */
  String describeHolds() {
    return readHolds().entrySet().stream()
        .filter(
            hold ->
                hold.getValue().hasMinEventTimeMillis()
                    || sources.hasBacklog(hold.getKey(), context.getMonotonicMillis()))
        .limit(MAX_DESCRIBED_HOLD_COUNT)
        .map(hold -> describeHold(hold.getKey(), hold.getValue()))
        .collect(Collectors.joining(", "));
  }

  private SortedMap<String, WatermarkHold> readHolds() {
    return WatermarkHolds.parseHolds(
        context.metadata.getSourceRegistry().listValues(WatermarkHolds.KEY_PREFIX));
  }

  private long computeBoundMillis() {
    return holdsById.values().stream()
        .filter(WatermarkHold::hasMinEventTimeMillis)
        .mapToLong(WatermarkHold::getMinEventTimeMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private void updateAlarms(Map<String, WatermarkHold> previousHolds, long nowMillis) {
    for (String id : previousHolds.keySet()) {
      if (!holdsById.containsKey(id)) {
        activeMillisById.remove(id);
        context.alarms.clearAlarm(WATERMARK_HELD, id);
      }
    }
    holdsById.forEach(
        (id, hold) -> {
          if (!hold.equals(previousHolds.get(id))) {
            activeMillisById.put(id, nowMillis);
          }
          if (nowMillis - activeMillisById.getOrDefault(id, nowMillis) < ALARM_DELAY_MILLIS) {
            context.alarms.clearAlarm(WATERMARK_HELD, id);
          } else {
            context.alarms.raiseAlarm(
                WATERMARK_HELD,
                id,
                "Windows stay open for %s, which has shown no progress for over %d s."
                    .formatted(describeHold(id, hold), ALARM_DELAY_MILLIS / 1000));
          }
        });
  }

  private static String describeHold(String id, WatermarkHold hold) {
    return "%s (hold %s)".formatted(hold.getDescription(), id);
  }
}
