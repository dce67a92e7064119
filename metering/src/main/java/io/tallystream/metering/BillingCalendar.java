package io.tallystream.metering;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.zone.ZoneRules;

/** Maps an instant to its billing period: a month that starts at local midnight on a cycle day. */
final class BillingCalendar {
  private static final long MILLIS_PER_DAY = 86_400_000;

  private final ZoneRules rules;

  BillingCalendar(ZoneId zone) {
    rules = zone.getRules();
  }

  /**
   * Returns the epoch day on which the period of {@code eventTimeMillis} starts.
   *
   * @param cycleDay 1 to 31; in a shorter month, the period starts on the last day
   */
  long getPeriodStart(long eventTimeMillis, int cycleDay) {
    long offsetMillis =
        1000L * rules.getOffset(Instant.ofEpochMilli(eventTimeMillis)).getTotalSeconds();
    long epochDay = Math.floorDiv(eventTimeMillis + offsetMillis, MILLIS_PER_DAY);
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
