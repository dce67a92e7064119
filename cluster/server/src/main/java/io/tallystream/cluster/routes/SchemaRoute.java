package io.tallystream.cluster.routes;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.http.Access;
import io.tallystream.http.HttpHandler;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.proto.SchemaVersion;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Serves the current encoded {@link SchemaVersion} to senders, on the leader and on every worker.
 */
public final class SchemaRoute {
  public static final String PATH = "/v1/schema-version";

  private SchemaRoute() {}

  public static void addLeaderRoute(NodeContext context, Coordinator coordinator) {
    HttpHandler handler =
        LeaderHandlers.runOnLeader(
            context.environment().getEventLoop(),
            coordinator,
            createHandler(coordinator::findSchemaVersion));
    context.routes().addRoute("GET", PATH, Access.INGEST, handler);
  }

  public static void addWorkerRoute(
      NodeContext context, Supplier<Optional<SchemaVersion>> version) {
    HttpHandler handler =
        HttpHandler.runOnLoop(context.environment().getEventLoop(), createHandler(version));
    context.routes().addRoute("GET", PATH, Access.INGEST, handler);
  }

  private static HttpHandler createHandler(Supplier<Optional<SchemaVersion>> version) {
    return (request, responder) -> responder.sendResponse(createResponse(version.get()));
  }

  private static HttpResponse createResponse(Optional<SchemaVersion> version) {
    return version.isEmpty()
        ? HttpResponse.createUnavailable("this node's schema is not confirmed as the current one")
        : HttpResponse.createBytes(
            200, "application/x-protobuf", ByteSlice.wrap(version.get().toByteArray()));
  }
}
