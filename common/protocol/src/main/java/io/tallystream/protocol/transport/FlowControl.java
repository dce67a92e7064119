package io.tallystream.protocol.transport;

import io.tallystream.runtime.EventLoop;

/**
 * What the connections of one node share.
 *
 * @param windowBytes the bytes on one connection that the peer has not yet read
 * @param producerBytes the unread bytes above which the producers of one priority have no credit
 * @param onCredit runs when a producer that had no credit may continue
 */
record FlowControl(
    EventLoop eventLoop,
    int windowBytes,
    long producerBytes,
    BackgroundThrottle throttle,
    Runnable onCredit) {
  private static final int MIN_WINDOW_BYTES = 16 << 10;

  /** Bounds the wait of a control message, and allows 1 GB/s at a round trip of 2 ms. */
  private static final int MAX_WINDOW_BYTES = 2 << 20;

  /** {@code queueBytes} leaves room above the producers' limit for tasks that are running. */
  static FlowControl create(EventLoop eventLoop, long queueBytes, Runnable onCredit) {
    int windowBytes = getWindowBytes(queueBytes);
    return new FlowControl(
        eventLoop,
        windowBytes,
        queueBytes / 4,
        new BackgroundThrottle(eventLoop, windowBytes),
        onCredit);
  }

  static int getWindowBytes(long queueBytes) {
    return (int) Math.max(MIN_WINDOW_BYTES, Math.min(MAX_WINDOW_BYTES, queueBytes));
  }

  int getChunkBytes() {
    return windowBytes / 8;
  }

  /** Returns the bytes after which a sender asks for credit. */
  int getCreditStepBytes() {
    return windowBytes / 4;
  }
}
