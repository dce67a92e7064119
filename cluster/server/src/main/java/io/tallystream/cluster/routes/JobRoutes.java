package io.tallystream.cluster.routes;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.job.LookupTable;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.cluster.job.analysis.DeterminismScanner;
import io.tallystream.cluster.job.command.CommandValidator;
import io.tallystream.cluster.job.command.JobStatus;
import io.tallystream.cluster.job.command.UpgradeProbe;
import io.tallystream.cluster.process.Json;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.leader.state.JobAlarms;
import io.tallystream.coordinator.metadata.HoldView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.metadata.jobs.JobRegistry;
import io.tallystream.engine.JobVersions;
import io.tallystream.engine.SealedKeys;
import io.tallystream.http.Access;
import io.tallystream.http.HttpHandler;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.metering.BuiltInJobs;
import io.tallystream.metering.SessionTotalsJob;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.RequestLayout;
import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.LookupTableState;
import io.tallystream.protocol.sources.FileKeys;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.TaskExecutor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Serves {@code GET /v1/job} and {@code POST /v1/commands}, whose body is a {@link ControlCommand},
 * on the leader. The job's code runs off the main loop.
 */
public final class JobRoutes {
  public static final String JOB_PATH = "/v1/job";
  public static final String COMMANDS_PATH = "/v1/commands";

  /**
   * The query parameter of a sender that has not waited for acknowledged input. For an upgrade that
   * closes keys, the answer then has a field of this name instead of a batch, and nothing changes.
   */
  public static final String DEFER_CLOSE_NAME = "defer_close";

  /** The field with the branch that planned a command's batch. Earlier releases omit it. */
  public static final String BRANCH_ID_NAME = "branch_id";

  /** A browser cannot send this type to another origin without a preflight request. */
  public static final String COMMAND_MEDIA_TYPE = "application/x-protobuf";

  /** Release 0.4 cannot load a job version with the option of those checks. */
  private static final int SESSION_CHECKS_LEVEL = 5;

  private static final int MAX_VALIDATION_COUNT = 8;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(30);

  private final NodeEnvironment environment;
  private final Coordinator coordinator;
  private final JobLoader loader;
  private final CommandValidator validator;
  private final UpgradeProbe probe;
  private final TaskExecutor validationExecutor;
  private int validationCount;

  private JobRoutes(NodeContext context, Coordinator coordinator) {
    environment = context.environment();
    this.coordinator = coordinator;
    loader = new JobLoader(context.config().job());
    probe =
        new UpgradeProbe(
            context.config().job(), PROBE_TIMEOUT, Runtime.getRuntime().maxMemory() / 2);
    validationExecutor = environment.createSerialExecutor("command-validation");
    validator = new CommandValidator(loader, context.config().spec().partitionCount());
  }

  public static void addRoutes(NodeContext context, Coordinator coordinator) {
    JobRoutes routes = new JobRoutes(context, coordinator);
    DeterminismScanner.checkInstalledJob(routes.loader.getConfiguredJob());
    new EvictedKeyCheck(context.environment(), coordinator, routes.loader).runChecks();
    context
        .routes()
        .addRoute("GET", JOB_PATH, Access.ADMIN, routes.runOnLeader(routes::sendStatus));
    context
        .routes()
        .addRoute("POST", COMMANDS_PATH, Access.ADMIN, routes.runOnLeader(routes::handleCommand));
  }

  private HttpHandler runOnLeader(HttpHandler handler) {
    return LeaderHandlers.runOnLeader(
        environment.getEventLoop(),
        coordinator,
        (request, responder) -> {
          if (validationCount < MAX_VALIDATION_COUNT) {
            handler.handleRequest(request, responder);
          } else {
            responder.sendResponse(createUnavailable());
          }
        });
  }

  private void sendStatus(HttpRequest unusedRequest, HttpResponder responder) {
    JobRegistry registry = coordinator.getMetadata().getJobRegistry();
    JobVersion version = registry.getVersion();
    long firstBatch = registry.getFirstBatch();
    List<String> pendingCommands = coordinator.getJobs().listPendingCommands();
    boolean stalled = coordinator.getJobs().findJobStall().isPresent() && hasLastingJobAlarm();
    List<LookupTableState> loadedTables = registry.listLoadedTables();
    ByteSlice jar = getJar(version);
    runJobCode(
        environment.getComputeExecutor(),
        () -> loader.loadVersion(version, jar),
        loaded -> {
          List<LookupTable> joinedTables = loaded.pipeline().getLookupTables();
          JobStatus status =
              new JobStatus(
                  version.getNumber(),
                  loaded.name(),
                  version.getJarHash(),
                  loaded.parameters().values(),
                  firstBatch,
                  joinedTables.stream()
                      .map(
                          table ->
                              JobStatus.Table.describeTable(
                                  table, registry.getTableState(table.name()).getVersionBatch()))
                      .toList(),
                  loadedTables.stream()
                      .filter(
                          state ->
                              joinedTables.stream()
                                  .noneMatch(table -> table.name().equals(state.getTableName())))
                      .map(JobStatus.Table::parseState)
                      .toList(),
                  pendingCommands,
                  stalled);
          responder.sendResponse(HttpResponse.createJson(200, Json.formatJson(status)));
        },
        responder);
  }

  /** A job_error alone usually ends by itself, with the rejection of a poison record. */
  private boolean hasLastingJobAlarm() {
    return coordinator.getStatus().leaderStatus().stream()
        .flatMap(status -> status.alarmDetails().stream())
        .anyMatch(
            alarm ->
                JobAlarms.CODES.contains(alarm.code())
                    && !alarm.code().equals(JobAlarms.JOB_ERROR.code()));
  }

  private void handleCommand(HttpRequest request, HttpResponder responder) {
    if (!request.getMediaType().equals(COMMAND_MEDIA_TYPE)) {
      responder.sendResponse(
          HttpResponse.createError(415, "Content-Type must be " + COMMAND_MEDIA_TYPE));
      return;
    }
    ControlCommand command;
    long baseVersionNumber;
    try {
      command = RequestLayout.FLAT.parseRequest(ControlCommand.parser(), request.body());
      baseVersionNumber = CommandValidator.getBaseVersionNumber(command);
    } catch (MalformedDataException invalid) {
      responder.sendResponse(createRefusal(invalid));
      return;
    }
    JobVersion version = coordinator.getMetadata().getJobRegistry().getVersion();
    OptionalLong plannedBatch = coordinator.getMetadata().findCommandBatch(command.getId());

    if (plannedBatch.isPresent()) {
      responder.sendResponse(createResult(plannedBatch));
    } else if (baseVersionNumber > version.getNumber()) {
      responder.sendResponse(createUnavailable()); // A deposed leader may be behind the sender.
    } else if (baseVersionNumber < version.getNumber()) {
      responder.sendResponse(createResult(OptionalLong.of(JobCommands.REFUSED_BATCH)));
    } else {
      ByteSlice jar = getJar(version);
      List<LookupTableState> loadedTables =
          coordinator.getMetadata().getJobRegistry().listLoadedTables();
      long reachedMillis =
          coordinator.getTime().findTimeStatus().orElseThrow().computeReachedMillis();
      long maxAcceptedEventTimeMillis = coordinator.getMetadata().getMaxAcceptedEventTimeMillis();
      boolean awaitsSeal = coordinator.getMetadata().getSourceRegistry().awaitsEvictedKeyDecision();

      runJobCode(
          validationExecutor,
          () -> {
            if (command.getType().equals(SealedKeys.COMMAND_TYPE) && !awaitsSeal) {
              validator.checkSealable(version, jar);
            }
            if (command.getType().equals(JobCommands.UPGRADE)
                && !BuiltInJobs.NAMES.contains(
                    JobCommands.parseUpgrade(command).getVersion().getJobName())) {
              probe.checkUpgrade(command, version, jar);
            }
            return validator.validateCommand(
                command, version, jar, loadedTables, reachedMillis, maxAcceptedEventTimeMillis);
          },
          valid ->
              findRefusal(valid)
                  .or(() -> findDeferral(request, valid))
                  .ifPresentOrElse(responder::sendResponse, () -> submitCommand(valid, responder)),
          responder);
    }
  }

  /**
   * Only a validated command says whether it closes keys. The retry of a pending command is not
   * refused, because its first submission may still be planned.
   */
  private Optional<HttpResponse> findRefusal(ControlCommand command) {
    if (coordinator.getJobs().isPending(command.getId())
        || coordinator.getMetadata().findCommandBatch(command.getId()).isPresent()) {
      return Optional.empty();
    }
    Optional<String> jobStall = coordinator.getJobs().findJobStall();
    if (jobStall.isPresent() && !JobCommands.canReplan(command)) {
      return Optional.of(createStallRefusal(jobStall.get()));
    }
    Optional<String> refusalReason = coordinator.getJobs().findRefusalReason(command);
    if (refusalReason.isPresent()) {
      return Optional.of(HttpResponse.createError(422, refusalReason.get()));
    }
    if (coordinator.getMetadata().getFormatVersion() < SESSION_CHECKS_LEVEL
        && enablesSessionChecks(command)) {
      return Optional.of(
          HttpResponse.createError(
              409,
              "nothing was changed, because %s needs feature_level=%d; first run `tally cluster finalize-upgrade`"
                  .formatted(SessionTotalsJob.CHECK_SESSIONS_FROM, SESSION_CHECKS_LEVEL)));
    }
    return findCloseRefusal(command);
  }

  private Optional<HttpResponse> findCloseRefusal(ControlCommand command) {
    return Optional.of(command)
        .filter(JobCommands::closesPeriod)
        .flatMap(close -> findCloseRefusalReason())
        .map(reason -> HttpResponse.createError(409, "nothing was closed, because " + reason));
  }

  private Optional<String> findCloseRefusalReason() {
    Metadata metadata = coordinator.getMetadata();
    if (new HoldView(metadata).isBillingHeld()) {
      return Optional.of(
          "billing is held and the held usage would become an adjustment or be rejected; first run `tally cluster end-hold`");
    }
    if (metadata.getWorkerDisks().hasOpenLoss()) {
      return Optional.of(
          "the alarm input_possibly_lost is active, and resent records would become adjustments or be rejected; once they are resent, run `tally cluster dismiss-loss %d`"
              .formatted(metadata.getWorkerDisks().getLatestLoss().getNumber()));
    }
    return metadata.getSourceRegistry().listUnfinishedReplacements().stream()
        .findFirst()
        .map(FileKeys::describeUnfinished);
  }

  private static boolean enablesSessionChecks(ControlCommand command) {
    if (!command.getType().equals(JobCommands.UPGRADE)) {
      return false;
    }
    JobVersion version = JobCommands.parseUpgrade(command).getVersion();
    return version.getJobName().equals(SessionTotalsJob.NAME)
        && JobVersions.getParameters(version)
            .values()
            .containsKey(SessionTotalsJob.CHECK_SESSIONS_FROM);
  }

  private static Optional<HttpResponse> findDeferral(HttpRequest request, ControlCommand command) {
    return request
        .findQueryParameter(DEFER_CLOSE_NAME)
        .filter(value -> JobCommands.closesPeriod(command))
        .map(value -> HttpResponse.createJson(200, "{\"" + DEFER_CLOSE_NAME + "\": true}"));
  }

  private void submitCommand(ControlCommand command, HttpResponder responder) {
    List<String> silentWorkers = coordinator.getJobs().cancelIfBlocked(command);
    if (silentWorkers.isEmpty()) {
      coordinator
          .getJobs()
          .submitCommand(
              command,
              batch ->
                  responder.sendResponse(
                      batch.equals(OptionalLong.of(JobCommands.REFUSED_BATCH))
                          ? findCloseRefusal(command).orElseGet(() -> createResult(batch))
                          : createResult(batch)));
    } else {
      responder.sendResponse(
          HttpResponse.createError(
              409,
              "nothing was changed, because a change of fields needs every worker, and workers=%s do not answer the leader; start them, or remove them with `tally cluster remove-worker`"
                  .formatted(silentWorkers)));
    }
  }

  private <T> void runJobCode(
      TaskExecutor executor, Callable<T> task, Consumer<T> onSuccess, HttpResponder responder) {
    validationCount++;
    executor.submitTask(
        task,
        result -> {
          validationCount--;
          onSuccess.accept(result);
        },
        failure -> {
          validationCount--;
          responder.sendResponse(createRefusal(failure));
        });
  }

  private ByteSlice getJar(JobVersion version) {
    return coordinator
        .getMetadata()
        .getJobRegistry()
        .findJar(version.getJarHash())
        .map(ByteStrings::toSlice)
        .orElse(ByteSlice.EMPTY);
  }

  private HttpResponse createResult(OptionalLong batch) {
    if (batch.isEmpty()) {
      return createUnavailable();
    }
    return batch.getAsLong() == JobCommands.REFUSED_BATCH
        ? HttpResponse.createError(
            409,
            "another upgrade, a load of the same table or the replacement of a file came first, so run the command again; or the upgrade reruns stalled batches, and must join the tables that they load and none that they drop, and none of them may close a period")
        : createPlannedResponse(coordinator, batch.getAsLong());
  }

  /**
   * Names the batch with its branch, because a restore or a fork can reuse an unpublished number.
   */
  static HttpResponse createPlannedResponse(Coordinator coordinator, long batch) {
    int branchId =
        TimelineMarks.findBranchId(coordinator.getMetadata().getTimeline().getBranches(), batch)
            .orElse(0);
    return HttpResponse.createJson(
        200, Json.formatJson(new TreeMap<>(Map.of("batch", batch, BRANCH_ID_NAME, branchId))));
  }

  private static HttpResponse createStallRefusal(String stall) {
    return HttpResponse.createError(
        409,
        "nothing was changed, because %s This change could apply only to later batches. See \"The job stalls a batch\" in docs/runbook.md"
            .formatted(stall.endsWith(".") ? stall : stall + "."));
  }

  private static HttpResponse createRefusal(Throwable failure) {
    return HttpResponse.createError(
        400, Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
  }

  private static HttpResponse createUnavailable() {
    return HttpResponse.createUnavailable("this coordinator does not lead or is busy");
  }
}
