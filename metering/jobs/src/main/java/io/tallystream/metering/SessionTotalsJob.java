package io.tallystream.metering;

import static io.tallystream.metering.PeriodTotalsJob.ADJUSTMENT_BATCH;
import static io.tallystream.metering.SessionCounters.ACCOUNT_ID;
import static io.tallystream.metering.SessionCounters.BILLING_PERIOD;
import static io.tallystream.metering.SessionCounters.DOWNLINK_DELTA;
import static io.tallystream.metering.SessionCounters.RECORD_COUNT;
import static io.tallystream.metering.SessionCounters.UPLINK_DELTA;
import static io.tallystream.metering.UsageRecord.EVENT_TIME;
import static io.tallystream.metering.UsageRecord.RATING_GROUP;
import static io.tallystream.metering.UsageRecord.SUBSCRIBER_ID;

import io.tallystream.api.data.EventOutput;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.KeyBound;
import io.tallystream.api.job.KeyedState;
import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordStream;
import io.tallystream.api.job.Row;
import io.tallystream.api.job.TimeOptions;
import java.time.LocalDate;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Bills cumulative counters in three stages: by session, by subscriber and month, and by account
 * and month.
 */
public final class SessionTotalsJob implements Job {
  public static final String NAME = "session-totals";

  /** The parameter that evicts every session that started on or before its date. */
  public static final String SESSIONS_CLOSED_THROUGH = "sessions_closed_through";

  /**
   * The parameter that rejects updates without a start date. Eviction needs it, because such an
   * update could continue an evicted session, whose usage would then be billed again.
   */
  public static final String REQUIRE_START_DATE = "require_session_start_date";

  /**
   * The parameter that selects the key and the fields of a session, which no upgrade can change. It
   * is absent, or 1, in a cluster that release 0.4 created. A new cluster gets {@link
   * #LATEST_STATE_VERSION}.
   */
  public static final String STATE_VERSION = "state_version";

  public static final int LATEST_STATE_VERSION = 2;

  /**
   * The parameter that gives state version 1 the checks of version 2. Its date is the first start
   * date of the sessions that have one rating group. It changes their key, so it is permanent.
   */
  public static final String CHECK_SESSIONS_FROM = "check_sessions_from";

  public static final String SESSIONS_OUTPUT = "sessions";

  public static final Field SESSION_ID = Field.ofString("session_id");
  public static final Field SESSION_START_DATE = Field.ofDate("session_start_date").asOptional();
  public static final Schema SCHEMA =
      UsageRecord.SCHEMA.appendFields(List.of(SESSION_ID, SESSION_START_DATE));

  private static final long DAY_MILLIS = 86_400_000;
  private static final Field ALLOWANCE_BYTES =
      Field.ofInteger("allowance_bytes", 0, Long.MAX_VALUE);
  private static final Field THRESHOLD_PERCENT = Field.ofInteger("threshold_percent", 0, 100);

  /** Spread the subscribers without an account over the partitions. The count is a prime. */
  private static final List<String> UNASSIGNED_ACCOUNT_IDS =
      IntStream.range(0, 1009).mapToObj(index -> "_unassigned_" + index).toList();

  public static final LookupTable ACCOUNTS =
      LookupTable.of("accounts", SUBSCRIBER_ID, ACCOUNT_ID)
          .withDefault(ACCOUNT_ID, "")
          .asOptional();

  /** An allowance of 0 raises no alert. */
  public static final LookupTable ALLOWANCES =
      LookupTable.of("allowances", ACCOUNT_ID, ALLOWANCE_BYTES)
          .withDefault(ALLOWANCE_BYTES, 0)
          .asOptional();

  private static final EventOutput ALERTS =
      EventOutput.of("alerts", ACCOUNT_ID, THRESHOLD_PERCENT, BILLING_PERIOD);

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    return defineStages(Pipeline.readFrom(SCHEMA), parameters);
  }

  /** Returns this job for {@code updates}, which have the fields of {@link #SCHEMA}. */
  public static Pipeline defineStages(RecordStream updates, JobParameters parameters) {
    parameters.checkNames(
        PeriodTotalsJob.TIME_ZONE,
        PeriodTotalsJob.CLOSED_THROUGH,
        SESSIONS_CLOSED_THROUGH,
        REQUIRE_START_DATE,
        STATE_VERSION,
        CHECK_SESSIONS_FROM);
    return defineSessions(updates, parameters)
        .forwardTo(defineSubscribers(parameters))
        .forwardTo(defineAccounts(parameters));
  }

  @Override
  public void checkParameterChange(JobParameters current, JobParameters next) {
    new PeriodTotalsJob().checkParameterChange(current, next);
    Optional<LocalDate> firstCheckedDate = findFirstCheckedDate(current);
    if (firstCheckedDate.isPresent() && !firstCheckedDate.equals(findFirstCheckedDate(next))) {
      throw new IllegalArgumentException(
          "%s=%s cannot change: running sessions would get another key, and be billed again"
              .formatted(CHECK_SESSIONS_FROM, firstCheckedDate.get()));
    }
  }

  /**
   * Refuses a new {@link #CHECK_SESSIONS_FROM} that would change the key of an accepted session.
   *
   * @param nowMillis the time at which the upgrade from {@code current} is submitted
   * @param maxAcceptedEventTimeMillis can exceed the limit of {@code current} if that was lowered
   */
  public static void checkFirstCheckedDate(
      JobParameters current, JobParameters next, long nowMillis, long maxAcceptedEventTimeMillis) {
    // One more day covers the records that are accepted until the upgrade is planned.
    long limitMillis =
        TimeOptions.parseOptions(current).getMaxEventTimeMillis(nowMillis + DAY_MILLIS);
    LocalDate minimum =
        LocalDate.ofEpochDay(getMaxStartDay(Math.max(limitMillis, maxAcceptedEventTimeMillis)) + 1);
    Optional<LocalDate> date = findFirstCheckedDate(next);
    if (findFirstCheckedDate(current).isEmpty() && date.filter(minimum::isAfter).isPresent()) {
      throw new IllegalArgumentException(
          "%s=%s must be %s or later, because an accepted session can have an earlier session_start_date"
              .formatted(CHECK_SESSIONS_FROM, date.orElseThrow(), minimum));
    }
  }

  private static Optional<LocalDate> findFirstCheckedDate(JobParameters parameters) {
    return parameters.findValue(CHECK_SESSIONS_FROM, LocalDate::parse);
  }

  /** A local date is at most a day after UTC's. */
  private static long getMaxStartDay(long eventTimeMillis) {
    return Math.floorDiv(eventTimeMillis, DAY_MILLIS) + 1;
  }

  private static Pipeline defineSessions(RecordStream updates, JobParameters parameters) {
    ZoneRules localRules = PeriodTotalsJob.getTimeZone(parameters).getRules();
    JobParameters bound =
        new JobParameters(
            parameters
                .findValue(
                    SESSIONS_CLOSED_THROUGH,
                    text -> Map.of(KeyBound.CLOSED_THROUGH, LocalDate.parse(text).toString()))
                .orElse(Map.of()));
    RecordStream checked =
        checkStartDates(UsageRecord.rejectLargeVolumes(updates), parameters)
            .rejectIf(row -> row.getString(SESSION_ID).isEmpty(), "session_id_empty")
            .withLong(
                BILLING_PERIOD,
                row ->
                    BillingCalendar.getPeriodStart(
                        BillingCalendar.getEpochDay(
                            row.getLong(EVENT_TIME),
                            row.getBatchContext().zoneRules().orElse(localRules)),
                        1));
    return defineCounters(checked, parameters)
        .closeBy(SESSION_START_DATE, bound)
        .nameOutput(SESSIONS_OUTPUT);
  }

  private static Pipeline defineCounters(RecordStream updates, JobParameters parameters) {
    Optional<LocalDate> firstCheckedDate = findFirstCheckedDate(parameters);
    if (hasVersion1State(parameters)) {
      return firstCheckedDate.isPresent()
          ? SessionCounters.defineCheckedVersion1Stage(updates, firstCheckedDate.get())
          : SessionCounters.defineVersion1Stage(
              updates.keyBy(SUBSCRIBER_ID, SESSION_ID, RATING_GROUP, SESSION_START_DATE));
    }
    if (firstCheckedDate.isPresent()) {
      throw new IllegalArgumentException(
          "%s needs %s=1: later versions check every session"
              .formatted(CHECK_SESSIONS_FROM, STATE_VERSION));
    }
    return SessionCounters.defineStage(
        updates.join(ACCOUNTS).keyBy(SUBSCRIBER_ID, SESSION_ID, SESSION_START_DATE));
  }

  private static boolean hasVersion1State(JobParameters parameters) {
    return parameters.findValue(STATE_VERSION, SessionTotalsJob::parseStateVersion).orElse(1) == 1;
  }

  private static int parseStateVersion(String text) {
    int version = Integer.parseInt(text);
    if (version < 1 || version > LATEST_STATE_VERSION) {
      throw new IllegalArgumentException("expected 1 to " + LATEST_STATE_VERSION);
    }
    return version;
  }

  private static RecordStream checkStartDates(RecordStream updates, JobParameters parameters) {
    // No bound could reach a date in the future.
    RecordStream plausible =
        updates.rejectIf(
            row -> row.getLong(SESSION_START_DATE) > getMaxStartDay(row.getLong(EVENT_TIME)),
            "session_start_date_after_event_time");
    if (parameters.findValue(REQUIRE_START_DATE, SessionTotalsJob::parseBoolean).orElse(false)) {
      return plausible.rejectIf(
          row -> row.getLong(SESSION_START_DATE) == 0, "session_start_date_missing");
    }
    if (parameters.values().containsKey(SESSIONS_CLOSED_THROUGH)) {
      throw new IllegalArgumentException(
          "%s needs %s=true: it also evicts every session without a session_start_date, and updates without one are then rejected"
              .formatted(SESSIONS_CLOSED_THROUGH, REQUIRE_START_DATE));
    }
    return plausible;
  }

  private static boolean parseBoolean(String text) {
    if (!text.equals("true") && !text.equals("false")) {
      throw new IllegalArgumentException("expected true or false");
    }
    return text.equals("true");
  }

  private static Pipeline defineSubscribers(JobParameters parameters) {
    return PeriodTotalsJob.aggregateByPeriod(
        hasVersion1State(parameters)
            ? Pipeline.readFrom(SessionCounters.DELTAS).join(ACCOUNTS)
            : Pipeline.readFrom(SessionCounters.DELTAS.appendFields(List.of(ACCOUNT_ID))),
        parameters,
        Aggregate.sum(UPLINK_DELTA),
        Aggregate.sum(DOWNLINK_DELTA),
        Aggregate.sum(RECORD_COUNT),
        Aggregate.ofFunction(List.of(), List.of(), SessionTotalsJob::forwardToAccount));
  }

  private static void forwardToAccount(Row delta, KeyedState subscriber) {
    String accountId = delta.getString(ACCOUNT_ID);
    if (accountId.isEmpty()) {
      accountId =
          UNASSIGNED_ACCOUNT_IDS.get(
              Math.floorMod(delta.getLong(SUBSCRIBER_ID), UNASSIGNED_ACCOUNT_IDS.size()));
    }
    subscriber
        .forwardRow()
        .setString(ACCOUNT_ID, accountId)
        .setLong(ADJUSTMENT_BATCH, delta.getLong(ADJUSTMENT_BATCH))
        .setLong(BILLING_PERIOD, delta.getLong(BILLING_PERIOD))
        .setLong(UPLINK_DELTA, delta.getLong(UPLINK_DELTA))
        .setLong(DOWNLINK_DELTA, delta.getLong(DOWNLINK_DELTA))
        .setLong(RECORD_COUNT, delta.getLong(RECORD_COUNT));
  }

  private static Pipeline defineAccounts(JobParameters parameters) {
    Pipeline accounts =
        Pipeline.readFrom(
                Schema.of(
                    ACCOUNT_ID,
                    BILLING_PERIOD,
                    ADJUSTMENT_BATCH,
                    UPLINK_DELTA,
                    DOWNLINK_DELTA,
                    RECORD_COUNT))
            .join(ALLOWANCES)
            .keyBy(ACCOUNT_ID, BILLING_PERIOD, ADJUSTMENT_BATCH)
            .process(
                List.of(UPLINK_DELTA, DOWNLINK_DELTA, RECORD_COUNT),
                List.of(THRESHOLD_PERCENT),
                SessionTotalsJob::addToAccount)
            .emitTo(ALERTS)
            .nameOutput("accounts");
    return PeriodTotalsJob.evictClosedPeriods(accounts, parameters);
  }

  private static void addToAccount(Row delta, KeyedState account) {
    long usedBytes =
        Math.addExact(
            account.addLong(UPLINK_DELTA, delta.getLong(UPLINK_DELTA)),
            account.addLong(DOWNLINK_DELTA, delta.getLong(DOWNLINK_DELTA)));
    account.addLong(RECORD_COUNT, delta.getLong(RECORD_COUNT));
    long allowanceBytes = delta.getLong(ALLOWANCE_BYTES);
    if (allowanceBytes > 0
        && delta.getLong(ADJUSTMENT_BATCH) == 0
        && usedBytes >= allowanceBytes - allowanceBytes / 5) {
      emitAlertOnce(account, 80);
      if (usedBytes >= allowanceBytes) {
        emitAlertOnce(account, 100);
      }
    }
  }

  private static void emitAlertOnce(KeyedState account, int thresholdPercent) {
    if (account.getLong(THRESHOLD_PERCENT) < thresholdPercent) {
      account.setLong(THRESHOLD_PERCENT, thresholdPercent);
      account
          .emitEvent(ALERTS)
          .setString(ACCOUNT_ID, account.getString(ACCOUNT_ID))
          .setLong(THRESHOLD_PERCENT, thresholdPercent)
          .setLong(BILLING_PERIOD, account.getLong(BILLING_PERIOD));
    }
  }
}
