package io.tallystream.protocol.events;

import io.tallystream.api.data.Columns;
import java.util.Optional;

/** A reader's view of one event output. */
public interface EventFeed {
  /**
   * Events with their ids, and the position after them.
   *
   * @param lastBatch the batch up to which the read could have continued
   * @param expiredBatch the last batch whose events are no longer retained, or 0
   */
  record Page(Columns rows, EventCursor cursor, long lastBatch, long expiredBatch) {
    public long getCompletedBatch() {
      return EventCursor.getCompletedBatch(cursor.position());
    }

    public boolean isLast() {
      return getCompletedBatch() == lastBatch;
    }
  }

  /**
   * Reads up to {@code eventLimit} visible events after {@code cursor}, or else from the oldest
   * retained one.
   */
  Page readPage(Optional<EventCursor> cursor, int eventLimit) throws InterruptedException;

  /** Returns the position after the events of a visible batch. */
  EventCursor readBatchEnd(long batch) throws InterruptedException;

  /** Returns once {@code batch} is visible, or after a few seconds. */
  void waitForBatch(long batch) throws InterruptedException;
}
