package io.tallystream.cluster.admin.local;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.coordinator.status.TimeStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code tally cluster status}. A null value is unknown.
 *
 * @param notes why there is no leader, and where the workers or their domains are not what the file
 *     suggests, as sentences
 * @param leaderReport the leader's answer to {@code GET /v1/status}
 */
public record LocalClusterStatus(
    @Nullable String leader,
    @Nullable Long epoch,
    @Nullable Long visibleBatch,
    boolean fullyReplicated,
    List<Node> nodes,
    List<String> notes,
    @Nullable TimeStatus time,
    @JsonIgnore @Nullable JsonNode leaderReport) {
  /**
   * One node.
   *
   * @param domain a worker's logged domain if a leader answers, and otherwise the file's
   * @param running whether its process exists, even if paused
   * @param problem why a query of the node failed although it may run: a timeout or a TLS error
   * @param siteAddress a worker's {@code host:port} for the site protocol
   */
  public record Node(
      String name,
      String role,
      String domain,
      @Nullable Long pid,
      boolean running,
      @Nullable String problem,
      String dataDirectory,
      String httpUrl,
      @Nullable String siteAddress) {
    @JsonIgnore
    public boolean isStopped() {
      return !running && problem == null;
    }

    @JsonIgnore
    public boolean isCoordinator() {
      return role.equals("coordinator");
    }
  }
}
