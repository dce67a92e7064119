package io.tallystream.coordinator.log;

import io.tallystream.runtime.EventLoop;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;

/**
 * The time that MicroRaft sees. Its heartbeat options are whole seconds, so this clock runs at one
 * second per configured heartbeat period. It stops while the main loop is late, because the
 * heartbeats of that time are still unread.
 */
final class RaftClock extends Clock {
  private static final long SECOND_MILLIS = 1000;
  private static final long TIMEOUT_MILLIS = RaftGroup.HEARTBEATS_PER_TIMEOUT * SECOND_MILLIS;

  private final EventLoop loop;
  private final long heartbeatMillis;

  /** At the main loop's last tick, {@code elapsedMillis} had been counted. */
  private record Tick(long monotonicMillis, long elapsedMillis) {}

  private Tick lastTick;

  /** MicroRaft's last heartbeat starts as 0, which must be at least a timeout ago. */
  private long offsetMillis = TIMEOUT_MILLIS;

  RaftClock(EventLoop loop, long heartbeatMillis) {
    this.loop = loop;
    this.heartbeatMillis = heartbeatMillis;
    lastTick = new Tick(loop.getMonotonicMillis(), 0);
  }

  /** Call it on the main loop, once per heartbeat period. */
  synchronized void recordTick() {
    lastTick = new Tick(loop.getMonotonicMillis(), getElapsedMillis());
  }

  private synchronized long getElapsedMillis() {
    return lastTick.elapsedMillis()
        + Math.min(loop.getMonotonicMillis() - lastTick.monotonicMillis(), heartbeatMillis * 3 / 2);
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
    return offsetMillis + getElapsedMillis() * SECOND_MILLIS / heartbeatMillis;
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
