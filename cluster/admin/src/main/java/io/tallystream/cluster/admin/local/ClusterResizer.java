package io.tallystream.cluster.admin.local;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.admin.credentials.RevocationPublisher;
import io.tallystream.cluster.admin.credentials.SecureClusterSetup;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigLock;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.CredentialStore;
import io.tallystream.cluster.config.NodeEntries;
import io.tallystream.cluster.config.SpecValidator;
import io.tallystream.coordinator.leader.planning.UncopiedInputMonitor;
import io.tallystream.protocol.InputAlarms;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.OwnerOnlyFiles;
import io.tallystream.worker.context.WorkerMembership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds and removes the workers and ledger nodes of a running cluster. An interrupted change can be
 * repeated.
 */
public final class ClusterResizer {
  private static final Duration REMOVAL_CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);

  private final Path directory;

  public ClusterResizer(Path directory) {
    this.directory = directory;
  }

  /**
   * Adds a node on this machine to the configuration file, starts it, and returns its name. After
   * an interruption, it continues with the same node.
   */
  private String addLocalNode(Role role) throws IOException {
    Path file = openCluster().getConfig().file();
    String operation = "add-" + ClusterConfig.formatRole(role);
    return ConfigLock.runLocked(
        file,
        operation,
        () -> {
          Path pendingFile = getPendingFile(file, operation);
          String name = ConfigLock.runEdit(file, () -> appendLocalNode(role, pendingFile));
          try {
            LocalCluster cluster = openCluster();
            if (cluster.getConfig().credentialsDirectory() != null) {
              SecureClusterSetup.createMissingCredentials(cluster.getConfig());
            }
            cluster.startNode(name);
          } catch (ClusterException | ConfigurationException failure) {
            if (!Files.exists(openCluster().getConfig().getDataDirectory(name))) {
              NodeEntries.deleteEntry(file, name);
            }
            throw failure;
          }
          LocalCluster cluster = openCluster();
          requestAddition(
              cluster.getConfig(),
              role,
              name,
              () -> cluster.checkRunning(cluster.getConfig().getNode(name)));
          Files.delete(pendingFile);
          return name;
        });
  }

  /** Returns the file that exists from the first edit of {@code operation} until its success. */
  static Path getPendingFile(Path configFile, String operation) {
    return configFile
        .resolveSibling(LocalCluster.RUN_DIRECTORY_NAME)
        .resolve(operation + ".pending");
  }

  /** Returns the port after the highest one in {@code spec}. */
  static int getNextPort(ClusterSpec spec) {
    return 1
        + spec.nodes().stream()
            .flatMap(node -> node.listEndpoints().stream())
            .mapToInt(Endpoint::port)
            .max()
            .orElseThrow();
  }

  private String appendLocalNode(Role role, Path pendingFile) throws IOException {
    LocalCluster cluster = openCluster();
    ClusterConfig config = cluster.getConfig();
    if (Files.exists(pendingFile)
        && config.spec().findNode(Files.readString(pendingFile)).isPresent()) {
      return Files.readString(pendingFile);
    }
    List<String> hosts =
        config.spec().nodes().stream()
            .filter(node -> node.role() != Role.COORDINATOR)
            .map(NodeSpec::host)
            .distinct()
            .toList();
    if (hosts.size() > 1) {
      throw new ConfigurationException(
          "the cluster spans several hosts; add the %s to %s, start it with tally node, and pass its name"
              .formatted(ClusterConfig.formatRole(role), config.file()));
    }
    int port = getNextPort(config.spec());
    NodeSpec added =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> ClusterConfig.formatRole(role) + "-" + index)
            .map(
                name ->
                    new NodeSpec(
                        name,
                        role,
                        name,
                        hosts.get(0),
                        port,
                        port + 1,
                        role == Role.WORKER ? port + 2 : 0))
            .filter(candidate -> !wasNameUsed(cluster, candidate))
            .findFirst()
            .orElseThrow();
    OwnerOnlyFiles.writeText(pendingFile, added.name());
    NodeEntries.appendEntry(config.file(), added);
    return added.name();
  }

  /** A removed ledger node cannot return, and a removed node's credential may have been revoked. */
  private static boolean wasNameUsed(LocalCluster cluster, NodeSpec node) {
    ClusterConfig config = cluster.getConfig();
    return config.spec().findNode(node.name()).isPresent()
        || config.spec().listFirstLedgerNames().contains(node.name())
        || Files.exists(config.getDataDirectory(node.name()))
        || Files.exists(cluster.getLogFile(node.name()))
        || (config.credentialsDirectory() != null
            && config.getCredentialStore().wasIssued(CredentialStore.getPrincipal(node)));
  }

  /**
   * Makes the running node {@code name} a member, or if that is null a new one. Returns its name.
   */
  public String addNode(Role role, @Nullable String name) throws IOException {
    if (name == null) {
      return addLocalNode(role);
    }
    requestAddition(openCluster().getConfig(), role, name, () -> {});
    return name;
  }

  private static void requestAddition(
      ClusterConfig config, Role role, String name, Runnable onPending) {
    NodeSpec node = config.getNode(name);
    if (node.role() != role) {
      throw new ConfigurationException("name=%s belongs to a node of another role".formatted(name));
    }
    if (role == Role.WORKER) {
      MembershipClient.requestChange(
          config, "/v1/workers/" + name, node, name + " has not answered the leader", onPending);
    } else {
      MembershipClient.requestChange(
          config,
          "/v1/ledger-nodes/" + name,
          node,
          name
              + " has not answered the leader or is still copying its shards; see its log, and repeat the command",
          onPending);
    }
  }

  /** Drains the ledger node {@code name}, stops it if it runs here, and deletes its entry. */
  public void removeLedgerNode(String name, Consumer<String> onProgress) throws IOException {
    SpecValidator.checkName("name", name);
    LocalCluster cluster = openCluster();
    AtomicBoolean reported = new AtomicBoolean();
    MembershipClient.requestChange(
        cluster.getConfig(),
        "/v1/ledger-nodes/" + name,
        Map.of("removed", true),
        name + " is still draining; keep its data directory, and see 'tally cluster status'",
        () -> {
          if (!reported.getAndSet(true)) {
            onProgress.accept("Waiting until every shard is current on the other ledger nodes.");
          }
        });
    deleteNode(cluster, new Principal(Principal.Kind.LEDGER, name), true, onProgress);
  }

  /**
   * Drains the worker {@code name}, stops it if it runs here, and deletes its line from the
   * configuration file. {@code onProgress} receives each new reason for which the drain waits.
   *
   * @param acceptLoss whether to give up the records that only this worker holds
   */
  public void removeWorker(String name, boolean acceptLoss, Consumer<String> onProgress)
      throws IOException {
    SpecValidator.checkName("name", name);
    LocalCluster cluster = openCluster();
    ClusterConfig config = cluster.getConfig();
    if (acceptLoss) {
      checkStopped(config, name);
    }
    Set<String> reportedReasons = new HashSet<>();
    MembershipClient.requestChange(
        config,
        "/v1/workers/" + name,
        Map.of("removed", true, "accept_loss", acceptLoss),
        name + " is still draining; keep its data directory, and see 'tally cluster status'",
        () ->
            listWaitReasons(cluster.getStatus(), name).stream()
                .filter(reportedReasons::add)
                .forEach(onProgress));
    boolean isRevocable =
        config.credentialsDirectory() != null && !acceptLoss && waitForInputRefusal(config, name);
    deleteNode(cluster, new Principal(Principal.Kind.WORKER, name), isRevocable, onProgress);
  }

  /**
   * Returns whether the worker confirms that it refuses input because of its removal. Any other
   * worker needs its credential to learn of the removal, and to deliver the records that it holds.
   */
  private static boolean waitForInputRefusal(ClusterConfig config, String name) {
    NodeSpec node = config.spec().findNode(name).orElse(null);
    NodeHttpClient client = new NodeHttpClient(config, Principal.Kind.ADMIN);
    return node != null
        && Polling.waitUntil(
            REMOVAL_CONFIRMATION_TIMEOUT,
            () ->
                client
                    .fetchResponse(node, "/ready")
                    .map(NodeHttpClient.Response::body)
                    .filter(
                        body ->
                            body.contains(WorkerMembership.REMOVED_REASON)
                                || body.contains(WorkerMembership.DRAINING_REASON))
                    .isPresent());
  }

  private static void deleteNode(
      LocalCluster cluster, Principal removed, boolean isRevocable, Consumer<String> onProgress)
      throws IOException {
    ClusterConfig config = cluster.getConfig();
    String name = removed.name();
    if (config.spec().findNode(name).isPresent()) {
      cluster.stopNode(name);
      if (!NodeEntries.deleteEntry(config.file(), name)) {
        onProgress.accept("Delete the entry of %s from %s by hand.".formatted(name, config.file()));
      }
    }
    if (config.credentialsDirectory() != null) {
      RevocationPublisher.revokeRemovedNode(config, removed, isRevocable).ifPresent(onProgress);
    }
  }

  /** A worker that is only cut off from the leader would go on acknowledging records. */
  private static void checkStopped(ClusterConfig config, String name) {
    NodeHttpClient client = new NodeHttpClient(config, Principal.Kind.ADMIN);
    if (config
        .spec()
        .findNode(name)
        .flatMap(node -> client.fetchText(node, "/health"))
        .isPresent()) {
      throw new ConfigurationException(
          "%s is running, and --accept-loss is for a worker that is lost; reconnect it to the leader and omit the option"
              .formatted(name));
    }
  }

  private static List<String> listWaitReasons(LocalClusterStatus status, String drainedName) {
    List<String> reasons = new ArrayList<>();
    List<String> names = new ArrayList<>();
    JsonNode report = Objects.requireNonNullElse(status.leaderReport(), MissingNode.getInstance());
    for (JsonNode worker : report.at("/leader_status/workers")) {
      if (!worker.path("live").asBoolean() && !worker.path("draining").asBoolean()) {
        names.add(worker.path("name").asText());
      }
    }
    names.remove(drainedName);
    if (!names.isEmpty()) {
      reasons.add(
          "The drain waits for the unreachable workers %s; start them, or run remove-worker for those that are lost."
              .formatted(String.join(", ", names)));
    }
    for (JsonNode alarm : report.at("/leader_status/alarm_details")) {
      if (List.of(InputAlarms.INPUT_UNREPORTED.code(), UncopiedInputMonitor.INPUT_UNCOPIED.code())
          .contains(alarm.path("code").asText())) {
        reasons.add(alarm.path("cause").asText() + " " + alarm.path("next_step").asText());
      }
    }
    return reasons;
  }

  private LocalCluster openCluster() {
    return LocalCluster.openCluster(directory, LaunchOptions.DEFAULT);
  }
}
