package io.tallystream.client;

import io.tallystream.runtime.EventLoop;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Watches a deadline with one timer, which progress does not cancel: it rereads it when due. */
final class DeadlineTimer {
  static final long NO_DEADLINE = Long.MAX_VALUE;

  /** A timer this late means that this process was stalled, and answers may be waiting unread. */
  private static final long LOCAL_STALL_MILLIS = 50;

  private final EventLoop eventLoop;
  private final LongSupplier deadlineSupplier;
  private final LongSupplier readDelaySupplier;
  private final Runnable expiryAction;
  private EventLoop.@Nullable Timer timer;
  private long dueMillis;

  /** {@code readDelaySupplier} tells for how long an answer may have waited unread. */
  DeadlineTimer(
      EventLoop eventLoop,
      LongSupplier deadlineSupplier,
      LongSupplier readDelaySupplier,
      Runnable expiryAction) {
    this.readDelaySupplier = readDelaySupplier;
    this.eventLoop = eventLoop;
    this.deadlineSupplier = deadlineSupplier;
    this.expiryAction = expiryAction;
  }

  /** Checks the deadline at {@code checkMillis} at the latest. */
  void armTimer(long checkMillis) {
    if (timer != null) {
      if (dueMillis <= checkMillis) {
        return;
      }
      timer.cancel();
    }
    long nowMillis = eventLoop.getMonotonicMillis();
    dueMillis = Math.max(nowMillis, checkMillis);
    timer = eventLoop.schedule(dueMillis - nowMillis, this::checkDeadline);
  }

  private void checkDeadline() {
    timer = null;
    long deadlineMillis = deadlineSupplier.getAsLong();
    if (deadlineMillis == NO_DEADLINE) {
      return;
    }
    long nowMillis = eventLoop.getMonotonicMillis();
    if (nowMillis < deadlineMillis) {
      armTimer(deadlineMillis);
    } else if (nowMillis - dueMillis > LOCAL_STALL_MILLIS
        || nowMillis - readDelaySupplier.getAsLong() < deadlineMillis) {
      armTimer(nowMillis + LOCAL_STALL_MILLIS);
    } else {
      expiryAction.run();
    }
  }
}
