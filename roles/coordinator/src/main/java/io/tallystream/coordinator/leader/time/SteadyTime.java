package io.tallystream.coordinator.leader.time;

import io.tallystream.protocol.proto.ClockMessage;
import java.util.OptionalLong;

/**
 * The last plan time that a majority of the clocks confirmed, advanced by this node's monotonic
 * clock. The leader's requests keep it current on the followers, so a new leader detects the same
 * jump as the old one, also in an idle cluster.
 */
public final class SteadyTime {
  private OptionalLong offsetMillis = OptionalLong.empty();
  private long acceptBatch;

  /** Takes the time from the leader's {@code request}, and returns the answer to it. */
  public ClockMessage answerRequest(
      ClockMessage request, long wallClockMillis, long monotonicMillis) {
    discardIfBefore(request.getAcceptBatch());
    if (request.hasSteadyTimeMillis() && request.getAcceptBatch() == acceptBatch) {
      // A request that was delayed for long must not set the time back, nor give a restarted
      // node a time against which its clock seems to have jumped.
      long timeMillis = request.getSteadyTimeMillis();
      if (timeMillis > wallClockMillis - PlanClock.TOLERANCE_MILLIS / 2
          || timeMillis > findTimeMillis(monotonicMillis).orElse(Long.MAX_VALUE)) {
        setTimeMillis(timeMillis, monotonicMillis);
      }
    }
    return fillMessage(request.toBuilder(), monotonicMillis)
        .setAnswer(true)
        .setWallClockMillis(wallClockMillis)
        .build();
  }

  ClockMessage.Builder fillMessage(ClockMessage.Builder message, long monotonicMillis) {
    message.setAcceptBatch(acceptBatch).clearSteadyTimeMillis();
    findTimeMillis(monotonicMillis).ifPresent(message::setSteadyTimeMillis);
    return message;
  }

  /** Forgets a time from before the command that {@code latestAcceptBatch} holds. */
  void discardIfBefore(long latestAcceptBatch) {
    if (acceptBatch < latestAcceptBatch) {
      acceptBatch = latestAcceptBatch;
      offsetMillis = OptionalLong.empty();
    }
  }

  OptionalLong findTimeMillis(long monotonicMillis) {
    return offsetMillis.isPresent()
        ? OptionalLong.of(offsetMillis.getAsLong() + monotonicMillis)
        : OptionalLong.empty();
  }

  void setTimeMillis(long timeMillis, long monotonicMillis) {
    offsetMillis = OptionalLong.of(timeMillis - monotonicMillis);
  }
}
