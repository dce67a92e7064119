package io.tallystream.client;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.site.SiteCodec;
import io.tallystream.protocol.site.SiteMessage.DataFrame;
import io.tallystream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A client's frames without an outcome: those in flight on its connection, and those to send. */
final class PendingFrames {
  /** The memory of a pending frame apart from its message. */
  private static final int FRAME_OVERHEAD_BYTES = 160;

  /** One frame. */
  static final class Entry {
    final long requestId;
    final FrameListener listener;
    final long siteId;
    final int recordCount;
    final long memoryBytes;
    long sentMillis;

    /** Whether {@link LimitedSites} has held it back and released it. */
    boolean released;

    /** Whether a receiver has answered that its site is at a limit. */
    boolean wasLimited;

    private final ByteSlice message;
    private final long createdMillis;
    private boolean sentOnFallback;
    private long fallbackSentMillis;

    private Entry(long requestId, Frame frame, FrameListener listener, long createdMillis) {
      this.requestId = requestId;
      this.listener = listener;
      this.createdMillis = createdMillis;
      siteId = frame.siteId();
      recordCount = frame.recordCount();
      memoryBytes = frame.estimateMemoryBytes();
      message =
          SiteCodec.encodeMessage(
              new DataFrame(
                  requestId,
                  siteId,
                  frame.streamId(),
                  frame.firstSequence(),
                  recordCount,
                  frame.body()));
    }
  }

  private final ArrayDeque<Entry> unsent = new ArrayDeque<>(2);
  private final Map<Long, Entry> inFlightByRequestId = new LinkedHashMap<>(2);
  private final EventLoop eventLoop;
  private final LimitedSites limitedSites;
  private long nextRequestId = 1;
  private int frameCount;
  private long byteCount;
  private long memoryBytes;
  private long recordCount;
  private long acknowledgedRecordCount;
  private long refusedRecordCount;

  /** Creates an empty set, which runs {@code transmitAction} when a timer has queued a frame. */
  PendingFrames(EventLoop eventLoop, Runnable transmitAction) {
    this.eventLoop = eventLoop;
    limitedSites = new LimitedSites(eventLoop, unsent::add, transmitAction);
  }

  void setLimitListener(LimitedSites.Listener listener) {
    limitedSites.setListener(listener);
  }

  long getByteCount() {
    return byteCount;
  }

  int getFrameCount() {
    return frameCount;
  }

  ClientStatus createStatus(boolean connected, String lastProblem) {
    long nowMillis = eventLoop.getMonotonicMillis();
    long oldestMillis =
        Stream.of(unsent, inFlightByRequestId.values())
            .flatMap(entries -> entries.stream().findFirst().stream())
            .mapToLong(entry -> entry.createdMillis)
            .reduce(nowMillis, Math::min);
    for (Entry entry : limitedSites.listFirstEntries()) {
      oldestMillis = Math.min(oldestMillis, entry.createdMillis);
    }
    return new ClientStatus(
        connected,
        recordCount,
        memoryBytes,
        nowMillis - oldestMillis,
        acknowledgedRecordCount,
        refusedRecordCount,
        limitedSites.getMemoryBytesBySite(),
        List.of(),
        lastProblem);
  }

  boolean hasUnsent() {
    return !unsent.isEmpty();
  }

  boolean hasInFlight() {
    return !inFlightByRequestId.isEmpty();
  }

  long getOldestSentMillis() {
    return inFlightByRequestId.values().iterator().next().sentMillis;
  }

  void addFrame(Frame frame, FrameListener listener) {
    Entry entry = new Entry(nextRequestId++, frame, listener, eventLoop.getMonotonicMillis());
    countEntry(entry, 1);
    if (!limitedSites.holdIfLimited(entry)) {
      unsent.add(entry);
    }
  }

  void transmitUnsent(ReceiverConnection connection, long nowMillis) {
    for (Entry entry = unsent.poll(); entry != null; entry = unsent.poll()) {
      entry.sentMillis = nowMillis;
      inFlightByRequestId.put(entry.requestId, entry);
      connection.sendFrame(entry.message);
    }
  }

  /** Removes and returns a frame in flight, or returns null if there is none with this id. */
  @Nullable Entry completeFrame(long requestId, boolean acknowledged) {
    Entry entry = inFlightByRequestId.remove(requestId);
    if (entry != null) {
      countEntry(entry, -1);
      acknowledgedRecordCount += acknowledged ? entry.recordCount : 0;
      refusedRecordCount += acknowledged ? 0 : entry.recordCount;
      limitedSites.handleCompletion(entry);
    }
    return entry;
  }

  /** Holds back a frame in flight, and the later frames of its site. */
  void limitSite(long requestId, long delayMillis) {
    Entry entry = inFlightByRequestId.remove(requestId);
    if (entry != null) {
      entry.sentOnFallback = false;
      limitedSites.limitSite(entry, delayMillis);
    }
  }

  void requeueFrame(long requestId) {
    Entry entry = inFlightByRequestId.remove(requestId);
    if (entry != null) {
      unsent.add(entry);
    }
  }

  /** Queues the frames in flight ahead of the unsent ones. */
  void requeueInFlight() {
    List<Entry> entries = new ArrayList<>(inFlightByRequestId.values());
    inFlightByRequestId.clear();
    for (int index = entries.size() - 1; index >= 0; index--) {
      unsent.addFirst(entries.get(index));
    }
  }

  /** Remembers which frames are in flight on the connection that becomes the fallback. */
  void markFallback() {
    unsent.forEach(entry -> entry.sentOnFallback = false);
    for (Entry entry : inFlightByRequestId.values()) {
      entry.sentOnFallback = true;
      entry.fallbackSentMillis = entry.sentMillis;
    }
  }

  /** Makes the frames of the last {@link #markFallback} the only ones in flight. */
  void restoreFallback() {
    requeueInFlight();
    for (Iterator<Entry> entries = unsent.iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      if (entry.sentOnFallback) {
        entries.remove();
        entry.sentMillis = entry.fallbackSentMillis;
        inFlightByRequestId.put(entry.requestId, entry);
      }
    }
  }

  void failAll(SendException failure) {
    requeueInFlight();
    unsent.addAll(limitedSites.removeAll());
    for (Entry entry = unsent.poll(); entry != null; entry = unsent.poll()) {
      countEntry(entry, -1);
      entry.listener.handleFailure(failure);
    }
  }

  private void countEntry(Entry entry, int sign) {
    frameCount += sign;
    byteCount += (long) sign * (entry.message.length() + FRAME_OVERHEAD_BYTES);
    memoryBytes += sign * entry.memoryBytes;
    recordCount += (long) sign * entry.recordCount;
  }
}
