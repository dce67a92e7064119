package io.tallystream.cluster.routes;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.http.Access;
import io.tallystream.http.HttpHandler;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.protocol.schema.SchemaVersions;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Serves the current encoded {@link SchemaVersion} to senders, on the leader and on every worker.
 */
public final class SchemaRoute {
  public static final String PATH = "/v1/schema-version";

  /**
   * Has the number of input fields that no upgrade has added. With it, the body lists the input
   * fields even for version 0, so that a sender does not depend on its own copy of the job.
   */
  public static final String INITIAL_COUNT_HEADER = "Tally-Initial-Input-Field-Count";

  /** Is true while a restore may have omitted an upgrade that appended an input field. */
  public static final String MAY_LACK_FIELDS_HEADER = "Tally-May-Lack-Fields";

  private SchemaRoute() {}

  public static void addLeaderRoute(NodeContext context, Coordinator coordinator) {
    HttpHandler handler =
        LeaderHandlers.runOnLeader(
            context.environment().getEventLoop(),
            coordinator,
            createHandler(
                context,
                onResult -> onResult.accept(coordinator.findSchemaVersion()),
                () ->
                    coordinator
                        .getMetadata()
                        .getWorkerDisks()
                        .mayLackFields(coordinator.getMetadata().getFormatVersion())));
    context.routes().addRoute("GET", PATH, Access.SCHEMA, handler);
  }

  public static void addWorkerRoute(
      NodeContext context,
      Consumer<Consumer<Optional<SchemaVersion>>> findVersion,
      BooleanSupplier mayLackFields) {
    HttpHandler handler =
        HttpHandler.runOnLoop(
            context.environment().getEventLoop(),
            createHandler(context, findVersion, mayLackFields));
    context.routes().addRoute("GET", PATH, Access.SCHEMA, handler);
  }

  private static HttpHandler createHandler(
      NodeContext context,
      Consumer<Consumer<Optional<SchemaVersion>>> findVersion,
      BooleanSupplier mayLackFields) {
    SchemaVersion initial =
        SchemaVersions.describeSchemas(0, JobLoader.loadJob(context.config().job()).getSchemas());
    return (request, responder) ->
        findVersion.accept(
            version ->
                responder.sendResponse(
                    createResponse(version, initial)
                        .withHeader(
                            MAY_LACK_FIELDS_HEADER,
                            Boolean.toString(mayLackFields.getAsBoolean()))));
  }

  private static HttpResponse createResponse(
      Optional<SchemaVersion> version, SchemaVersion initial) {
    if (version.isEmpty()) {
      return HttpResponse.createUnavailable(
          "this node's schema is not confirmed as the current one");
    }
    SchemaVersion current = version.get().getNumber() == 0 ? initial : version.get();
    return HttpResponse.createBytes(
            200, "application/x-protobuf", ByteSlice.wrap(current.toByteArray()))
        .withHeader(INITIAL_COUNT_HEADER, Integer.toString(initial.getInputFieldsCount()));
  }
}
