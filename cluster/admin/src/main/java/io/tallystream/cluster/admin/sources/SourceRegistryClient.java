package io.tallystream.cluster.admin.sources;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.admin.ResponseBody;
import io.tallystream.cluster.admin.WaitWarning;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.process.Json;
import io.tallystream.cluster.routes.SourceRoutes;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.SourceEntry;
import io.tallystream.protocol.proto.SourcePage;
import io.tallystream.protocol.proto.SourceQuery;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.proto.StreamEnd;
import io.tallystream.protocol.sources.SourceStore;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads and updates the source registry, and retries through failovers. Thread-safe.
 *
 * <p>A method throws {@link ClusterException} if the leader refuses its request, or if no published
 * result arrives within the timeout. An update that timed out may still be applied.
 */
public final class SourceRegistryClient implements SourceStore {
  private static final int READ_SLACK_MILLIS = 3000;

  private record Response(int statusCode, ByteSlice body) {}

  private final Supplier<ClusterConfig> currentConfig;
  private final NodeHttpClient httpClient;
  private final Duration timeout;
  private final int readTimeoutMillis;
  private volatile int leaderIndex;

  /** With TLS, {@code httpClient} needs a gateway's or an administrator's credential. */
  public SourceRegistryClient(ClusterConfig config, NodeHttpClient httpClient, Duration timeout) {
    this(() -> config, httpClient, timeout);
  }

  /** Takes the coordinators' addresses from {@code currentConfig} at each attempt. */
  public SourceRegistryClient(
      Supplier<ClusterConfig> currentConfig, NodeHttpClient httpClient, Duration timeout) {
    this.httpClient = httpClient;
    this.timeout = timeout;
    this.currentConfig = currentConfig;
    readTimeoutMillis =
        Math.toIntExact(currentConfig.get().spec().batchIntervalMillis() + READ_SLACK_MILLIS);
  }

  @Override
  public Map<String, ByteString> readValues(Collection<String> keys) {
    Map<String, ByteString> values = new TreeMap<>();
    splitList(List.copyOf(keys))
        .forEach(page -> values.putAll(readPages(SourceQuery.newBuilder().addAllKeys(page))));
    return values;
  }

  @Override
  public SortedMap<String, ByteString> listValues(String prefix) {
    return readPages(SourceQuery.newBuilder().setPrefix(prefix));
  }

  @Override
  public List<Long> findFingerprints(List<Long> fingerprints) {
    return splitList(fingerprints)
        .map(page -> readPage(SourceQuery.newBuilder().addAllFingerprints(page).build()))
        .flatMap(page -> page.getFingerprintsList().stream())
        .toList();
  }

  @Override
  public List<StreamEnd> listStreamEnds(long siteId) {
    return readPage(SourceQuery.newBuilder().setSiteId(siteId).build()).getStreamEndsList();
  }

  @Override
  public boolean isUpgraded() {
    return readPage(SourceQuery.getDefaultInstance()).getUpgraded();
  }

  @Override
  public int readFeatureLevel() {
    return readPage(SourceQuery.getDefaultInstance()).getFeatureLevel();
  }

  @Override
  public boolean compareAndSet(SourceUpdate update) {
    return callLeader(SourceRoutes.UPDATES_PATH + UUID.randomUUID(), update).statusCode()
        == HttpURLConnection.HTTP_OK;
  }

  private static <T> Stream<List<T>> splitList(List<T> elements) {
    return IntStream.iterate(
            0, start -> start < elements.size(), start -> start + SourceRoutes.MAX_KEY_COUNT)
        .mapToObj(
            start ->
                elements.subList(
                    start, Math.min(elements.size(), start + SourceRoutes.MAX_KEY_COUNT)));
  }

  private SortedMap<String, ByteString> readPages(SourceQuery.Builder query) {
    SortedMap<String, ByteString> values = new TreeMap<>();
    SourcePage page;
    do {
      page = readPage(query.build());
      for (SourceEntry entry : page.getEntriesList()) {
        query.setAfterKey(entry.getKey());
        if (!entry.getValue().isEmpty()) {
          values.put(entry.getKey(), entry.getValue());
        }
      }
    } while (page.getTruncated());
    return values;
  }

  private SourcePage readPage(SourceQuery query) {
    return ByteStrings.parseMessage(
        SourcePage.parser(), callLeader(SourceRoutes.QUERY_PATH, query).body());
  }

  private Response callLeader(String path, MessageLite request) {
    byte[] body = request.toByteArray();
    List<Response> responses = new ArrayList<>();
    WaitWarning warning = new WaitWarning();
    if (!Polling.waitUntil(
        timeout,
        () -> {
          warning.logIfDue("the source registry does not answer");
          return tryCoordinators(path, body).map(responses::add).isPresent();
        })) {
      throw new ClusterException(
          "the source registry did not answer within %d s; it needs a leader that publishes batches, see 'tally cluster status'"
              .formatted(timeout.toSeconds()));
    }
    return responses.get(0);
  }

  private Optional<Response> tryCoordinators(String path, byte[] body) {
    List<NodeSpec> coordinators = currentConfig.get().spec().getNodes(Role.COORDINATOR);
    int firstIndex = leaderIndex;
    for (int offset = 0; offset < coordinators.size(); offset++) {
      int index = (firstIndex + offset) % coordinators.size();
      Optional<Response> response = postRequest(coordinators.get(index), path, body);
      if (response.isPresent()) {
        leaderIndex = index;
        return response;
      }
    }
    return Optional.empty();
  }

  /** Returns the leader's result, or nothing if {@code node} is unavailable or does not lead. */
  private Optional<Response> postRequest(NodeSpec node, String path, byte[] body) {
    try {
      HttpURLConnection connection = httpClient.openRequest(node, path);
      connection.setReadTimeout(readTimeoutMillis);
      connection.setRequestProperty("Content-Type", SourceRoutes.MEDIA_TYPE);
      connection.setDoOutput(true);
      connection.getOutputStream().write(body);
      int statusCode = connection.getResponseCode();
      try (InputStream input = ResponseBody.openBodyOrError(connection)) {
        if (statusCode >= 500) {
          return Optional.empty();
        }
        byte[] content = input.readAllBytes();
        if (statusCode == HttpURLConnection.HTTP_OK
            || (statusCode == HttpURLConnection.HTTP_CONFLICT
                && path.startsWith(SourceRoutes.UPDATES_PATH))) {
          return Optional.of(new Response(statusCode, ByteSlice.wrap(content)));
        }
        throw new ClusterException(
            "%s refused a request to the source registry with status=%d: %s"
                .formatted(
                    node.name(),
                    statusCode,
                    Json.parseJson(new String(content, StandardCharsets.UTF_8))
                        .path("error")
                        .asText()));
      }
    } catch (IOException unavailable) {
      return Optional.empty();
    }
  }
}
