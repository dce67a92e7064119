package io.tallystream.cluster.routes;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.http.Access;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.RejectFilters;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.RejectFilter;

/**
 * {@code POST /v1/dismissals} on the leader, whose body is a {@link ControlCommand} with a {@link
 * RejectFilter} and a deadline.
 */
public final class DismissalRoute {
  public static final String PATH = "/v1/dismissals";

  /**
   * With the value 1, this query parameter allows a dismissal of rejects that a restore would lose.
   */
  public static final String ALLOW_UNARCHIVED_NAME = "allow_unarchived";

  /** A browser cannot send this type to another origin without a preflight request. */
  private static final String MEDIA_TYPE = "application/x-protobuf";

  /** Every checkpoint of the audit trail holds every dismissal. */
  private static final int MAX_BODY_BYTES = 8192;

  private DismissalRoute() {}

  public static void addRoute(NodeContext context, Coordinator coordinator) {
    context
        .routes()
        .addRoute(
            "POST",
            PATH,
            Access.ADMIN,
            (request, responder) -> {
              ControlCommand dismissal = parseDismissal(request);
              boolean allowsUnarchived =
                  request.findQueryParameter(ALLOW_UNARCHIVED_NAME).filter("1"::equals).isPresent();
              context
                  .environment()
                  .getEventLoop()
                  .execute(
                      () -> submitDismissal(coordinator, dismissal, allowsUnarchived, responder));
            });
  }

  private static ControlCommand parseDismissal(HttpRequest request) {
    if (!request.getMediaType().equals(MEDIA_TYPE) || request.body().length() > MAX_BODY_BYTES) {
      throw new MalformedDataException(
          "the body must be %s of at most %d bytes".formatted(MEDIA_TYPE, MAX_BODY_BYTES));
    }
    ControlCommand command = ByteStrings.parseMessage(ControlCommand.parser(), request.body());
    if (command.getId().isEmpty() || !command.hasDeadlineMillis()) {
      throw new MalformedDataException("a dismissal needs an id and deadline_millis");
    }
    return RejectFilters.createDismissal(command.getId(), RejectFilters.parseDismissal(command))
        .toBuilder()
        .setDeadlineMillis(command.getDeadlineMillis())
        .build();
  }

  /** Without a pause, the archive catches up by itself, so the client retries. */
  private static HttpResponse createArchiveRefusal(Coordinator coordinator, long firstBatch) {
    String cause =
        "a restore would lose the rejects from batch %d on with their dismissal, and could bill their resent records"
            .formatted(firstBatch);
    return coordinator.getMetadata().getArchive().isPaused()
        ? HttpResponse.createError(
            409,
            cause
                + ". Run 'tally archive resume' and repeat the command, or add --allow-unarchived (nothing was dismissed)")
        : HttpResponse.createUnavailable(cause);
  }

  private static void submitDismissal(
      Coordinator coordinator,
      ControlCommand dismissal,
      boolean allowsUnarchived,
      HttpResponder responder) {
    long firstBatch = coordinator.getFirstUnarchivedBatch();
    if (!allowsUnarchived
        && firstBatch > 0
        && RejectFilters.parseDismissal(dismissal).getLastBatch() >= firstBatch
        && coordinator.getMetadata().findCommandBatch(dismissal.getId()).isEmpty()
        && !coordinator.getJobs().isPending(dismissal.getId())) {
      responder.sendResponse(createArchiveRefusal(coordinator, firstBatch));
      return;
    }
    coordinator
        .getJobs()
        .submitCommand(
            dismissal,
            batch ->
                responder.sendResponse(
                    batch.isPresent()
                        ? JobRoutes.createPlannedResponse(coordinator, batch.getAsLong())
                        : HttpResponse.createUnavailable(
                            "this coordinator does not lead or is busy")));
  }
}
