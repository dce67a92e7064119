package io.tallystream.cluster.routes;

import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.process.Json;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.leader.archive.ArchiveController;
import io.tallystream.http.Access;
import io.tallystream.http.HttpHandler;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponse;
import io.tallystream.http.HttpRoutes;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.store.StoreUrls;
import java.util.function.Function;

/**
 * The leader's routes for the archive. A change answers 503 until it is logged, 409 if it is
 * refused, and otherwise the status.
 */
public final class ArchiveRoutes {
  private ArchiveRoutes() {}

  private interface Action {
    ArchiveController.Result runAction(ArchiveController archive, HttpRequest request);
  }

  public static void addRoutes(NodeContext context, Coordinator coordinator) {
    EventLoop loop = context.environment().getEventLoop();
    Function<Action, HttpHandler> createHandler =
        action ->
            LeaderHandlers.runOnLeader(
                loop,
                coordinator,
                (request, responder) ->
                    responder.sendResponse(
                        createResponse(coordinator.findArchive().orElseThrow(), action, request)));
    HttpRoutes routes = context.routes();
    routes.addRoute(
        "GET",
        "/v1/archive",
        Access.MONITOR,
        createHandler.apply((archive, request) -> new ArchiveController.Result(true, "")));
    routes.addRoute(
        "PUT", "/v1/archive/url", Access.ADMIN, createHandler.apply(ArchiveRoutes::enableArchive));
    routes.addRoute(
        "PUT",
        "/v1/archive/pause",
        Access.ADMIN,
        createHandler.apply(
            (archive, request) ->
                archive.runRequest(/* needsConfirmedLog= */ false, () -> archive.setPaused(true))));
    routes.addRoute(
        "PUT",
        "/v1/archive/resume",
        Access.ADMIN,
        createHandler.apply(
            (archive, request) ->
                archive.runRequest(/* needsConfirmedLog= */ true, () -> archive.setPaused(false))));
  }

  private static ArchiveController.Result enableArchive(
      ArchiveController archive, HttpRequest request) {
    String url;
    try {
      url = StoreUrls.normalizeUrl(ByteStrings.wrapSlice(request.body()).toStringUtf8());
    } catch (IllegalArgumentException invalid) {
      return new ArchiveController.Result(false, String.valueOf(invalid.getMessage()));
    }
    return archive.runRequest(/* needsConfirmedLog= */ true, () -> archive.enableArchive(url));
  }

  private static HttpResponse createResponse(
      ArchiveController archive, Action action, HttpRequest request) {
    ArchiveController.Result result = action.runAction(archive, request);
    if (!result.refusal().isEmpty()) {
      return HttpResponse.createError(409, result.refusal());
    }
    return result.done()
        ? HttpResponse.createJson(200, Json.formatJson(archive.getStatus()))
        : HttpResponse.createUnavailable("the leader has not logged the change yet");
  }
}
