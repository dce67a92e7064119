package io.tallystream.ledger.read;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.EventOutput;
import io.tallystream.protocol.events.EventChunks;
import io.tallystream.protocol.events.EventCursor;
import io.tallystream.protocol.proto.EventChunk;
import io.tallystream.protocol.proto.EventPage;
import io.tallystream.protocol.proto.EventPosition;
import io.tallystream.protocol.proto.EventQuery;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reads pages of one event output from all shards, in the order (batch, partition, index). */
public final class EventReader {
  /**
   * Without {@code cursor} and {@code afterBatch}, a read starts at the oldest retained event.
   *
   * @param lastBatch empty for the visible batch
   */
  public record Request(
      EventOutput output,
      Optional<EventCursor> cursor,
      Optional<Long> afterBatch,
      OptionalLong lastBatch,
      int limit) {}

  /** Rows of {@link EventOutput#getReadSchema}, and the position after them. */
  public record Page(Columns rows, EventCursor cursor) {}

  /** Receives a task that merges the shards' results on any thread. */
  public interface PageConsumer {
    void acceptPage(long lastBatch, long expiredBatch, Supplier<Page> mergeTask);
  }

  private final LedgerReader reader;
  private final Request request;
  private final PageConsumer onSuccess;
  private final Consumer<ReadFailure> onFailure;

  public EventReader(
      LedgerReader reader,
      Request request,
      PageConsumer onSuccess,
      Consumer<ReadFailure> onFailure) {
    this.reader = reader;
    this.request = request;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
  }

  public void readPage() {
    EventPosition start =
        request
            .cursor()
            .map(EventCursor::position)
            .orElse(EventCursor.getBatchEnd(request.afterBatch().orElse(0L)));
    reader.resolveBatch(
        request.lastBatch(),
        0,
        lastBatch -> {
          if (start.getBatch() <= lastBatch) {
            queryShards(start, lastBatch);
          } else if (request.cursor().isPresent() && request.lastBatch().isEmpty()) {
            refuseCursor();
          } else {
            onFailure.accept(
                new ReadFailure(
                    ReadFailure.Kind.NOT_VISIBLE,
                    "the read starts at batch=%d, after its last batch=%d"
                        .formatted(start.getBatch(), lastBatch)));
          }
        },
        onFailure);
  }

  private void queryShards(EventPosition start, long lastBatch) {
    ShardQuery query =
        ShardQuery.newBuilder()
            .setKind(ShardQuery.Kind.EVENTS)
            .setBatch(lastBatch)
            .setEventQuery(
                EventQuery.newBuilder()
                    .setOutputName(request.output().name())
                    .setStart(start)
                    .setLimit(request.limit()))
            .build();
    reader.queryAllShards(
        shardIndex -> query,
        results ->
            handlePages(start, lastBatch, results.stream().map(ShardResult::getEventPage).toList()),
        onFailure);
  }

  private void handlePages(EventPosition start, long lastBatch, List<EventPage> pages) {
    long expiredBatch = pages.stream().mapToLong(EventPage::getExpiredBatch).max().orElseThrow();
    if (expiredBatch > EventCursor.getCompletedBatch(start)) {
      if (request.cursor().isEmpty()
          && request.afterBatch().isEmpty()
          && expiredBatch <= lastBatch) {
        queryShards(EventCursor.getBatchEnd(expiredBatch), lastBatch);
      } else {
        onFailure.accept(
            new ReadFailure(
                ReadFailure.Kind.GONE,
                "the events up to batch=%d are no longer retained".formatted(expiredBatch)));
      }
    } else if (request.cursor().isPresent()
        && !request.cursor().get().equals(createCursor(start, start, pages))) {
      refuseCursor();
    } else {
      onSuccess.acceptPage(lastBatch, expiredBatch, () -> mergePages(start, pages));
    }
  }

  private void refuseCursor() {
    onFailure.accept(
        new ReadFailure(
            ReadFailure.Kind.OTHER_TIMELINE,
            "cursor=%s is not in the history of output %s: a restore has lost its batch, or it belongs to another output or cluster"
                .formatted(request.cursor().orElseThrow().formatText(), request.output().name())));
  }

  private Page mergePages(EventPosition start, List<EventPage> pages) {
    EventPosition end =
        pages.stream().map(EventPage::getEnd).min(EventCursor.POSITION_ORDER).orElseThrow();
    Columns rows = new Columns(request.output().getReadSchema(), 0);
    for (long batch = start.getBatch(); batch <= end.getBatch(); batch++) {
      for (EventChunk chunk : listChunks(pages, (int) (batch - start.getBatch()))) {
        Columns events = EventChunks.decodeRows(chunk, request.output());
        for (int row = 0; row < events.getRowCount(); row++) {
          EventPosition position =
              EventCursor.createPosition(batch, chunk.getPartition(), chunk.getFirstIndex() + row);
          if (EventCursor.POSITION_ORDER.compare(position, end) >= 0) {
            return new Page(rows, createCursor(end, start, pages));
          }
          if (rows.getRowCount() == request.limit()) {
            return new Page(rows, createCursor(position, start, pages));
          }
          if (EventCursor.POSITION_ORDER.compare(position, start) >= 0) {
            appendEvent(position, events, row, rows);
          }
        }
      }
    }
    return new Page(rows, createCursor(end, start, pages));
  }

  private static List<EventChunk> listChunks(List<EventPage> pages, int batchIndex) {
    return pages.stream()
        .flatMap(page -> page.getBatches(batchIndex).getChunksList().stream())
        .sorted(Comparator.comparingInt(EventChunk::getPartition))
        .toList();
  }

  private EventCursor createCursor(
      EventPosition position, EventPosition start, List<EventPage> pages) {
    long planHash =
        pages.get(0).getBatches((int) (position.getBatch() - start.getBatch())).getPlanHash();
    return EventCursor.createCursor(
        position, request.output().name(), planHash, reader.getSpec().partitionCount());
  }

  private static void appendEvent(EventPosition id, Columns events, int eventRow, Columns rows) {
    int row = rows.addRows(1);
    rows.setLong(0, row, id.getBatch());
    rows.setLong(1, row, id.getPartition());
    rows.setLong(2, row, id.getIndex());
    for (int field = 0; field < events.getSchema().getFieldCount(); field++) {
      rows.copyCell(EventOutput.ID_SCHEMA.getFieldCount() + field, row, events, field, eventRow);
    }
  }
}
