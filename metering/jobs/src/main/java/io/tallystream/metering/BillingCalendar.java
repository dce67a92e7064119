package io.tallystream.metering;

import java.time.Instant;
import java.time.LocalDate;
import java.time.zone.ZoneRules;

/** Maps an instant to its billing period: a month that starts at local midnight on a cycle day. */
final class BillingCalendar {
  private static final long MILLIS_PER_DAY = 86_400_000;

  private BillingCalendar() {}

  /** Returns the local epoch day of {@code timeMillis}. */
  static long getEpochDay(long timeMillis, ZoneRules rules) {
    long offsetMillis = 1000L * rules.getOffset(Instant.ofEpochMilli(timeMillis)).getTotalSeconds();
    return Math.floorDiv(timeMillis + offsetMillis, MILLIS_PER_DAY);
  }

  /**
   * Returns the epoch day on which the period of {@code epochDay} starts.
   *
   * @param cycleDay 1 to 31; in a shorter month, the period starts on the last day
   */
  static long getPeriodStart(long epochDay, int cycleDay) {
    LocalDate date = LocalDate.ofEpochDay(epochDay);
    long previousMonthEnd = epochDay - date.getDayOfMonth();
    long start = previousMonthEnd + Math.min(cycleDay, date.lengthOfMonth());
    if (start <= epochDay) {
      return start;
    }
    int previousMonthLength = LocalDate.ofEpochDay(previousMonthEnd).getDayOfMonth();
    return previousMonthEnd - Math.max(0, previousMonthLength - cycleDay);
  }
}
