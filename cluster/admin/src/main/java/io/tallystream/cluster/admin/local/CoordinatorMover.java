package io.tallystream.cluster.admin.local;

import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.admin.credentials.SecureClusterSetup;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigLock;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.NodeEntries;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.OwnerOnlyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives one coordinator another address while the others keep running. It can be repeated. */
public final class CoordinatorMover {
  /** The requested values. Each one that is null stays as it is. */
  public record Address(
      @Nullable String host, @Nullable Integer nodePort, @Nullable Integer httpPort) {
    NodeSpec applyTo(NodeSpec node) {
      return new NodeSpec(
          node.name(),
          node.role(),
          node.domain().equals(node.host()) && host != null ? host : node.domain(),
          Objects.requireNonNullElse(host, node.host()),
          Objects.requireNonNullElse(nodePort, node.nodePort()),
          Objects.requireNonNullElse(httpPort, node.httpPort()),
          0);
    }

    boolean isEmpty() {
      return host == null && nodePort == null && httpPort == null;
    }
  }

  private static final Duration READY_TIMEOUT = Duration.ofMinutes(15);

  private final Path directory;

  public CoordinatorMover(Path directory) {
    this.directory = directory;
  }

  /** Returns the coordinator's new entry, once it has caught up at that address. */
  public NodeSpec moveCoordinator(String name, Address address, Consumer<String> onProgress)
      throws IOException {
    ClusterConfig config = openCluster().getConfig();
    if (config.getNode(name).role() != Role.COORDINATOR) {
      throw new ConfigurationException("name=%s belongs to a node of another role".formatted(name));
    }
    if (config.spec().getNodes(Role.COORDINATOR).size() < 3) {
      throw new ConfigurationException(
          "without %s the coordinators have no majority; stop the cluster, edit the address in every cluster.conf, and start it"
              .formatted(name));
    }
    return ConfigLock.runLocked(
        config.file(),
        "move-coordinator",
        () -> {
          Path pendingFile = ClusterResizer.getPendingFile(config.file(), "move-" + name);
          boolean local = openCluster().wasStartedHere(name);
          if (local) {
            restartLocally(name, address, pendingFile);
          } else if (!address.applyTo(config.getNode(name)).equals(config.getNode(name))) {
            throw new ConfigurationException(
                "%s was not started from %s; edit its address in every cluster.conf, and repeat the command without options"
                    .formatted(name, directory));
          }
          if (!local) {
            prepareMove(config, config.getNode(name));
            onProgress.accept(
                "Stop %s at its former address, and then start it at %s."
                    .formatted(name, config.getNode(name).getNodeEndpoint()));
          }
          NodeSpec moved = announceAddress(name, local);
          Files.deleteIfExists(pendingFile);
          return moved;
        });
  }

  private void restartLocally(String name, Address address, Path pendingFile) throws IOException {
    Path file = openCluster().getConfig().file();
    NodeSpec moved = ConfigLock.runEdit(file, () -> editEntry(name, address, pendingFile));
    LocalCluster cluster = openCluster();
    if (cluster.getConfig().credentialsDirectory() != null) {
      SecureClusterSetup.createMissingCredentials(cluster.getConfig());
    }
    if (Files.exists(pendingFile)) {
      cluster.stopNode(moved.name());
    }
    cluster.startNode(moved.name());
  }

  private NodeSpec editEntry(String name, Address address, Path pendingFile) throws IOException {
    LocalCluster cluster = openCluster();
    ClusterConfig config = cluster.getConfig();
    NodeHttpClient client = new NodeHttpClient(config, Principal.Kind.ADMIN);
    NodeSpec current = config.getNode(name);
    boolean answers = client.fetchText(current, "/health").isPresent();
    int port = ClusterResizer.getNextPort(config.spec());
    NodeSpec moved =
        (address.isEmpty() && answers && !Files.exists(pendingFile)
                ? new Address(null, port, port + 1)
                : address)
            .applyTo(current);
    if (moved.equals(current) && (answers || Files.exists(pendingFile))) {
      return moved;
    }
    for (NodeSpec other : config.spec().getNodes(Role.COORDINATOR)) {
      if (!other.equals(current) && client.fetchText(other, "/ready").isEmpty()) {
        throw new ClusterException(
            "%s is not ready; start it before you move %s".formatted(other.name(), name));
      }
    }
    for (Endpoint endpoint : moved.listEndpoints()) {
      Optional<String> error =
          current.listEndpoints().contains(endpoint)
              ? Optional.empty()
              : Ports.findBindError(endpoint);
      if (error.isPresent()) {
        throw new ClusterException("%s %s; choose another address".formatted(name, error.get()));
      }
    }
    prepareMove(config, moved);
    OwnerOnlyFiles.writeText(pendingFile, name);
    if (!moved.equals(current)) {
      NodeEntries.replaceEntry(config.file(), moved);
    }
    return moved;
  }

  private static void prepareMove(ClusterConfig config, NodeSpec node) {
    MembershipClient.requestChange(
        config,
        "/v1/coordinators/" + node.name(),
        Map.of(
            "prepare",
            true,
            "domain",
            node.domain(),
            "host",
            node.host(),
            "node_port",
            node.nodePort(),
            "http_port",
            node.httpPort()),
        "no leader has logged the move",
        () -> {});
  }

  private NodeSpec announceAddress(String name, boolean local) {
    LocalCluster cluster = openCluster();
    NodeSpec node = cluster.getConfig().getNode(name);
    MembershipClient.requestChange(
        cluster.getConfig(),
        "/v1/coordinators/" + name,
        node,
        "%s has not reached the leader from %s".formatted(name, node.getNodeEndpoint()),
        local ? () -> cluster.checkRunning(node) : () -> {});
    NodeHttpClient client = new NodeHttpClient(cluster.getConfig(), Principal.Kind.ADMIN);
    if (!Polling.waitUntil(READY_TIMEOUT, () -> client.fetchText(node, "/ready").isPresent())) {
      throw new ClusterException(
          "%s has moved, but has not caught up after %d minutes; see its log"
              .formatted(name, READY_TIMEOUT.toMinutes()));
    }
    return node;
  }

  private LocalCluster openCluster() {
    return LocalCluster.openCluster(directory, LaunchOptions.DEFAULT);
  }
}
