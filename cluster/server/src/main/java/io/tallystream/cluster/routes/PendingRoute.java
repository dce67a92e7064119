package io.tallystream.cluster.routes;

import io.tallystream.api.job.Transform;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.cluster.process.Json;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.status.ClusterStatus.AlarmStatus;
import io.tallystream.http.Access;
import io.tallystream.http.HttpHandler;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.runtime.NodeEnvironment;
import java.util.List;
import java.util.Map;

/**
 * {@code GET /v1/pending} on the leader: the records per site that are stored and not yet visible.
 */
public final class PendingRoute {
  /** Up to {@code lastInexactBatch}, a record may count as rejected once for each partition. */
  record Body(
      long publishedBatch,
      long lastInexactBatch,
      Map<Long, Long> sites,
      List<AlarmStatus> alarms,
      List<String> unfinishedReplacements) {}

  private PendingRoute() {}

  public static void addRoute(NodeContext context, Coordinator coordinator) {
    NodeEnvironment environment = context.environment();
    boolean hasFlatMap =
        JobLoader.loadJob(context.config().job()).pipeline().source().getTransforms().stream()
            .anyMatch(Transform.FlatMap.class::isInstance);
    context
        .routes()
        .addRoute(
            "GET",
            "/v1/pending",
            Access.READ,
            HttpHandler.runOnLoop(
                environment.getEventLoop(),
                (request, responder) ->
                    answerRequest(environment, coordinator, hasFlatMap, responder)));
  }

  private static void answerRequest(
      NodeEnvironment environment,
      Coordinator coordinator,
      boolean hasFlatMap,
      HttpResponder responder) {
    // An upgrade may have added a flatMap, and replaced JARs are not kept.
    boolean mayHaveSplitRecords =
        hasFlatMap
            || !coordinator.getMetadata().getJobRegistry().getVersion().getJarHash().isEmpty();
    List<String> unfinishedReplacements =
        coordinator.getMetadata().getSourceRegistry().listUnfinishedReplacements();
    coordinator
        .findPendingRecords()
        .ifPresentOrElse(
            pending ->
                environment
                    .getComputeExecutor()
                    .submitTask(
                        () ->
                            Json.formatJson(
                                new Body(
                                    pending.publishedBatch(),
                                    mayHaveSplitRecords ? pending.lastVersion1Batch() : 0,
                                    pending.countBySite(),
                                    pending.alarms(),
                                    unfinishedReplacements)),
                        json -> responder.sendResponse(HttpResponse.createJson(200, json)),
                        failure ->
                            responder.sendResponse(
                                HttpResponse.createError(
                                    500, "cannot count the pending records: " + failure))),
            () ->
                responder.sendResponse(
                    HttpResponse.createUnavailable(
                        "this coordinator is not a leader that knows the ledger's state")));
  }
}
