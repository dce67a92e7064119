package io.tallystream.metering;

import static io.tallystream.metering.UsageRecord.DOWNLINK_BYTES;
import static io.tallystream.metering.UsageRecord.EVENT_TIME;
import static io.tallystream.metering.UsageRecord.UPLINK_BYTES;

import io.tallystream.api.data.Field;
import io.tallystream.api.job.KeyedState;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.api.job.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps a session's latest updates by event time, and checks that their counters never decrease.
 */
final class RecentUpdates {
  static final String COUNTER_DECREASED = "counter_decreased";

  private static final int MAX_UPDATE_COUNT = 4;
  private static final Field UPDATE_COUNT = Field.ofInteger("recent_update_count");
  private static final UpdateFields INPUT_FIELDS =
      new UpdateFields(EVENT_TIME, UPLINK_BYTES, DOWNLINK_BYTES);

  /** In ascending order of event time. The first {@link #UPDATE_COUNT} elements are in use. */
  private static final List<UpdateFields> STORED_FIELDS =
      IntStream.range(0, MAX_UPDATE_COUNT)
          .mapToObj(
              index ->
                  new UpdateFields(
                      Field.ofTimestamp("recent_event_time_" + index),
                      Field.ofInteger("recent_uplink_bytes_" + index),
                      Field.ofInteger("recent_downlink_bytes_" + index)))
          .toList();

  private record Update(long eventTimeMillis, long uplinkBytes, long downlinkBytes) {
    boolean hasDecreaseTo(Update later) {
      return eventTimeMillis < later.eventTimeMillis
          && (uplinkBytes > later.uplinkBytes || downlinkBytes > later.downlinkBytes);
    }
  }

  private record UpdateFields(Field eventTime, Field uplinkBytes, Field downlinkBytes) {
    Update readUpdate(Row row) {
      return new Update(
          row.getLong(eventTime), row.getLong(uplinkBytes), row.getLong(downlinkBytes));
    }

    void writeUpdate(KeyedState session, Update update) {
      session
          .setLong(eventTime, update.eventTimeMillis())
          .setLong(uplinkBytes, update.uplinkBytes())
          .setLong(downlinkBytes, update.downlinkBytes());
    }
  }

  private RecentUpdates() {}

  static List<Field> listPrivateFields() {
    return Stream.concat(
            Stream.of(UPDATE_COUNT),
            STORED_FIELDS.stream()
                .flatMap(
                    fields ->
                        Stream.of(
                            fields.eventTime(), fields.uplinkBytes(), fields.downlinkBytes())))
        .toList();
  }

  /** Stores the update in {@code row}, or rejects it if a stored update shows a decrease. */
  static void addUpdate(Row row, KeyedState session) {
    Update update = INPUT_FIELDS.readUpdate(row);
    List<Update> updates = new ArrayList<>(MAX_UPDATE_COUNT + 1);
    for (int index = 0; index < session.getLong(UPDATE_COUNT); index++) {
      Update stored = STORED_FIELDS.get(index).readUpdate(session);
      if (stored.hasDecreaseTo(update)) {
        throw new RecordRejectedException(COUNTER_DECREASED);
      }
      // An event time in the future is wrong, so a decrease to that update shows no restart.
      if (!update.hasDecreaseTo(stored)) {
        updates.add(stored);
      } else if (stored.eventTimeMillis() <= row.getBatchContext().latestArrivalMillis()) {
        throw new RecordRejectedException("counter_exceeds_later_update");
      }
    }
    updates.add(update);
    updates.sort(Comparator.comparingLong(Update::eventTimeMillis));
    if (updates.size() > MAX_UPDATE_COUNT) {
      updates.remove(0);
    }
    for (int index = 0; index < updates.size(); index++) {
      STORED_FIELDS.get(index).writeUpdate(session, updates.get(index));
    }
    session.setLong(UPDATE_COUNT, updates.size());
  }
}
