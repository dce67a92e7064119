package io.tallystream.cluster.admin.local;

import static com.typesafe.config.ConfigUtil.quoteString;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.NodeHttpClient.Response;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.admin.credentials.SecureClusterSetup;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.NodeEntries;
import io.tallystream.cluster.config.SpecValidator;
import io.tallystream.cluster.process.Json;
import io.tallystream.coordinator.leader.planning.UncopiedInputMonitor;
import io.tallystream.protocol.InputAlarms;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.OwnerOnlyFiles;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Adds and removes the workers of a running cluster. An interrupted change can be repeated. */
public final class ClusterResizer {
  private static final Duration TIMEOUT = Duration.ofMinutes(15);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(3);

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
    requestChange(config, name, node, "has not answered the leader", () -> {});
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
    requestChange(
        config,
        name,
        Map.of("removed", true, "accept_loss", acceptLoss),
        "is still draining; keep its data directory, and see tally cluster status",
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

  /** Repeats the request to every coordinator until the leader reports it done. */
  private static void requestChange(
      ClusterConfig config, String name, Object body, String pendingState, Runnable onPending) {
    NodeHttpClient client = new NodeHttpClient(config, Principal.Kind.ADMIN);
    List<NodeSpec> coordinators = config.spec().getNodes(Role.COORDINATOR);

    AtomicLong nextProgressNanos = new AtomicLong(System.nanoTime() + PROGRESS_INTERVAL.toNanos());
    boolean done =
        Polling.waitUntil(
            TIMEOUT,
            () -> {
              List<Response> answers =
                  client
                      .startUploads(coordinators, "/v1/workers/" + name, Json.formatJson(body))
                      .stream()
                      .map(CompletableFuture::join)
                      .flatMap(answer -> answer.stream())
                      .toList();
              // A final answer waits for the leader's log, so a slow disk can make it time out.
              if (answers.isEmpty()
                  && coordinators.stream()
                      .allMatch(node -> client.fetchText(node, "/v1/status").isEmpty())) {
                throw new ClusterException(
                    "no coordinator answers; start the cluster, and repeat the command for "
                        + name);
              }
              if (answers.stream().anyMatch(ClusterResizer::isDone)) {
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
          "after %d minutes, %s %s".formatted(TIMEOUT.toMinutes(), name, pendingState));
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
