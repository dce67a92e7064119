package io.tallystream.cluster.admin.credentials;

import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.NodeHttpClient.Response;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.CredentialStore;
import io.tallystream.cluster.security.OutdatedClientsRoute;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.runtime.Principal;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Asks the nodes which of their clients still use the previous authority's credentials. */
final class OutdatedClientFinder {
  /** The time in which an active client usually reconnects. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private static final int MAX_POLL_COUNT = 3;

  private final ClusterConfig config;
  private final NodeHttpClient client;

  OutdatedClientFinder(ClusterConfig config) {
    this.config = config;
    client = new NodeHttpClient(config, Principal.Kind.ADMIN);
  }

  /**
   * Returns the holders, such as "site 17", that have no credential of {@code authority} in use.
   */
  SortedSet<String> listClients(X509Certificate authority) throws IOException {
    List<NodeSpec> nodes = requestReconnects(authority);
    SortedSet<String> holders;
    int pollCount = 0;
    do {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      holders = fetchClients(nodes);
    } while (!holders.isEmpty() && ++pollCount < MAX_POLL_COUNT);
    return holders;
  }

  /** Returns the nodes that record their clients, which those of release 0.4 do not. */
  private List<NodeSpec> requestReconnects(X509Certificate authority) {
    List<NodeSpec> nodes = config.spec().nodes();
    List<CompletableFuture<Optional<Response>>> uploads =
        client.startUploads(
            nodes, OutdatedClientsRoute.PATH, authority.getSubjectX500Principal().getName());
    List<NodeSpec> recordingNodes = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index++) {
      int statusCode = uploads.get(index).join().map(Response::statusCode).orElse(0);
      if (statusCode == HttpURLConnection.HTTP_OK) {
        recordingNodes.add(nodes.get(index));
      } else if (statusCode != HttpURLConnection.HTTP_NOT_FOUND) {
        throw createFailure(nodes.get(index));
      }
    }
    return recordingNodes;
  }

  private SortedSet<String> fetchClients(List<NodeSpec> nodes) throws IOException {
    Instant queryTime = Instant.now();
    List<CompletableFuture<Optional<String>>> queries =
        nodes.stream().map(node -> client.startQuery(node, OutdatedClientsRoute.PATH)).toList();
    SortedSet<String> holders = new TreeSet<>();
    for (int index = 0; index < nodes.size(); index++) {
      NodeSpec node = nodes.get(index);
      String text = queries.get(index).join().orElseThrow(() -> createFailure(node));
      for (String line : text.lines().toList()) {
        String[] fields = line.split(" ", -1);
        Principal holder = new Principal(Principal.Kind.valueOf(fields[0]), fields[1]);
        if (!isReplacedInDirectory(holder, queryTime.minusMillis(Long.parseLong(fields[2])))) {
          holders.add(holder.kind().name().toLowerCase(Locale.ROOT) + " " + holder.name());
        }
      }
    }
    return holders;
  }

  /** Commands read the default credentials from this directory, so they need no new file. */
  private boolean isReplacedInDirectory(Principal holder, Instant lastUseTime) throws IOException {
    CredentialStore store = config.getCredentialStore();
    return CredentialStore.DEFAULT_PRINCIPALS.contains(holder)
        && store.hasFile(holder)
        && lastUseTime.isBefore(Files.getLastModifiedTime(store.getFile(holder)).toInstant());
  }

  private static ClusterException createFailure(NodeSpec node) {
    return new ClusterException(
        "%s did not report its clients; start it, and repeat this command".formatted(node.name()));
  }
}
