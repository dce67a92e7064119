package io.tallystream.cluster.routes;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.http.Access;
import io.tallystream.http.HttpHandler;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.proto.SchemaVersion;
import java.util.Optional;
import java.util.function.Supplier;

/** Serves the encoded {@link SchemaVersion} to senders, on the leader and on every worker. */
public final class SchemaRoute {
  public static final String PATH = "/v1/schema-version";

  private SchemaRoute() {}

  public static void addRoute(NodeContext context, Supplier<Optional<SchemaVersion>> version) {
    context
        .routes()
        .addRoute(
            "GET",
            PATH,
            Access.INGEST,
            HttpHandler.runOnLoop(
                context.environment().getEventLoop(),
                (request, responder) -> responder.sendResponse(createResponse(version.get()))));
  }

  private static HttpResponse createResponse(Optional<SchemaVersion> version) {
    return version.isEmpty()
        ? HttpResponse.createUnavailable("this coordinator is not the leader")
        : HttpResponse.createBytes(
            200, "application/x-protobuf", ByteSlice.wrap(version.get().toByteArray()));
  }
}
