package io.tallystream.api.job;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;

/** The options that every job has, and that the cluster applies to its event times. */
public record TimeOptions(
    long minEventTimeMillis,
    Optional<Long> maxFutureTimeMillis,
    long watermarkIdleTimeoutMillis,
    long watermarkMaxLagMillis) {
  /** A date; a record from before its start in UTC is rejected. */
  public static final String MIN_EVENT_TIME = "min_event_time";

  /** A duration; a record that is further ahead of the cluster's time is rejected. */
  public static final String MAX_FUTURE_TIME = "max_future_time";

  /** A duration without records after which a stream no longer holds the watermark. */
  public static final String WATERMARK_IDLE_TIMEOUT = "watermark_idle_timeout";

  /** The duration by which the watermark may trail the latest event time. */
  public static final String WATERMARK_MAX_LAG = "watermark_max_lag";

  /** If a job declares this option, {@link BatchContext#zoneRules} has the zone's rules. */
  public static final String TIME_ZONE = "time_zone";

  public static final List<String> NAMES =
      List.of(MIN_EVENT_TIME, MAX_FUTURE_TIME, WATERMARK_IDLE_TIMEOUT, WATERMARK_MAX_LAG);

  public static final TimeOptions DEFAULTS =
      new TimeOptions(
          parseDateMillis("2001-01-01"),
          Optional.empty(),
          Duration.ofMinutes(1).toMillis(),
          Duration.ofHours(1).toMillis());

  /** Exceeds the range of a timestamp field, and cannot overflow when it is added to a time. */
  private static final Duration MAX_DURATION = Duration.ofDays(10_000 * 366);

  /** Throws {@link IllegalArgumentException}, naming the option, for an invalid value. */
  public static TimeOptions parseOptions(JobParameters parameters) {
    return new TimeOptions(
        parameters
            .findValue(MIN_EVENT_TIME, TimeOptions::parseDateMillis)
            .orElse(DEFAULTS.minEventTimeMillis),
        parameters.findValue(MAX_FUTURE_TIME, TimeOptions::parseDurationMillis),
        parameters
            .findValue(WATERMARK_IDLE_TIMEOUT, TimeOptions::parseDurationMillis)
            .orElse(DEFAULTS.watermarkIdleTimeoutMillis),
        parameters
            .findValue(WATERMARK_MAX_LAG, TimeOptions::parseDurationMillis)
            .orElse(DEFAULTS.watermarkMaxLagMillis));
  }

  /** Returns the job's {@link #TIME_ZONE}, if it has one and that is the id of a zone. */
  public static Optional<ZoneId> findZone(JobParameters parameters) {
    try {
      return Optional.ofNullable(parameters.values().get(TIME_ZONE)).map(ZoneId::of);
    } catch (DateTimeException otherMeaning) {
      // The option belongs to the job, which validates it and may give it another format.
      return Optional.empty();
    }
  }

  /** Parses an ISO 8601 duration, such as {@code PT10M}, that is not negative. */
  public static long parseDurationMillis(String text) {
    Duration duration = Duration.parse(text);
    if (duration.isNegative()) {
      throw new IllegalArgumentException("the duration must not be negative");
    }
    return (duration.compareTo(MAX_DURATION) > 0 ? MAX_DURATION : duration).toMillis();
  }

  /** Returns the latest valid event time of a record that arrives at {@code arrivalMillis}. */
  public long getMaxEventTimeMillis(long arrivalMillis) {
    return arrivalMillis + maxFutureTimeMillis.orElse(Duration.ofDays(1).toMillis());
  }

  private static long parseDateMillis(String text) {
    return LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli();
  }
}
