package io.tallystream.benchmarks.check;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.tallystream.cluster.admin.ResponseBody;
import io.tallystream.runtime.Endpoint;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Blocking reads of the ledger's HTTP API. Thread-safe. */
public final class LedgerClient {
  /** The response to {@code GET /v1/status}. */
  public record Status(long visibleBatch, long epoch, Map<String, Long> rejectedWrites) {}

  /** A response with a status other than 200. */
  static final class HttpStatusException extends IOException {
    private static final long serialVersionUID = 1;
    private final int statusCode;

    HttpStatusException(String url, int statusCode) {
      super("GET %s returned status=%d".formatted(url, statusCode));
      this.statusCode = statusCode;
    }
  }

  static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private static final int STATUS_TIMEOUT_MILLIS = 500;
  private static final int LONG_POLL_MILLIS = 2000;
  private static final int MANIFEST_TIMEOUT_MILLIS = 10_000;
  private static final int TOTALS_TIMEOUT_MILLIS = 120_000;

  private final List<Endpoint> shards;

  /** The nodes whose last request got no response, each with its latest probe. */
  private final Map<Endpoint, CompletableFuture<Void>> probesBySilentNode =
      new ConcurrentHashMap<>();

  private final @Nullable SSLSocketFactory tls;

  public LedgerClient(List<Endpoint> shards, @Nullable SSLSocketFactory tls) {
    this.tls = tls;
    this.shards = shards;
  }

  /** Sends a GET request and returns the body of its 200 response. */
  public static InputStream openBody(
      @Nullable SSLSocketFactory tls, Endpoint server, String path, int timeoutMillis)
      throws IOException {
    String url = (tls == null ? "http://" : "https://") + server + path;
    HttpURLConnection connection =
        (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection https) {
      https.setSSLSocketFactory(tls);
    }
    connection.setConnectTimeout(timeoutMillis);
    connection.setReadTimeout(timeoutMillis);
    int statusCode = connection.getResponseCode();
    if (statusCode != HttpURLConnection.HTTP_OK) {
      connection.disconnect();
      throw new HttpStatusException(url, statusCode);
    }
    return ResponseBody.openBody(connection);
  }

  public int getShardCount() {
    return shards.size();
  }

  /**
   * Reads the status from node {@code selector} modulo the node count, or the next one that
   * responds, as all methods do.
   */
  public Status fetchStatus(long selector) throws IOException {
    return fetchStatus(selector, "", STATUS_TIMEOUT_MILLIS);
  }

  /** Returns the status once {@code batch} is visible, or the long poll has timed out. */
  Status waitForBatch(long selector, long batch) throws IOException {
    String query = "?wait_for_batch=" + batch + "&timeout_ms=" + LONG_POLL_MILLIS;
    return fetchStatus(selector, query, LONG_POLL_MILLIS + STATUS_TIMEOUT_MILLIS);
  }

  /** Returns a visible batch's manifest, or nothing if the ledger no longer has it. */
  Optional<BatchManifest> fetchManifest(long selector, long batch) throws IOException {
    try (InputStream body =
        openSelected(selector, "/v1/batches/" + batch, MANIFEST_TIMEOUT_MILLIS)) {
      return Optional.of(MAPPER.readValue(body, BatchManifest.class));
    } catch (HttpStatusException exception) {
      if (exception.statusCode == HttpURLConnection.HTTP_GONE) {
        return Optional.empty();
      }
      throw exception;
    }
  }

  /** Opens {@code GET /v1/totals} with {@code query}, which is empty or starts with "?". */
  InputStream openTotals(long selector, String query) throws IOException {
    return openSelected(selector, "/v1/totals" + query, TOTALS_TIMEOUT_MILLIS);
  }

  private Status fetchStatus(long selector, String query, int timeoutMillis) throws IOException {
    try (InputStream body = openSelected(selector, "/v1/status" + query, timeoutMillis)) {
      return MAPPER.readValue(body, Status.class);
    }
  }

  private InputStream openSelected(long selector, String path, int timeoutMillis)
      throws IOException {
    Endpoint node = selectNode(selector);
    try {
      return openBody(tls, node, path, timeoutMillis);
    } catch (IOException failure) {
      if (shards.size() > 1 && !(failure instanceof HttpStatusException)) {
        probesBySilentNode.putIfAbsent(node, CompletableFuture.completedFuture(null));
        startProbe(node);
      }
      throw failure;
    }
  }

  /** Skips silent nodes, whose timeouts would count as stalls of the ledger. */
  private Endpoint selectNode(long selector) {
    for (int offset = 0; offset < shards.size(); offset++) {
      Endpoint node = shards.get(Math.floorMod(selector + offset, shards.size()));
      if (!probesBySilentNode.containsKey(node)) {
        return node;
      }
      startProbe(node);
    }
    return shards.get(Math.floorMod(selector, shards.size()));
  }

  private void startProbe(Endpoint node) {
    probesBySilentNode.computeIfPresent(
        node,
        (key, probe) -> probe.isDone() ? CompletableFuture.runAsync(() -> probeNode(node)) : probe);
  }

  private void probeNode(Endpoint node) {
    try {
      openBody(tls, node, "/health", STATUS_TIMEOUT_MILLIS).close();
      probesBySilentNode.remove(node);
    } catch (IOException silent) {
      // The next request that skips the node probes it again.
    }
  }
}
