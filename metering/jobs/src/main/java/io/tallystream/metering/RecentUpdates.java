package io.tallystream.metering;

import static io.tallystream.metering.UsageRecord.DOWNLINK_BYTES;
import static io.tallystream.metering.UsageRecord.EVENT_TIME;
import static io.tallystream.metering.UsageRecord.UPLINK_BYTES;

import io.tallystream.api.data.Field;
import io.tallystream.api.job.KeyedState;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.api.job.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that a session's counters never decrease with event time. It keeps the latest updates, and
 * the two around the longest earlier gap, where a delayed update most likely belongs.
 */
final class RecentUpdates {
  static final String COUNTER_DECREASED = "counter_decreased";

  private static final int GAP_UPDATE_COUNT = 2;
  private static final int MAX_UPDATE_COUNT = GAP_UPDATE_COUNT + 4;
  private static final Field UPDATE_COUNT = Field.ofInteger("recent_update_count");
  private static final UpdateFields INPUT_FIELDS =
      new UpdateFields(EVENT_TIME, UPLINK_BYTES, DOWNLINK_BYTES);

  /** The first {@link #UPDATE_COUNT} elements are in use. */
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
    /** Both ends of an absent gap. */
    static final Update ZERO = new Update(0, 0, 0);

    boolean hasDecreaseTo(Update later) {
      return eventTimeMillis < later.eventTimeMillis
          && (uplinkBytes > later.uplinkBytes || downlinkBytes > later.downlinkBytes);
    }

    long getMillisUntil(Update later) {
      return later.eventTimeMillis - eventTimeMillis;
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

  /** The gap's start and end, and then the latest updates in ascending order of event time. */
  private final List<Update> updates = new ArrayList<>(MAX_UPDATE_COUNT + 1);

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

  /** Reads the fields of {@link #listPrivateFields}. */
  static RecentUpdates readFields(Row session) {
    RecentUpdates recent = new RecentUpdates();
    for (int index = 0; index < session.getLong(UPDATE_COUNT); index++) {
      recent.updates.add(STORED_FIELDS.get(index).readUpdate(session));
    }
    return recent;
  }

  void writeFields(KeyedState session) {
    for (int index = 0; index < updates.size(); index++) {
      STORED_FIELDS.get(index).writeUpdate(session, updates.get(index));
    }
    session.setLong(UPDATE_COUNT, updates.size());
  }

  /** Parses the result of {@link #formatText}. */
  static RecentUpdates parseText(String text) {
    RecentUpdates recent = new RecentUpdates();
    long[] values = Arrays.stream(text.split(" ", -1)).mapToLong(Long::parseLong).toArray();
    for (int index = 0; index < values.length; index += 3) {
      recent.updates.add(new Update(values[index], values[index + 1], values[index + 2]));
    }
    return recent;
  }

  String formatText() {
    return updates.stream()
        .map(
            update ->
                update.eventTimeMillis()
                    + " "
                    + update.uplinkBytes()
                    + " "
                    + update.downlinkBytes())
        .collect(Collectors.joining(" "));
  }

  /** Starts with the counters of {@code session}, which has no stored updates. */
  static RecentUpdates createFromCounters(Row session, Field eventTime) {
    RecentUpdates recent = new RecentUpdates();
    recent.updates.addAll(Collections.nCopies(GAP_UPDATE_COUNT, Update.ZERO));
    recent.updates.add(
        new UpdateFields(eventTime, UPLINK_BYTES, DOWNLINK_BYTES).readUpdate(session));
    return recent;
  }

  /** Stores the update in {@code row}, or rejects it if a stored update shows a decrease. */
  void addUpdate(Row row) {
    Update update = INPUT_FIELDS.readUpdate(row);
    if (updates.isEmpty()) {
      updates.addAll(Collections.nCopies(GAP_UPDATE_COUNT, Update.ZERO));
    }
    for (Update stored : updates) {
      if (stored.hasDecreaseTo(update)) {
        throw new RecordRejectedException(COUNTER_DECREASED);
      }
      // An event time in the future is wrong, so a decrease to that update shows no restart.
      if (update.hasDecreaseTo(stored)
          && !stored.equals(Update.ZERO)
          && stored.eventTimeMillis() <= row.getBatchContext().latestArrivalMillis()) {
        throw new RecordRejectedException("counter_exceeds_later_update");
      }
    }
    if (update.hasDecreaseTo(updates.get(0)) || update.hasDecreaseTo(updates.get(1))) {
      setGap(Update.ZERO, Update.ZERO);
    }
    List<Update> latest = updates.subList(GAP_UPDATE_COUNT, updates.size());
    latest.removeIf(update::hasDecreaseTo);
    latest.add(update);
    latest.sort(Comparator.comparingLong(Update::eventTimeMillis));
    if (updates.size() > MAX_UPDATE_COUNT) {
      Update evicted = latest.remove(0);
      updateGap(evicted, latest.get(0), evicted.equals(update));
    }
  }

  /** {@code isDelayed} says that evicted updates may lie between the two arguments. */
  private void updateGap(Update evicted, Update next, boolean isDelayed) {
    Update start = updates.get(0);
    Update end = updates.get(1);
    if (start.getMillisUntil(evicted) > 0 && evicted.getMillisUntil(end) > 0) {
      if (start.getMillisUntil(evicted) > evicted.getMillisUntil(end)) {
        setGap(start, evicted);
      } else {
        setGap(evicted, end);
      }
    } else if (end.equals(Update.ZERO)
        || (!isDelayed && evicted.getMillisUntil(next) > start.getMillisUntil(end))) {
      setGap(evicted, next);
    }
  }

  private void setGap(Update start, Update end) {
    updates.set(0, start);
    updates.set(1, end);
  }
}
