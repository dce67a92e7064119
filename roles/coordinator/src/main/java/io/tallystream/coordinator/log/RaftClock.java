package io.tallystream.coordinator.log;

import io.tallystream.runtime.EventLoop;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;

/**
 * The time that MicroRaft sees. Its heartbeat options are whole seconds, so this clock runs at one
 * second per configured heartbeat period.
 */
final class RaftClock extends Clock {
  private static final long SECOND_MILLIS = 1000;
  private static final long TIMEOUT_MILLIS = RaftGroup.HEARTBEATS_PER_TIMEOUT * SECOND_MILLIS;

  private final EventLoop loop;
  private final long heartbeatMillis;
  private final long startMillis;

  /** MicroRaft's last heartbeat starts as 0, which must be at least a timeout ago. */
  private long offsetMillis = TIMEOUT_MILLIS;

  RaftClock(EventLoop loop, long heartbeatMillis) {
    this.loop = loop;
    this.heartbeatMillis = heartbeatMillis;
    this.startMillis = loop.getMonotonicMillis();
  }

  long toRealMillis(long scaledMillis) {
    return scaledMillis * heartbeatMillis / SECOND_MILLIS;
  }

  /** Advances the clock so that the last heartbeat has timed out. */
  void expireHeartbeat() {
    offsetMillis += TIMEOUT_MILLIS;
  }

  @Override
  public long millis() {
    long elapsedMillis = loop.getMonotonicMillis() - startMillis;
    return offsetMillis + elapsedMillis * SECOND_MILLIS / heartbeatMillis;
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }

  @Override
  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public Clock withZone(ZoneId zone) {
    throw new UnsupportedOperationException("A monotonic clock has no zone");
  }
}
