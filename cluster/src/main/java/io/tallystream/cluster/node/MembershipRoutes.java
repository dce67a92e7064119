package io.tallystream.cluster.node;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cluster.Json;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.MembershipResult;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.http.Access;
import io.tallystream.runtime.http.HttpRequest;
import io.tallystream.runtime.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Serves {@code PUT /v1/workers/{name}}, whose body is the worker's address or {@code {"removed":
 * true}}. The answer is a {@link MembershipResult}.
 */
final class MembershipRoutes {
  private static final int MAX_PORT = 65_535;

  private MembershipRoutes() {}

  static void addRoutes(NodeContext context, Coordinator coordinator) {
    context
        .routes()
        .addRoute(
            "PUT",
            "/v1/workers/{name}",
            Access.ADMIN,
            (request, responder) ->
                context
                    .environment()
                    .getEventLoop()
                    .execute(() -> responder.sendResponse(changeWorker(request, coordinator))));
  }

  private static HttpResponse changeWorker(HttpRequest request, Coordinator coordinator) {
    String name = request.getPathParameter("name");
    JsonNode body;
    try {
      body = Json.parseJson(new String(request.body().toByteArray(), StandardCharsets.UTF_8));
    } catch (JsonProcessingException invalid) {
      return HttpResponse.createError(400, "the body is not JSON: " + invalid.getOriginalMessage());
    }
    Optional<MembershipResult> result =
        body.path("removed").asBoolean()
            ? Optional.of(coordinator.removeWorker(name))
            : parseWorker(name, body).map(coordinator::addWorker);
    return result
        .map(answer -> HttpResponse.createJson(200, Json.formatJson(answer)))
        .orElseGet(
            () ->
                HttpResponse.createError(
                    400,
                    "the body needs domain, host, and node_port, http_port and site_port between 1 and 65535"));
  }

  private static Optional<NodeSpec> parseWorker(String name, JsonNode body) {
    NodeSpec node =
        new NodeSpec(
            name,
            Role.WORKER,
            body.path("domain").asText(),
            body.path("host").asText(),
            body.path("node_port").asInt(),
            body.path("http_port").asInt(),
            body.path("site_port").asInt());
    boolean portsValid =
        Stream.of(node.nodePort(), node.httpPort(), node.sitePort())
            .allMatch(port -> port >= 1 && port <= MAX_PORT);
    return portsValid && !node.domain().isEmpty() && !node.host().isEmpty()
        ? Optional.of(node)
        : Optional.empty();
  }
}
