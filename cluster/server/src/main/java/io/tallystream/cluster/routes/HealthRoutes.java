package io.tallystream.cluster.routes;

import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.context.Readiness;
import io.tallystream.http.Access;
import io.tallystream.http.HttpHandler;
import io.tallystream.http.HttpResponse;
import java.util.function.Supplier;

/** {@code GET /health} and {@code GET /ready}. A node whose main loop is stuck answers neither. */
public final class HealthRoutes {
  private HealthRoutes() {}

  public static void addRoutes(NodeContext context, Readiness readiness) {
    context.routes().setClusterId(context.config().spec().clusterId());
    // The configuration allows no character in these names that JSON would escape.
    HttpResponse healthy =
        HttpResponse.createJson(
            200,
            "{\"cluster_id\": \"%s\", \"name\": \"%s\", \"role\": \"%s\", \"pid\": %s}"
                .formatted(
                    context.config().spec().clusterId(),
                    context.node().name(),
                    ClusterConfig.formatRole(context.node().role()),
                    ProcessHandle.current().pid()));
    addRoute(context, "/health", () -> healthy);
    addRoute(
        context,
        "/ready",
        () -> readiness.findRefusalReason().map(HttpResponse::createUnavailable).orElse(healthy));
  }

  private static void addRoute(NodeContext context, String path, Supplier<HttpResponse> response) {
    context
        .routes()
        .addRoute(
            "GET",
            path,
            Access.PUBLIC,
            HttpHandler.runOnLoop(
                context.environment().getEventLoop(),
                (request, responder) -> responder.sendResponse(response.get())));
  }
}
