package io.tallystream.cli.send;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.api.data.Columns;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.admin.ResponseBody;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.process.Json;
import io.tallystream.cluster.routes.AcceptedIdsRoute;
import io.tallystream.coordinator.metadata.ids.CorrectionStreams.CorrectedRun;
import io.tallystream.formats.RecordReader.Run;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.Credential;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Asks the leader which record ids the cluster has accepted. */
public final class AcceptedIds {
  private static final int BUCKET_ID_COUNT = 1 << 17;

  private final NodeHttpClient httpClient;

  /** The one that answered last comes first. */
  private final List<NodeSpec> coordinators;

  public AcceptedIds(ClusterConfig config, @Nullable Credential credential) {
    httpClient = new NodeHttpClient(config, Principal.Kind.GATEWAY, credential);
    coordinators = new ArrayList<>(config.spec().getNodes(Role.COORDINATOR));
  }

  /**
   * Returns how many records of {@code spool} have an id that is accepted or that an earlier record
   * has, or nothing if no leader answers at once.
   */
  OptionalLong countDuplicates(ChunkSpool spool) throws IOException {
    try (DistinctIds ids = new DistinctIds(spool, BUCKET_ID_COUNT)) {
      long acceptedCount = 0;
      while (ids.hasNextPage()) {
        OptionalLong count = countIds(ids.readPage(), Duration.ZERO);
        if (count.isEmpty()) {
          return count;
        }
        acceptedCount += count.getAsLong();
      }
      return OptionalLong.of(acceptedCount + ids.getRepeatCount());
    }
  }

  Optional<Long> readPlanningDelayMillis() {
    return askCoordinators(AcceptedIdsRoute.PLANNING_DELAY_PATH, null)
        .filter(JsonNode::isNumber)
        .map(JsonNode::asLong);
  }

  /** Returns how many ids of {@code runs} are accepted, or nothing if no leader answers in time. */
  OptionalLong countAccepted(List<Run> runs, Duration timeout) {
    return countIds(
        runs.stream()
            .map(
                run ->
                    new IdRange(run.siteId(), run.streamId(), run.firstSequence(), run.rowCount()))
            .toList(),
        timeout);
  }

  /** As {@link #countAccepted}, for rows of site, stream, first sequence and count. */
  public OptionalLong countIds(Columns runs, Duration timeout) {
    return countIds(
        IntStream.range(0, runs.getRowCount())
            .mapToObj(
                row ->
                    new IdRange(
                        runs.getLong(0, row),
                        runs.getLong(1, row),
                        runs.getLong(2, row),
                        runs.getLong(3, row)))
            .toList(),
        timeout);
  }

  /** As {@link #countAccepted}, for one range and without a retry. */
  public OptionalLong countRange(long siteId, long streamId, long firstSequence, long count) {
    return countIds(List.of(new IdRange(siteId, streamId, firstSequence, count)), Duration.ZERO);
  }

  /** As {@link #countAccepted}, for ranges of any length. */
  OptionalLong countIds(List<IdRange> ranges, Duration timeout) {
    long total = 0;
    for (int start = 0; start < ranges.size(); start += AcceptedIdsRoute.MAX_RUN_COUNT) {
      byte[] body =
          encodeRanges(
              ranges.subList(
                  start, Math.min(ranges.size(), start + AcceptedIdsRoute.MAX_RUN_COUNT)));
      Optional<JsonNode> answer = askLeader(AcceptedIdsRoute.PATH, body, timeout);
      if (answer.isEmpty()) {
        return OptionalLong.empty();
      }
      total += Json.convertJson(answer.get(), AcceptedIdsRoute.Body.class).acceptedCount();
    }
    return OptionalLong.of(total);
  }

  /**
   * Returns the sites of the files that any release may have sent, or nothing if no leader answers
   * in time.
   */
  Optional<LongSet> readHashedSiteIds(Duration timeout) {
    return askLeader(AcceptedIdsRoute.HASHED_SITES_PATH, null, timeout)
        .map(ids -> new LongOpenHashSet(Json.convertJson(ids, long[].class)));
  }

  /**
   * Returns the accepted originals of {@code corrections}, or nothing if no leader answers in time.
   */
  Optional<List<CorrectedRun>> findOriginals(List<IdRange> corrections, Duration timeout) {
    return askLeader(AcceptedIdsRoute.ORIGINALS_PATH, encodeRanges(corrections), timeout)
        .map(answer -> Json.convertJson(answer, AcceptedIdsRoute.Originals.class).runs());
  }

  /**
   * Returns whether the leader supports {@link #findOriginals}, which release 0.4 does not, or
   * nothing if no leader answers in time.
   */
  Optional<Boolean> probeOriginalsRoute(Duration timeout) {
    List<Boolean> answers = new ArrayList<>();
    Polling.waitUntil(timeout, () -> probeOriginalsRoute().map(answers::add).isPresent());
    return answers.stream().findFirst();
  }

  private Optional<Boolean> probeOriginalsRoute() {
    byte[] body = encodeRanges(List.of());
    // A follower of release 0.4 lacks the route too, so this first selects the leader.
    if (askCoordinators(AcceptedIdsRoute.PATH, body).isEmpty()) {
      return Optional.empty();
    }
    try {
      HttpURLConnection request = sendRequest(AcceptedIdsRoute.ORIGINALS_PATH, body);
      ResponseBody.openBodyOrError(request).close();
      return switch (request.getResponseCode()) {
        case HttpURLConnection.HTTP_OK -> Optional.of(true);
        case HttpURLConnection.HTTP_NOT_FOUND -> Optional.of(false);
        default -> Optional.empty();
      };
    } catch (IOException unreachable) {
      return Optional.empty();
    }
  }

  /** Sends a request to the first of {@link #coordinators}. */
  private HttpURLConnection sendRequest(String path, byte @Nullable [] body) throws IOException {
    HttpURLConnection request = httpClient.openRequest(coordinators.get(0), path);
    if (body != null) {
      request.setRequestProperty("Content-Type", "application/octet-stream");
      request.setDoOutput(true);
      request.getOutputStream().write(body);
    }
    return request;
  }

  private static byte[] encodeRanges(List<IdRange> ranges) {
    RunList runs = new RunList();
    for (IdRange range : ranges) {
      runs.addRun(range.siteId(), range.streamId(), range.firstSequence(), range.count(), 0);
    }
    return runs.encodeRuns().toByteArray();
  }

  private Optional<JsonNode> askLeader(String path, byte @Nullable [] body, Duration timeout) {
    List<JsonNode> answers = new ArrayList<>();
    Polling.waitUntil(timeout, () -> askCoordinators(path, body).map(answers::add).isPresent());
    return answers.stream().findFirst();
  }

  private Optional<JsonNode> askCoordinators(String path, byte @Nullable [] body) {
    for (int attempt = 0; attempt < coordinators.size(); attempt++) {
      try (InputStream response = ResponseBody.openBody(sendRequest(path, body))) {
        return Optional.of(
            Json.parseJson(new String(response.readAllBytes(), StandardCharsets.UTF_8)));
      } catch (IOException notLeadingOrUnreachable) {
        Collections.rotate(coordinators, -1);
      }
    }
    return Optional.empty();
  }
}
