package io.tallystream.cluster.routes;

import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.process.Json;
import io.tallystream.cluster.security.RevocationArchiver;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.leader.archive.BackupController;
import io.tallystream.coordinator.metadata.archive.ArchiveState;
import io.tallystream.coordinator.status.ArchiveStatus;
import io.tallystream.http.Access;
import io.tallystream.http.HttpResponse;
import io.tallystream.runtime.security.TlsContext;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * {@code PUT /v1/backups/ID} on the leader. It answers 202 with a {@code waiting_for} until a
 * backup that started after the first request with that id is valid, and then 200 with its {@code
 * batch}, or 409 if the store lacks an object that a restore needs.
 */
public final class BackupRoute {
  private BackupRoute() {}

  public static void addRoute(
      NodeContext context, Coordinator coordinator, @Nullable TlsContext tls) {
    BooleanSupplier revocationsArchived =
        RevocationArchiver.start(
            context.environment(), tls, () -> coordinator.getMetadata().getArchive().getUrl());
    context
        .routes()
        .addRoute(
            "PUT",
            "/v1/backups/{id}",
            Access.ADMIN,
            LeaderHandlers.runOnLeader(
                context.environment().getEventLoop(),
                coordinator,
                (request, responder) ->
                    responder.sendResponse(
                        requestBackup(
                            coordinator, request.getPathParameter("id"), revocationsArchived))));
  }

  private static HttpResponse requestBackup(
      Coordinator coordinator, String id, BooleanSupplier revocationsArchived) {
    if (!id.matches("[0-9]{1,18}")) {
      return HttpResponse.createError(
          400, "id=%s is not an integer of at most 18 digits".formatted(id));
    }
    ArchiveState archive = coordinator.getMetadata().getArchive();
    if (coordinator.findArchive().orElseThrow().getStatus().state()
        == ArchiveStatus.State.DISABLED) {
      return HttpResponse.createError(
          409, "the cluster has no archive; run 'tally archive enable URL'");
    }
    if (archive.isPaused() || !archive.getFenceReason().isEmpty()) {
      return HttpResponse.createError(
          409, "the archive is paused or fenced; see 'tally archive status'");
    }
    BackupController.Result result =
        coordinator.findBackups().orElseThrow().requestBackup(Long.parseLong(id));
    if (!result.restoreProblem().isEmpty()) {
      return HttpResponse.createError(
          409,
          "the backup is written, but a restore would fail: %s; see the alarm archive_incomplete"
              .formatted(result.restoreProblem()));
    }
    if (result.backup().isPresent() && revocationsArchived.getAsBoolean()) {
      return HttpResponse.createJson(
          200, Json.formatJson(Map.of("batch", result.backup().get().getPlannedBatch())));
    }
    String reason =
        result.backup().isPresent()
            ? "the revocation list is not archived"
            : result.blockingReason();
    return HttpResponse.createJson(202, Json.formatJson(Map.of("waiting_for", reason)));
  }
}
