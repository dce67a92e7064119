package io.tallystream.client;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.site.SiteCodec;
import io.tallystream.protocol.site.SiteMessage.DataFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A client's frames without an outcome: those in flight on its connection, and those to send. */
final class PendingFrames {
  /** The memory of a pending frame apart from its message. */
  private static final int FRAME_OVERHEAD_BYTES = 160;

  /** One frame. */
  static final class Entry {
    final FrameListener listener;
    long sentMillis;
    private final long requestId;
    private final ByteSlice message;
    private boolean sentOnFallback;
    private long fallbackSentMillis;

    private Entry(long requestId, ByteSlice message, FrameListener listener) {
      this.requestId = requestId;
      this.message = message;
      this.listener = listener;
    }
  }

  private final ArrayDeque<Entry> unsent = new ArrayDeque<>(2);
  private final Map<Long, Entry> inFlightByRequestId = new LinkedHashMap<>(2);
  private long nextRequestId = 1;
  private long byteCount;

  long getByteCount() {
    return byteCount;
  }

  int getFrameCount() {
    return unsent.size() + inFlightByRequestId.size();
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
    long requestId = nextRequestId++;
    ByteSlice message =
        SiteCodec.encodeMessage(
            new DataFrame(
                requestId,
                frame.siteId(),
                frame.streamId(),
                frame.firstSequence(),
                frame.recordCount(),
                frame.body()));
    byteCount += message.length() + FRAME_OVERHEAD_BYTES;
    unsent.add(new Entry(requestId, message, listener));
  }

  void transmitUnsent(ReceiverConnection connection, long nowMillis) {
    for (Entry entry = unsent.poll(); entry != null; entry = unsent.poll()) {
      entry.sentMillis = nowMillis;
      inFlightByRequestId.put(entry.requestId, entry);
      connection.sendMessage(entry.message);
    }
  }

  /** Removes and returns a frame in flight, or returns null if there is none with this id. */
  @Nullable Entry completeFrame(long requestId) {
    Entry entry = inFlightByRequestId.remove(requestId);
    if (entry != null) {
      byteCount -= entry.message.length() + FRAME_OVERHEAD_BYTES;
    }
    return entry;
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
    byteCount = 0;
    for (Entry entry = unsent.poll(); entry != null; entry = unsent.poll()) {
      entry.listener.handleFailure(failure);
    }
  }
}
