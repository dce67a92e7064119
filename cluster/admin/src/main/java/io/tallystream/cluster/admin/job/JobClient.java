package io.tallystream.cluster.admin.job;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.job.JobParameters;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.admin.ResponseBody;
import io.tallystream.cluster.admin.sources.SourceRegistryClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.job.command.JobStatus;
import io.tallystream.cluster.process.Json;
import io.tallystream.cluster.routes.DismissalRoute;
import io.tallystream.cluster.routes.JobJarRoute;
import io.tallystream.cluster.routes.JobRoutes;
import io.tallystream.cluster.routes.TimeRoutes;
import io.tallystream.cluster.routes.TimeRoutes.EventTimeBounds;
import io.tallystream.coordinator.status.TimeStatus;
import io.tallystream.engine.JobVersions;
import io.tallystream.metering.BuiltInJobs;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.RejectFilters;
import io.tallystream.protocol.TimelineProgress;
import io.tallystream.protocol.TimelineStatus;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.RejectFilter;
import io.tallystream.runtime.Principal;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Changes the job of a running cluster. It finds the leader and retries through failovers. */
public final class JobClient {
  private static final String CANCELLED_OUTCOME =
      "it is cancelled, unless 'tally job status' shows it or lists it as pending";
  private static final int READ_SLACK_MILLIS = 3000;

  private final ClusterConfig config;
  private final Duration timeout;
  private final NodeHttpClient httpClient;

  /** The batches of this client's commands that are not yet known to be published. */
  private final SortedMap<Long, Integer> branchIdsByBatch = new ConcurrentSkipListMap<>();

  /**
   * The coordinator that answered last. A paused one before it would use up a command's deadline.
   */
  private volatile int leaderIndex;

  /** Creates a client that gives up on each step after {@code timeout}. */
  public JobClient(ClusterConfig config, Duration timeout) {
    this.config = config;
    this.timeout = timeout;
    httpClient = new NodeHttpClient(config, Principal.Kind.ADMIN);
  }

  public JobStatus getStatus() {
    return Json.convertJson(callLeader(JobRoutes.JOB_PATH, null), JobStatus.class);
  }

  /** Returns the JAR of the current job version, which has {@code jarHash}. */
  public ByteSlice fetchJar(String jarHash) {
    return ByteSlice.wrap(
        Base64.getDecoder()
            .decode(callLeader(JobJarRoute.PATH + jarHash, null).path("base64").asText()));
  }

  /**
   * Plans the version after {@code current} and returns its first batch.
   *
   * @param jobName null to keep the name
   * @param jarFile null to keep the code
   * @param parameterChanges an empty value removes a parameter
   */
  public long upgradeJob(
      JobStatus current,
      @Nullable String jobName,
      @Nullable Path jarFile,
      Map<String, String> parameterChanges)
      throws IOException {
    return upgradeJob(current, jobName, jarFile, parameterChanges, List.of());
  }

  /** Plans the next version, and with it deletes the content of {@code droppedTableNames}. */
  public long upgradeJob(
      JobStatus current,
      @Nullable String jobName,
      @Nullable Path jarFile,
      Map<String, String> parameterChanges,
      List<String> droppedTableNames)
      throws IOException {
    String name = jobName == null ? current.job() : jobName;
    JobUpgrade.Builder upgrade = JobUpgrade.newBuilder().addAllDroppedTableNames(droppedTableNames);
    String jarHash = BuiltInJobs.NAMES.contains(name) ? "" : current.jarHash();
    if (jarFile != null) {
      byte[] jar = readJar(jarFile, name);
      jarHash = JobCommands.computeJarHash(ByteSlice.wrap(jar));
      upgrade.setJar(ByteString.copyFrom(jar));
    }
    JobParameters parameters =
        new JobParameters(current.parameters()).withChanges(parameterChanges);
    upgrade.setVersion(JobVersions.createVersion(current.version() + 1, name, jarHash, parameters));
    ControlCommand command =
        JobCommands.createUpgrade(UUID.randomUUID().toString(), upgrade.build());
    // Only the leader's validation shows whether the new code or options raise a bound of closeBy.
    JsonNode answer =
        sendCommand(JobRoutes.COMMANDS_PATH + "?" + JobRoutes.DEFER_CLOSE_NAME + "=true", command);
    if (!answer.has(JobRoutes.DEFER_CLOSE_NAME)) {
      return recordBatch(answer);
    }
    waitBeforeClosingKeys("the bound of closeBy");
    return submitCommand(command);
  }

  /** Returns once all input that is acknowledged by now is planned, before a bound rises. */
  public void waitBeforeClosingKeys(String boundName) {
    if (!waitUntilInputIsPlanned()) {
      throw new ClusterException(
          "acknowledged records may still be without a batch, and %s could reject them; see 'tally cluster status', or raise --timeout (nothing was changed)"
              .formatted(boundName));
    }
  }

  /** Returns once all input that is acknowledged by now is planned. */
  public void waitForEarlierInput() {
    waitForEarlierInput(OptionalLong.empty());
  }

  /** Like {@link #waitForEarlierInput()}, for the records before {@code endEventTimeMillis}. */
  public void waitForEarlierInput(OptionalLong endEventTimeMillis) {
    if (getTimeStatus().billingHeld()) {
      throw new ClusterException(
          "billing is held, and the final totals would lack the held records; first run `tally cluster end-hold` (nothing was closed)");
    }
    if (!waitUntilInputIsPlanned(endEventTimeMillis)) {
      throw new ClusterException(
          "acknowledged records may still be without a batch after %d s, and the final totals would lack them; see 'tally cluster status', raise --timeout, or make them adjustments with --skip-pending (nothing was closed)"
              .formatted(timeout.toSeconds()));
    }
  }

  /** Returns whether all input that is acknowledged by now was planned within the timeout. */
  public boolean waitUntilInputIsPlanned() {
    return waitUntilInputIsPlanned(OptionalLong.empty());
  }

  private boolean waitUntilInputIsPlanned(OptionalLong endEventTimeMillis) {
    return EarlierInput.waitUntilPlanned(
        config, timeout, () -> readPlanningDelayMillis(endEventTimeMillis));
  }

  /** Unlike the delay of the {@link TimeStatus}, this one covers unreported input. */
  private Optional<Long> readPlanningDelayMillis(OptionalLong endEventTimeMillis) {
    String path = "/v1/history?" + TimelineProgress.DELAY_NAME + "=true";
    if (endEventTimeMillis.isPresent()) {
      path += "&" + TimelineProgress.END_EVENT_TIME_NAME + "=" + endEventTimeMillis.getAsLong();
    }
    return tryCallLeader(path, null)
        .map(history -> history.path(TimelineProgress.DELAY_NAME).asLong(Long.MAX_VALUE));
  }

  /** Returns the latest batch in the metadata log. */
  public long getPlannedBatch() {
    return callLeader("/v1/history", null).path("batch").asLong();
  }

  public TimeStatus getTimeStatus() {
    return Json.convertJson(callLeader(TimeRoutes.TIME_PATH, null), TimeStatus.class);
  }

  /** Returns a time that no valid record exceeds, if the cluster has logged one. */
  public OptionalLong findMaxAcceptedEventTimeMillis() {
    // Below that level, the leader may be of a release without the route.
    Long maxMillis =
        readFeatureLevel() < 5
            ? null
            : Json.convertJson(callLeader(TimeRoutes.LIMITS_PATH, null), EventTimeBounds.class)
                .maxAcceptedEventTimeMillis();
    return maxMillis == null ? OptionalLong.empty() : OptionalLong.of(maxMillis);
  }

  public int readFeatureLevel() {
    return new SourceRegistryClient(config, httpClient, timeout).readFeatureLevel();
  }

  /** Returns once a batch has set plan time to the coordinators' clocks. */
  public void acceptClocks() {
    sendCommand(
        TimeRoutes.ACCEPT_PATH,
        ControlCommand.newBuilder().setId(UUID.randomUUID().toString()).build());
  }

  /** Dismisses the rejects that match {@code filter}, and returns the batch that does so. */
  public long dismissRejects(RejectFilter filter, boolean allowsUnarchived) {
    ControlCommand dismissal = RejectFilters.createDismissal(UUID.randomUUID().toString(), filter);
    return recordBatch(
        sendCommand(
            DismissalRoute.PATH
                + (allowsUnarchived ? "?" + DismissalRoute.ALLOW_UNARCHIVED_NAME + "=1" : ""),
            dismissal,
            "it is cancelled, unless it is already in the metadata log; 'tally ledger rejects' shows the outcome once publication has caught up. A dismissal also waits until the archive and a backup have its rejects"));
  }

  /** Returns once the ledger shows {@code batch}, and this client's commands up to it. */
  public void waitUntilVisible(long batch) {
    waitForChange(batch, () -> isVisible(batch));
    checkCommandsKept(batch);
  }

  /** Throws if a restore or a fork has dropped a command up to the visible {@code lastBatch}. */
  public void checkCommandsKept(long lastBatch) {
    Map<Long, Integer> unchecked = branchIdsByBatch.headMap(lastBatch + 1);
    if (unchecked.isEmpty()) {
      return;
    }
    TimelineStatus timeline =
        Json.convertJson(callLeader("/v1/history", null), TimelineStatus.class);
    unchecked.forEach(
        (batch, branchId) -> {
          if (!timeline.containsBatch(batch, branchId)) {
            throw new ClusterException(
                "the change was planned in batch %d, which a restore or a fork has dropped; run the command again"
                    .formatted(batch));
          }
        });
    unchecked.clear();
  }

  private long recordBatch(JsonNode answer) {
    long batch = answer.path("batch").asLong();
    int branchId = answer.path(JobRoutes.BRANCH_ID_NAME).asInt();
    if (branchId != 0) {
      // A later command can have the number of a dropped batch.
      branchIdsByBatch.putIfAbsent(batch, branchId);
    }
    return batch;
  }

  /**
   * Returns once the upgrade that is planned in {@code batch} is visible. If the earlier version
   * stalls a batch before it, the upgrade is repeated, which reruns that batch.
   */
  public void waitForUpgrade(long batch) throws IOException {
    waitForChange(
        batch,
        () ->
            Polling.waitUntil(Duration.ofSeconds(1), () -> isVisible(batch))
                || getStatus().stalled());
    JobStatus status = getStatus();
    waitUntilVisible(
        status.stalled() && status.firstBatch() == batch && !isVisible(batch - 1)
            ? upgradeJob(status, null, null, Map.of())
            : batch);
  }

  private boolean isVisible(long batch) {
    return config.spec().getNodes(Role.LEDGER).stream()
        .anyMatch(shard -> getVisibleBatch(shard) >= batch);
  }

  private void waitForChange(long batch, BooleanSupplier condition) {
    if (!Polling.waitUntil(timeout, condition)) {
      throw new ClusterException(
          "the change is planned in batch %d and takes effect once all earlier batches are published, but that batch was not visible within %d s; see 'tally cluster status'"
              .formatted(batch, timeout.toSeconds()));
    }
  }

  /** Returns a reader of the current content of a table that is joined or loaded. */
  public LookupTableReader openTable(String tableName) {
    return new LookupTableReader(this, config, timeout, tableName);
  }

  int getPartitionCount() {
    return config.spec().partitionCount();
  }

  /** Returns the batch in which {@code command} is planned. */
  public long submitCommand(ControlCommand command) {
    return recordBatch(sendCommand(JobRoutes.COMMANDS_PATH, command));
  }

  private JsonNode sendCommand(String path, ControlCommand command) {
    return sendCommand(path, command, CANCELLED_OUTCOME);
  }

  /**
   * Sends {@code command} with the deadline after which this client no longer waits. Plan time can
   * stand still, so each retry derives the deadline from the remaining timeout.
   */
  private JsonNode sendCommand(String path, ControlCommand command, String timeoutOutcome) {
    ControlCommand.Builder attempt =
        command.toBuilder()
            .setDeadlineMillis(getTimeStatus().planTimeMillis() + timeout.toMillis());
    long endNanos = System.nanoTime() + timeout.toNanos();
    AtomicBoolean isRetry = new AtomicBoolean();
    return pollLeader(
        () -> {
          if (isRetry.getAndSet(true)) {
            Optional<JsonNode> status = tryCallLeader(TimeRoutes.TIME_PATH, null);
            if (status.isEmpty()) {
              return Optional.empty();
            }
            attempt.setDeadlineMillis(
                Json.convertJson(status.get(), TimeStatus.class).planTimeMillis()
                    + TimeUnit.NANOSECONDS.toMillis(endNanos - System.nanoTime()));
          }
          return tryCallLeader(path, attempt.build().toByteArray());
        },
        describeTimeout(timeoutOutcome));
  }

  private static byte[] readJar(Path jarFile, String jobName) throws IOException {
    if (BuiltInJobs.NAMES.contains(jobName)) {
      throw new ConfigurationException(
          "job=%s is built in; name the class in %s with --job".formatted(jobName, jarFile));
    }
    long sizeBytes = Files.size(jarFile);
    if (sizeBytes == 0 || sizeBytes > JobCommands.MAX_PAYLOAD_BYTES) {
      throw new ConfigurationException(
          "%s has %d bytes; an upgrade's JAR must have 1 to %d"
              .formatted(jarFile, sizeBytes, JobCommands.MAX_PAYLOAD_BYTES));
    }
    return Files.readAllBytes(jarFile);
  }

  private long getVisibleBatch(NodeSpec shard) {
    return exchangeJson(shard, "/v1/status", null)
        .map(status -> status.path("visible_batch").asLong())
        .orElse(0L);
  }

  JsonNode callLeader(String path, byte @Nullable [] body) {
    return pollLeader(
        () -> tryCallLeader(path, body),
        body == null
            ? "no leader answered within %d s".formatted(timeout.toSeconds())
            : describeTimeout(CANCELLED_OUTCOME));
  }

  private String describeTimeout(String outcome) {
    return "no leader confirmed the change within %d s; %s. See 'tally cluster status' for the cause"
        .formatted(timeout.toSeconds(), outcome);
  }

  private JsonNode pollLeader(Supplier<Optional<JsonNode>> request, String timeoutMessage) {
    List<JsonNode> answers = new ArrayList<>();
    if (!Polling.waitUntil(timeout, () -> request.get().map(answers::add).isPresent())) {
      throw new ClusterException(timeoutMessage);
    }
    return answers.get(0);
  }

  /** Asks each coordinator at most once. */
  private Optional<JsonNode> tryCallLeader(String path, byte @Nullable [] body) {
    List<NodeSpec> coordinators = config.spec().getNodes(Role.COORDINATOR);
    int firstIndex = leaderIndex;
    for (int offset = 0; offset < coordinators.size(); offset++) {
      int index = (firstIndex + offset) % coordinators.size();
      Optional<JsonNode> answer = exchangeJson(coordinators.get(index), path, body);
      if (answer.isPresent()) {
        leaderIndex = index;
        return answer;
      }
    }
    return Optional.empty();
  }

  /** Returns the body of a 200, or nothing if the node is unavailable; throws for a refusal. */
  private Optional<JsonNode> exchangeJson(NodeSpec node, String path, byte @Nullable [] body) {
    try {
      HttpURLConnection connection = httpClient.openRequest(node, path);
      if (body != null) {
        connection.setReadTimeout(
            Math.toIntExact(config.spec().batchIntervalMillis() + READ_SLACK_MILLIS));
        connection.setRequestProperty("Content-Type", JobRoutes.COMMAND_MEDIA_TYPE);
        connection.setDoOutput(true);
        connection.getOutputStream().write(body);
      }
      int status = connection.getResponseCode();
      try (InputStream input = ResponseBody.openBodyOrError(connection)) {
        if (status >= 500) {
          return Optional.empty();
        }
        JsonNode answer = Json.parseJson(new String(input.readAllBytes(), StandardCharsets.UTF_8));
        if (status == HttpURLConnection.HTTP_OK) {
          return Optional.of(answer);
        }
        String message = answer.path("error").asText();
        throw status == HttpURLConnection.HTTP_BAD_REQUEST
            ? new ConfigurationException(message)
            : new ClusterException(message);
      }
    } catch (IOException unavailable) {
      return Optional.empty();
    }
  }
}
