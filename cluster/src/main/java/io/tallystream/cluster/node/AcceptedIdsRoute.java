package io.tallystream.cluster.node;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cluster.Json;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.http.Access;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.RunList;

/** Tells a sender how many ids of its {@link RunList} the committed plans have accepted. */
public final class AcceptedIdsRoute {
  public static final String PATH = "/v1/accepted-ids";

  /** Bounds the time that one request takes from the leader. */
  public static final int MAX_RUN_COUNT = 10_000;

  /** The response. */
  public record Body(long acceptedCount) {}

  private AcceptedIdsRoute() {}

  static void addRoute(NodeContext context, Coordinator coordinator) {
    context
        .routes()
        .addRoute(
            "POST",
            PATH,
            Access.INGEST,
            (request, responder) ->
                context
                    .environment()
                    .getEventLoop()
                    .execute(() -> answerRequest(context, coordinator, request, responder)));
  }

  private static void answerRequest(
      NodeContext context, Coordinator coordinator, HttpRequest request, HttpResponder responder) {
    if (!coordinator.isLeading()) {
      responder.sendResponse(HttpResponse.createUnavailable("this coordinator is not the leader"));
      return;
    }
    Metadata metadata = coordinator.getMetadata();
    context
        .environment()
        .getComputeExecutor()
        .submitTask(
            () -> countIds(metadata, request),
            responder::sendResponse,
            failure ->
                responder.sendResponse(
                    HttpResponse.createError(500, "cannot count the accepted ids: " + failure)));
  }

  private static HttpResponse countIds(Metadata metadata, HttpRequest request) {
    RunList runs = new RunList();
    try {
      new ByteReader(request.body()).readCount(MAX_RUN_COUNT);
      runs.readRuns(new ByteReader(request.body()));
    } catch (MalformedDataException invalid) {
      return HttpResponse.createError(400, String.valueOf(invalid.getMessage()));
    }
    long acceptedCount = 0;
    for (int index = 0; index < runs.getRunCount(); index++) {
      long siteId = runs.getSiteId(index);
      long firstSequence = runs.getFirstSequence(index);
      long count = runs.getCount(index);
      if (!request.principal().maySendForSite(siteId)) {
        return HttpResponse.createError(403, "the credential does not cover site_id=" + siteId);
      }
      if (firstSequence < 0 || count < 1 || count - 1 > Long.MAX_VALUE - firstSequence) {
        return HttpResponse.createError(
            400, "first_sequence=%s and count=%s are not a run".formatted(firstSequence, count));
      }
      acceptedCount +=
          metadata.countAcceptedIds(siteId, runs.getStreamId(index), firstSequence, count);
    }
    return HttpResponse.createJson(200, Json.formatJson(new Body(acceptedCount)));
  }
}
