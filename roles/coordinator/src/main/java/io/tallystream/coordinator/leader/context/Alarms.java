package io.tallystream.coordinator.leader.context;

import io.tallystream.coordinator.leader.state.JobAlarms;
import io.tallystream.coordinator.status.ClusterStatus.AlarmStatus;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Conditions that need an operator. The code that detects a condition raises its alarm for as long
 * as it holds, so a new leader raises it again. An alarm ends when it is cleared, or has not been
 * raised for a while.
 */
public final class Alarms {

  private static final Logger LOGGER = LoggerFactory.getLogger(Alarms.class);
  private static final long EXPIRY_MILLIS = 30_000;
  private static final int MAX_SUBJECTS_PER_CODE = 20;

  private record RaisedAlarm(Alarm alarm, long raisedMillis) {}

  private final EventLoop eventLoop;
  private final Map<String, Map<String, RaisedAlarm>> alarmsByCode = new LinkedHashMap<>();

  public Alarms(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Raises or renews an alarm. Only the first subjects of each code are listed. */
  public void raiseAlarm(Alarm alarm) {
    Map<String, RaisedAlarm> bySubject = getSubjects(alarm.getCode());
    if (!bySubject.containsKey(alarm.getSubject())) {
      if (bySubject.size() == MAX_SUBJECTS_PER_CODE) {
        return;
      }
      LOGGER.error("Alarm {}: {}", alarm.getCode(), alarm.getCause());
    }
    bySubject.put(alarm.getSubject(), new RaisedAlarm(alarm, eventLoop.getMonotonicMillis()));
  }

  public void raiseAlarm(AlarmType type, String subject, String cause) {
    raiseAlarm(type.createAlarm(subject, cause));
  }

  public void clearAlarm(AlarmType type, String subject) {
    getSubjects(type.code()).remove(subject);
  }

  public boolean isRaised(AlarmType type) {
    return !getSubjects(type.code()).isEmpty();
  }

  public Optional<Alarm> findAlarm(AlarmType type, String subject) {
    return streamAlarms(type.code()).filter(alarm -> alarm.getSubject().equals(subject)).findAny();
  }

  public List<AlarmStatus> listAlarms() {
    return List.copyOf(alarmsByCode.keySet()).stream()
        .flatMap(this::streamAlarms)
        .map(
            alarm ->
                new AlarmStatus(
                    alarm.getCode(), alarm.getSubject(), alarm.getCause(), alarm.getNextStep()))
        .toList();
  }

  /** Returns the cause of an alarm that the job's code may have caused. */
  public Optional<String> findJobAlarm() {
    return JobAlarms.CODES.stream().flatMap(this::streamAlarms).map(Alarm::getCause).findFirst();
  }

  /** Ends the alarms about the job. Those whose cause a replan has not removed are raised again. */
  public void clearJobAlarms() {
    JobAlarms.CODES.forEach(alarmsByCode::remove);
  }

  private Stream<Alarm> streamAlarms(String code) {
    return getSubjects(code).values().stream().map(RaisedAlarm::alarm);
  }

  private Map<String, RaisedAlarm> getSubjects(String code) {
    Map<String, RaisedAlarm> bySubject =
        alarmsByCode.computeIfAbsent(code, absent -> new LinkedHashMap<>());
    long nowMillis = eventLoop.getMonotonicMillis();
    bySubject.values().removeIf(raised -> nowMillis - raised.raisedMillis() > EXPIRY_MILLIS);
    return bySubject;
  }
}
