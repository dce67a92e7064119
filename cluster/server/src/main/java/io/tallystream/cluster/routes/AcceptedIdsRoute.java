package io.tallystream.cluster.routes;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.process.Json;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.metadata.ids.CorrectionStreams.CorrectedRun;
import io.tallystream.coordinator.status.TimeStatus;
import io.tallystream.http.Access;
import io.tallystream.http.HttpHandler;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.HashedSites;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.RunList;
import io.tallystream.runtime.TaskExecutor;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** Tells a sender how many ids of its {@link RunList} the committed plans have accepted. */
public final class AcceptedIdsRoute {
  public static final String PATH = "/v1/accepted-ids";

  /**
   * Answers with the ids of the {@link HashedSites}, as a JSON array. The path differs from that of
   * earlier releases, whose {@code send --assign-ids} therefore cannot bypass the source registry.
   */
  public static final String HASHED_SITES_PATH = PATH + "/whole-file-sites";

  /** Answers with {@link TimeStatus#planningDelayMillis}, as a JSON number or null. */
  public static final String PLANNING_DELAY_PATH = PATH + "/planning-delay";

  /** Answers a {@link RunList} of corrections with {@link Originals}. */
  public static final String ORIGINALS_PATH = PATH + "/originals";

  /** Bounds the response to a request for {@link #ORIGINALS_PATH}. */
  public static final int MAX_CORRECTION_COUNT = 100_000;

  /** Bounds the time that one request takes from the leader. */
  public static final int MAX_RUN_COUNT = 10_000;

  private static final int MAX_PENDING_COUNT = 256;

  private static final HttpResponse NOT_LEADING =
      HttpResponse.createUnavailable("this coordinator is not the leader");

  /** The response. */
  public record Body(long acceptedCount) {}

  /** The accepted originals of the requested corrections. */
  public record Originals(List<CorrectedRun> runs) {}

  private final NodeContext context;
  private final Coordinator coordinator;

  /** A request may read the whole index, which must not delay the leader's other computations. */
  private final TaskExecutor executor;

  /** Used on the main loop only. */
  private int pendingCount;

  private AcceptedIdsRoute(NodeContext context, Coordinator coordinator) {
    this.context = context;
    this.coordinator = coordinator;
    executor = context.environment().createSerialExecutor("accepted-ids");
  }

  public static void addRoutes(NodeContext context, Coordinator coordinator) {
    AcceptedIdsRoute route = new AcceptedIdsRoute(context, coordinator);
    context
        .routes()
        .addRoute("POST", PATH, Access.INGEST, route.createRunHandler(AcceptedIdsRoute::countIds));
    context
        .routes()
        .addRoute(
            "POST",
            ORIGINALS_PATH,
            Access.INGEST,
            route.createRunHandler(AcceptedIdsRoute::findOriginals));
    context
        .routes()
        .addRoute(
            "GET",
            HASHED_SITES_PATH,
            Access.INGEST,
            route.createHandler(AcceptedIdsRoute::listHashedSites));
    context
        .routes()
        .addRoute(
            "GET",
            PLANNING_DELAY_PATH,
            Access.INGEST,
            HttpHandler.runOnLoop(
                context.environment().getEventLoop(),
                (request, responder) ->
                    responder.sendResponse(describePlanningDelay(coordinator))));
  }

  private static HttpResponse describePlanningDelay(Coordinator coordinator) {
    return coordinator
        .getTime()
        .findTimeStatus()
        .map(status -> HttpResponse.createJson(200, String.valueOf(status.planningDelayMillis())))
        .orElse(NOT_LEADING);
  }

  private static HttpResponse createSiteRefusal(long siteId) {
    return HttpResponse.createError(403, "the credential does not cover site_id=" + siteId);
  }

  private HttpHandler createHandler(BiFunction<Metadata, HttpRequest, HttpResponse> query) {
    return LeaderHandlers.runUnlessForked(
        context.environment().getEventLoop(),
        coordinator,
        (request, responder) ->
            answerRequest(metadata -> query.apply(metadata, request), responder));
  }

  private void answerRequest(Function<Metadata, HttpResponse> query, HttpResponder responder) {
    if (pendingCount == MAX_PENDING_COUNT) {
      responder.sendResponse(
          HttpResponse.createUnavailable(MAX_PENDING_COUNT + " reads of accepted ids are waiting"));
      return;
    }
    pendingCount++;
    Consumer<HttpResponse> onResponse =
        response -> {
          pendingCount--;
          responder.sendResponse(response);
        };
    Metadata metadata = coordinator.getMetadata();
    executor.submitTask(
        () -> query.apply(metadata),
        onResponse,
        failure ->
            onResponse.accept(
                HttpResponse.createError(500, "cannot read the accepted ids: " + failure)));
  }

  private static HttpResponse listHashedSites(Metadata metadata, HttpRequest request) {
    return HttpResponse.createJson(
        200,
        Json.formatJson(
            Arrays.stream(metadata.getIds().listHashedSiteIds())
                .filter(request.principal()::maySendForSite)
                .toArray()));
  }

  private HttpHandler createRunHandler(BiFunction<Metadata, RunList, HttpResponse> query) {
    return createHandler(
        (metadata, request) -> queryRuns(request, runs -> query.apply(metadata, runs)));
  }

  private static HttpResponse countIds(Metadata metadata, RunList runs) {
    return HttpResponse.createJson(
        200, Json.formatJson(new Body(metadata.getIds().createSearch().countIds(runs))));
  }

  private static HttpResponse findOriginals(Metadata metadata, RunList runs) {
    List<RecordIdSet.Range> corrections = RecordIdSet.decodeRuns(runs.encodeRuns()).listRanges();
    if (corrections.stream().mapToDouble(RecordIdSet.Range::count).sum() > MAX_CORRECTION_COUNT) {
      return HttpResponse.createError(
          400, "the runs have more than %d ids".formatted(MAX_CORRECTION_COUNT));
    }
    return HttpResponse.createJson(
        200, Json.formatJson(new Originals(metadata.getIds().findOriginals(corrections))));
  }

  private static HttpResponse queryRuns(
      HttpRequest request, Function<RunList, HttpResponse> query) {
    RunList runs = new RunList();
    try {
      new ByteReader(request.body()).readCount(MAX_RUN_COUNT);
      runs.readRuns(new ByteReader(request.body()));
    } catch (MalformedDataException invalid) {
      return HttpResponse.createError(400, String.valueOf(invalid.getMessage()));
    }
    for (int index = 0; index < runs.getRunCount(); index++) {
      long siteId = runs.getSiteId(index);
      long firstSequence = runs.getFirstSequence(index);
      long count = runs.getCount(index);
      if (!request.principal().maySendForSite(siteId)) {
        return createSiteRefusal(siteId);
      }
      if (firstSequence < 0 || count < 1 || count - 1 > Long.MAX_VALUE - firstSequence) {
        return HttpResponse.createError(
            400, "first_sequence=%s and count=%s are not a run".formatted(firstSequence, count));
      }
    }
    return query.apply(runs);
  }
}
