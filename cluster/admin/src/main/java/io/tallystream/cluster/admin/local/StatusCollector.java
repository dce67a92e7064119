package io.tallystream.cluster.admin.local;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.process.Json;
import io.tallystream.coordinator.status.TimeStatus;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Combines process state with the answers of coordinators and ledger shards. */
final class StatusCollector {

  private final ClusterConfig config;
  private final NodeProcesses processes;
  private final NodeHttpClient httpClient;

  StatusCollector(ClusterConfig config, NodeProcesses processes, NodeHttpClient httpClient) {
    this.httpClient = httpClient;
    this.config = config;
    this.processes = processes;
  }

  LocalClusterStatus collectStatus() {
    Map<String, Long> pidsByName = new HashMap<>();
    List<NodeSpec> unmanagedNodes = new ArrayList<>();
    for (NodeSpec node : config.spec().nodes()) {
      processes
          .findProcess(node.name())
          .ifPresentOrElse(
              process -> pidsByName.put(node.name(), process.pid()),
              () -> unmanagedNodes.add(node));
    }
    var coordinatorQueries = httpClient.startQueries(getNodes(Role.COORDINATOR), "/v1/status");
    var ledgerQueries = httpClient.startQueries(getNodes(Role.LEDGER), "/v1/status");
    var healthQueries = httpClient.startQueries(unmanagedNodes, "/health");
    for (JsonNode health : joinAnswers(healthQueries)) {
      if (isOwnCluster(health)) {
        pidsByName.put(health.path("name").asText(), health.path("pid").asLong());
      }
    }
    List<JsonNode> coordinators =
        joinAnswers(coordinatorQueries).stream().filter(this::isOwnCluster).toList();
    // A deposed leader may not know it yet, so the highest epoch decides.
    JsonNode leader =
        coordinators.stream()
            .filter(status -> status.hasNonNull("leader_status"))
            .max(Comparator.comparingLong(status -> status.at("/leader_status/epoch").asLong()))
            .orElse(null);
    List<JsonNode> shards = joinAnswers(ledgerQueries);
    boolean ledgerRunning =
        getNodes(Role.LEDGER).stream().anyMatch(node -> pidsByName.containsKey(node.name()));
    Long visibleBatch =
        shards.stream()
            .filter(status -> ledgerRunning)
            .map(status -> status.path("visible_batch").asLong())
            .max(Comparator.naturalOrder())
            .orElse(null);
    WorkerDomains domains = WorkerDomains.fromReport(config.spec(), leader);
    boolean fullyReplicated =
        leader != null
            && leader.at("/leader_status/fully_replicated").asBoolean()
            && shards.size() == getNodes(Role.LEDGER).size()
            && config.spec().nodes().stream()
                .filter(domains::isMember)
                .allMatch(node -> pidsByName.containsKey(node.name()));
    List<String> notes = new ArrayList<>(domains.listNotes());
    List<LocalClusterStatus.Node> nodes =
        config.spec().nodes().stream()
            .map(node -> describeNode(node, domains.getDomain(node), pidsByName.get(node.name())))
            .toList();
    if (leader == null && !nodes.stream().allMatch(LocalClusterStatus.Node::isStopped)) {
      notes.add(
          LeaderDiagnosis.describeCause(
              nodes, coordinators, String.valueOf(config.file().getParent())));
    }
    return new LocalClusterStatus(
        leader == null ? null : leader.path("name").asText(),
        leader == null ? null : leader.at("/leader_status/epoch").asLong(),
        visibleBatch,
        fullyReplicated,
        nodes,
        notes,
        leader == null ? null : Json.convertJson(leader.path("time"), TimeStatus.class),
        leader);
  }

  private LocalClusterStatus.Node describeNode(NodeSpec node, String domain, @Nullable Long pid) {
    return new LocalClusterStatus.Node(
        node.name(),
        ClusterConfig.formatRole(node.role()),
        domain,
        pid,
        pid != null,
        httpClient.findProblem(node).orElse(null),
        config.getDataDirectory(node.name()).toString(),
        config.getHttpUrl(node),
        node.role() == Role.WORKER ? node.getSiteEndpoint().toString() : null);
  }

  /** Another cluster may use the ports of this one while it is stopped. */
  private boolean isOwnCluster(JsonNode answer) {
    return answer.path("cluster_id").asText().equals(config.spec().clusterId());
  }

  private List<NodeSpec> getNodes(Role role) {
    return config.spec().getNodes(role);
  }

  private static List<JsonNode> joinAnswers(List<CompletableFuture<Optional<JsonNode>>> queries) {
    return queries.stream().flatMap(query -> query.join().stream()).toList();
  }
}
