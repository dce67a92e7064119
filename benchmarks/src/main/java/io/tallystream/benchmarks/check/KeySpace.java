package io.tallystream.benchmarks.check;

import io.tallystream.api.data.Digits;
import io.tallystream.benchmarks.traffic.SubscriberIds;
import io.tallystream.benchmarks.workload.Traffic;
import io.tallystream.benchmarks.workload.Workload.TotalsModel;
import java.time.Instant;
import java.time.LocalDate;
import java.time.Period;
import java.time.ZoneOffset;
import java.util.List;

/** Numbers the keys that a workload can produce, with the most popular subscribers first. */
final class KeySpace {
  private final SubscriberIds subscriberIds;
  private final int subscriberCount;
  private final boolean keyedByPeriod;
  private final int groupCount;
  private final List<String> periods;
  private final long[] periodStartMillis;

  KeySpace(Traffic traffic, TotalsModel totalsModel, long firstEventTime, long lastEventTime) {
    subscriberIds = new SubscriberIds(traffic);
    subscriberCount = traffic.subscribers().count();
    keyedByPeriod = totalsModel == TotalsModel.PERIOD_TOTALS;
    groupCount = keyedByPeriod ? traffic.subscribers().ratingGroupCount() : 1;
    List<LocalDate> months =
        getMonth(firstEventTime)
            .datesUntil(
                getMonth(keyedByPeriod ? lastEventTime : firstEventTime).plusDays(1),
                Period.ofMonths(1))
            .toList();
    periods = months.stream().map(LocalDate::toString).toList();
    periodStartMillis =
        months.stream()
            .mapToLong(month -> month.atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli())
            .toArray();
  }

  int getKeyCount() {
    return subscriberCount * groupCount * periods.size();
  }

  int getKeyIndex(int subscriberRank, long eventTime, int ratingGroup) {
    if (!keyedByPeriod) {
      return subscriberRank;
    }
    int period = periodStartMillis.length - 1;
    while (eventTime < periodStartMillis[period]) {
      period--;
    }
    return (subscriberRank * groupCount + ratingGroup) * periodStartMillis.length + period;
  }

  /** Returns the index of the row's key, or -1 if the workload cannot produce it. */
  int findKeyIndex(TotalsRow row) {
    int rank = subscriberIds.findRank(row.subscriberId);
    if (rank < 0 || !keyedByPeriod) {
      return rank;
    }
    int period = periods.indexOf(row.billingPeriod);
    if (period < 0 || row.ratingGroup < 0 || row.ratingGroup >= groupCount) {
      return -1;
    }
    return getKeyIndex(rank, periodStartMillis[period], (int) row.ratingGroup);
  }

  String describeKey(int keyIndex) {
    int rank = keyIndex / periods.size() / groupCount;
    String subscriber = "subscriber_id=" + Digits.decodeDigits(subscriberIds.getId(rank));
    return keyedByPeriod
        ? "%s billing_period=%s rating_group=%d"
            .formatted(
                subscriber,
                periods.get(keyIndex % periods.size()),
                keyIndex / periods.size() % groupCount)
        : subscriber;
  }

  private static LocalDate getMonth(long epochMillis) {
    return LocalDate.ofInstant(Instant.ofEpochMilli(epochMillis), ZoneOffset.UTC).withDayOfMonth(1);
  }
}
