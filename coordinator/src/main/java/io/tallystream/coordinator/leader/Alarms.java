package io.tallystream.coordinator.leader;

import io.tallystream.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Conditions that need an operator. An alarm ends when it has not been raised for a while. */
final class Alarms {
  /** The kinds of alarm; each has at most one message at a time. */
  enum Kind {
    METADATA_LOST,
    CHECKPOINT_MISSING,
    BLOCKS_MISSING,
    AUDIT_TRAIL_MISSING,
    JOB_ERROR,
    CHECKSUM_CONFLICT,
    CONTROL_TOTALS,
    SEQUENCE_CONFLICT
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(Alarms.class);
  private static final long EXPIRY_MILLIS = 30_000;

  private record Alarm(String message, long raisedMillis) {}

  private final EventLoop eventLoop;
  private final Map<Kind, Alarm> alarms = new TreeMap<>();

  Alarms(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  void raiseAlarm(Kind kind, String message) {
    removeExpired();
    if (alarms.put(kind, new Alarm(message, eventLoop.getMonotonicMillis())) == null) {
      LOGGER.error(message);
    }
  }

  List<String> listMessages() {
    removeExpired();
    return alarms.values().stream().map(Alarm::message).toList();
  }

  /** Returns the message of an alarm that the job's code may have caused. */
  Optional<String> findJobAlarm() {
    removeExpired();
    return Stream.of(Kind.JOB_ERROR, Kind.CHECKSUM_CONFLICT, Kind.CONTROL_TOTALS)
        .flatMap(kind -> Stream.ofNullable(alarms.get(kind)))
        .map(Alarm::message)
        .findFirst();
  }

  private void removeExpired() {
    alarms
        .values()
        .removeIf(alarm -> eventLoop.getMonotonicMillis() - alarm.raisedMillis() > EXPIRY_MILLIS);
  }
}
