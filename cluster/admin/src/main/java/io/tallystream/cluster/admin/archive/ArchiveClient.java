package io.tallystream.cluster.admin.archive;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.process.Json;
import io.tallystream.coordinator.status.ArchiveStatus;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Principal;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Sends an operator's requests about the archive to the leader. Each can be repeated. */
public final class ArchiveClient {
  private final List<NodeSpec> coordinators;
  private final ClusterConfig config;
  private final Duration timeout;

  public ArchiveClient(ClusterConfig config, Duration timeout) {
    this.config = config;
    this.timeout = timeout;
    coordinators = config.spec().getNodes(Role.COORDINATOR);
  }

  public ArchiveStatus fetchStatus() {
    NodeHttpClient client = new NodeHttpClient(config, Principal.Kind.MONITOR);
    return repeatRequest(
        () ->
            client.startQueries(coordinators, "/v1/archive").stream()
                .flatMap(query -> query.join().stream()));
  }

  public ArchiveStatus enableArchive(String url) {
    return requestChange("/v1/archive/url", url);
  }

  public ArchiveStatus setPaused(boolean paused) {
    return requestChange(paused ? "/v1/archive/pause" : "/v1/archive/resume", "{}");
  }

  private ArchiveStatus requestChange(String path, String body) {
    NodeHttpClient client = new NodeHttpClient(config, Principal.Kind.ADMIN);
    return repeatRequest(
        () ->
            client.startUploads(coordinators, path, body).stream()
                .flatMap(upload -> upload.join().stream())
                .flatMap(ArchiveClient::parseStatus));
  }

  private ArchiveStatus repeatRequest(Supplier<Stream<JsonNode>> request) {
    List<JsonNode> statuses = new ArrayList<>();
    if (!Polling.waitUntil(timeout, () -> statuses.addAll(request.get().toList()))) {
      throw new ClusterException(
          "no leader completed the request within %d s; see 'tally cluster status', and repeat the command"
              .formatted(timeout.toSeconds()));
    }
    return Json.convertJson(statuses.get(0), ArchiveStatus.class);
  }

  private static Stream<JsonNode> parseStatus(NodeHttpClient.Response response) {
    Optional<JsonNode> body = NodeHttpClient.parseBody(response.body());
    if (!response.isOk() && response.statusCode() != HttpURLConnection.HTTP_UNAVAILABLE) {
      throw new ClusterException(
          body.map(error -> error.path("error").asText()).orElse(response.body()));
    }
    return body.filter(status -> response.isOk()).stream();
  }
}
