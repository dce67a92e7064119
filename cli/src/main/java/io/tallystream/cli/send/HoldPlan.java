package io.tallystream.cli.send;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.job.TimeOptions;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.NodeHttpClient.Response;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.admin.job.SourceBacklogClient;
import io.tallystream.cluster.admin.sources.SourceRegistryClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.job.LoadedJob;
import io.tallystream.cluster.process.Json;
import io.tallystream.cluster.routes.TimeRoutes;
import io.tallystream.cluster.routes.TimeRoutes.EventTimeBounds;
import io.tallystream.cluster.routes.TimeRoutes.ReportResponse;
import io.tallystream.formats.RecordReader.Run;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.protocol.sources.WatermarkHolds;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.Credential;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The watermark hold that keeps the unsent rows of one file from becoming late.
 *
 * @param replacedHoldIds the holds that sends of shorter versions of the file have left
 * @param minValidMillis the job's {@code min_event_time}
 * @param minMillis the earliest valid event time of the file
 */
record HoldPlan(
    SourceStore registry,
    UUID holdId,
    List<UUID> replacedHoldIds,
    String description,
    long minValidMillis,
    long minMillis) {
  /**
   * The cluster that a file goes to. {@code acceptedIdCounter} counts the ids that it has.
   *
   * @param declaredMinMillis its current {@code min_event_time}, if the user has stated it
   */
  record Target(
      ClusterConfig config,
      LoadedJob job,
      @Nullable Credential credential,
      Duration timeout,
      Optional<Long> declaredMinMillis,
      ToLongFunction<List<Run>> acceptedIdCounter) {}

  /** A run with more text than this may be divided into several frames. */
  private static final int MAX_FRAME_STRING_BYTES = 128 << 10;

  /** Without the leader's time, only a row this far ahead of the site's clock counts as future. */
  private static final Duration MAX_CLOCK_ERROR = Duration.ofDays(366);

  private static final Duration BOUNDS_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Returns the hold that {@code spool} needs, if any. It changes nothing in the cluster.
   *
   * @param onSiteOrder receives the order that replaces the hold of a site's file
   * @throws MalformedDataException if rows could become late, because no such hold is possible
   */
  static Optional<HoldPlan> planHold(
      Path path,
      ChunkSpool spool,
      RecordPrefixes prefixes,
      Target target,
      Consumer<WindowOrder> onSiteOrder)
      throws IOException {
    LoadedJob job = target.job();
    if (job.pipeline().window().isEmpty()) {
      return Optional.empty();
    }
    long latenessMillis = job.pipeline().window().get().latenessMillis();
    long configuredMinMillis = TimeOptions.parseOptions(job.parameters()).minEventTimeMillis();
    boolean isSite = isSiteCredential(target.credential());
    NodeHttpClient httpClient =
        new NodeHttpClient(target.config(), Principal.Kind.GATEWAY, target.credential());
    EventTimeOrder order =
        isSite
            ? scanSiteFile(spool, configuredMinMillis, latenessMillis, target, httpClient)
            : scanWholeFile(spool, configuredMinMillis, Long.MAX_VALUE);
    if (isOneFrame(spool, order)) {
      return Optional.empty();
    }
    if (isSite) {
      checkStreamsAreOrdered(order, latenessMillis);
      onSiteOrder.accept(new WindowOrder(job.pipeline().window().get(), order));
      return Optional.empty();
    }
    ReportResponse limits =
        readLimits(new SourceBacklogClient(target.config(), httpClient), target.timeout());
    // An upgrade may have lowered min_event_time, and only the leader has its current value.
    long minValidMillis =
        limits.minEventTimeMillis() == null ? configuredMinMillis : limits.minEventTimeMillis();
    if (minValidMillis != configuredMinMillis) {
      order = scanWholeFile(spool, minValidMillis, Long.MAX_VALUE);
    }
    HoldMemoryCheck.checkMemory(
        job.pipeline(), spool, limits, minValidMillis, target.acceptedIdCounter());
    SourceStore registry = new SourceRegistryClient(target.config(), httpClient, target.timeout());
    StreamKey assignedStream = spool.getAssignedIds().stream();
    List<UUID> replacedHoldIds = new ArrayList<>();
    for (UUID holdId : WatermarkHolds.listHolds(registry).keySet()) {
      if (prefixes.isPrefixHold(holdId, assignedStream)) {
        replacedHoldIds.add(holdId);
      }
    }
    return Optional.of(
        new HoldPlan(
            registry,
            prefixes.deriveHoldId(assignedStream),
            replacedHoldIds,
            "tally send " + path.getFileName(),
            minValidMillis,
            order.minMillis()));
  }

  WatermarkHolder createHolder() {
    return new WatermarkHolder(registry, holdId, replacedHoldIds, description);
  }

  /** Asks the leader only if its limits on event times could change the result. */
  private static EventTimeOrder scanSiteFile(
      ChunkSpool spool,
      long configuredMinMillis,
      long latenessMillis,
      Target target,
      NodeHttpClient httpClient)
      throws IOException {
    EventTimeOrder order = scanWholeFile(spool, /* minValidMillis= */ 1, Long.MAX_VALUE);
    if (order.minMillis() >= configuredMinMillis
        && order.streamDisorderMillis() <= latenessMillis) {
      return order;
    }
    Optional<EventTimeBounds> bounds = readEventTimeBounds(target, httpClient);
    if (bounds.isEmpty()) {
      // An upgrade may have lowered min_event_time, so the value of cluster.conf excludes no row.
      order = scanWithoutLeader(spool, target.declaredMinMillis().orElse(1L));
      if (target.declaredMinMillis().isPresent()
          || order.minMillis() >= configuredMinMillis
          || order.streamDisorderMillis() <= latenessMillis
          || isOneFrame(spool, order)) {
        return order;
      }
    }
    EventTimeBounds known = bounds.orElseGet(() -> requireEventTimeBounds(target, httpClient));
    // Before the first batch, no upgrade has changed the option.
    return scanWholeFile(
        spool,
        Objects.requireNonNullElse(known.minEventTimeMillis(), configuredMinMillis),
        TimeOptions.DEFAULTS.getMaxEventTimeMillis(known.currentTimeMillis()));
  }

  private static EventTimeOrder scanWithoutLeader(ChunkSpool spool, long minValidMillis)
      throws IOException {
    EventTimeOrder order =
        scanWholeFile(
            spool, minValidMillis, System.currentTimeMillis() + MAX_CLOCK_ERROR.toMillis());
    // A file without any valid time can be billed only if this clock is wrong.
    return order.minMillis() == Long.MAX_VALUE
        ? scanWholeFile(spool, minValidMillis, Long.MAX_VALUE)
        : order;
  }

  /** Gives a slow leader {@link #BOUNDS_TIMEOUT} before the file is refused. */
  private static EventTimeBounds requireEventTimeBounds(Target target, NodeHttpClient httpClient) {
    List<EventTimeBounds> answers = new ArrayList<>();
    if (!Polling.waitUntil(
        BOUNDS_TIMEOUT,
        () -> readEventTimeBounds(target, httpClient).map(answers::add).isPresent())) {
      throw new MalformedDataException(
          "a stream's rows are out of time order, some precede the min_event_time of cluster.conf, and no leader answered whether an upgrade has lowered it; repeat the send once a coordinator's HTTP port is reachable, or give the job's current value with --min-event-time");
    }
    return answers.get(0);
  }

  private static boolean isOneFrame(ChunkSpool spool, EventTimeOrder order) {
    return order.runCount() <= 1 && spool.getStringByteCount() <= MAX_FRAME_STRING_BYTES;
  }

  /**
   * Waits while a coordinator answers that it does not lead. Returns nothing if the site reaches no
   * coordinator that has the route.
   */
  private static Optional<EventTimeBounds> readEventTimeBounds(
      Target target, NodeHttpClient httpClient) {
    List<Response> responses = new ArrayList<>();
    Polling.waitUntil(
        target.timeout(),
        () -> {
          responses.clear();
          for (NodeSpec node : target.config().spec().getNodes(Role.COORDINATOR)) {
            httpClient.fetchResponse(node, TimeRoutes.LIMITS_PATH).ifPresent(responses::add);
          }
          return responses.stream().anyMatch(response -> response.statusCode() < 500)
              || responses.isEmpty();
        });
    return responses.stream()
        .filter(Response::isOk)
        .flatMap(response -> NodeHttpClient.parseBody(response.body()).stream())
        .findFirst()
        .map(body -> Json.convertJson(body, EventTimeBounds.class));
  }

  /** Includes the billed rows, so that a repeated send plans the hold of the interrupted one. */
  private static EventTimeOrder scanWholeFile(
      ChunkSpool spool, long minValidMillis, long maxValidMillis) throws IOException {
    ChunkSpool.AssignedIds ids = spool.getAssignedIds();
    spool.startReading(new ChunkSpool.AssignedIds(ids.stream(), /* skippedCount= */ 0));
    EventTimeOrder order = EventTimeOrder.scanSpool(spool, minValidMillis, maxValidMillis);
    spool.startReading(ids);
    return order;
  }

  /** {@link WindowOrder} reorders no rows within a stream. */
  private static void checkStreamsAreOrdered(EventTimeOrder order, long latenessMillis) {
    if (order.streamDisorderMillis() > latenessMillis) {
      throw new MalformedDataException(
          "a stream's rows are up to %d ms out of time order, the job's windows allow %d ms, and a site's credential cannot hold the watermark; use a gateway's credential"
              .formatted(order.streamDisorderMillis(), latenessMillis));
    }
  }

  static boolean isSiteCredential(@Nullable Credential credential) throws IOException {
    try {
      return credential != null && credential.getPrincipal().kind() == Principal.Kind.SITE;
    } catch (GeneralSecurityException invalid) {
      throw new IOException("the credential is invalid: " + invalid.getMessage(), invalid);
    }
  }

  private static ReportResponse readLimits(SourceBacklogClient client, Duration timeout) {
    List<ReportResponse> responses = new ArrayList<>();
    if (!Polling.waitUntil(
        timeout,
        () ->
            client
                .readStateMemory()
                .filter(response -> response.stateCapacityBytes() > 0)
                .map(responses::add)
                .isPresent())) {
      throw new ClusterException(
          "no leader answered within %d s, and without its hold on the watermark rows of this file could be rejected as late; see 'tally cluster status' (nothing was sent)"
              .formatted(timeout.toSeconds()));
    }
    return responses.get(0);
  }
}
