package io.tallystream.ledger.audit;

import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.events.EventCursor;
import io.tallystream.protocol.proto.AuditItem;
import io.tallystream.protocol.proto.EventChunk;
import io.tallystream.protocol.proto.EventChunkList;
import io.tallystream.protocol.proto.EventPage;
import io.tallystream.protocol.proto.EventPosition;
import io.tallystream.protocol.proto.EventQuery;
import io.tallystream.protocol.proto.StoredAuditItem;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Reads one page of a shard's events. */
final class EventPager {
  private static final int MAX_BATCH_COUNT = 4096;

  private final AuditStore store;
  private final EventQuery query;
  private long remainingBytes;
  private long remainingEventCount;

  EventPager(AuditStore store, EventQuery query, int pageBytes) {
    this.store = store;
    this.query = query;
    remainingBytes = pageBytes;
    remainingEventCount = query.getLimit();
  }

  EventPage readPage(long lastBatch) throws IOException {
    EventPage.Builder page = EventPage.newBuilder();
    long endBatch = Math.min(lastBatch, query.getStart().getBatch() + MAX_BATCH_COUNT);
    Optional<EventPosition> end = Optional.empty();
    for (long batch = query.getStart().getBatch(); batch <= endBatch && end.isEmpty(); batch++) {
      EventPage.Batch.Builder events =
          EventPage.Batch.newBuilder().setPlanHash(store.findMark(batch).getPlanHash());
      end = readBatch(batch, events);
      page.addBatches(events);
    }
    // Sampled last, because an expired batch reads like one without events.
    long expiredBatch = store.getFirstBatch();
    if (expiredBatch > EventCursor.getCompletedBatch(query.getStart())) {
      page.clearBatches();
    }
    return page.setEnd(end.orElse(EventCursor.getBatchEnd(endBatch)))
        .setExpiredBatch(expiredBatch)
        .build();
  }

  /** Returns the position of the first chunk that does not fit in the page, if there is one. */
  private Optional<EventPosition> readBatch(long batch, EventPage.Batch.Builder events)
      throws IOException {
    if (batch <= EventCursor.getCompletedBatch(query.getStart())) {
      return Optional.empty();
    }
    for (StoredAuditItem item : store.listItems(batch)) {
      for (EventChunk chunk : readChunks(item)) {
        EventPosition first =
            EventCursor.createPosition(batch, chunk.getPartition(), chunk.getFirstIndex());
        EventPosition next =
            first.toBuilder().setIndex(first.getIndex() + chunk.getRowCount()).build();
        if (!chunk.getOutputName().equals(query.getOutputName()) || !followsStart(next)) {
          continue;
        }
        if (remainingBytes <= 0 || remainingEventCount <= 0) {
          return Optional.of(first);
        }
        events.addChunks(chunk);
        remainingBytes -= chunk.getSerializedSize();
        remainingEventCount -=
            next.getIndex() - (followsStart(first) ? first : query.getStart()).getIndex();
      }
    }
    return Optional.empty();
  }

  private boolean followsStart(EventPosition position) {
    return EventCursor.POSITION_ORDER.compare(position, query.getStart()) > 0;
  }

  private List<EventChunk> readChunks(StoredAuditItem item) throws IOException {
    return item.getKind() == AuditItem.Kind.EVENTS_VALUE
        ? ByteStrings.parseMessage(EventChunkList.parser(), store.readItem(item)).getChunksList()
        : List.of();
  }
}
