package io.tallystream.ledger.http;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.ledger.read.ReadFailure;
import io.tallystream.ledger.read.RowScan;
import io.tallystream.runtime.EventLoop;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Sends a scan's pages at the client's pace. The response starts with the first page, so that an
 * early failure gets a status code; a later one closes the connection without the final chunk. A
 * result of one page is sent in one write.
 */
final class RowStream {
  private final EventLoop eventLoop;
  private final RowScan<ByteSlice> scan;
  private final RowFormat format;
  private final HttpResponder responder;
  private final Consumer<ReadFailure> onEarlyFailure;
  private Map<String, String> addedHeaders = Map.of();
  private boolean started;

  RowStream(
      EventLoop eventLoop,
      RowScan<ByteSlice> scan,
      RowFormat format,
      HttpResponder responder,
      Consumer<ReadFailure> onEarlyFailure) {
    this.eventLoop = eventLoop;
    this.scan = scan;
    this.format = format;
    this.responder = responder;
    this.onEarlyFailure = onEarlyFailure;
  }

  void startStream(Map<String, String> headers) {
    addedHeaders = headers;
    responder.setCloseListener(() -> eventLoop.execute(scan::close));
    readPage();
  }

  private void readPage() {
    scan.readPage(this::sendPage, this::handleFailure);
  }

  private void sendPage(Optional<ByteSlice> page) {
    if (!started) {
      started = true;
      HttpResponse head = format.createHead(scan.getBatch(), scan.getSchema());
      for (Map.Entry<String, String> header : addedHeaders.entrySet()) {
        head = head.withHeader(header.getKey(), header.getValue());
      }
      if (scan.isExhausted()) {
        scan.close();
        responder.sendResponse(appendBody(head, page.orElse(ByteSlice.EMPTY)));
        return;
      }
      responder.startStream(head);
    }
    if (page.isEmpty()) {
      responder.finishStream();
    } else if (page.get().length() == 0) {
      readPage();
    } else {
      responder.writeChunk(page.get(), () -> eventLoop.execute(this::readPage));
    }
  }

  private static HttpResponse appendBody(HttpResponse head, ByteSlice page) {
    ByteWriter body = new ByteWriter(head.body().length() + page.length());
    body.writeBytes(head.body());
    body.writeBytes(page);
    return new HttpResponse(head.status(), head.headers(), body.asSlice());
  }

  private void handleFailure(ReadFailure failure) {
    if (started) {
      responder.abortStream();
    } else {
      onEarlyFailure.accept(failure);
    }
  }
}
