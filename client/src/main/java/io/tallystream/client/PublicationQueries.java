package io.tallystream.client;

import io.tallystream.protocol.site.IdRange;
import io.tallystream.protocol.site.LossProbe;
import io.tallystream.protocol.site.SiteCodec;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.protocol.site.SiteMessage.PublicationAnswer;
import io.tallystream.protocol.site.SiteMessage.PublicationQuery;
import io.tallystream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's publication queries. It sends one page at a time, and repeats it until it is answered.
 */
final class PublicationQueries {
  private static final long REPEAT_MILLIS = 10_000;

  /** An answer may rightly take long, so the repeats before a switch double up to this count. */
  private static final int MAX_REPEATS_PER_RECEIVER = 32;

  private static final class Query {
    final List<IdRange> missingRanges = new ArrayList<>();
    final Consumer<List<IdRange>> listener;
    final boolean isMarkerQuery;
    List<IdRange> remainingRanges;

    Query(List<IdRange> ranges, boolean isMarkerQuery, Consumer<List<IdRange>> listener) {
      this.isMarkerQuery = isMarkerQuery;
      remainingRanges = ranges;
      this.listener = listener;
    }

    List<IdRange> getPage() {
      return remainingRanges.subList(
          0, Math.min(remainingRanges.size(), SiteMessage.MAX_QUERY_RANGES));
    }
  }

  private final EventLoop eventLoop;
  private final Runnable transmitAction;
  private final Deque<Query> queries = new ArrayDeque<>(1);
  private final Runnable switchAction;
  private long pageId = 1;
  private int repeatCount;
  private @Nullable ReceiverConnection pageConnection;
  private EventLoop.@Nullable Timer repeatTimer;

  /** {@code switchAction} selects another receiver for a page that stays unanswered. */
  PublicationQueries(EventLoop eventLoop, Runnable transmitAction, Runnable switchAction) {
    this.switchAction = switchAction;
    this.eventLoop = eventLoop;
    this.transmitAction = transmitAction;
  }

  void addQuery(List<IdRange> ranges, Consumer<List<IdRange>> listener) {
    queries.add(new Query(ranges, /* isMarkerQuery= */ false, listener));
    transmitAction.run();
  }

  /** See {@link LossProbe#MARKER_QUERY_ID}. */
  void addMarkerQuery(Consumer<List<IdRange>> listener) {
    queries.add(new Query(List.of(), /* isMarkerQuery= */ true, listener));
    transmitAction.run();
  }

  void transmitPage(ReceiverConnection connection) {
    if (queries.isEmpty() || connection == pageConnection || !connection.supportsQueries()) {
      return;
    }
    resetTransmission();
    pageConnection = connection;
    connection.sendFrame(
        SiteCodec.encodeMessage(new PublicationQuery(getQueryId(), queries.element().getPage())));
    repeatTimer =
        eventLoop.schedule(
            REPEAT_MILLIS,
            () -> {
              resetTransmission();
              repeatCount++;
              if ((repeatCount > 1 && Integer.bitCount(repeatCount) == 1)
                  || repeatCount % MAX_REPEATS_PER_RECEIVER == 0) {
                switchAction.run();
              }
              transmitAction.run();
            });
  }

  void handleAnswer(PublicationAnswer answer) {
    if (queries.isEmpty() || answer.queryId() != getQueryId()) {
      return;
    }
    pageId++;
    repeatCount = 0;
    resetTransmission();
    Query query = queries.element();
    query.missingRanges.addAll(answer.missingRanges());
    query.remainingRanges =
        query.remainingRanges.subList(query.getPage().size(), query.remainingRanges.size());
    if (query.remainingRanges.isEmpty()) {
      queries.remove().listener.accept(query.missingRanges);
    }
    transmitAction.run();
  }

  private long getQueryId() {
    return queries.element().isMarkerQuery ? LossProbe.MARKER_QUERY_ID : pageId;
  }

  private void resetTransmission() {
    pageConnection = null;
    if (repeatTimer != null) {
      repeatTimer.cancel();
      repeatTimer = null;
    }
  }
}
