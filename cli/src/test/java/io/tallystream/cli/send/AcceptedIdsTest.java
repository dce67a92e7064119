package io.tallystream.cli.send;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.cluster.routes.AcceptedIdsRoute;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AcceptedIdsTest {
  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void detectsALeaderWithoutTheOriginalsRoute(@TempDir Path directory) throws IOException {
    assertThat(
            probeRoute(
                directory,
                startCoordinator(503, 503),
                startCoordinator(200, 404),
                startCoordinator(503, 503)))
        .contains(false);
  }

  @Test
  void ignoresAFollowerWithoutTheOriginalsRoute(@TempDir Path directory) throws IOException {
    assertThat(
            probeRoute(
                directory,
                startCoordinator(503, 404),
                startCoordinator(200, 200),
                startCoordinator(503, 404)))
        .contains(true);
  }

  @Test
  void returnsNoProbeResultWithoutALeader(@TempDir Path directory) throws IOException {
    assertThat(probeRoute(directory, startCoordinator(503, 404))).isEmpty();
  }

  private static Optional<Boolean> probeRoute(Path directory, NodeSpec... coordinators) {
    ClusterConfig template = new ClusterTemplate().createConfig(directory.resolve("cluster.conf"));
    List<NodeSpec> nodes = new ArrayList<>(template.spec().nodes());
    nodes.removeIf(node -> node.role() == Role.COORDINATOR);
    nodes.addAll(List.of(coordinators));
    ClusterConfig config =
        new ClusterConfig(
            template.file(),
            template.spec().withNodes(nodes),
            template.job(),
            template.dataRoot(),
            Map.of(),
            null,
            null,
            "");
    return new AcceptedIds(config, null).probeOriginalsRoute(Duration.ZERO);
  }

  private NodeSpec startCoordinator(int countStatusCode, int originalsStatusCode)
      throws IOException {
    String name = "coordinator-" + servers.size();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    servers.add(server);
    server.createContext(
        AcceptedIdsRoute.PATH, exchange -> sendResponse(exchange, countStatusCode));
    server.createContext(
        AcceptedIdsRoute.ORIGINALS_PATH, exchange -> sendResponse(exchange, originalsStatusCode));
    server.start();
    return new NodeSpec(
        name, Role.COORDINATOR, name, "127.0.0.1", 1, server.getAddress().getPort(), 2);
  }

  private static void sendResponse(HttpExchange exchange, int statusCode) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      exchange.sendResponseHeaders(statusCode, 0);
      exchange.getResponseBody().write("{}".getBytes(StandardCharsets.UTF_8));
    }
  }
}
