package io.tallystream.coordinator.leader.time;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.AllocatedRange;
import io.tallystream.protocol.proto.BatchTimes;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Compares the coordinators' clocks with the workers'. The coordinators alone cannot tell clocks
 * that were wrong at their start from an outage. A worker's clock can delay input, but never
 * changes a result of a batch.
 */
final class WorkerClocks {
  private static final AlarmType CLOCKS_DIFFER =
      new AlarmType(
          "worker_clocks_differ",
          "Correct the clocks that are wrong; input whose times agree only with the workers may wait until then.");
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private final LeaderContext context;
  private final ClusterState state;
  private OptionalLong differingMillis = OptionalLong.empty();
  private long differingSinceMillis;

  WorkerClocks(LeaderContext context, ClusterState state) {
    this.context = context;
    this.state = state;
  }

  /** Returns the workers' median time at the last comparison, if it contradicted the reading. */
  OptionalLong findDifferingMillis() {
    return differingMillis;
  }

  void compareClocks(PlanClock.Reading reading) {
    long nowMillis = context.getMonotonicMillis();
    // Reports that waited for a paused leader look behind, so the difference has to last.
    if (differingMillis.isEmpty()) {
      differingSinceMillis = nowMillis;
    }
    differingMillis = findDifferingMedian(reading, nowMillis);
    if (differingMillis.isEmpty()) {
      context.alarms.clearAlarm(CLOCKS_DIFFER, "");
    } else if (nowMillis - differingSinceMillis > Timeouts.RESTART_MILLIS) {
      context.alarms.raiseAlarm(
          CLOCKS_DIFFER,
          "",
          "Most workers' clocks show about %s, but plan time is %s."
              .formatted(
                  Instant.ofEpochSecond(differingMillis.getAsLong() / 1000),
                  Instant.ofEpochSecond(reading.planTimeMillis() / 1000)));
    }
  }

  /**
   * Returns whether most runs of {@code ranges} are current by the workers' clocks, but in the
   * future or over a day old by {@code times}. The sites then confirm that the coordinators are
   * wrong.
   */
  boolean contradictsTimes(List<AllocatedRange> ranges, BatchTimes times) {
    if (differingMillis.isEmpty()) {
      return false;
    }
    long workerMillis = differingMillis.getAsLong();
    LongPredicate isMisjudged =
        timeMillis ->
            timeMillis > times.getMaxEventTimeMillis()
                || timeMillis < times.getEarliestArrivalMillis() - DAY_MILLIS;
    if (!isMisjudged.test(workerMillis)) {
      return false;
    }
    long[] eventTimes =
        ranges.stream()
            .flatMap(range -> range.getBlockRunsList().stream())
            .map(RunList::decodeRuns)
            .flatMapToLong(
                runs -> IntStream.range(0, runs.getRunCount()).mapToLong(runs::getMaxEventTime))
            .toArray();
    return Arrays.stream(eventTimes)
            .filter(
                isMisjudged.and(timeMillis -> Math.abs(timeMillis - workerMillis) <= DAY_MILLIS))
            .count()
        > eventTimes.length / 2;
  }

  /** Returns the lower median of the live workers' clocks, if any has reported. */
  OptionalLong findMedianMillis() {
    long[] clocks = listSortedClocks(context.getMonotonicMillis());
    return clocks.length == 0
        ? OptionalLong.empty()
        : OptionalLong.of(clocks[(clocks.length - 1) / 2]);
  }

  private long[] listSortedClocks(long nowMillis) {
    return state.workers.getWorkers().stream()
        .filter(worker -> worker.isLive() && worker.getReport().hasWallClockMillis())
        .mapToLong(
            worker ->
                worker.getReport().getWallClockMillis() + nowMillis - worker.getReportMillis())
        .sorted()
        .toArray();
  }

  private OptionalLong findDifferingMedian(PlanClock.Reading reading, long nowMillis) {
    long[] clocks = listSortedClocks(nowMillis);
    if (clocks.length == 0) {
      return OptionalLong.empty();
    }
    long lowerMedianMillis = clocks[(clocks.length - 1) / 2];
    long upperMedianMillis = clocks[clocks.length / 2];
    long earliestMillis = Math.min(reading.planTimeMillis(), reading.earliestClockMillis());
    long latestMillis = Math.max(reading.planTimeMillis(), reading.latestClockMillis());
    if (lowerMedianMillis > latestMillis + PlanClock.TOLERANCE_MILLIS) {
      return OptionalLong.of(lowerMedianMillis);
    }
    return upperMedianMillis < earliestMillis - PlanClock.TOLERANCE_MILLIS
        ? OptionalLong.of(upperMedianMillis)
        : OptionalLong.empty();
  }
}
