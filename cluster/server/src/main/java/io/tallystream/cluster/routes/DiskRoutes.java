package io.tallystream.cluster.routes;

import io.tallystream.cluster.context.NodeContext;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.status.ClusterStatus.WorkerStatus;
import io.tallystream.coordinator.status.MembershipResult;
import io.tallystream.http.Access;
import io.tallystream.http.HttpHandler;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.runtime.EventLoop;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A coordinator's routes for scrubs and possible losses. Each answers 503 until it is done, and 409
 * if it cannot succeed.
 */
public final class DiskRoutes {
  private DiskRoutes() {}

  public static void addRoutes(NodeContext context, Coordinator coordinator) {
    addRoute(
        context,
        "/v1/scrubs/{id}",
        18,
        (id, responder) -> responder.sendResponse(requestScrub(coordinator, id)));
    addRoute(
        context,
        "/v1/dismissed-losses/{id}",
        9,
        (id, responder) ->
            coordinator
                .getMembers()
                .dismissLoss(
                    Math.toIntExact(id),
                    result -> responder.sendResponse(createDismissalResponse(result))));
    addRoute(
        context,
        "/v1/confirmed-schemas/{id}",
        9,
        (id, responder) ->
            coordinator
                .getMembers()
                .confirmSchema(
                    Math.toIntExact(id),
                    result -> responder.sendResponse(createDismissalResponse(result))));
  }

  private static void addRoute(
      NodeContext context,
      String path,
      int maxDigitCount,
      BiConsumer<Long, HttpResponder> handler) {
    HttpHandler parsingHandler =
        (request, responder) -> {
          String id = request.getPathParameter("id");
          if (id.matches("[1-9][0-9]*") && id.length() <= maxDigitCount) {
            handler.accept(Long.parseLong(id), responder);
          } else {
            responder.sendResponse(
                HttpResponse.createError(
                    400,
                    "id=%s is not a positive integer of at most %d digits"
                        .formatted(id, maxDigitCount)));
          }
        };
    EventLoop loop = context.environment().getEventLoop();
    context
        .routes()
        .addRoute("PUT", path, Access.ADMIN, HttpHandler.runOnLoop(loop, parsingHandler));
  }

  private static HttpResponse requestScrub(Coordinator coordinator, long id) {
    if (coordinator.requestScrub(id)) {
      return HttpResponse.createJson(200, "{}");
    }
    List<String> names =
        coordinator.getStatus().leaderStatus().stream()
            .flatMap(leader -> leader.workers().stream())
            .filter(WorkerStatus::badSector)
            .map(WorkerStatus::name)
            .toList();
    return names.isEmpty()
        ? HttpResponse.createUnavailable(
            "this coordinator does not lead a scrubbed and fully replicated cluster")
        : HttpResponse.createError(
            409,
            "the scrub has started, but bad sectors on %s keep fully_replicated false; see the alarm disk_unreadable"
                .formatted(names));
  }

  private static HttpResponse createDismissalResponse(MembershipResult result) {
    if (!result.refusal().isEmpty()) {
      return HttpResponse.createError(409, result.refusal());
    }
    return result.done()
        ? HttpResponse.createJson(200, "{}")
        : HttpResponse.createUnavailable(
            "this coordinator is not a leader that has logged the dismissal");
  }
}
