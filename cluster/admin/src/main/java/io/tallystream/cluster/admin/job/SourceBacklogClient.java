package io.tallystream.cluster.admin.job;

import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.process.Json;
import io.tallystream.cluster.routes.TimeRoutes;
import io.tallystream.cluster.routes.TimeRoutes.ReportResponse;
import io.tallystream.protocol.config.Role;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Reports the age of a source's backlog to the leader; see {@link TimeRoutes}. */
public record SourceBacklogClient(ClusterConfig config, NodeHttpClient client) {
  /** Returns the leader's response to a report that changes nothing. */
  public Optional<ReportResponse> readStateMemory() {
    return sendReport(UUID.randomUUID(), OptionalLong.empty()).join();
  }

  /** Completes with the leader's response, once every coordinator has answered or timed out. */
  public CompletableFuture<Optional<ReportResponse>> sendReport(
      UUID sourceId, OptionalLong backlogAgeMillis) {
    var uploads =
        client.startUploads(
            config.spec().getNodes(Role.COORDINATOR),
            TimeRoutes.SOURCES_PATH + sourceId,
            backlogAgeMillis.isPresent()
                ? Long.toString(backlogAgeMillis.getAsLong())
                : TimeRoutes.FINISHED);
    return CompletableFuture.allOf(uploads.toArray(CompletableFuture[]::new))
        .thenApply(
            none ->
                uploads.stream()
                    .flatMap(upload -> upload.join().stream())
                    .filter(NodeHttpClient.Response::isOk)
                    .flatMap(response -> NodeHttpClient.parseBody(response.body()).stream())
                    .map(body -> Json.convertJson(body, ReportResponse.class))
                    .findFirst());
  }
}
