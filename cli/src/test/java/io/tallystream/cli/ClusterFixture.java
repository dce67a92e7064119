package io.tallystream.cli;

import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cluster.admin.local.LaunchOptions;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.admin.local.Ports;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.process.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;

/** A small cluster of processes, driven through the command line and HTTP. */
final class ClusterFixture implements AutoCloseable {
  static final String CSV_HEADER =
      "site_id,stream_id,sequence,subscriber_id,event_time,uplink_bytes,downlink_bytes\n";

  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int PORT_COUNT = 200;

  final Path directory;
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  ClusterFixture(Path directory) {
    this.directory = directory;
  }

  static ConditionFactory waitUpToTimeout() {
    return await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(200)).ignoreExceptions();
  }

  void createCluster(Object... options) {
    createClusterWithDefaults(
        concatenate(new Object[] {"--partitions", 8, "--batch-interval", "100ms"}, options));
  }

  /** Keeps the product's partition count and batch interval. */
  void createClusterWithDefaults(Object... options) {
    Object[] defaults = {"--base-port", Ports.findFreeRange(PORT_COUNT)};
    runClusterCommand("start", concatenate(defaults, options)).requireSuccess();
  }

  void createTlsCluster() {
    runClusterCommand(
            "init",
            "--hosts=127.0.0.1",
            "--partitions=8",
            "--batch-interval=100ms",
            "--base-port=" + Ports.findFreeRange(PORT_COUNT))
        .requireSuccess();
    runClusterCommand("start").requireSuccess();
  }

  Tally.Result runClusterCommand(String verb, Object... options) {
    return runTally(concatenate(new Object[] {"cluster", verb, "--directory", directory}, options));
  }

  Tally.Result sendFile(Path file, Object... options) {
    return runTally(concatenate(new Object[] {"send", file, "--directory", directory}, options));
  }

  JsonNode getStatus() throws IOException {
    return Json.parseJson(runClusterCommand("status", "--json").requireSuccess());
  }

  LocalCluster openCluster() {
    return LocalCluster.openCluster(directory, LaunchOptions.DEFAULT);
  }

  URI getUri(String nodeName, String path) {
    ClusterConfig config = openCluster().getConfig();
    return URI.create(config.getHttpUrl(config.getNode(nodeName)) + path);
  }

  HttpResponse<String> getPath(String nodeName, String path)
      throws IOException, InterruptedException {
    return sendRequest(HttpRequest.newBuilder(getUri(nodeName, path)));
  }

  HttpResponse<String> postRecords(String nodeName, String contentType, String body)
      throws IOException, InterruptedException {
    return sendRequest(
        HttpRequest.newBuilder(getUri(nodeName, "/v1/records"))
            .header("Content-Type", contentType)
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  /** Resends after a 503, as the HTTP API requires, until the CSV rows are acknowledged. */
  void postCsvRows(String nodeName, String rows) {
    waitUpToTimeout()
        .until(() -> postRecords(nodeName, "text/csv", CSV_HEADER + rows).statusCode() == 200);
  }

  void waitForTotals(String subscriberId, long uplinkBytes, long downlinkBytes, long recordCount) {
    String expected =
        "{\"subscriber_id\":\"%s\",\"uplink_bytes\":%s,\"downlink_bytes\":%s,\"record_count\":%s}\n"
            .formatted(subscriberId, uplinkBytes, downlinkBytes, recordCount);
    String path = "/v1/totals?subscriber_id=" + subscriberId;
    waitUpToTimeout()
        .untilAsserted(() -> assertThat(getPath("ledger-0", path).body()).isEqualTo(expected));
  }

  /** Waits until all acknowledged records are published, so that a later read sees any excess. */
  void waitForEmptyBacklog() throws InterruptedException {
    Thread.sleep(5 * openCluster().getConfig().spec().batchIntervalMillis());
    waitUpToTimeout()
        .until(
            () ->
                openCluster()
                        .getStatus()
                        .leaderReport()
                        .at("/leader_status/pending_record_count")
                        .asLong(-1)
                    == 0);
  }

  @Override
  public void close() {
    if (LocalCluster.hasCluster(directory)) {
      openCluster().stopCluster();
    }
  }

  private HttpResponse<String> sendRequest(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return httpClient.send(request.timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
  }

  private static Object[] concatenate(Object[] first, Object[] second) {
    return Stream.concat(Arrays.stream(first), Arrays.stream(second)).toArray();
  }
}
