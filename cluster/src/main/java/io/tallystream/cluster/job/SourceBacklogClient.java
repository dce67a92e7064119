package io.tallystream.cluster.job;

import io.tallystream.cluster.NodeHttpClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.protocol.config.Role;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Reports the age of a source's backlog to the leader; see {@link TimeRoutes}. */
public record SourceBacklogClient(ClusterConfig config, NodeHttpClient client) {
  /** The result completes when every coordinator has answered or timed out. */
  public CompletableFuture<?> sendReport(UUID sourceId, OptionalLong backlogAgeMillis) {
    return CompletableFuture.allOf(
        client
            .startUploads(
                config.spec().getNodes(Role.COORDINATOR),
                TimeRoutes.SOURCES_PATH + sourceId,
                backlogAgeMillis.isPresent()
                    ? Long.toString(backlogAgeMillis.getAsLong())
                    : TimeRoutes.FINISHED)
            .toArray(CompletableFuture[]::new));
  }
}
