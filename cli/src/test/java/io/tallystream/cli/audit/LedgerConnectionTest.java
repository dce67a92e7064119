package io.tallystream.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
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
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerConnectionTest {
  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void sendsNoReadToANodeThatDoesNotRespond(@TempDir Path directory) throws Exception {
    List<String> unansweredPaths = new CopyOnWriteArrayList<>();
    ClusterConfig template = new ClusterTemplate().createConfig(directory.resolve("cluster.conf"));
    List<NodeSpec> nodes = new ArrayList<>(template.spec().nodes());
    nodes.removeIf(node -> node.role() == Role.LEDGER);
    nodes.add(startLedgerNode(exchange -> unansweredPaths.add(exchange.getRequestURI().getPath())));
    nodes.add(startLedgerNode(LedgerConnectionTest::sendStatus));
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

    assertThat(new LedgerConnection(config, Duration.ofSeconds(60)).waitForBatch(0)).isEqualTo(7);
    assertThat(unansweredPaths).doesNotContain("/v1/status");
  }

  private NodeSpec startLedgerNode(HttpHandler handler) throws IOException {
    String name = "ledger-" + servers.size();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    servers.add(server);
    server.createContext("/", handler);
    server.start();
    return new NodeSpec(name, Role.LEDGER, name, "127.0.0.1", 1, server.getAddress().getPort(), 2);
  }

  private static void sendStatus(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write("{\"visible_batch\": 7}".getBytes(StandardCharsets.UTF_8));
    }
  }
}
