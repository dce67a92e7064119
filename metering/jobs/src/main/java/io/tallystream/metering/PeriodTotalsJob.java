package io.tallystream.metering;

import static io.tallystream.metering.UsageRecord.EVENT_TIME;
import static io.tallystream.metering.UsageRecord.RATING_GROUP;
import static io.tallystream.metering.UsageRecord.SUBSCRIBER_ID;

import io.tallystream.api.data.Field;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.KeyBound;
import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordStream;
import io.tallystream.api.job.Row;
import io.tallystream.api.job.TimeOptions;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.Optional;

/**
 * Keeps totals by subscriber, billing period and rating group.
 *
 * <p>A closed period's totals never change and leave the workers. Its later records are summed in
 * separate rows, one per batch, whose {@code adjustment_batch} is that batch instead of 0.
 */
public final class PeriodTotalsJob implements Job {
  public static final String NAME = "period-totals";

  /** The parameter that closes every period that starts on or before its date. */
  public static final String CLOSED_THROUGH = KeyBound.CLOSED_THROUGH;

  /** The parameter that names the zone in which days start, such as {@code Europe/Berlin}. */
  public static final String TIME_ZONE = TimeOptions.TIME_ZONE;

  private static final String MAX_RECORD_AGE = "max_record_age";

  private static final Field CYCLE_DAY = Field.ofInteger("cycle_day", 0, 31);
  static final Field BILLING_PERIOD = Field.ofDate("billing_period");
  static final Field ADJUSTMENT_BATCH = Field.ofInteger("adjustment_batch", 0, Long.MAX_VALUE);

  /**
   * The day of the month on which a subscriber's periods start, until the first of its {@link
   * CycleDayChanges}; 0, or no row, means 1.
   */
  public static final LookupTable CYCLE_DAYS =
      LookupTable.of("cycle_days", SUBSCRIBER_ID, CYCLE_DAY).withDefault(CYCLE_DAY, 1).asOptional();

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    parameters.checkNames(TIME_ZONE, MAX_RECORD_AGE, CLOSED_THROUGH);
    ZoneRules localRules = getTimeZone(parameters).getRules();
    RecordStream records =
        rejectOutsideLimits(UsageRecord.readBillableRecords(), parameters)
            .join(CYCLE_DAYS)
            .join(CycleDayChanges.TABLE)
            .withLong(BILLING_PERIOD, row -> getPeriodStart(row, localRules));
    return aggregateByPeriod(records, parameters, UsageRecord.createTotals());
  }

  /**
   * Aggregates rows that have a {@link #BILLING_PERIOD}, those of a closed period as adjustments.
   */
  static Pipeline aggregateByPeriod(
      RecordStream rows, JobParameters parameters, Aggregate... aggregates) {
    long lastClosedDay = getLastClosedDay(parameters);
    Pipeline totals =
        rows.withLong(
                ADJUSTMENT_BATCH,
                row ->
                    row.getLong(BILLING_PERIOD) <= lastClosedDay
                        ? row.getBatchContext().batch()
                        : 0)
            .keyBy(SUBSCRIBER_ID, BILLING_PERIOD, RATING_GROUP, ADJUSTMENT_BATCH)
            .partitionByFirstField()
            .aggregate(aggregates);
    return evictClosedPeriods(totals, parameters);
  }

  /** The key of {@code totals} must include {@link #ADJUSTMENT_BATCH}. */
  static Pipeline evictClosedPeriods(Pipeline totals, JobParameters parameters) {
    long lastClosedDay = getLastClosedDay(parameters);
    // A later record for a closed period has another adjustment_batch, and so replaces no row.
    return lastClosedDay == Long.MIN_VALUE
        ? totals
        : totals.restartWhen(row -> row.getLong(BILLING_PERIOD) <= lastClosedDay);
  }

  @Override
  public void checkParameterChange(JobParameters current, JobParameters next) {
    if (getLastClosedDay(next) < getLastClosedDay(current)) {
      throw new IllegalArgumentException(
          "%s=%s cannot move back: the totals of a closed period are final"
              .formatted(CLOSED_THROUGH, current.values().get(CLOSED_THROUGH)));
    }
  }

  public static ZoneId getTimeZone(JobParameters parameters) {
    return parameters.findValue(TIME_ZONE, ZoneId::of).orElse(ZoneOffset.UTC);
  }

  /** Returns the latest day on which the period after the one from {@code start} can start. */
  public static LocalDate getLatestNextStart(LocalDate start) {
    // A period that starts on a short month's last day may have a later cycle day.
    return start.getDayOfMonth() == start.lengthOfMonth()
        ? start.plusDays(1).plusMonths(1).minusDays(1)
        : start.plusMonths(1);
  }

  /** Returns the epoch day of {@link #CLOSED_THROUGH}, or {@link Long#MIN_VALUE}. */
  public static long getLastClosedDay(JobParameters parameters) {
    return parameters
        .findValue(CLOSED_THROUGH, text -> LocalDate.parse(text).toEpochDay())
        .orElse(Long.MIN_VALUE);
  }

  /** Uses this JVM's {@code localRules} only for a batch whose plan has none, as under 0.1. */
  private static long getPeriodStart(Row row, ZoneRules localRules) {
    long epochDay =
        BillingCalendar.getEpochDay(
            row.getLong(EVENT_TIME), row.getBatchContext().zoneRules().orElse(localRules));
    int cycleDay = (int) Math.max(1, row.getLong(CYCLE_DAY));
    return epochDay < row.getLong(CycleDayChanges.FIRST_DATE)
        ? BillingCalendar.getPeriodStart(epochDay, cycleDay)
        : CycleDayChanges.getPeriodStart(
            epochDay, cycleDay, row.getString(CycleDayChanges.CHANGES));
  }

  private static RecordStream rejectOutsideLimits(RecordStream records, JobParameters parameters) {
    RecordStream limited = records;
    Optional<Long> maxAge = parameters.findValue(MAX_RECORD_AGE, TimeOptions::parseDurationMillis);
    if (maxAge.isPresent()) {
      long maxAgeMillis = maxAge.get();
      limited =
          limited.rejectIf(
              row ->
                  row.getBatchContext().earliestArrivalMillis() - row.getLong(EVENT_TIME)
                      > maxAgeMillis,
              "record_too_old");
    }
    // The engine enforces this option, except in a replay of a batch that release 0.1 planned.
    Optional<Long> maxLead = TimeOptions.parseOptions(parameters).maxFutureTimeMillis();
    if (maxLead.isPresent()) {
      long maxLeadMillis = maxLead.get();
      limited =
          limited.rejectIf(
              row ->
                  row.getLong(EVENT_TIME) - row.getBatchContext().latestArrivalMillis()
                      > maxLeadMillis,
              "record_in_future");
    }
    return limited;
  }
}
