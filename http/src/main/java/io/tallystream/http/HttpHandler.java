package io.tallystream.http;

/** Handles the requests of one route. */
@FunctionalInterface
public interface HttpHandler {
  /**
   * Runs on the HTTP thread, so it passes work that blocks or touches role state to an executor or
   * event loop. A {@code MalformedDataException} becomes a 400, and any other exception a 500.
   */
  void handleRequest(HttpRequest request, HttpResponder responder);
}
