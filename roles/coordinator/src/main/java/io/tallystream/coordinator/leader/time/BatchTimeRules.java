package io.tallystream.coordinator.leader.time;

import com.google.protobuf.ByteString;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.TimeOptions;
import io.tallystream.coordinator.metadata.time.TimeState;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.config.EventTimeLimits;
import io.tallystream.protocol.proto.AllocatedRange;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchTimes;
import io.tallystream.protocol.proto.LoweredWatermark;
import io.tallystream.protocol.proto.TimeZoneRules;
import io.tallystream.protocol.time.ZoneRulesCodec;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Derives the times of an allocation from those of the previous batch. Every method is a pure
 * function.
 */
public final class BatchTimeRules {
  /** The most of a past stall that still counts once the cluster has caught up. */
  private static final long MAX_PAST_STALL_MILLIS = Duration.ofDays(1).toMillis();

  private static final int MAX_LOWERED_WATERMARK_COUNT = 8;

  private BatchTimeRules() {}

  /**
   * Returns an allocation with its plan time, its times and the watermark of {@code previous}.
   *
   * @param waitMillis the longest time for which one of its records may have waited, if known
   * @param latestEventTimeMillis the latest event time of the earlier batches
   * @param acceptClocks whether to set plan time to the agreed time, which {@code clock} must have
   */
  public static BatchAllocation.Builder createAllocation(
      BatchHeader previous,
      PlanClock.Reading clock,
      long expiryTimeMillis,
      OptionalLong waitMillis,
      long latestEventTimeMillis,
      TimeOptions options,
      boolean acceptClocks) {
    long planTimeMillis =
        acceptClocks ? clock.agreedMillis().orElseThrow() : clock.planTimeMillis();
    BatchAllocation.Builder allocation =
        BatchAllocation.newBuilder().setCutTimeMillis(planTimeMillis);
    long earliestMillis =
        Math.min(planTimeMillis, clock.earliestClockMillis()) - waitMillis.orElse(0);
    if (previous.getBatch() > 0) {
      earliestMillis =
          Math.min(
              earliestMillis,
              advanceArrival(previous, expiryTimeMillis, planTimeMillis, latestEventTimeMillis));
    }
    BatchTimes.Builder times =
        previous.getTimes().toBuilder()
            .setExpiryTimeMillis(expiryTimeMillis)
            .setEarliestArrivalMillis(earliestMillis)
            .setLatestArrivalMillis(Math.max(planTimeMillis, clock.latestClockMillis()))
            .setHeldJumpMillis(acceptClocks ? 0 : clock.heldJumpMillis());
    if (acceptClocks) {
      times.setAcceptBatch(previous.getBatch() + 1);
    }
    if (previous.hasWatermarkMillis()) {
      allocation.setWatermarkMillis(Math.min(previous.getWatermarkMillis(), planTimeMillis));
      if (previous.getWatermarkMillis() > planTimeMillis) {
        // The windows that have started may have final rows, which a new row would replace.
        times.setReopenedFromMillis(planTimeMillis);
      }
    }
    return allocation.setTimes(EventTimeLimits.applyOptions(times, options));
  }

  /**
   * Limits the windows that {@code times} keeps closed to those that a watermark had closed, if the
   * batch lowers that of {@code previous} to {@code planTimeMillis}.
   */
  static void recordLoweredWatermark(
      BatchHeader previous, long planTimeMillis, BatchTimes.Builder times) {
    if (!previous.hasWatermarkMillis() || previous.getWatermarkMillis() <= planTimeMillis) {
      return;
    }
    BatchTimes logged = previous.getTimes();
    List<LoweredWatermark> earlier = logged.getLoweredWatermarksList();
    if (earlier.isEmpty() && logged.hasReopenedFromMillis()) {
      // A watermark that was lowered before feature level 5 is unknown.
      earlier = List.of(createLowered(logged.getReopenedFromMillis(), Long.MAX_VALUE));
    }
    times.clearLoweredWatermarks();
    for (LoweredWatermark lowered : earlier) {
      // The new entry keeps all windows of an entry with a lower watermark closed.
      if (lowered.getPreviousWatermarkMillis() > previous.getWatermarkMillis()) {
        times.addLoweredWatermarks(
            createLowered(
                Math.min(lowered.getReopenedFromMillis(), planTimeMillis),
                lowered.getPreviousWatermarkMillis()));
      }
    }
    times.addLoweredWatermarks(createLowered(planTimeMillis, previous.getWatermarkMillis()));
    if (times.getLoweredWatermarksCount() > MAX_LOWERED_WATERMARK_COUNT) {
      // The merged entry closes the windows of both, which are the oldest.
      times.setLoweredWatermarks(
          1,
          createLowered(
              times.getLoweredWatermarks(1).getReopenedFromMillis(),
              times.getLoweredWatermarks(0).getPreviousWatermarkMillis()));
      times.removeLoweredWatermarks(0);
    }
  }

  private static LoweredWatermark createLowered(long reopenedFromMillis, long watermarkMillis) {
    return LoweredWatermark.newBuilder()
        .setReopenedFromMillis(reopenedFromMillis)
        .setPreviousWatermarkMillis(watermarkMillis)
        .build();
  }

  /**
   * Returns the {@code resend_time_millis} of the batch after {@code previous}.
   *
   * @param waitMillis the longest time for which an unplanned record may have waited, if known
   * @param workerClockMillis a time that at most half of the workers' clocks precede, if known
   */
  static long computeResendTimeMillis(
      BatchHeader previous,
      long earliestArrivalMillis,
      OptionalLong waitMillis,
      OptionalLong workerClockMillis) {
    long boundMillis =
        waitMillis.isPresent() && workerClockMillis.isPresent()
            ? workerClockMillis.getAsLong() - waitMillis.getAsLong()
            : TimeState.getResendTimeMillis(previous);
    return Math.max(0, Math.min(earliestArrivalMillis, boundMillis));
  }

  /** Returns whether only a clock without a majority may make a record of {@code ranges} valid. */
  static boolean hasDisputedEventTime(
      List<AllocatedRange> ranges, BatchTimes times, PlanClock.Reading clock) {
    long disputedMillis =
        times.getLatestArrivalMillis()
            - Math.max(
                clock.planTimeMillis() + clock.heldJumpMillis(), clock.earliestClockMillis());
    if (clock.agreedMillis().isPresent() || disputedMillis <= PlanClock.TOLERANCE_MILLIS) {
      return false;
    }
    long maxMillis = times.getMaxEventTimeMillis();
    RunList runs = new RunList();
    for (AllocatedRange range : ranges) {
      for (ByteString encodedRuns : range.getBlockRunsList()) {
        runs.readBlockRuns(encodedRuns);
        for (int index = 0; index < runs.getRunCount(); index++) {
          if (runs.getMaxEventTime(index) > maxMillis - disputedMillis
              && runs.computeEventTimeLowerBound(index) <= maxMillis) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /**
   * Returns the rules of the job's time zone. They change only with the job's version, and then
   * never to those of an older database.
   */
  public static Optional<TimeZoneRules> selectZoneRules(
      BatchHeader previous, long versionNumber, JobParameters parameters, TimeOptions options) {
    TimeZoneRules logged = previous.getTimes().getZoneRules();
    if (previous.getTimes().hasZoneRules()
        && previous.getJobVersion().getNumber() == versionNumber
        && TimeOptions.findZone(parameters)
            .map(ZoneId::getId)
            .equals(Optional.of(logged.getZoneId()))) {
      return Optional.of(logged);
    }
    return TimeOptions.findZone(parameters)
        .map(zone -> ZoneRulesCodec.encodeRules(zone, options.minEventTimeMillis()))
        .map(
            local ->
                local.getZoneId().equals(logged.getZoneId())
                        && local.getValidFromMillis() >= logged.getValidFromMillis()
                        && local.getDatabaseVersion().compareTo(logged.getDatabaseVersion()) <= 0
                    ? logged
                    : local);
  }

  /**
   * Stands still during a stall, and then advances at twice the speed of time. The senders thus
   * have as long as the stall lasted to deliver what waited in their spools. It skips the rest of a
   * long outage only as far as records confirm it, since the clocks may be wrong.
   */
  private static long advanceArrival(
      BatchHeader previous,
      long expiryTimeMillis,
      long planTimeMillis,
      long latestEventTimeMillis) {
    long previousMillis =
        previous.hasTimes()
            ? previous.getTimes().getEarliestArrivalMillis()
            : previous.getCutTimeMillis();
    long runningMillis = expiryTimeMillis - TimeState.getBatchExpiryTimeMillis(previous);
    return runningMillis == 0
        ? previousMillis
        : Math.max(
            previousMillis + 2 * runningMillis,
            Math.min(planTimeMillis - MAX_PAST_STALL_MILLIS, latestEventTimeMillis));
  }
}
