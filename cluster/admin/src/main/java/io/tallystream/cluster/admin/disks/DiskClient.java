package io.tallystream.cluster.admin.disks;

import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Principal;
import io.tallystream.worker.context.StorageSettings;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Sends an operator's requests about the workers' disks to the leader. Each can be repeated. */
public final class DiskClient {
  private static final Duration DISMISSAL_TIMEOUT = Duration.ofSeconds(60);

  private final ClusterSpec cluster;
  private final NodeHttpClient client;

  public DiskClient(ClusterConfig config) {
    cluster = config.spec();
    client = new NodeHttpClient(config, Principal.Kind.ADMIN);
  }

  /** Returns once the nodes have reread their data, and repair has finished. */
  public void scrubWorkers(Duration timeout) {
    if (cluster.getSetting(StorageSettings.SCRUB_BYTES_PER_SECOND) == 0) {
      throw new ConfigurationException("scrub_bytes_per_second=0 disables the scrub");
    }
    if (!repeatRequest(
        "/v1/scrubs/" + ThreadLocalRandom.current().nextLong(1, 1L << 59), timeout)) {
      throw new ClusterException(
          "the cluster was not scrubbed and fully replicated within %d s; see 'tally cluster status', and discard no disk"
              .formatted(timeout.toSeconds()));
    }
  }

  public void dismissLoss(int number) {
    requestDismissal("/v1/dismissed-losses/" + number);
  }

  /** States that the job has all input fields after the possible loss {@code number}. */
  public void confirmSchema(int number) {
    requestDismissal("/v1/confirmed-schemas/" + number);
  }

  private void requestDismissal(String path) {
    if (!repeatRequest(path, DISMISSAL_TIMEOUT)) {
      throw new ClusterException(
          "no leader confirmed the dismissal within %d s; repeat the command"
              .formatted(DISMISSAL_TIMEOUT.toSeconds()));
    }
  }

  private boolean repeatRequest(String path, Duration timeout) {
    return Polling.waitUntil(
        timeout,
        () ->
            client.startUploads(cluster.getNodes(Role.COORDINATOR), path, "{}").stream()
                .flatMap(upload -> upload.join().stream())
                .anyMatch(DiskClient::isDone));
  }

  private static boolean isDone(NodeHttpClient.Response response) {
    if (response.statusCode() == HttpURLConnection.HTTP_CONFLICT
        || response.statusCode() == HttpURLConnection.HTTP_BAD_REQUEST) {
      throw new ClusterException(
          NodeHttpClient.parseBody(response.body())
              .map(body -> body.path("error").asText())
              .orElse(response.body()));
    }
    return response.isOk();
  }
}
