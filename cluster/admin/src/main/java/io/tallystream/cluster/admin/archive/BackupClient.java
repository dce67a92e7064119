package io.tallystream.cluster.admin.archive;

import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Principal;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;

/** Requests one backup from whichever coordinator leads. */
public final class BackupClient {
  private final List<NodeSpec> coordinators;
  private final NodeHttpClient client;
  private final String path = "/v1/backups/" + ThreadLocalRandom.current().nextLong(1L << 59);
  private String blockingReason = "no leader answers";
  private OptionalLong batch = OptionalLong.empty();

  public BackupClient(ClusterConfig config) {
    coordinators = config.spec().getNodes(Role.COORDINATOR);
    client = new NodeHttpClient(config, Principal.Kind.ADMIN);
  }

  /** Returns the last batch of the backup, once that is valid. */
  public long createBackup(Duration timeout) {
    if (!Polling.waitUntil(timeout, this::pollCoordinators)) {
      throw new ClusterException(
          "the backup is not valid after %d s: %s".formatted(timeout.toSeconds(), blockingReason));
    }
    return batch.orElseThrow();
  }

  private boolean pollCoordinators() {
    client
        .startUploads(coordinators, path, "{}")
        .forEach(upload -> upload.join().ifPresent(this::handleResponse));
    return batch.isPresent();
  }

  private void handleResponse(NodeHttpClient.Response response) {
    switch (response.statusCode()) {
      case HttpURLConnection.HTTP_OK ->
          batch = OptionalLong.of(Long.parseLong(getMember(response, "batch")));
      case HttpURLConnection.HTTP_ACCEPTED -> blockingReason = getMember(response, "waiting_for");
      case HttpURLConnection.HTTP_UNAVAILABLE -> {}
      default -> throw new ClusterException(getMember(response, "error"));
    }
  }

  private static String getMember(NodeHttpClient.Response response, String name) {
    return NodeHttpClient.parseBody(response.body())
        .map(body -> body.path(name).asText())
        .orElse(response.body());
  }
}
