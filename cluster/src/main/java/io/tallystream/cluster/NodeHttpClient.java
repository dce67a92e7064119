package io.tallystream.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.protocol.config.NodeSpec;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Queries the HTTP ports of nodes that may be stopped or paused. */
final class NodeHttpClient {
  private static final int TIMEOUT_MILLIS = 1000;

  private final Executor executor =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "node-query");
            thread.setDaemon(true);
            return thread;
          });

  static String getBaseUrl(NodeSpec node) {
    return "http://" + node.getHttpEndpoint();
  }

  /** Starts one GET per node. A result is empty unless a 200 arrives within the timeout. */
  List<CompletableFuture<Optional<JsonNode>>> startQueries(List<NodeSpec> nodes, String path) {
    return nodes.stream()
        .map(
            node ->
                CompletableFuture.supplyAsync(() -> fetchText(node, path), executor)
                    .completeOnTimeout(Optional.empty(), TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                    .thenApply(body -> body.flatMap(NodeHttpClient::parseBody)))
        .toList();
  }

  /** Returns the body of a 200 response. */
  static Optional<String> fetchText(NodeSpec node, String path) {
    try {
      HttpURLConnection connection =
          (HttpURLConnection)
              URI.create(getBaseUrl(node) + path).toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      connection.setRequestProperty("Connection", "close");
      try (InputStream body = connection.getInputStream()) {
        return Optional.of(new String(body.readAllBytes(), StandardCharsets.UTF_8));
      } finally {
        connection.disconnect();
      }
    } catch (IOException unavailable) {
      return Optional.empty();
    }
  }

  private static Optional<JsonNode> parseBody(String body) {
    try {
      return Optional.of(Json.parseJson(body));
    } catch (IOException notThisProduct) {
      return Optional.empty();
    }
  }
}
