package io.tallystream.cluster.admin.local;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.NodeHttpClient.Response;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.process.Json;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.Principal;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Asks the leader to change the logged configuration. */
public final class MembershipClient {
  private static final Duration TIMEOUT = Duration.ofMinutes(15);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(3);

  private MembershipClient() {}

  /** Raises the feature level to that of this release. */
  public static void finalizeUpgrade(ClusterConfig config) {
    requestChange(
        config,
        "/v1/feature-level",
        Map.of("level", FeatureLevel.BUILD_LEVEL),
        "no leader has logged the feature level",
        () -> {});
  }

  /** Repeats the request to every coordinator until the leader reports it done. */
  static void requestChange(
      ClusterConfig config, String path, Object body, String pendingState, Runnable onPending) {
    NodeHttpClient client = new NodeHttpClient(config, Principal.Kind.ADMIN);
    List<NodeSpec> coordinators = config.spec().getNodes(Role.COORDINATOR);

    AtomicLong nextProgressNanos = new AtomicLong(System.nanoTime() + PROGRESS_INTERVAL.toNanos());
    boolean done =
        Polling.waitUntil(
            TIMEOUT,
            () -> {
              List<Response> answers =
                  client.startUploads(coordinators, path, Json.formatJson(body)).stream()
                      .map(CompletableFuture::join)
                      .flatMap(answer -> answer.stream())
                      .toList();
              // A final answer waits for the leader's log, so a slow disk can make it time out.
              if (answers.isEmpty()
                  && coordinators.stream()
                      .allMatch(node -> client.fetchText(node, "/v1/status").isEmpty())) {
                throw new ClusterException(
                    "no coordinator answers; start the cluster, and repeat the command");
              }
              if (answers.stream().anyMatch(MembershipClient::isDone)) {
                return true;
              }
              if (System.nanoTime() - nextProgressNanos.get() >= 0) {
                onPending.run();
                nextProgressNanos.set(System.nanoTime() + PROGRESS_INTERVAL.toNanos());
              }
              return false;
            });
    if (!done) {
      throw new ClusterException(
          "after %d minutes, %s".formatted(TIMEOUT.toMinutes(), pendingState));
    }
  }

  private static boolean isDone(Response answer) {
    if (answer.statusCode() == HttpURLConnection.HTTP_UNAVAILABLE) {
      return false;
    }
    if (!answer.isOk()) {
      throw new ClusterException(
          "a coordinator answered with status=%d: %s"
              .formatted(answer.statusCode(), answer.body()));
    }
    JsonNode result;
    try {
      result = Json.parseJson(answer.body());
    } catch (JsonProcessingException invalid) {
      throw new ClusterException("a coordinator's answer is not JSON", invalid);
    }
    if (!result.path("refusal").asText().isEmpty()) {
      throw new ConfigurationException(result.path("refusal").asText());
    }
    return result.path("done").asBoolean();
  }
}
