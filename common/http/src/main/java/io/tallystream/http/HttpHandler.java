package io.tallystream.http;

import io.tallystream.runtime.EventLoop;
import org.slf4j.LoggerFactory;

/** Handles the requests of one route. */
@FunctionalInterface
public interface HttpHandler {
  /**
   * Runs on the HTTP thread, so it passes work that blocks or touches role state to an executor or
   * event loop. A {@code MalformedDataException} becomes a 400, and any other exception a 500.
   */
  void handleRequest(HttpRequest request, HttpResponder responder);

  /**
   * Returns a handler that runs {@code handler} on {@code loop}. An exception of a GET request,
   * which changes no state, becomes a 500; that of any other request halts the node.
   */
  static HttpHandler runOnLoop(EventLoop loop, HttpHandler handler) {
    return (request, responder) ->
        loop.execute(
            () -> {
              try {
                handler.handleRequest(request, responder);
              } catch (RuntimeException failure) {
                if (!request.method().equals("GET")) {
                  throw failure;
                }
                LoggerFactory.getLogger(HttpHandler.class)
                    .error("A read of {} failed", request.path(), failure);
                responder.sendResponse(
                    HttpResponse.createError(500, "internal error; see the node's log"));
              }
            });
  }
}
