package io.tallystream.cluster.routes;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.process.Json;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.status.MembershipResult;
import io.tallystream.http.Access;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Serves {@code PUT /v1/workers/{name}}, whose body is the worker's address or {@code {"removed":
 * true}}, optionally with {@code "accept_loss": true}. {@code PUT /v1/feature-level} takes {@code
 * {"level": N}}. Each answer is a {@link MembershipResult}.
 */
public final class MembershipRoutes {
  private static final int MAX_PORT = 65_535;
  private static final String INVALID_WORKER_MESSAGE =
      "the body needs domain, host, and node_port, http_port and site_port between 1 and 65535";

  /** Handles a request on the event loop, once its body is parsed. */
  private interface JsonHandler {
    void handleRequest(HttpRequest request, JsonNode body, Consumer<HttpResponse> onResponse);
  }

  private MembershipRoutes() {}

  public static void addRoutes(NodeContext context, Coordinator coordinator) {
    addRoute(
        context,
        "/v1/workers/{name}",
        (request, body, onResponse) ->
            changeWorker(request.getPathParameter("name"), body, coordinator, onResponse));
    addRoute(
        context,
        "/v1/feature-level",
        (request, body, onResponse) -> {
          if (body.path("level").isInt()) {
            coordinator
                .getMembers()
                .finalizeUpgrade(body.path("level").asInt(), createResultSender(onResponse));
          } else {
            onResponse.accept(HttpResponse.createError(400, "the body needs an integer level"));
          }
        });
  }

  private static void addRoute(NodeContext context, String path, JsonHandler handler) {
    context
        .routes()
        .addRoute(
            "PUT",
            path,
            Access.ADMIN,
            (request, responder) ->
                context
                    .environment()
                    .getEventLoop()
                    .execute(() -> parseRequest(request, handler, responder::sendResponse)));
  }

  private static void parseRequest(
      HttpRequest request, JsonHandler handler, Consumer<HttpResponse> onResponse) {
    try {
      handler.handleRequest(
          request,
          Json.parseJson(new String(request.body().toByteArray(), StandardCharsets.UTF_8)),
          onResponse);
    } catch (JsonProcessingException invalid) {
      onResponse.accept(
          HttpResponse.createError(400, "the body is not JSON: " + invalid.getOriginalMessage()));
    }
  }

  private static Consumer<MembershipResult> createResultSender(Consumer<HttpResponse> onResponse) {
    return result -> onResponse.accept(HttpResponse.createJson(200, Json.formatJson(result)));
  }

  private static void changeWorker(
      String name, JsonNode body, Coordinator coordinator, Consumer<HttpResponse> onResponse) {
    Consumer<MembershipResult> onResult = createResultSender(onResponse);
    if (body.path("removed").asBoolean()) {
      if (body.path("accept_loss").asBoolean()) {
        coordinator.getMembers().removeLostWorker(name, onResult);
      } else {
        coordinator.getMembers().removeWorker(name, onResult);
      }
      return;
    }
    parseWorker(name, body)
        .ifPresentOrElse(
            node -> coordinator.getMembers().addWorker(node, onResult),
            () -> onResponse.accept(HttpResponse.createError(400, INVALID_WORKER_MESSAGE)));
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
