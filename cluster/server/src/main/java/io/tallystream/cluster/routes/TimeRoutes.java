package io.tallystream.cluster.routes;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.process.Json;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.status.TimeStatus;
import io.tallystream.http.Access;
import io.tallystream.http.HttpHandler;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.RequestLayout;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code GET /v1/time} and {@code POST /v1/time/accept}, whose body is a {@link
 * ControlCommand} with an id and a deadline, on the leader. The body of {@code PUT
 * /v1/time/sources/ID} is the age of a source's backlog in milliseconds, or {@value #FINISHED}.
 */
public final class TimeRoutes {
  /**
   * The leader's response to a source's report. Input is refused at a usage of 1. The least valid
   * event time is null before the first batch.
   */
  public record ReportResponse(
      double stateMemoryUsage,
      long stateBytes,
      long stateCapacityBytes,
      @Nullable Long minEventTimeMillis) {}

  /**
   * The response to {@code GET /v1/time/limits}, which every credential may request.
   *
   * @param minEventTimeMillis the least valid event time; null before the first batch
   * @param maxAcceptedEventTimeMillis no valid record of feature level 5 is later; null without one
   * @param currentTimeMillis the cluster's time, by which records count as future
   */
  public record EventTimeBounds(
      @Nullable Long minEventTimeMillis,
      @Nullable Long maxAcceptedEventTimeMillis,
      long currentTimeMillis) {}

  public static final String TIME_PATH = "/v1/time";
  public static final String LIMITS_PATH = "/v1/time/limits";
  public static final String ACCEPT_PATH = "/v1/time/accept";
  public static final String SOURCES_PATH = "/v1/time/sources/";
  public static final String FINISHED = "finished";

  private static final String UNAVAILABLE = "this coordinator does not lead or is busy";

  private final NodeContext context;
  private final Coordinator coordinator;

  private TimeRoutes(NodeContext context, Coordinator coordinator) {
    this.context = context;
    this.coordinator = coordinator;
  }

  public static void addRoutes(NodeContext context, Coordinator coordinator) {
    TimeRoutes routes = new TimeRoutes(context, coordinator);
    context
        .routes()
        .addRoute("GET", TIME_PATH, Access.MONITOR, routes.runOnLeader(routes::sendStatus));
    context
        .routes()
        .addRoute("GET", LIMITS_PATH, Access.AUTHENTICATED, routes.runOnLeader(routes::sendBounds));
    context
        .routes()
        .addRoute("POST", ACCEPT_PATH, Access.ADMIN, routes.runOnLeader(routes::acceptClocks));
    context
        .routes()
        .addRoute(
            "PUT",
            SOURCES_PATH + "{id}",
            Access.GATEWAY,
            routes.runOnLeader(routes::recordSourceBacklog));
  }

  private HttpHandler runOnLeader(HttpHandler handler) {
    return LeaderHandlers.runOnLeader(context.environment().getEventLoop(), coordinator, handler);
  }

  private void sendStatus(HttpRequest unusedRequest, HttpResponder responder) {
    responder.sendResponse(HttpResponse.createJson(200, Json.formatJson(getStatus())));
  }

  private void sendBounds(HttpRequest unusedRequest, HttpResponder responder) {
    long maxMillis = coordinator.getMetadata().getMaxAcceptedEventTimeMillis();
    EventTimeBounds bounds =
        new EventTimeBounds(
            findMinEventTimeMillis(),
            maxMillis == Long.MIN_VALUE ? null : Long.valueOf(maxMillis),
            getStatus().computeLatestMillis());
    responder.sendResponse(HttpResponse.createJson(200, Json.formatJson(bounds)));
  }

  private void recordSourceBacklog(HttpRequest request, HttpResponder responder) {
    String sourceId = request.getPathParameter("id");
    String age = new String(request.body().toByteArray(), StandardCharsets.UTF_8).strip();
    if (sourceId.length() > 100 || !age.matches("[0-9]{1,15}|" + FINISHED)) {
      responder.sendResponse(
          HttpResponse.createError(
              400,
              "id must have at most 100 characters, and the body 1 to 15 digits or " + FINISHED));
      return;
    }
    boolean recorded =
        coordinator
            .getTime()
            .recordSourceBacklog(
                sourceId,
                age.equals(FINISHED) ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(age)));
    responder.sendResponse(
        recorded
            ? HttpResponse.createJson(
                200,
                Json.formatJson(
                    new ReportResponse(
                        coordinator.getJobs().computeStateMemoryUsage(),
                        coordinator.getJobs().getStateBytes(),
                        coordinator.getJobs().computeStateCapacityBytes(),
                        findMinEventTimeMillis())))
            : HttpResponse.createUnavailable(UNAVAILABLE));
  }

  private @Nullable Long findMinEventTimeMillis() {
    BatchHeader header = coordinator.getMetadata().getLastHeader();
    return header.hasTimes() ? Long.valueOf(header.getTimes().getMinEventTimeMillis()) : null;
  }

  private void acceptClocks(HttpRequest request, HttpResponder responder) {
    if (!request.getMediaType().equals(JobRoutes.COMMAND_MEDIA_TYPE)) {
      responder.sendResponse(
          HttpResponse.createError(415, "Content-Type must be " + JobRoutes.COMMAND_MEDIA_TYPE));
      return;
    }
    ControlCommand command;
    try {
      command = RequestLayout.FLAT.parseRequest(ControlCommand.parser(), request.body());
      if (command.getId().isEmpty() || command.getId().length() > 100) {
        throw new MalformedDataException("id must have 1 to 100 characters");
      }
    } catch (MalformedDataException invalid) {
      responder.sendResponse(HttpResponse.createError(400, String.valueOf(invalid.getMessage())));
      return;
    }
    if (getStatus().clockMillis() == null) {
      responder.sendResponse(
          HttpResponse.createError(
              409, "no majority of the coordinators' clocks agree; correct them first"));
      return;
    }
    coordinator
        .getJobs()
        .submitCommand(
            command.toBuilder().clearPayload().setType(JobCommands.ACCEPT_CLOCKS).build(),
            batch -> responder.sendResponse(createResult(batch)));
  }

  private HttpResponse createResult(OptionalLong batch) {
    if (batch.isEmpty()) {
      return HttpResponse.createUnavailable(UNAVAILABLE);
    }
    if (coordinator.getMetadata().getLastHeader().getTimes().getAcceptBatch() < batch.getAsLong()) {
      return HttpResponse.createError(
          409, "nothing was changed, because the clocks did not agree at the cut; run it again");
    }
    return HttpResponse.createJson(200, Json.formatJson(Map.of("batch", batch.getAsLong())));
  }

  private TimeStatus getStatus() {
    return coordinator.getTime().findTimeStatus().orElseThrow();
  }
}
