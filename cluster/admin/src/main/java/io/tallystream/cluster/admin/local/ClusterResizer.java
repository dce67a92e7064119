package io.tallystream.cluster.admin.local;

import static com.typesafe.config.ConfigUtil.quoteString;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.credentials.SecureClusterSetup;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.NodeEntries;
import io.tallystream.cluster.config.SpecValidator;
import io.tallystream.coordinator.leader.planning.UncopiedInputMonitor;
import io.tallystream.protocol.InputAlarms;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.OwnerOnlyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Adds and removes the workers of a running cluster. An interrupted change can be repeated. */
public final class ClusterResizer {

  private final Path directory;

  public ClusterResizer(Path directory) {
    this.directory = directory;
  }

  /** Adds a worker on this machine to the configuration file, starts it, and returns its name. */
  public String addLocalWorker() throws IOException {
    ClusterConfig config = openCluster().getConfig();
    List<NodeSpec> nodes = config.spec().nodes();
    String host = nodes.get(0).host();
    if (nodes.stream().anyMatch(node -> !node.host().equals(host))) {
      throw new ConfigurationException(
          "the cluster spans several hosts; add the worker to %s, start it with tally node, and pass its name"
              .formatted(config.file()));
    }
    String name =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "worker-" + index)
            .filter(
                candidate ->
                    config.spec().findNode(candidate).isEmpty()
                        && !Files.exists(config.getDataDirectory(candidate)))
            // The credential of a removed worker may have been revoked.
            .filter(
                candidate ->
                    config.credentialsDirectory() == null
                        || !config.getCredentialStore().hasWorkerFile(candidate))
            .findFirst()
            .orElseThrow();
    int lastPort =
        nodes.stream()
            .flatMap(node -> node.listEndpoints().stream())
            .mapToInt(Endpoint::port)
            .max()
            .orElseThrow();
    String previousText = Files.readString(config.file());
    OwnerOnlyFiles.rewriteText(
        config.file(),
        previousText.stripTrailing()
            + "\nnodes += { name = %s, role = worker, host = %s, node_port = %d, http_port = %d, site_port = %d }\n"
                .formatted(name, quoteString(host), lastPort + 1, lastPort + 2, lastPort + 3));
    try {
      LocalCluster cluster = openCluster();
      if (config.credentialsDirectory() != null) {
        SecureClusterSetup.createMissingCredentials(cluster.getConfig());
      }
      cluster.startNode(name);
    } catch (ClusterException | ConfigurationException failure) {
      OwnerOnlyFiles.rewriteText(config.file(), previousText);
      throw failure;
    }
    addWorker(name);
    return name;
  }

  /** Makes the running worker {@code name} of the configuration file a member. */
  public void addWorker(String name) {
    ClusterConfig config = openCluster().getConfig();
    NodeSpec node = config.getNode(name);
    if (node.role() != Role.WORKER) {
      throw new ConfigurationException("name=%s belongs to a node of another role".formatted(name));
    }
    MembershipClient.requestChange(
        config, "/v1/workers/" + name, node, name + " has not answered the leader", () -> {});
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
        name + " is still draining; keep its data directory, and see tally cluster status",
        () ->
            listWaitReasons(cluster.getStatus(), name).stream()
                .filter(reportedReasons::add)
                .forEach(onProgress));
    if (config.spec().findNode(name).isPresent()) {
      cluster.stopNode(name);
      if (!NodeEntries.deleteEntry(config.file(), name)) {
        onProgress.accept("Delete the entry of %s from %s by hand.".formatted(name, config.file()));
      }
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
