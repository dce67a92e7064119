package io.tallystream.coordinator.service;

import io.tallystream.coordinator.leader.Leader;
import io.tallystream.coordinator.leader.time.SteadyTime;
import io.tallystream.coordinator.leader.time.TimePlanner;
import io.tallystream.coordinator.status.TimeStatus;
import io.tallystream.protocol.proto.ClockMessage;
import io.tallystream.protocol.proto.Envelope;
import java.util.Optional;
import java.util.OptionalLong;

/** Exchanges clock readings between coordinators, and answers requests about the cluster's time. */
public final class TimeService {
  private final ServiceContext context;
  private final SteadyTime steadyTime = new SteadyTime();

  public TimeService(ServiceContext context) {
    this.context = context;
    context
        .messenger()
        .setHandler(
            Envelope.BodyCase.CLOCK,
            (sender, envelope) -> handleClockMessage(sender, envelope.getClock()));
  }

  public SteadyTime getSteadyTime() {
    return steadyTime;
  }

  /** Returns the cluster's time, if this node leads. */
  public Optional<TimeStatus> findTimeStatus() {
    return findController().map(TimePlanner::getStatus);
  }

  /** Returns how long an acknowledged record may have been unplanned, or {@link Long#MAX_VALUE}. */
  public long getPlanningDelayMillis() {
    return findController().map(TimePlanner::getPlanningDelayMillis).orElse(Long.MAX_VALUE);
  }

  /** Like {@link #getPlanningDelayMillis}, for the records before {@code endEventTimeMillis}. */
  public long getPlanningDelayMillisBefore(long endEventTimeMillis) {
    return findController()
        .map(planner -> planner.getPlanningDelayMillisBefore(endEventTimeMillis))
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Has the watermark wait for a source. Returns false if this node does not lead, or has too many.
   */
  public boolean recordSourceBacklog(String sourceId, OptionalLong backlogAgeMillis) {
    return findController()
        .map(current -> current.recordSourceBacklog(sourceId, backlogAgeMillis))
        .orElse(false);
  }

  private void handleClockMessage(String sender, ClockMessage message) {
    if (message.getAnswer()) {
      findController().ifPresent(current -> current.handleClockAnswer(sender, message));
    } else {
      ClockMessage answer =
          steadyTime.answerRequest(
              message,
              context.environment().getWallClockMillis(),
              context.environment().getEventLoop().getMonotonicMillis());
      context.messenger().sendMessage(sender, Envelope.newBuilder().setClock(answer));
    }
  }

  private Optional<TimePlanner> findController() {
    return context.findLeader().map(Leader::getTime);
  }
}
