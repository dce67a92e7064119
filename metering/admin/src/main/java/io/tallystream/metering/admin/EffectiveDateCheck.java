package io.tallystream.metering.admin;

import io.tallystream.api.data.Digits;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.TimeOptions;
import io.tallystream.cluster.admin.job.JobClient;
import io.tallystream.metering.CycleDayChanges;
import io.tallystream.metering.PeriodTotalsJob;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Refuses a dated cycle day that would apply to usage that is already billed. */
final class EffectiveDateCheck {
  private static final int SUBSCRIBER_ID = 0;
  private static final int BILLING_PERIOD = 1;

  private final JobClient client;

  /** The file's changes whose date a valid record can have reached, and which the table lacks. */
  private final Map<Long, NavigableMap<Long, Integer>> pastChanges = new HashMap<>();

  EffectiveDateCheck(JobClient client) {
    this.client = client;
  }

  /**
   * Throws {@link MalformedDataException} for a new change whose date is in or before a period with
   * totals.
   */
  void checkChanges(
      CycleDayUpload.TotalsReader totals,
      Map<Long, NavigableMap<Long, Integer>> changesBySubscriber)
      throws IOException {
    JobParameters parameters = new JobParameters(client.getStatus().parameters());
    long maxEventTimeMillis =
        TimeOptions.parseOptions(parameters)
            .getMaxEventTimeMillis(client.getTimeStatus().computeLatestMillis());
    // An earlier batch may have had a higher limit.
    maxEventTimeMillis =
        Math.max(maxEventTimeMillis, client.findMaxAcceptedEventTimeMillis().orElse(0));
    long lastValidDay =
        LocalDate.ofInstant(
                Instant.ofEpochMilli(maxEventTimeMillis), PeriodTotalsJob.getTimeZone(parameters))
            .toEpochDay();
    changesBySubscriber.forEach(
        (subscriberId, changes) ->
            pastChanges.put(subscriberId, new TreeMap<>(changes.headMap(lastValidDay, true))));
    removeLoadedChanges();
    if (pastChanges.isEmpty()) {
      return;
    }
    totals.readTotals(
        rows -> {
          for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
            NavigableMap<Long, Integer> changes =
                pastChanges.get(rows.getLong(SUBSCRIBER_ID, rowIndex));
            if (changes != null) {
              checkPeriod(
                  rows.getLong(SUBSCRIBER_ID, rowIndex),
                  LocalDate.ofEpochDay(rows.getLong(BILLING_PERIOD, rowIndex)),
                  LocalDate.ofEpochDay(changes.firstKey()));
            }
          }
        });
  }

  /**
   * Returns, by subscriber, the first day of the earliest period whose totals forbid its change.
   */
  NavigableMap<Long, Long> computeGuards() {
    NavigableMap<Long, Long> guards = new TreeMap<>();
    pastChanges.forEach(
        (subscriberId, changes) ->
            guards.put(
                subscriberId,
                computeEarliestStart(LocalDate.ofEpochDay(changes.firstKey())).toEpochDay()));
    return guards;
  }

  /** Returns the subscribers whose guard held in the load that is planned in {@code batch}. */
  List<String> listUnchangedSubscribers(long batch) throws IOException {
    if (!pastChanges.isEmpty()) {
      client.waitUntilVisible(batch);
      removeLoadedChanges();
    }
    return pastChanges.keySet().stream().sorted().map(Digits::decodeDigits).toList();
  }

  private void removeLoadedChanges() throws IOException {
    CycleDayUpload.readChanges(
        client.openTable(CycleDayChanges.TABLE.name()),
        pastChanges,
        (changes, loaded) -> changes.entrySet().removeAll(loaded.entrySet()));
    pastChanges.values().removeIf(Map::isEmpty);
  }

  /** Returns the earliest day on which a period that holds {@code date} can start. */
  private static LocalDate computeEarliestStart(LocalDate date) {
    LocalDate start = date.minusMonths(1);
    while (!date.isBefore(PeriodTotalsJob.getLatestNextStart(start))) {
      start = start.plusDays(1);
    }
    return start;
  }

  private static void checkPeriod(
      long subscriberId, LocalDate periodStart, LocalDate effectiveDate) {
    if (!periodStart.isBefore(computeEarliestStart(effectiveDate))) {
      throw new MalformedDataException(
          "nothing was changed, because effective_date=%s of subscriber_id=%s has begun or is within max_future_time, or a record has reached it, and its totals of the period from %s may hold later usage; give a later date, or use --retroactive, which leaves billed usage in that period"
              .formatted(effectiveDate, Digits.decodeDigits(subscriberId), periodStart));
    }
  }
}
