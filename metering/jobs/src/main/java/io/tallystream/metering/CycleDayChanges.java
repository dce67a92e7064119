package io.tallystream.metering;

import io.tallystream.api.data.Field;
import io.tallystream.api.job.LookupTable;
import java.time.LocalDate;
import java.util.Map;
import java.util.NavigableMap;
import java.util.StringJoiner;
import java.util.TreeMap;

/** The dated changes of a subscriber's cycle day, as text such as {@code 2027-01-15=15}. */
public final class CycleDayChanges {
  /** The date of the earliest change. An earlier record needs no parsing of {@link #CHANGES}. */
  public static final Field FIRST_DATE = Field.ofDate("first_effective_date");

  public static final Field CHANGES = Field.ofString("changes");

  public static final LookupTable TABLE =
      LookupTable.of("cycle_day_changes", UsageRecord.SUBSCRIBER_ID, FIRST_DATE, CHANGES)
          .withDefault(FIRST_DATE, FIRST_DATE.maximum())
          .withDefault(CHANGES, "")
          .asOptional();

  private CycleDayChanges() {}

  /** Returns the cycle days by the epoch day from which they apply. */
  public static NavigableMap<Long, Integer> parseChanges(String text) {
    NavigableMap<Long, Integer> changes = new TreeMap<>();
    for (String change : text.split(" ", -1)) {
      if (!change.isEmpty()) {
        int separator = change.indexOf('=');
        int cycleDay = Integer.parseInt(change.substring(separator + 1));
        if (cycleDay < 1 || cycleDay > 31) {
          throw new IllegalArgumentException("cycleDay=" + cycleDay + " must be between 1 and 31");
        }
        changes.put(LocalDate.parse(change.substring(0, separator)).toEpochDay(), cycleDay);
      }
    }
    return changes;
  }

  public static String formatChanges(NavigableMap<Long, Integer> changes) {
    StringJoiner text = new StringJoiner(" ");
    changes.forEach((day, cycleDay) -> text.add(LocalDate.ofEpochDay(day) + "=" + cycleDay));
    return text.toString();
  }

  /** Returns the first day of the period of {@code epochDay}. A change starts a new period. */
  static long getPeriodStart(long epochDay, int firstCycleDay, String changes) {
    int cycleDay = firstCycleDay;
    long changeDay = Long.MIN_VALUE;
    for (Map.Entry<Long, Integer> change :
        parseChanges(changes).headMap(epochDay, true).entrySet()) {
      if (change.getValue() != cycleDay) {
        cycleDay = change.getValue();
        changeDay = change.getKey();
      }
    }
    return Math.max(changeDay, BillingCalendar.getPeriodStart(epochDay, cycleDay));
  }
}
