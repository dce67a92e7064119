package io.tallystream.cluster;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code tally cluster status}. A null value is unknown.
 *
 * @param leaderReport the leader's answer to {@code GET /v1/status}
 */
public record LocalClusterStatus(
    @Nullable String leader,
    @Nullable Long epoch,
    @Nullable Long visibleBatch,
    boolean fullyReplicated,
    List<Node> nodes,
    @JsonIgnore @Nullable JsonNode leaderReport) {
  /**
   * One node.
   *
   * @param running whether its process exists, even if paused
   * @param siteAddress a worker's {@code host:port} for the site protocol
   */
  public record Node(
      String name,
      String role,
      @Nullable Long pid,
      boolean running,
      String dataDirectory,
      String httpUrl,
      @Nullable String siteAddress) {}
}
