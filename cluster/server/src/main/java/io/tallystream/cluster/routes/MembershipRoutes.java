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
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Serves {@code PUT /v1/workers/{name}}, whose body is the worker's address or {@code {"removed":
 * true}}, optionally with {@code "accept_loss": true}. {@code /v1/ledger-nodes/{name}} is alike,
 * and {@code /v1/coordinators/{name}} takes an address. {@code PUT /v1/feature-level} takes {@code
 * {"level": N}}. Each answer is a {@link MembershipResult}.
 */
public final class MembershipRoutes {
  private static final int MAX_PORT = 65_535;

  /** A parsed body can take thirty times its size. */
  private static final int MAX_BODY_BYTES = 64 << 10;

  private static final String INVALID_NODE_MESSAGE =
      "the body needs domain, host, and node_port, http_port and a worker's site_port between 1 and 65535";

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
        "/v1/ledger-nodes/{name}",
        (request, body, onResponse) -> {
          String name = request.getPathParameter("name");
          if (body.path("removed").asBoolean()) {
            coordinator.getMembers().removeLedgerNode(name, createResultSender(onResponse));
          } else {
            submitNode(
                name, Role.LEDGER, body, coordinator.getMembers()::addLedgerNode, onResponse);
          }
        });
    addRoute(
        context,
        "/v1/coordinators/{name}",
        (request, body, onResponse) ->
            submitNode(
                request.getPathParameter("name"),
                Role.COORDINATOR,
                body,
                body.path("prepare").asBoolean()
                    ? coordinator.getMembers()::prepareCoordinatorMove
                    : coordinator.getMembers()::moveCoordinator,
                onResponse));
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
    if (request.body().length() > MAX_BODY_BYTES) {
      onResponse.accept(
          HttpResponse.createError(
              413,
              "the body has %d bytes, expected at most %d"
                  .formatted(request.body().length(), MAX_BODY_BYTES)));
      return;
    }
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
    submitNode(name, Role.WORKER, body, coordinator.getMembers()::addWorker, onResponse);
  }

  private static void submitNode(
      String name,
      Role role,
      JsonNode body,
      BiConsumer<NodeSpec, Consumer<MembershipResult>> change,
      Consumer<HttpResponse> onResponse) {
    NodeSpec node =
        new NodeSpec(
            name,
            role,
            body.path("domain").asText(),
            body.path("host").asText(),
            body.path("node_port").asInt(),
            body.path("http_port").asInt(),
            role == Role.WORKER ? body.path("site_port").asInt() : 0);
    boolean portsValid =
        Stream.of(node.nodePort(), node.httpPort(), node.sitePort())
            .limit(role == Role.WORKER ? 3 : 2)
            .allMatch(port -> port >= 1 && port <= MAX_PORT);
    if (portsValid && !node.domain().isEmpty() && !node.host().isEmpty()) {
      change.accept(node, createResultSender(onResponse));
    } else {
      onResponse.accept(HttpResponse.createError(400, INVALID_NODE_MESSAGE));
    }
  }
}
