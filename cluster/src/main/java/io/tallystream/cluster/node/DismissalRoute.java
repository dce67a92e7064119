package io.tallystream.cluster.node;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.http.Access;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.RejectFilters;
import io.tallystream.protocol.proto.RejectFilter;

/** {@code POST /v1/dismissals} on the leader, whose body is a {@link RejectFilter}. */
public final class DismissalRoute {
  public static final String PATH = "/v1/dismissals";

  /** A browser cannot send this type to another origin without a preflight request. */
  public static final String MEDIA_TYPE = "application/x-protobuf";

  /** Every checkpoint of the audit trail holds every dismissal. */
  private static final int MAX_BODY_BYTES = 8192;

  private DismissalRoute() {}

  static void addRoute(NodeContext context, Coordinator coordinator) {
    context
        .routes()
        .addRoute(
            "POST",
            PATH,
            Access.ADMIN,
            (request, responder) -> {
              RejectFilter filter = parseFilter(request);
              context
                  .environment()
                  .getEventLoop()
                  .execute(
                      () -> {
                        // A repeated dismissal changes nothing, so each request has its own id.
                        String id = "dismissal-" + context.environment().getRandom().nextLong();
                        submitDismissal(coordinator, id, filter, responder);
                      });
            });
  }

  private static RejectFilter parseFilter(HttpRequest request) {
    if (!request.getMediaType().equals(MEDIA_TYPE) || request.body().length() > MAX_BODY_BYTES) {
      throw new MalformedDataException(
          "the body must be %s of at most %d bytes".formatted(MEDIA_TYPE, MAX_BODY_BYTES));
    }
    return ByteStrings.parseMessage(RejectFilter.parser(), request.body());
  }

  private static void submitDismissal(
      Coordinator coordinator, String id, RejectFilter filter, HttpResponder responder) {
    coordinator.submitCommand(
        RejectFilters.createDismissal(id, filter),
        batch ->
            responder.sendResponse(
                batch.isPresent()
                    ? HttpResponse.createJson(200, "{\"batch\": %d}".formatted(batch.getAsLong()))
                    : HttpResponse.createUnavailable("this coordinator does not lead or is busy")));
  }
}
