package io.tallystream.protocol;

/**
 * A history, and how much of the acknowledged input it holds.
 *
 * @param planningDelayMillis every record that was acknowledged at least this long before the
 *     answer is in a batch of {@code status}
 */
public record TimelineProgress(TimelineStatus status, long planningDelayMillis) {
  /**
   * The query parameter of {@code GET /v1/history} that requests the delay, and its JSON member.
   */
  public static final String DELAY_NAME = "planning_delay_millis";

  /**
   * The query parameter that lets the delay omit records with this or a later event time. Release
   * 0.4 ignores it.
   */
  public static final String END_EVENT_TIME_NAME = "end_event_time_millis";
}
