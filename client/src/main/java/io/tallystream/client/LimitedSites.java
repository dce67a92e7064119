package io.tallystream.client;

import io.tallystream.client.PendingFrames.Entry;
import io.tallystream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Holds back the frames of sites that are at a limit, so that other sites can use the connection.
 * After the receiver's delay the oldest frame is released, and each that succeeds releases two
 * more.
 */
final class LimitedSites {
  /** Receives each change of the memory that a site's held frames take. */
  interface Listener {
    void handleHeldBytes(long siteId, long byteCount);
  }

  private static final class SiteQueue {
    final PriorityQueue<Entry> entries =
        new PriorityQueue<>(Comparator.comparingLong(entry -> entry.requestId));
    long memoryBytes;
    boolean releaseScheduled;
  }

  /** Keeps the retries of many sites from taking the connection and the receiver's event loop. */
  private static final int MAX_RETRIES_PER_MILLISECOND = 5;

  private final EventLoop eventLoop;
  private final Consumer<Entry> releaseHandler;
  private final Runnable transmitAction;
  private final Map<Long, SiteQueue> queuesBySite = new LinkedHashMap<>(0);

  /** The memory of the frames without an outcome that a receiver has limited, while not held. */
  private final Map<Long, Long> retriedBytesBySite = new LinkedHashMap<>(0);

  private Listener listener = (siteId, byteCount) -> {};

  /**
   * Creates an empty set.
   *
   * @param transmitAction runs after a timer has passed a frame to {@code releaseHandler}
   */
  LimitedSites(EventLoop eventLoop, Consumer<Entry> releaseHandler, Runnable transmitAction) {
    this.eventLoop = eventLoop;
    this.releaseHandler = releaseHandler;
    this.transmitAction = transmitAction;
  }

  void setListener(Listener listener) {
    this.listener = listener;
  }

  /** Holds {@code entry} and returns true if its site is limited. */
  boolean holdIfLimited(Entry entry) {
    SiteQueue queue = queuesBySite.isEmpty() ? null : queuesBySite.get(entry.siteId);
    if (queue != null) {
      addEntry(queue, entry);
    }
    return queue != null;
  }

  void limitSite(Entry entry, long delayMillis) {
    countRetry(entry, -1);
    entry.wasLimited = true;
    SiteQueue queue = queuesBySite.computeIfAbsent(entry.siteId, key -> new SiteQueue());
    addEntry(queue, entry);
    if (!queue.releaseScheduled) {
      queue.releaseScheduled = true;
      eventLoop.schedule(
          Math.max(delayMillis, queuesBySite.size() / MAX_RETRIES_PER_MILLISECOND),
          () -> {
            queue.releaseScheduled = false;
            releaseEntry(entry.siteId);
            transmitAction.run();
          });
    }
  }

  void handleCompletion(Entry entry) {
    countRetry(entry, -1);
    if (entry.released) {
      releaseEntry(entry.siteId);
      releaseEntry(entry.siteId);
    }
  }

  /** Includes the retries in flight, which may be all frames of a site. */
  Map<Long, Long> getMemoryBytesBySite() {
    Map<Long, Long> bytesBySite = new LinkedHashMap<>(retriedBytesBySite);
    queuesBySite.forEach(
        (siteId, queue) -> bytesBySite.merge(siteId, queue.memoryBytes, Long::sum));
    return bytesBySite;
  }

  /** Returns each site's next frame. */
  List<Entry> listFirstEntries() {
    return queuesBySite.values().stream().map(queue -> queue.entries.element()).toList();
  }

  List<Entry> removeAll() {
    List<Entry> entries = new ArrayList<>();
    queuesBySite.values().forEach(queue -> entries.addAll(queue.entries));
    queuesBySite.keySet().forEach(siteId -> listener.handleHeldBytes(siteId, 0));
    queuesBySite.clear();
    retriedBytesBySite.clear();
    return entries;
  }

  private void countRetry(Entry entry, int sign) {
    if (entry.wasLimited) {
      retriedBytesBySite.merge(
          entry.siteId,
          sign * entry.memoryBytes,
          (total, change) -> total + change == 0 ? null : Long.valueOf(total + change));
    }
  }

  private void addEntry(SiteQueue queue, Entry entry) {
    queue.memoryBytes += entry.memoryBytes;
    queue.entries.add(entry);
    listener.handleHeldBytes(entry.siteId, queue.memoryBytes);
  }

  private void releaseEntry(long siteId) {
    SiteQueue queue = queuesBySite.get(siteId);
    if (queue != null) {
      Entry entry = queue.entries.remove();
      queue.memoryBytes -= entry.memoryBytes;
      listener.handleHeldBytes(siteId, queue.memoryBytes);
      if (queue.entries.isEmpty()) {
        queuesBySite.remove(siteId);
      }
      entry.released = true;
      countRetry(entry, 1);
      releaseHandler.accept(entry);
    }
  }
}
