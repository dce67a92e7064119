package io.tallystream.cluster.routes;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.http.HttpHandler;
import io.tallystream.http.HttpResponse;
import io.tallystream.runtime.EventLoop;

/** Wraps the handlers that answer from the leader's metadata. */
public final class LeaderHandlers {
  private LeaderHandlers() {}

  /** As {@link #runOnLeader}, but answers 503 at a fork, where the log lacks published entries. */
  static HttpHandler runUnlessForked(EventLoop loop, Coordinator coordinator, HttpHandler handler) {
    return runOnLeader(
        loop,
        coordinator,
        (request, responder) -> {
          if (coordinator.getTimelines().isForked()) {
            responder.sendResponse(
                HttpResponse.createUnavailable(
                    "the history has forked; run 'tally cluster resolve-fork'"));
          } else {
            handler.handleRequest(request, responder);
          }
        });
  }

  /**
   * Returns a handler that runs {@code handler} on {@code loop} once the leadership is confirmed.
   */
  public static HttpHandler runOnLeader(
      EventLoop loop, Coordinator coordinator, HttpHandler handler) {
    return HttpHandler.runOnLoop(
        loop,
        (request, responder) ->
            coordinator.confirmLeadership(
                confirmed ->
                    HttpHandler.runOnLoop(
                            loop,
                            (sameRequest, sameResponder) -> {
                              if (confirmed && coordinator.isLeading()) {
                                handler.handleRequest(request, responder);
                              } else {
                                responder.sendResponse(
                                    HttpResponse.createUnavailable(
                                        "this coordinator is not the leader"));
                              }
                            })
                        .handleRequest(request, responder)));
  }
}
