package io.tallystream.protocol.transport;

import io.tallystream.runtime.EventLoop;
import java.util.ArrayDeque;

/**
 * Makes a node's background traffic yield to its publication traffic, on all connections and in
 * both directions. While publication is both incomplete and moving, background traffic gets a
 * quarter of the bytes. A slow or paused peer therefore cannot stop it.
 */
final class BackgroundThrottle {
  private static final int PUBLICATION_BYTES_PER_BACKGROUND_BYTE = 3;

  /** How long one window of publication bytes counts as moving. */
  private static final double WINDOW_HOLD_MILLIS = 40;

  private static final long RETRY_MILLIS = 2;

  private final EventLoop eventLoop;
  private final int windowBytes;
  private final ArrayDeque<Runnable> waiters = new ArrayDeque<>();
  private int incompleteCount;
  private double movingUntilMillis = Double.NEGATIVE_INFINITY;
  private long allowedBytes;
  private boolean retryScheduled;

  BackgroundThrottle(EventLoop eventLoop, int windowBytes) {
    this.eventLoop = eventLoop;
    this.windowBytes = windowBytes;
  }

  /** Changes the number of connections on which publication data is being sent or received. */
  void addIncomplete(int delta) {
    incompleteCount += delta;
  }

  void recordPublication(int byteCount) {
    double nowMillis = (double) eventLoop.getMonotonicMillis();
    movingUntilMillis =
        Math.min(
            nowMillis + WINDOW_HOLD_MILLIS,
            Math.max(nowMillis, movingUntilMillis) + WINDOW_HOLD_MILLIS * byteCount / windowBytes);
    allowedBytes =
        Math.min(windowBytes / 2, allowedBytes + byteCount / PUBLICATION_BYTES_PER_BACKGROUND_BYTE);
  }

  void recordBackground(int byteCount) {
    if (isPublishing()) {
      allowedBytes -= byteCount;
    }
  }

  boolean allowsBackground() {
    return allowedBytes > 0 || !isPublishing();
  }

  /** Runs {@code action} later, after earlier waiters, once background traffic is allowed. */
  void awaitTurn(Runnable action) {
    waiters.add(action);
    scheduleRetry();
  }

  private boolean isPublishing() {
    return incompleteCount > 0 && eventLoop.getMonotonicMillis() < movingUntilMillis;
  }

  private void scheduleRetry() {
    if (!retryScheduled && !waiters.isEmpty()) {
      retryScheduled = true;
      eventLoop.schedule(RETRY_MILLIS, this::runWaiters);
    }
  }

  private void runWaiters() {
    for (int count = waiters.size(); count > 0 && allowsBackground(); count--) {
      waiters.remove().run();
    }
    retryScheduled = false;
    scheduleRetry();
  }
}
