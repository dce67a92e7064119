package io.tallystream.protocol.config;

import io.tallystream.api.job.TimeOptions;
import io.tallystream.protocol.proto.BatchTimes;
import io.tallystream.protocol.proto.BatchTimesOrBuilder;

/**
 * Decides whether an event time can be meant. The limits are in the batch's plan, so the decision
 * is the same on every input route, on every worker and in every replay.
 */
public final class EventTimeLimits {
  /** The reason for a time beyond a {@link TimeOptions#MAX_FUTURE_TIME} that the job sets. */
  public static final String FUTURE_REASON = "record_in_future";

  /** Starts the reason for any other invalid time; the likely cause follows. */
  public static final String REASON_PREFIX = "implausible_time: ";

  /** An event time this far ahead of the coordinators' clocks still counts as current. */
  public static final long CLOCK_TOLERANCE_MILLIS = 10_000;

  private static final long YEAR_2001_SECONDS = 978_307_200L;
  private static final long YEAR_2100_SECONDS = 4_102_444_800L;

  /** 2036-02-07T06:28:16Z, which an NTP timestamp of 0 stands for in the next era. */
  private static final long NTP_ROLLOVER_MILLIS = 2_085_978_496_000L;

  private static final long YEAR_MILLIS = 365 * 86_400_000L;

  private EventTimeLimits() {}

  /** Sets the fields of {@code times} that follow from its arrival time and {@code options}. */
  public static BatchTimes.Builder applyOptions(BatchTimes.Builder times, TimeOptions options) {
    return times
        .setMinEventTimeMillis(options.minEventTimeMillis())
        .setMaxEventTimeMillis(options.getMaxEventTimeMillis(times.getLatestArrivalMillis()))
        .setMaxFutureTimeSet(options.maxFutureTimeMillis().isPresent())
        .setIdleTimeoutMillis(options.watermarkIdleTimeoutMillis())
        .setMaxLagMillis(options.watermarkMaxLagMillis());
  }

  public static boolean isValid(long timeMillis, BatchTimesOrBuilder times) {
    return timeMillis >= times.getMinEventTimeMillis()
        && timeMillis <= times.getMaxEventTimeMillis();
  }

  /** Returns whether the first {@code count} of {@code timesMillis} are all valid. */
  public static boolean areValid(long[] timesMillis, int count, BatchTimes times) {
    long minMillis = times.getMinEventTimeMillis();
    long maxMillis = times.getMaxEventTimeMillis();
    // A loop without a branch is vectorized. Timestamps are too small to overflow.
    long signs = 0;
    for (int index = 0; index < count; index++) {
      signs |= (timesMillis[index] - minMillis) | (maxMillis - timesMillis[index]);
    }
    return signs >= 0;
  }

  /** Returns the reject reason of an invalid time. Reasons are outputs, so they never change. */
  public static String getRejectReason(long timeMillis, BatchTimes times) {
    if (timeMillis < times.getMinEventTimeMillis()) {
      if (timeMillis >= YEAR_2001_SECONDS && timeMillis < YEAR_2100_SECONDS) {
        return REASON_PREFIX + "epoch seconds instead of milliseconds, or a clock reset to 1970";
      }
      if (timeMillis >= 2001_01_01_0000L && timeMillis < 2100_01_01_0000L) {
        return REASON_PREFIX + "yyyyMMddHHmm instead of epoch milliseconds";
      }
      return timeMillis < 1000 * YEAR_2001_SECONDS
          ? REASON_PREFIX + "before min_event_time; an unset time or a reset clock"
          : REASON_PREFIX + "before min_event_time";
    }
    if (times.getMaxFutureTimeSet()) {
      return FUTURE_REASON;
    }
    if (timeMillis >= 2001_01_01_000000L && timeMillis < 2100_01_01_000000L) {
      return REASON_PREFIX + "yyyyMMddHHmmss instead of epoch milliseconds";
    }
    return timeMillis >= NTP_ROLLOVER_MILLIS && timeMillis < NTP_ROLLOVER_MILLIS + YEAR_MILLIS
        ? REASON_PREFIX + "over a day ahead; a clock reset to the NTP rollover of 2036"
        : REASON_PREFIX + "over a day ahead; a wrong clock or unit";
  }
}
