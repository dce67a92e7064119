package io.tallystream.worker.blob;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** The disk reads that have started and not finished, so that a hung one is seen. Thread-safe. */
final class PendingReads {
  private final AtomicLong nextReadId = new AtomicLong();
  private final ConcurrentSkipListMap<Long, Long> startMillisByReadId =
      new ConcurrentSkipListMap<>();

  /** Returns the id to pass to {@link #finishRead}. */
  long startRead(long nowMillis) {
    long readId = nextReadId.getAndIncrement();
    startMillisByReadId.put(readId, nowMillis);
    return readId;
  }

  void finishRead(long readId) {
    startMillisByReadId.remove(readId);
  }

  /** Returns how long the oldest read has taken, or 0. */
  long getLagMillis(long nowMillis) {
    Map.Entry<Long, Long> oldest = startMillisByReadId.firstEntry();
    return oldest == null ? 0 : Math.max(0, nowMillis - oldest.getValue());
  }
}
