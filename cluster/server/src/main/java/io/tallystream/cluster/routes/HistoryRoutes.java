package io.tallystream.cluster.routes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.process.Json;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.metadata.HoldView;
import io.tallystream.http.Access;
import io.tallystream.http.HttpHandler;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.HistoryProgress;
import io.tallystream.protocol.HistoryStatus;
import io.tallystream.protocol.proto.ForkResolution;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * A coordinator's routes for comparing histories, resolving a fork, scrubbing and resuming without
 * a member.
 */
public final class HistoryRoutes {
  private HistoryRoutes() {}

  public static void addRoutes(NodeContext context, Coordinator coordinator) {
    addRoute(
        context,
        "GET",
        "/v1/history",
        Access.AUTHENTICATED,
        (request, responder) ->
            coordinator
                .getTimelines()
                .readHistory(
                    status ->
                        responder.sendResponse(
                            status
                                .map(
                                    history -> createHistoryResponse(request, history, coordinator))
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
            responder.sendResponse(
                resolveFork(coordinator, Integer.parseInt(number), request.body()));
          } else {
            responder.sendResponse(
                HttpResponse.createError(
                    400, "number=%s is not a history number".formatted(number)));
          }
        });
    addRoute(
        context,
        "GET",
        "/v1/history/hold",
        Access.ADMIN,
        (request, responder) ->
            responder.sendResponse(
                coordinator.isLeading()
                    ? createResponse(
                        Map.of(
                            "awaited_close",
                            new HoldView(coordinator.getMetadata()).findAwaitedClose().orElse(""),
                            "last_repeatable_close",
                            new HoldView(coordinator.getMetadata())
                                .findLastRepeatableClose()
                                .orElse("")))
                    : HttpResponse.createUnavailable("this coordinator does not lead")));
    addHoldRoute(context, "/v1/history/hold-end", coordinator.getTimelines()::endHold);
    addHoldRoute(
        context, "/v1/history/billing-resumption", coordinator.getTimelines()::resumeBilling);
    addHoldRoute(
        context, "/v1/history/missing-ids-skip", coordinator.getTimelines()::skipMissingIds);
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

  private static HttpResponse resolveFork(
      Coordinator coordinator, int historyNumber, ByteSlice body) {
    try {
      JsonNode encoded =
          Json.parseJson(new String(body.toByteArray(), StandardCharsets.UTF_8)).path("resolution");
      if (encoded.isMissingNode()) {
        coordinator.getTimelines().resolveFork(historyNumber);
      } else {
        coordinator
            .getTimelines()
            .resolveFork(
                historyNumber,
                ForkResolution.parseFrom(Base64.getDecoder().decode(encoded.asText())));
      }
      return createResponse(Map.of());
    } catch (IOException | IllegalArgumentException malformed) {
      return HttpResponse.createError(
          400, "the body must be a JSON object, whose resolution is a ForkResolution in Base64");
    }
  }

  /** Released clients refuse unknown members, so only a request for the delay gets it. */
  private static HttpResponse createHistoryResponse(
      HttpRequest request, HistoryStatus history, Coordinator coordinator) {
    ObjectNode body = Json.convertToTree(history);
    if (request.findQueryParameter(HistoryProgress.DELAY_NAME).isPresent()) {
      body.put(HistoryProgress.DELAY_NAME, coordinator.getTime().getPlanningDelayMillis());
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
