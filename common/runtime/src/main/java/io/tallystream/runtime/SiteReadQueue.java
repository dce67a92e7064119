package io.tallystream.runtime;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * The readable site connections that wait, in arrival order, until the receiver has capacity.
 * Unread input stays in the kernel and slows its sender, so it costs this node nothing; see
 * journal/overload.md. A connection has at most one entry.
 */
public final class SiteReadQueue {
  private static final long SCAN_INTERVAL_MILLIS = 50;
  private static final long RETRY_INTERVAL_MILLIS = 2;

  /** Bounds the time for which a backlog of small frames keeps node traffic waiting. */
  private static final int MAX_READS_PER_PASS = 256;

  private static final class Entry {
    final Runnable read;
    final Runnable onDelay;
    long nextNoticeMillis;

    Entry(Runnable read, Runnable onDelay, long nextNoticeMillis) {
      this.read = read;
      this.onDelay = onDelay;
      this.nextNoticeMillis = nextNoticeMillis;
    }
  }

  private final EventLoop eventLoop;
  private final Metrics metrics;
  private final ArrayDeque<Entry> reads = new ArrayDeque<>();
  private BooleanSupplier hasCapacity = () -> true;
  private long nextScanMillis = Long.MIN_VALUE;

  public SiteReadQueue(EventLoop eventLoop, Metrics metrics) {
    this.eventLoop = eventLoop;
    this.metrics = metrics;
  }

  public void setCondition(BooleanSupplier condition) {
    hasCapacity = condition;
  }

  public boolean canReadNow() {
    return reads.isEmpty() && hasCapacity.getAsBoolean();
  }

  /**
   * Queues {@code read}; {@code onDelay} runs as {@link ConnectionHandler#handleReadDelay} says.
   */
  public void submitRead(Runnable read, Runnable onDelay) {
    if (reads.isEmpty()) {
      eventLoop.schedule(RETRY_INTERVAL_MILLIS, this::runReads);
    }
    reads.add(new Entry(read, onDelay, eventLoop.getMonotonicMillis() + Network.READ_DELAY_MILLIS));
    metrics
        .getMetric("site_queued_reads_total", "Socket reads that waited for the read window.")
        .increment();
  }

  private void notifyDelayed() {
    long nowMillis = eventLoop.getMonotonicMillis();
    if (nowMillis >= nextScanMillis) {
      nextScanMillis = nowMillis + SCAN_INTERVAL_MILLIS;
      for (Entry entry : reads) {
        if (nowMillis >= entry.nextNoticeMillis) {
          entry.nextNoticeMillis = nowMillis + Network.READ_DELAY_REPEAT_MILLIS;
          entry.onDelay.run();
        }
      }
    }
  }

  private void runReads() {
    int readCount = 0;
    while (!reads.isEmpty() && readCount < MAX_READS_PER_PASS && hasCapacity.getAsBoolean()) {
      reads.remove().read.run();
      readCount++;
    }
    if (!reads.isEmpty()) {
      notifyDelayed();
      eventLoop.schedule(
          readCount == MAX_READS_PER_PASS ? 0 : RETRY_INTERVAL_MILLIS, this::runReads);
    }
  }
}
