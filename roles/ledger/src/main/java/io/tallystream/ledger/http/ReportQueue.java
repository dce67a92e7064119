package io.tallystream.ledger.http;

import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Bounds the heap of the responses that are built whole, and grow with the sites or streams. Few
 * are built at a time, and none while slow clients have yet to take too many. Used on the main
 * event loop.
 */
final class ReportQueue {
  private static final int MAX_RUNNING_COUNT = 2;
  private static final int MAX_WAITING_COUNT = 128;

  /** Calls {@code onResponse} exactly once, on the main event loop. */
  interface Report {
    void buildResponse(Consumer<HttpResponse> onResponse);
  }

  /** {@code sender} answers the request, and holds {@code byteCount} until that is closed. */
  record Result(long byteCount, Consumer<HttpResponder> sender) {
    static Result wrapResponse(HttpResponse response) {
      return new Result(
          response.body().array().length, responder -> responder.sendResponse(response));
    }
  }

  /** As {@link Report}, for a response that may be streamed. */
  interface ResultBuilder {
    void buildResult(Consumer<Result> onResult);
  }

  private static final class Request {
    final ResultBuilder report;
    final HttpResponder responder;
    boolean closed;
    long byteCount;

    Request(ResultBuilder report, HttpResponder responder) {
      this.report = report;
      this.responder = responder;
    }
  }

  private final Executor eventLoop;
  private final long maxUnsentBytes;
  private final Deque<Request> waitingRequests = new ArrayDeque<>();
  private int runningCount;
  private long unsentBytes;

  ReportQueue(Executor eventLoop, long maxUnsentBytes) {
    this.eventLoop = eventLoop;
    this.maxUnsentBytes = maxUnsentBytes;
  }

  void submitReport(Report report, HttpResponder responder) {
    submitBuilder(
        onResult ->
            report.buildResponse(response -> onResult.accept(Result.wrapResponse(response))),
        responder);
  }

  void submitBuilder(ResultBuilder report, HttpResponder responder) {
    if (waitingRequests.size() == MAX_WAITING_COUNT) {
      responder.sendResponse(
          HttpResponse.createUnavailable(MAX_WAITING_COUNT + " audit reads are waiting"));
      return;
    }
    Request request = new Request(report, responder);
    waitingRequests.add(request);
    responder.setCloseListener(() -> eventLoop.execute(() -> closeRequest(request)));
    startReports();
  }

  private void closeRequest(Request request) {
    request.closed = true;
    unsentBytes -= request.byteCount;
    waitingRequests.remove(request);
  }

  private void startReports() {
    while (runningCount < MAX_RUNNING_COUNT && !waitingRequests.isEmpty()) {
      Request request = waitingRequests.removeFirst();
      if (unsentBytes > maxUnsentBytes) {
        request.responder.sendResponse(
            HttpResponse.createUnavailable(
                "clients have yet to take %d bytes of audit reads, and the node's heap allows %d"
                    .formatted(unsentBytes, maxUnsentBytes)));
      } else {
        runningCount++;
        request.report.buildResult(result -> finishReport(request, result));
      }
    }
  }

  private void finishReport(Request request, Result result) {
    runningCount--;
    if (!request.closed) {
      request.byteCount = result.byteCount();
      unsentBytes += request.byteCount;
      result.sender().accept(request.responder);
    }
    eventLoop.execute(this::startReports);
  }
}
