package io.tallystream.ledger.http;

import io.tallystream.api.data.EventOutput;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.ledger.read.BinaryRows;
import io.tallystream.ledger.read.EventReader;
import io.tallystream.ledger.read.LedgerReader;
import io.tallystream.protocol.events.EventCursor;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** {@code GET /v1/events}. */
final class EventRoute {
  private static final long MAX_LIMIT = 10_000;

  private final LedgerReader reader;
  private final ReportQueue reports;
  private final BiConsumer<Callable<HttpResponse>, Consumer<HttpResponse>> encodeAndSend;

  EventRoute(
      LedgerReader reader,
      ReportQueue reports,
      BiConsumer<Callable<HttpResponse>, Consumer<HttpResponse>> encodeAndSend) {
    this.reader = reader;
    this.reports = reports;
    this.encodeAndSend = encodeAndSend;
  }

  Runnable prepareRead(QueryParameters parameters, HttpResponder responder) {
    EventReader.Request request = parseRequest(parameters);
    RowFormat format = parameters.getFormat();
    return () ->
        reports.submitReport(onResponse -> readPage(request, format, onResponse), responder);
  }

  private EventReader.Request parseRequest(QueryParameters parameters) {
    JobSchemas schemas = reader.getSpec().schemas();
    String name = parameters.findText("output_name").orElse("");
    EventOutput output =
        schemas
            .findEventOutput(name)
            .orElseThrow(
                () ->
                    new MalformedDataException(
                        "output_name=\"%s\" must be one of the job's event outputs %s"
                            .formatted(
                                name,
                                schemas.eventOutputs().stream().map(EventOutput::name).toList())));
    Optional<EventCursor> cursor = parameters.findText("cursor").map(EventCursor::parseText);
    Optional<Long> afterBatch = parameters.findInteger("after_batch", Long.MAX_VALUE);
    if (cursor.isPresent() && afterBatch.isPresent()) {
      throw new MalformedDataException("cursor and after_batch exclude each other");
    }
    long limit = parameters.findInteger("limit", Long.MAX_VALUE).orElse(MAX_LIMIT);
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new MalformedDataException(
          "limit=%d must be between 1 and %d".formatted(limit, MAX_LIMIT));
    }
    OptionalLong lastBatch =
        parameters
            .findInteger("batch", Long.MAX_VALUE)
            .map(OptionalLong::of)
            .orElse(OptionalLong.empty());
    return new EventReader.Request(output, cursor, afterBatch, lastBatch, (int) limit);
  }

  private void readPage(
      EventReader.Request request, RowFormat format, Consumer<HttpResponse> onResponse) {
    EventReader.PageConsumer onPage =
        (lastBatch, expiredBatch, mergeTask) ->
            encodeAndSend.accept(
                () -> {
                  EventReader.Page page = mergeTask.get();
                  return format
                      .createResponse(lastBatch, page.rows())
                      .withHeader(BinaryRows.CURSOR_HEADER, page.cursor().formatText())
                      .withHeader(BinaryRows.EXPIRED_BATCH_HEADER, Long.toString(expiredBatch));
                },
                onResponse);
    new EventReader(
            reader,
            request,
            onPage,
            failure -> onResponse.accept(LedgerHttpApi.createFailureResponse(failure)))
        .readPage();
  }
}
