package io.tallystream.cluster.recovery;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.process.Json;
import io.tallystream.protocol.TimelineProgress;
import io.tallystream.protocol.TimelineStatus;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Principal;
import java.util.List;
import java.util.Optional;

/** Asks the coordinators about the cluster's timeline. */
public final class TimelineClient {
  private final List<NodeSpec> coordinators;
  private final NodeHttpClient client;

  /** Any kind of credential may read; {@link #requestResolution} needs the administrator's. */
  public TimelineClient(ClusterConfig config, Principal.Kind credentialKind) {
    this(config, new NodeHttpClient(config, credentialKind));
  }

  public TimelineClient(ClusterConfig config, NodeHttpClient client) {
    coordinators = config.spec().getNodes(Role.COORDINATOR);
    this.client = client;
  }

  /** Asks the leader to end a resolution's hold, and returns whether billing is no longer held. */
  public boolean requestHoldEnd(boolean keepsWindowsOpen) {
    String path = keepsWindowsOpen ? "/v1/history/billing-resumption" : "/v1/history/hold-end";
    return client.startUploads(coordinators, path, "{}").stream()
        .flatMap(upload -> upload.join().stream())
        .anyMatch(NodeHttpClient.Response::isOk);
  }

  /** Returns the leader's answer, or empty if no leader can confirm its quorum now. */
  public Optional<TimelineStatus> readTimeline() {
    return readProgress().map(TimelineProgress::status);
  }

  /**
   * Like {@link #readTimeline}. A leader of an older release reports no delay, which counts as 0.
   */
  public Optional<TimelineProgress> readProgress() {
    return client
        .startQueries(coordinators, "/v1/history?" + TimelineProgress.DELAY_NAME + "=true")
        .stream()
        .flatMap(query -> query.join().stream())
        .filter(JsonNode::isObject)
        .findFirst()
        .map(
            answer -> {
              long delayMillis = answer.path(TimelineProgress.DELAY_NAME).asLong();
              JsonNode status = ((ObjectNode) answer).without(TimelineProgress.DELAY_NAME);
              return new TimelineProgress(
                  Json.convertJson(status, TimelineStatus.class), delayMillis);
            });
  }

  /**
   * Asks the leader to resolve the fork of {@code historyNumber}; a later status shows the result.
   */
  public void requestResolution(int historyNumber) {
    for (var upload :
        client.startUploads(
            coordinators, "/v1/history/%d/resolution".formatted(historyNumber), "{}")) {
      upload
          .join()
          .filter(answer -> !answer.isOk())
          .ifPresent(
              answer -> {
                throw new ClusterException(
                    "a coordinator answered with status=%d: %s"
                        .formatted(answer.statusCode(), answer.body()));
              });
    }
  }
}
