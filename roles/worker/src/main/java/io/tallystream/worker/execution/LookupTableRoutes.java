package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.http.Access;
import io.tallystream.http.HttpHandler;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.http.HttpRoutes;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.LookupTablePage;
import io.tallystream.worker.execution.PartitionAttempt.Task;
import io.tallystream.worker.spill.SpillableState;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Serves {@code GET /v1/lookup-table?name=NAME}, a {@link LookupTablePage} of row counts, and with
 * {@code &partition=P} that partition's rows. A partition that a task is using is left out.
 */
final class LookupTableRoutes {
  private final ExecutorContext context;
  private final Supplier<AttemptSet> attempts;
  private final Runnable onIdle;

  /** {@code onIdle} runs when a read has released a partition's state. */
  LookupTableRoutes(ExecutorContext context, Supplier<AttemptSet> attempts, Runnable onIdle) {
    this.context = context;
    this.attempts = attempts;
    this.onIdle = onIdle;
  }

  void addRoutes(HttpRoutes routes) {
    routes.addRoute(
        "GET",
        JobCommands.LOOKUP_TABLE_PATH,
        Access.ADMIN,
        HttpHandler.runOnLoop(context.environment().getEventLoop(), this::handleRequest));
  }

  private void handleRequest(HttpRequest request, HttpResponder responder) {
    Optional<String> name = request.findQueryParameter("name");
    Optional<String> partition = request.findQueryParameter("partition");
    if (name.isEmpty() || !partition.orElse("0").matches("[0-9]{1,9}")) {
      responder.sendResponse(
          HttpResponse.createError(400, "name is required, and partition must be a number"));
    } else if (partition.isPresent()) {
      sendRows(name.get(), Integer.parseInt(partition.get()), responder);
    } else {
      LookupTablePage.Builder page = LookupTablePage.newBuilder();
      for (PartitionAttempt attempt : attempts.get().getAttempts()) {
        if (attempt.canStartTask(Task.READ_LOOKUP_TABLE)) {
          page.addPartitions(describePartition(attempt, name.get()));
        }
      }
      responder.sendResponse(createResponse(page));
    }
  }

  private void sendRows(String name, int partition, HttpResponder responder) {
    PartitionAttempt attempt = attempts.get().findAttempt(partition);
    if (attempt == null || !attempt.canStartTask(Task.READ_LOOKUP_TABLE)) {
      responder.sendResponse(createResponse(LookupTablePage.newBuilder()));
      return;
    }
    SpillableState state = attempt.getState();
    LookupTablePage.Partition.Builder rows = describePartition(attempt, name);
    Consumer<HttpResponse> finishRead =
        response -> {
          attempt.finishTask();
          responder.sendResponse(response);
          onIdle.run();
        };
    attempt.startTask(Task.READ_LOOKUP_TABLE);
    context
        .environment()
        .getComputeExecutor()
        .submitTask(
            () ->
                createResponse(
                    LookupTablePage.newBuilder()
                        .addPartitions(
                            rows.addAllRows(
                                state.readState(context.job()).exportLookupRows(name)))),
            finishRead,
            failure -> finishRead.accept(HttpResponse.createError(500, failure.toString())));
  }

  private static LookupTablePage.Partition.Builder describePartition(
      PartitionAttempt attempt, String name) {
    return LookupTablePage.Partition.newBuilder()
        .setPartition(attempt.partition)
        .setBatch(attempt.getAppliedBatch())
        .setRowCount(attempt.getState().getLookupRowCount(name));
  }

  private static HttpResponse createResponse(LookupTablePage.Builder page) {
    return HttpResponse.createBytes(
        200, "application/x-protobuf", ByteSlice.wrap(page.build().toByteArray()));
  }
}
