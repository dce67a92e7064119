package io.tallystream.cluster.routes;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.process.Json;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.http.Access;
import io.tallystream.http.HttpHandler;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.TimelineProgress;
import io.tallystream.protocol.TimelineStatus;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * A coordinator's routes for comparing timelines, resolving a fork, scrubbing and resuming without
 * a member.
 */
public final class TimelineRoutes {
  private TimelineRoutes() {}

  public static void addRoutes(NodeContext context, Coordinator coordinator) {
    addRoute(
        context,
        "GET",
        "/v1/history",
        Access.AUTHENTICATED,
        (request, responder) ->
            coordinator
                .getTimelines()
                .readTimeline(
                    status ->
                        responder.sendResponse(
                            status
                                .map(
                                    timeline ->
                                        createTimelineResponse(request, timeline, coordinator))
                                .orElseGet(
                                    () ->
                                        HttpResponse.createUnavailable(
                                            "this coordinator is not a leader that knows the ledger's state")))));
    addRoute(
        context,
        "PUT",
        "/v1/history/{number}/resolution",
        Access.ADMIN,
        (request, responder) -> {
          String number = request.getPathParameter("number");
          if (number.matches("[0-9]{1,9}")) {
            coordinator.getTimelines().resolveFork(Integer.parseInt(number));
            responder.sendResponse(createResponse(Map.of()));
          } else {
            responder.sendResponse(
                HttpResponse.createError(
                    400, "number=%s is not a history number".formatted(number)));
          }
        });

    addHoldRoute(context, "/v1/history/hold-end", coordinator.getTimelines()::endHold);
    addHoldRoute(
        context, "/v1/history/billing-resumption", coordinator.getTimelines()::resumeBilling);

    addRoute(
        context,
        "PUT",
        "/v1/absent-coordinators/{names}",
        Access.ADMIN,
        (request, responder) ->
            responder.sendResponse(
                coordinator
                    .resumeWithout(List.of(request.getPathParameter("names").split(",", -1)))
                    .map(refusal -> HttpResponse.createError(400, refusal))
                    .orElseGet(() -> createResponse(Map.of()))));
  }

  private static void addHoldRoute(NodeContext context, String path, BooleanSupplier endHold) {
    addRoute(
        context,
        "PUT",
        path,
        Access.ADMIN,
        (request, responder) ->
            responder.sendResponse(
                endHold.getAsBoolean()
                    ? createResponse(Map.of())
                    : HttpResponse.createUnavailable(
                        "this coordinator is not a leader that has ended the hold")));
  }

  /** Released clients refuse unknown members, so only a request for the delay gets it. */
  private static HttpResponse createTimelineResponse(
      HttpRequest request, TimelineStatus timeline, Coordinator coordinator) {
    ObjectNode body = Json.convertToTree(timeline);
    if (request.findQueryParameter(TimelineProgress.DELAY_NAME).isPresent()) {
      body.put(
          TimelineProgress.DELAY_NAME,
          request
              .findQueryParameter(TimelineProgress.END_EVENT_TIME_NAME)
              .filter(text -> text.matches("-?[0-9]{1,18}"))
              .map(text -> coordinator.getTime().getPlanningDelayMillisBefore(Long.parseLong(text)))
              .orElseGet(coordinator.getTime()::getPlanningDelayMillis));
    }
    return createResponse(body);
  }

  private static void addRoute(
      NodeContext context, String method, String path, Access access, HttpHandler handler) {
    context
        .routes()
        .addRoute(
            method,
            path,
            access,
            HttpHandler.runOnLoop(context.environment().getEventLoop(), handler));
  }

  private static HttpResponse createResponse(Object body) {
    return HttpResponse.createJson(200, Json.formatJson(body));
  }
}
