package io.tallystream.metering;

import static io.tallystream.metering.RecentUpdates.COUNTER_DECREASED;
import static io.tallystream.metering.SessionTotalsJob.SESSION_ID;
import static io.tallystream.metering.SessionTotalsJob.SESSION_START_DATE;
import static io.tallystream.metering.UsageRecord.DOWNLINK_BYTES;
import static io.tallystream.metering.UsageRecord.EVENT_TIME;
import static io.tallystream.metering.UsageRecord.RATING_GROUP;
import static io.tallystream.metering.UsageRecord.SUBSCRIBER_ID;
import static io.tallystream.metering.UsageRecord.UPLINK_BYTES;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.KeyedState;
import io.tallystream.api.job.KeyedStream;
import io.tallystream.api.job.MutableRow;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.api.job.RecordStream;
import io.tallystream.api.job.Row;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the cumulative counters of a session into usage by billing period.
 *
 * <p>The usage up to a period's end is the greatest counter with an event time before it. That does
 * not depend on the order of updates: a delayed one moves usage from later periods to its own.
 */
final class SessionCounters {
  static final Field BILLING_PERIOD = PeriodTotalsJob.BILLING_PERIOD;
  static final Field UPLINK_DELTA = Field.ofInteger(UPLINK_BYTES.name());
  static final Field DOWNLINK_DELTA = Field.ofInteger(DOWNLINK_BYTES.name());
  static final Field RECORD_COUNT = Field.ofInteger("record_count");

  static final Field ACCOUNT_ID = Field.ofString("account_id");

  /** The forwarded rows. From state version 2, {@link #ACCOUNT_ID} follows these fields. */
  static final Schema DELTAS =
      Schema.of(
          SUBSCRIBER_ID, BILLING_PERIOD, RATING_GROUP, UPLINK_DELTA, DOWNLINK_DELTA, RECORD_COUNT);

  private static final Field UPDATE_RATING_GROUP = Field.ofInteger("update_rating_group");
  private static final Field LATEST_PERIOD = Field.ofDate("latest_period");
  private static final Field LATEST_EVENT_TIME = Field.ofTimestamp("latest_event_time");

  /**
   * The epoch day and the two counters of each earlier period with an update, each followed by a
   * space.
   */
  private static final Field EARLIER_PERIODS = Field.ofString("earlier_periods");

  private record Counters(long uplinkBytes, long downlinkBytes) {
    static final Counters ZERO = new Counters(0, 0);

    Counters takeMaximum(Counters other) {
      return new Counters(
          Math.max(uplinkBytes, other.uplinkBytes), Math.max(downlinkBytes, other.downlinkBytes));
    }

    Counters subtractCounters(Counters other) {
      return new Counters(uplinkBytes - other.uplinkBytes, downlinkBytes - other.downlinkBytes);
    }
  }

  private SessionCounters() {}

  /** The rows of {@code sessions} must have their subscriber's {@link #ACCOUNT_ID}. */
  static Pipeline defineStage(KeyedStream sessions) {
    return sessions.process(
        List.of(RATING_GROUP, UPLINK_BYTES, DOWNLINK_BYTES, LATEST_EVENT_TIME),
        Stream.concat(
                Stream.of(LATEST_PERIOD, EARLIER_PERIODS, SessionAccounts.PERIOD_ACCOUNTS),
                RecentUpdates.listPrivateFields().stream())
            .toList(),
        (update, session) -> {
          long ratingGroup = update.getLong(RATING_GROUP);
          if (!session.isNew()) {
            checkUpdate(update, session, ratingGroup, session.getLong(RATING_GROUP));
          }
          RecentUpdates recent = RecentUpdates.readFields(session);
          recent.addUpdate(update);
          recent.writeFields(session);
          session.setLong(RATING_GROUP, ratingGroup);
          applyUpdate(update, session, ratingGroup, selectAccount(update, session));
        });
  }

  /** The key of {@code sessions} has the rating group, and the next stage joins the accounts. */
  static Pipeline defineVersion1Stage(KeyedStream sessions) {
    return processVersion1State(
        sessions,
        (update, session) -> applyUpdate(update, session, update.getLong(RATING_GROUP), null));
  }

  /**
   * As {@link #defineVersion1Stage}, with the checks of state version 2. The sessions that start on
   * or after {@code firstStartDate} have the rating group 0 in their key.
   */
  static Pipeline defineCheckedVersion1Stage(RecordStream updates, LocalDate firstStartDate) {
    long firstStartDay = firstStartDate.toEpochDay();
    List<Field> copiedFields =
        List.of(
            SUBSCRIBER_ID,
            SESSION_START_DATE,
            EVENT_TIME,
            UPLINK_BYTES,
            DOWNLINK_BYTES,
            BILLING_PERIOD);
    return processVersion1State(
        updates
            .map(
                new Schema(copiedFields)
                    .appendFields(List.of(SESSION_ID, RATING_GROUP, UPDATE_RATING_GROUP)),
                (update, output) -> {
                  copiedFields.forEach(field -> output.setLong(field, update.getLong(field)));
                  long ratingGroup = update.getLong(RATING_GROUP);
                  output
                      .setString(SESSION_ID, update.getString(SESSION_ID))
                      .setLong(UPDATE_RATING_GROUP, ratingGroup)
                      .setLong(
                          RATING_GROUP,
                          update.getLong(SESSION_START_DATE) < firstStartDay ? ratingGroup : 0);
                })
            .keyBy(SUBSCRIBER_ID, SESSION_ID, RATING_GROUP, SESSION_START_DATE),
        SessionCounters::applyCheckedUpdate);
  }

  private static Pipeline processVersion1State(
      KeyedStream sessions, BiConsumer<Row, KeyedState> function) {
    return sessions.process(
        List.of(UPLINK_BYTES, DOWNLINK_BYTES),
        List.of(LATEST_PERIOD, LATEST_EVENT_TIME, EARLIER_PERIODS),
        function);
  }

  /**
   * An upgrade cannot add fields, so the rating group and the {@link RecentUpdates} follow the text
   * of {@link #EARLIER_PERIODS}, each after a semicolon.
   */
  private static void applyCheckedUpdate(Row update, KeyedState session) {
    long ratingGroup = update.getLong(UPDATE_RATING_GROUP);
    RecentUpdates recent = new RecentUpdates();
    if (!session.isNew()) {
      String[] parts = session.getString(EARLIER_PERIODS).split(";", -1);
      session.setString(EARLIER_PERIODS, parts[0]);
      boolean wasChecked = parts.length > 1;
      checkUpdate(
          update,
          session,
          ratingGroup,
          wasChecked ? Long.parseLong(parts[1]) : session.getLong(RATING_GROUP));
      recent =
          wasChecked
              ? RecentUpdates.parseText(parts[2])
              : RecentUpdates.createFromCounters(session, LATEST_EVENT_TIME);
    }
    recent.addUpdate(update);
    applyUpdate(update, session, ratingGroup, null);
    session.setString(
        EARLIER_PERIODS,
        session.getString(EARLIER_PERIODS) + ";" + ratingGroup + ";" + recent.formatText());
  }

  private static void checkUpdate(
      Row update, KeyedState session, long ratingGroup, long sessionRatingGroup) {
    // The update does not say whether its counters continue the session's or are the group's own.
    if (ratingGroup != sessionRatingGroup) {
      throw new RecordRejectedException("rating_group_changed");
    }
    if (update.getLong(EVENT_TIME) <= session.getLong(LATEST_EVENT_TIME)) {
      Counters counters = readCounters(update);
      Map.Entry<Long, Counters> earlier =
          readPeriods(session).lowerEntry(update.getLong(BILLING_PERIOD));
      if (earlier != null && !counters.takeMaximum(earlier.getValue()).equals(counters)) {
        throw new RecordRejectedException(COUNTER_DECREASED);
      }
    }
  }

  /**
   * Returns the account of the update's rows. The usage that a delayed update moves is a part of
   * what the first update of the next period with one has billed, so it stays with that account.
   */
  private static String selectAccount(Row update, KeyedState session) {
    long period = update.getLong(BILLING_PERIOD);
    String accountId = update.getString(ACCOUNT_ID);
    if (session.isNew() || period > session.getLong(LATEST_PERIOD)) {
      SessionAccounts.addPeriod(session, period, accountId);
    } else if (period < session.getLong(LATEST_PERIOD)) {
      NavigableMap<Long, Counters> countersByPeriod = readPeriods(session);
      accountId =
          SessionAccounts.getAccountId(session, countersByPeriod.tailMap(period, false).firstKey());
      if (!countersByPeriod.containsKey(period)) {
        SessionAccounts.addPeriod(session, period, accountId);
      }
    }
    return accountId;
  }

  private static void applyUpdate(
      Row update, KeyedState session, long ratingGroup, @Nullable String accountId) {
    long period = update.getLong(BILLING_PERIOD);
    Counters previous = readCounters(session);
    Counters latest = previous.takeMaximum(readCounters(update));
    if (session.isNew() || update.getLong(EVENT_TIME) > session.getLong(LATEST_EVENT_TIME)) {
      if (!latest.equals(readCounters(update))) {
        // The counter has restarted or wrapped, and the maximum would omit the usage since then.
        throw new RecordRejectedException(COUNTER_DECREASED);
      }
      session.setLong(LATEST_EVENT_TIME, update.getLong(EVENT_TIME));
    }
    if (session.isNew() || period == session.getLong(LATEST_PERIOD)) {
      session.setLong(LATEST_PERIOD, period);
      forwardDelta(
          update, session, period, latest.subtractCounters(previous), ratingGroup, accountId);
    } else {
      applyAcrossPeriods(update, session, ratingGroup, accountId);
    }
    session
        .setLong(UPLINK_BYTES, latest.uplinkBytes())
        .setLong(DOWNLINK_BYTES, latest.downlinkBytes());
  }

  private static void applyAcrossPeriods(
      Row update, KeyedState session, long ratingGroup, @Nullable String accountId) {
    long period = update.getLong(BILLING_PERIOD);
    NavigableMap<Long, Counters> countersByPeriod = readPeriods(session);
    Map.Entry<Long, Counters> floor = countersByPeriod.floorEntry(period);
    countersByPeriod.put(period, floor == null ? Counters.ZERO : floor.getValue());
    Counters earlierIncrease = Counters.ZERO;
    for (Map.Entry<Long, Counters> entry : countersByPeriod.tailMap(period, true).entrySet()) {
      Counters raised = entry.getValue().takeMaximum(readCounters(update));
      Counters increase = raised.subtractCounters(entry.setValue(raised));
      if (entry.getKey() == period || !increase.equals(earlierIncrease)) {
        forwardDelta(
            update,
            session,
            entry.getKey(),
            increase.subtractCounters(earlierIncrease),
            ratingGroup,
            accountId);
      }
      earlierIncrease = increase;
    }
    StringBuilder text = new StringBuilder();
    countersByPeriod
        .headMap(countersByPeriod.lastKey())
        .forEach(
            (start, counters) ->
                text.append(
                    start + " " + counters.uplinkBytes() + " " + counters.downlinkBytes() + " "));
    session
        .setLong(LATEST_PERIOD, countersByPeriod.lastKey())
        .setString(EARLIER_PERIODS, text.toString());
  }

  private static NavigableMap<Long, Counters> readPeriods(Row session) {
    NavigableMap<Long, Counters> countersByPeriod = new TreeMap<>();
    long[] values =
        Arrays.stream(session.getString(EARLIER_PERIODS).split(" ", -1))
            .filter(value -> !value.isEmpty())
            .mapToLong(Long::parseLong)
            .toArray();
    for (int index = 0; index < values.length; index += 3) {
      countersByPeriod.put(values[index], new Counters(values[index + 1], values[index + 2]));
    }
    countersByPeriod.put(session.getLong(LATEST_PERIOD), readCounters(session));
    return countersByPeriod;
  }

  private static Counters readCounters(Row row) {
    return new Counters(row.getLong(UPLINK_BYTES), row.getLong(DOWNLINK_BYTES));
  }

  private static void forwardDelta(
      Row update,
      KeyedState session,
      long period,
      Counters delta,
      long ratingGroup,
      @Nullable String accountId) {
    MutableRow forwarded =
        session
            .forwardRow()
            .setLong(SUBSCRIBER_ID, update.getLong(SUBSCRIBER_ID))
            .setLong(BILLING_PERIOD, period)
            .setLong(RATING_GROUP, ratingGroup)
            .setLong(UPLINK_DELTA, delta.uplinkBytes())
            .setLong(DOWNLINK_DELTA, delta.downlinkBytes())
            .setLong(RECORD_COUNT, period == update.getLong(BILLING_PERIOD) ? 1 : 0);
    if (accountId != null) {
      forwarded.setString(ACCOUNT_ID, accountId);
    }
  }
}
