package io.tallystream.runtime.net;

import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.Metrics;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * The readable site connections that wait, in arrival order, until the receiver has capacity.
 * Unread input stays in the kernel and slows its sender, so it costs this node nothing; see
 * journal/overload.md. A connection has at most one entry.
 */
final class SiteReadQueue {
  private static final long RETRY_INTERVAL_MILLIS = 2;

  /** Bounds the time for which a backlog of small frames keeps node traffic waiting. */
  private static final int MAX_READS_PER_PASS = 256;

  private final EventLoop eventLoop;
  private final Metrics metrics;
  private final ArrayDeque<Runnable> reads = new ArrayDeque<>();
  private BooleanSupplier hasCapacity = () -> true;

  SiteReadQueue(EventLoop eventLoop, Metrics metrics) {
    this.eventLoop = eventLoop;
    this.metrics = metrics;
  }

  void setCondition(BooleanSupplier condition) {
    hasCapacity = condition;
  }

  boolean canReadNow() {
    return reads.isEmpty() && hasCapacity.getAsBoolean();
  }

  void submitRead(Runnable read) {
    if (reads.isEmpty()) {
      eventLoop.schedule(RETRY_INTERVAL_MILLIS, this::runReads);
    }
    reads.add(read);
    metrics
        .getMetric("site_queued_reads_total", "Socket reads that waited for the read window.")
        .increment();
  }

  private void runReads() {
    int readCount = 0;
    while (!reads.isEmpty() && readCount < MAX_READS_PER_PASS && hasCapacity.getAsBoolean()) {
      reads.remove().run();
      readCount++;
    }
    if (!reads.isEmpty()) {
      eventLoop.schedule(
          readCount == MAX_READS_PER_PASS ? 0 : RETRY_INTERVAL_MILLIS, this::runReads);
    }
  }
}
