package io.tallystream.coordinator.leader.time;

import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ClockMessage;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;

/** One leader's plan time, from the coordinators' clocks. It never waits for an answer. */
public final class PlanClock {
  /** Clocks this close agree, and a step of this size is not a jump. */
  public static final long TOLERANCE_MILLIS = 10_000;

  public static final AlarmType CLOCK_WRONG =
      new AlarmType("clock_wrong", "Correct that machine's clock; plan time does not use it.");
  public static final AlarmType CLOCKS_DISAGREE =
      new AlarmType(
          "clocks_disagree",
          "Correct the coordinators' clocks; until then plan time follows the monotonic clock.");
  public static final AlarmType CLOCK_JUMP =
      new AlarmType(
          "clock_jump", "Correct the clocks or, if they are right, run 'tally time accept'.");
  public static final AlarmType PLAN_TIME_AHEAD =
      new AlarmType(
          "plan_time_ahead", "Correct the clocks or, if they are right, run 'tally time accept'.");

  /**
   * The time at one instant.
   *
   * @param agreedMillis the time on which a majority of the clocks agree
   * @param earliestClockMillis {@code agreedMillis}, or without it the earliest clock
   * @param latestClockMillis the later of {@code agreedMillis} and the time before a backward jump,
   *     or without agreement the steady time, and without that the latest clock
   * @param heldJumpMillis how far a jump that is held back has put the clocks ahead; otherwise 0
   */
  public record Reading(
      long planTimeMillis,
      OptionalLong agreedMillis,
      long earliestClockMillis,
      long latestClockMillis,
      long heldJumpMillis,
      List<Alarm> alarms) {}

  private record Answer(ClockMessage message, long receivedMillis) {}

  private final String nodeName;
  private final int coordinatorCount;
  private final long epoch;
  private final SteadyTime steadyTime;
  private final long startMillis;
  private final Map<String, Answer> answersByNode = new TreeMap<>();
  private OptionalLong fallbackOffsetMillis = OptionalLong.empty();

  public PlanClock(
      String nodeName,
      int coordinatorCount,
      long epoch,
      SteadyTime steadyTime,
      long monotonicMillis) {
    this.nodeName = nodeName;
    this.coordinatorCount = coordinatorCount;
    this.epoch = epoch;
    this.steadyTime = steadyTime;
    startMillis = monotonicMillis;
  }

  public ClockMessage createRequest(long monotonicMillis) {
    return steadyTime
        .fillMessage(ClockMessage.newBuilder(), monotonicMillis)
        .setEpoch(epoch)
        .setRequestMonotonicMillis(monotonicMillis)
        .build();
  }

  public void handleAnswer(String sender, ClockMessage answer, long monotonicMillis) {
    if (answer.getEpoch() == epoch
        && monotonicMillis - answer.getRequestMonotonicMillis() <= Timeouts.SETTLE_MILLIS) {
      answersByNode.put(sender, new Answer(answer, monotonicMillis));
    }
  }

  /** Returns whether a majority of the clocks were known at the last reading, agreeing or not. */
  public boolean hasMajorityOfClocks() {
    return answersByNode.size() + 1 >= getMajorityCount();
  }

  /** Returns the time for the batch after {@code previous}. */
  public Reading readTime(BatchHeader previous, long wallClockMillis, long monotonicMillis) {
    answersByNode
        .values()
        .removeIf(answer -> monotonicMillis - answer.receivedMillis > Timeouts.RESTART_MILLIS);
    SortedMap<String, Long> clocks = new TreeMap<>(Map.of(nodeName, wallClockMillis));
    answersByNode.forEach(
        (name, answer) ->
            clocks.put(
                name,
                answer.message.getWallClockMillis() + monotonicMillis - answer.receivedMillis));
    List<Long> steadyTimes = listSteadyTimes(previous, monotonicMillis);
    OptionalLong agreed = findAgreedTime(clocks);
    return agreed.isPresent()
        ? followClocks(previous, agreed.getAsLong(), clocks, steadyTimes, monotonicMillis)
        : followMonotonicClock(previous, clocks, steadyTimes, monotonicMillis);
  }

  private Reading followClocks(
      BatchHeader previous,
      long agreedMillis,
      SortedMap<String, Long> clocks,
      List<Long> steadyTimes,
      long monotonicMillis) {
    long steadyMillis;
    if (steadyTimes.isEmpty()) {
      // After a restart of all coordinators, a later time is an outage, unless a jump was logged.
      long beforeJumpMillis = agreedMillis - previous.getTimes().getHeldJumpMillis();
      steadyMillis =
          beforeJumpMillis >= previous.getCutTimeMillis() - TOLERANCE_MILLIS
              ? beforeJumpMillis
              : agreedMillis;
    } else {
      // One witness suffices: the monotonic clock of a suspended machine stands still.
      steadyMillis =
          steadyTimes.stream().anyMatch(time -> Math.abs(time - agreedMillis) <= TOLERANCE_MILLIS)
              ? agreedMillis
              : steadyTimes.get(0);
    }
    // Clocks that start behind the log are no reference: their correction must not be a jump.
    if (steadyMillis >= previous.getCutTimeMillis() - TOLERANCE_MILLIS) {
      steadyTime.setTimeMillis(steadyMillis, monotonicMillis);
    }
    long heldJumpMillis = Math.max(0, agreedMillis - steadyMillis);
    long planTimeMillis = Math.max(previous.getCutTimeMillis(), agreedMillis - heldJumpMillis);
    long aheadMillis = Math.max(planTimeMillis, steadyMillis);

    List<Alarm> alarms = new ArrayList<>();
    clocks.forEach(
        (name, clockMillis) -> {
          if (Math.abs(clockMillis - agreedMillis) > TOLERANCE_MILLIS) {
            alarms.add(
                CLOCK_WRONG.createAlarm(
                    name,
                    "The clock of %s shows %s, but a majority of the coordinators agree on %s."
                        .formatted(name, formatTime(clockMillis), formatTime(agreedMillis))));
          }
        });
    if (aheadMillis > agreedMillis + TOLERANCE_MILLIS) {
      alarms.add(
          PLAN_TIME_AHEAD.createAlarm(
              "",
              "Plan time has reached %s, but the coordinators' clocks show %s."
                  .formatted(formatTime(aheadMillis), formatTime(agreedMillis))));
    } else if (heldJumpMillis > 0) {
      alarms.add(
          CLOCK_JUMP.createAlarm(
              "",
              "The coordinators' clocks jumped forward by %s to %s; plan time is held back at %s."
                  .formatted(
                      Duration.ofSeconds(heldJumpMillis / 1000),
                      formatTime(agreedMillis),
                      formatTime(planTimeMillis))));
    }
    return new Reading(
        planTimeMillis,
        OptionalLong.of(agreedMillis),
        agreedMillis,
        Math.max(agreedMillis, steadyMillis),
        heldJumpMillis,
        alarms);
  }

  private Reading followMonotonicClock(
      BatchHeader previous,
      SortedMap<String, Long> clocks,
      List<Long> steadyTimes,
      long monotonicMillis) {
    long earliestMillis = Collections.min(clocks.values());
    if (previous.getBatch() > 0 && fallbackOffsetMillis.isEmpty()) {
      fallbackOffsetMillis = OptionalLong.of(previous.getCutTimeMillis() - monotonicMillis);
    }
    long timeMillis;
    if (!steadyTimes.isEmpty()) {
      timeMillis = steadyTimes.get(0);
    } else if (fallbackOffsetMillis.isPresent()) {
      timeMillis = fallbackOffsetMillis.getAsLong() + monotonicMillis;
    } else {
      timeMillis = earliestMillis;
    }
    List<Alarm> alarms = new ArrayList<>();
    if (clocks.size() >= getMajorityCount()
        && monotonicMillis - startMillis > Timeouts.SETTLE_MILLIS) {
      List<String> descriptions = new ArrayList<>();
      clocks.forEach((name, clockMillis) -> descriptions.add(name + " " + formatTime(clockMillis)));
      alarms.add(
          CLOCKS_DISAGREE.createAlarm(
              "",
              "No majority of the coordinators' clocks agree: %s."
                  .formatted(String.join(", ", descriptions))));
    }
    return new Reading(
        Math.max(previous.getCutTimeMillis(), timeMillis),
        OptionalLong.empty(),
        earliestMillis,
        steadyTimes.isEmpty()
            ? Collections.max(clocks.values())
            : timeMillis + previous.getTimes().getHeldJumpMillis(),
        previous.getTimes().getHeldJumpMillis(),
        alarms);
  }

  /** Returns the steady times that follow the latest accepted clocks, this node's first. */
  private List<Long> listSteadyTimes(BatchHeader previous, long monotonicMillis) {
    long acceptBatch = previous.getTimes().getAcceptBatch();
    steadyTime.discardIfBefore(acceptBatch);
    List<Long> times = new ArrayList<>();
    steadyTime.findTimeMillis(monotonicMillis).ifPresent(times::add);
    for (Answer answer : answersByNode.values()) {
      if (answer.message.hasSteadyTimeMillis() && answer.message.getAcceptBatch() == acceptBatch) {
        times.add(answer.message.getSteadyTimeMillis() + monotonicMillis - answer.receivedMillis);
      }
    }
    return times;
  }

  private OptionalLong findAgreedTime(Map<String, Long> clocks) {
    List<Long> times = clocks.values().stream().sorted().toList();
    long ownMillis = clocks.getOrDefault(nodeName, 0L);
    int majorityCount = getMajorityCount();
    for (int index = times.size() - majorityCount; index >= 0; index--) {
      long reachedMillis = times.get(index);
      if (times.get(index + majorityCount - 1) - reachedMillis <= TOLERANCE_MILLIS) {
        // Within the error of an answer, this node's clock is the more precise one.
        return OptionalLong.of(
            Math.abs(ownMillis - reachedMillis) <= Timeouts.SETTLE_MILLIS
                ? ownMillis
                : reachedMillis);
      }
    }
    return OptionalLong.empty();
  }

  private int getMajorityCount() {
    return coordinatorCount / 2 + 1;
  }

  private static String formatTime(long timeMillis) {
    return Instant.ofEpochSecond(timeMillis / 1000).toString();
  }
}
