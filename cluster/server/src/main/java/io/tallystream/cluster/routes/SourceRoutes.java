package io.tallystream.cluster.routes;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.process.Json;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.leader.sources.SourceController;
import io.tallystream.http.Access;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.RequestLayout;
import io.tallystream.protocol.proto.FileEntry;
import io.tallystream.protocol.proto.SourceEntry;
import io.tallystream.protocol.proto.SourcePage;
import io.tallystream.protocol.proto.SourceQuery;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.FileKeys;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.runtime.FeatureLevel;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Serves the source registry on the leader. */
public final class SourceRoutes {
  /** Takes a {@link SourceQuery}, and answers with a {@link SourcePage}. */
  public static final String QUERY_PATH = "/v1/source-registry/query";

  /** Is followed by a request id, takes a {@link SourceUpdate}, and answers with 200 or 409. */
  public static final String UPDATES_PATH = "/v1/source-registry/updates/";

  /**
   * Answers a reader with a page of the registered files' {@code site_ids}. Its {@code
   * next_after_key}, unless empty, is the parameter {@code after_key} of the next page.
   */
  public static final String FILE_SITES_PATH = "/v1/source-registry/file-sites";

  public static final String MEDIA_TYPE = "application/x-protobuf";

  /** Bounds the time that one query takes from the leader's event loop. */
  public static final int MAX_KEY_COUNT = 10_000;

  private static final HttpResponse UNAVAILABLE =
      HttpResponse.createUnavailable(
          "this coordinator does not lead, is busy, or has not ruled out a fork");

  private interface SourceHandler {
    void handleRequest(SourceController sources, HttpRequest request, HttpResponder responder);
  }

  private SourceRoutes() {}

  public static void addRoutes(NodeContext context, Coordinator coordinator) {
    addRoute(
        context,
        coordinator,
        QUERY_PATH,
        (sources, request, responder) ->
            handleQuery(sources, coordinator.getMetadata().getFormatVersion(), request, responder));
    addRoute(context, coordinator, UPDATES_PATH + "{request_id}", SourceRoutes::handleUpdate);
    context
        .routes()
        .addRoute(
            "GET",
            FILE_SITES_PATH,
            Access.READ,
            LeaderHandlers.runOnLeader(
                context.environment().getEventLoop(),
                coordinator,
                (request, responder) ->
                    handleFileSites(coordinator.findSources().orElseThrow(), request, responder)));
  }

  private static void handleFileSites(
      SourceController sources, HttpRequest request, HttpResponder responder) {
    sources.readPage(
        SourceQuery.newBuilder()
            .setPrefix(FileKeys.ENTRY_PREFIX)
            .setAfterKey(request.findQueryParameter("after_key").orElse(""))
            .build(),
        page ->
            responder.sendResponse(page.map(SourceRoutes::encodeFileSites).orElse(UNAVAILABLE)));
  }

  private static HttpResponse encodeFileSites(SourcePage page) {
    List<Long> siteIds =
        page.getEntriesList().stream()
            .map(SourceEntry::getValue)
            .filter(value -> !value.isEmpty())
            .flatMap(value -> FileKeys.findValidEntry(value).stream())
            .map(FileEntry::getSiteId)
            .toList();
    String nextAfterKey =
        page.getTruncated() ? page.getEntries(page.getEntriesCount() - 1).getKey() : "";
    return HttpResponse.createJson(
        200, Json.formatJson(Map.of("site_ids", siteIds, "next_after_key", nextAfterKey)));
  }

  private static void addRoute(
      NodeContext context, Coordinator coordinator, String pattern, SourceHandler handler) {
    context
        .routes()
        .addRoute(
            "POST",
            pattern,
            Access.SOURCES,
            LeaderHandlers.runOnLeader(
                context.environment().getEventLoop(),
                coordinator,
                (request, responder) -> {
                  try {
                    handler.handleRequest(
                        coordinator.findSources().orElseThrow(), request, responder);
                  } catch (MalformedDataException invalid) {
                    responder.sendResponse(
                        HttpResponse.createError(400, String.valueOf(invalid.getMessage())));
                  }
                }));
  }

  private static void handleQuery(
      SourceController sources, int featureLevel, HttpRequest request, HttpResponder responder) {
    SourceQuery query = RequestLayout.FLAT.parseRequest(SourceQuery.parser(), request.body());
    int keyCount = query.getKeysCount() + query.getFingerprintsCount();
    if (keyCount > MAX_KEY_COUNT) {
      throw new MalformedDataException(
          "the query has %d keys and fingerprints, expected at most %d"
              .formatted(keyCount, MAX_KEY_COUNT));
    }
    int reportedLevel = featureLevel >= FeatureLevel.LEVEL_5 ? featureLevel : 0;
    sources.readPage(
        query,
        page ->
            responder.sendResponse(
                page.map(
                        found ->
                            encodePage(found.toBuilder().setFeatureLevel(reportedLevel).build()))
                    .orElse(UNAVAILABLE)));
  }

  private static void handleUpdate(
      SourceController sources, HttpRequest request, HttpResponder responder) {
    SourceUpdate update =
        RequestLayout.SOURCE_UPDATE.parseRequest(SourceUpdate.parser(), request.body());
    Optional<String> refusalReason = sources.findRefusalReason(update);
    if (refusalReason.isPresent()) {
      responder.sendResponse(HttpResponse.createError(422, refusalReason.get()));
      return;
    }
    sources.submitUpdate(
        SourceCommands.createCommand(request.getPathParameter("request_id"), update),
        applied ->
            responder.sendResponse(applied.map(SourceRoutes::encodeOutcome).orElse(UNAVAILABLE)));
  }

  private static HttpResponse encodePage(SourcePage page) {
    return HttpResponse.createBytes(200, MEDIA_TYPE, ByteSlice.wrap(page.toByteArray()));
  }

  private static HttpResponse encodeOutcome(boolean applied) {
    return applied
        ? HttpResponse.createJson(200, "{}")
        : HttpResponse.createError(409, "a condition of the update does not hold");
  }
}
