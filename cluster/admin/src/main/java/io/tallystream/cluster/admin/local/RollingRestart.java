package io.tallystream.cluster.admin.local;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Principal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Restarts each node on this machine in turn, each once all data has its copies again. */
public final class RollingRestart {
  private static final Duration TIMEOUT = Duration.ofMinutes(15);
  private static final Duration PROGRESS_DELAY = Duration.ofSeconds(20);

  private final LocalCluster cluster;
  private final NodeHttpClient client;
  private final Consumer<String> onProgress;

  /** {@code onProgress} receives a sentence for each restart, and for the causes of a long wait. */
  public RollingRestart(Path directory, Consumer<String> onProgress) {
    this.onProgress = onProgress;
    cluster = LocalCluster.openCluster(directory, LaunchOptions.DEFAULT);
    client = new NodeHttpClient(cluster.getConfig(), Principal.Kind.MONITOR);
  }

  /** The coordinators go first, because the leader's file must have an edit before a worker's. */
  public void restartNodes() {
    List<NodeSpec> nodes =
        cluster.getConfig().spec().nodes().stream()
            .filter(node -> cluster.findProcess(node.name()).isPresent())
            .sorted(Comparator.comparing(node -> node.role() != Role.COORDINATOR))
            .toList();
    if (nodes.isEmpty()) {
      throw new ClusterException(
          "no running node was started from %s; use 'tally cluster start', or restart each node on its own host"
              .formatted(cluster.getConfig().file().getParent()));
    }
    List<String> stoppedNames = cluster.listStoppedMembers();
    if (!stoppedNames.isEmpty()) {
      throw new ClusterException(
          "the nodes %s are stopped; run 'tally cluster start', and then repeat this command"
              .formatted(stoppedNames));
    }
    nodes.stream().filter(node -> node.role() == Role.COORDINATOR).forEach(this::checkAddress);
    waitUntilReplicated(() -> true);
    for (NodeSpec node : nodes) {
      cluster.stopNode(node.name());
      cluster.startNode(node.name());
      waitUntilReplicated(() -> isAnswering(node));
      onProgress.accept("Restarted %s.".formatted(node.name()));
    }
  }

  private void checkAddress(NodeSpec coordinator) {
    if (!Polling.waitUntil(PROGRESS_DELAY, () -> isAnswering(coordinator))) {
      throw new ClusterException(
          "%s does not answer at %s (%s); run 'tally cluster move-coordinator' for a new address, or stop and start the whole cluster for an expired certificate"
              .formatted(
                  coordinator.name(),
                  coordinator.getHttpEndpoint(),
                  client.findProblem(coordinator).orElse("connection refused")));
    }
  }

  private boolean isAnswering(NodeSpec node) {
    cluster.checkRunning(node);
    return client
        .fetchText(node, node.role() == Role.LEDGER ? "/v1/status" : "/health")
        .isPresent();
  }

  private void waitUntilReplicated(BooleanSupplier precondition) {
    // Only the leader is asked, because a node that is yet to restart may have its old address.
    BooleanSupplier replicated =
        () -> precondition.getAsBoolean() && getLeaderStatus().path("fully_replicated").asBoolean();
    if (Polling.waitUntil(PROGRESS_DELAY, replicated)) {
      return;
    }
    Set<String> reportedReasons = new HashSet<>();
    if (!Polling.waitUntil(
        TIMEOUT,
        () -> {
          listWaitReasons().stream().filter(reportedReasons::add).forEach(onProgress);
          return replicated.getAsBoolean();
        })) {
      throw new ClusterException(
          "the cluster is not fully replicated after %d minutes; see 'tally cluster status'"
              .formatted(TIMEOUT.toMinutes()));
    }
  }

  private List<String> listWaitReasons() {
    List<String> reasons = new ArrayList<>();
    reasons.add("Waiting until the cluster is fully replicated; see 'tally cluster status'.");
    for (JsonNode alarm : getLeaderStatus().path("alarm_details")) {
      reasons.add(
          "Alarm %s: %s".formatted(alarm.path("code").asText(), alarm.path("next_step").asText()));
    }
    return reasons;
  }

  private JsonNode getLeaderStatus() {
    return Objects.requireNonNullElse(cluster.getStatus().leaderReport(), MissingNode.getInstance())
        .path("leader_status");
  }
}
