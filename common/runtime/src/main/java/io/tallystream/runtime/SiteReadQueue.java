package io.tallystream.runtime;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * The readable site connections that wait until the receiver has capacity. Unread input stays in
 * the kernel and slows its sender, so it costs this node nothing; see journal/overload.md. A
 * connection has at most one entry.
 *
 * <p>Connections are read in turn. Half of the bytes instead continue the oldest backlog, so that a
 * busy site's records wait no longer than the others'; see journal/oldest-data-first.md.
 */
public final class SiteReadQueue {
  /** The start of the backlog of a connection whose last read left no input. */
  public static final long NO_BACKLOG = Long.MAX_VALUE;

  private static final long SCAN_INTERVAL_MILLIS = 50;
  private static final long RETRY_INTERVAL_MILLIS = 2;

  /** Bounds the time for which a backlog of small frames keeps node traffic waiting. */
  private static final int MAX_READS_PER_PASS = 256;

  private static final class Entry {
    final IntSupplier read;
    final long backlogStartMillis;
    final long number;
    final Runnable onDelay;
    long nextNoticeMillis;

    Entry(
        IntSupplier read,
        long backlogStartMillis,
        long number,
        Runnable onDelay,
        long nextNoticeMillis) {
      this.backlogStartMillis = backlogStartMillis;
      this.number = number;
      this.read = read;
      this.onDelay = onDelay;
      this.nextNoticeMillis = nextNoticeMillis;
    }
  }

  private final EventLoop eventLoop;
  private final Metrics metrics;
  private final Set<Entry> reads = new LinkedHashSet<>();

  /** Those of {@link #reads} that continue a backlog, oldest first. */
  private final NavigableSet<Entry> backlogReads =
      new TreeSet<>(
          Comparator.comparingLong((Entry entry) -> entry.backlogStartMillis)
              .thenComparingLong(entry -> entry.number));

  /** The bytes that were read in turn beyond those that were read by age, while both competed. */
  private long backlogCreditBytes;

  private long entryCount;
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
   *
   * @param read returns the number of bytes that it has read
   * @param backlogStartMillis since when every read has left input, or {@link #NO_BACKLOG}
   */
  public void submitRead(IntSupplier read, long backlogStartMillis, Runnable onDelay) {
    if (reads.isEmpty()) {
      eventLoop.schedule(RETRY_INTERVAL_MILLIS, this::runReads);
    }
    long noticeMillis = eventLoop.getMonotonicMillis() + Network.READ_DELAY_MILLIS;
    Entry entry = new Entry(read, backlogStartMillis, entryCount++, onDelay, noticeMillis);
    reads.add(entry);
    if (backlogStartMillis != NO_BACKLOG) {
      backlogReads.add(entry);
    }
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

  private void runNextRead() {
    boolean competing = !backlogReads.isEmpty();
    boolean byAge = competing && backlogCreditBytes >= 0;
    Entry entry = byAge ? backlogReads.first() : reads.iterator().next();
    reads.remove(entry);
    backlogReads.remove(entry);
    int byteCount = entry.read.getAsInt();
    backlogCreditBytes += byAge ? -byteCount : byteCount;
    if (!competing) {
      backlogCreditBytes = Math.min(0, backlogCreditBytes);
    }
  }

  private void runReads() {
    int readCount = 0;
    while (!reads.isEmpty() && readCount < MAX_READS_PER_PASS && hasCapacity.getAsBoolean()) {
      runNextRead();
      readCount++;
    }
    if (!reads.isEmpty()) {
      notifyDelayed();
      eventLoop.schedule(
          readCount == MAX_READS_PER_PASS ? 0 : RETRY_INTERVAL_MILLIS, this::runReads);
    }
  }
}
