package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.process.Json;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Many worker processes, and membership changes under load. Exactness is required, not speed. */
class ScalingIT {
  static final int SUBSCRIBER_COUNT = 40;

  @TempDir Path directory;

  @Test
  void staysExactWithFiftyWorkersAndRelayGrid() throws IOException {
    Path workload = Path.of("../benchmarks/workloads/workers-50.json");
    Tally.Result result =
        Tally.runTally("bench", workload, "--json", "--final-probe", "--work-directory", directory);
    JsonNode report = Json.parseJson(result.requireSuccess());
    assertThat(report.path("exact").asBoolean()).isTrue();
    assertThat(report.path("acknowledged_records").asLong()).isEqualTo(1_200_000);
    assertThat(report.at("/faults/0/applied").asBoolean()).isTrue();
    assertThat(report.at("/node_counters/relayed_ranges_total").asLong()).isPositive();
  }

  @Test
  void refusesToResizeWithNameOfNoWorker() throws IOException {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster();
      for (String name : List.of("worker-1/", "data/worker-1", "worker 1")) {
        Tally.Result result = cluster.runClusterCommand("remove-worker", name);
        assertThat(result.exitCode()).as(name).isNotZero();
        assertThat(result.errors()).contains("name=\"%s\" must match".formatted(name));
      }
      assertThat(cluster.runClusterCommand("remove-worker", "worker-9").errors())
          .contains("no worker named worker-9");
      assertThat(cluster.runClusterCommand("remove-worker", "worker-1", "--accept-loss").errors())
          .contains("worker-1 is running");
      Tally.Result result = cluster.runClusterCommand("add-worker", "ledger-0");
      assertThat(result.exitCode()).isNotZero();
      assertThat(result.errors()).contains("name=ledger-0 belongs to a node of another role");
    }
  }

  @Test
  void rollingRestartNamesStoppedNodeAndAppliesEdits() throws IOException {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster("--workers", 2);
      cluster.runClusterCommand("stop", "--node", "ledger-0").requireSuccess();
      assertThat(cluster.runClusterCommand("restart").errors()).contains("[ledger-0] are stopped");
      cluster.runClusterCommand("start").requireSuccess();
      ClusterConfig config = cluster.openCluster().getConfig();
      int port = config.getNode("ledger-0").httpPort();
      Files.writeString(
          config.file(),
          Files.readString(config.file())
              .replaceAll("name = (coordinator-.),", "name = $1, domain = rack-$1,")
              .replace("http_port = " + port, "http_port = " + (port + 100)));
      assertThat(cluster.getUri("ledger-0", "/").getPort()).isEqualTo(port + 100);

      cluster.runClusterCommand("restart").requireSuccess();

      waitUpToTimeout().until(() -> cluster.getStatus().path("fully_replicated").asBoolean());
    }
  }

  @Test
  void staysExactThroughResizingCoordinatorReplacementAndRollingRestart() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster();
      AtomicBoolean stopRequested = new AtomicBoolean();
      CompletableFuture<Long> load =
          CompletableFuture.supplyAsync(() -> sendUntilStopped(cluster, stopRequested));
      try {
        cluster.runClusterCommand("add-worker").requireSuccess();
        cluster.runClusterCommand("remove-worker", "worker-0").requireSuccess();
        // From here on, totals that depend on worker-0's disk would be lost.
        Files.move(cluster.directory.resolve("data/worker-0"), directory.resolve("worker-0"));

        String leader = cluster.getStatus().path("leader").asText();
        cluster.runClusterCommand("stop", "--node", leader).requireSuccess();
        Files.move(cluster.directory.resolve("data").resolve(leader), directory.resolve(leader));
        cluster.runClusterCommand("start", "--node", leader).requireSuccess();
        waitUpToTimeout().until(() -> cluster.getStatus().path("fully_replicated").asBoolean());

        JsonNode beforeRestart = cluster.getStatus();
        cluster.runClusterCommand("restart").requireSuccess();
        JsonNode afterRestart = cluster.getStatus();
        assertThat(afterRestart.findValuesAsText("name"))
            .contains("worker-3")
            .doesNotContain("worker-0");
        assertThat(afterRestart.findValuesAsText("pid"))
            .hasSize(7)
            .doesNotContainAnyElementsOf(beforeRestart.findValuesAsText("pid"));
        assertThat(afterRestart.path("visible_batch").asLong())
            .isGreaterThan(beforeRestart.path("visible_batch").asLong());
      } finally {
        stopRequested.set(true);
      }
      long requestCount = load.join();
      cluster.waitForEmptyBacklog();
      for (int subscriber = 0; subscriber < SUBSCRIBER_COUNT; subscriber++) {
        cluster.waitForTotals("10" + subscriber, requestCount, 3 * requestCount, requestCount);
      }
    }
  }

  /**
   * Sends one record per subscriber and request, and resends each request until it is acknowledged.
   * Returns the number of acknowledged requests.
   */
  static long sendUntilStopped(ClusterFixture cluster, AtomicBoolean stopRequested) {
    long requestCount = 0;
    while (!stopRequested.get()) {
      long sequence = requestCount;
      String body =
          IntStream.range(0, SUBSCRIBER_COUNT)
              .mapToObj(
                  index -> "%d,1,%d,10%d,1767225600000,1,3\n".formatted(index, sequence, index))
              .collect(Collectors.joining("", ClusterFixture.CSV_HEADER, ""));
      waitUpToTimeout()
          .pollDelay(Duration.ofMillis(10))
          .until(() -> postToRandomWorker(cluster, body));
      requestCount++;
    }
    return requestCount;
  }

  private static boolean postToRandomWorker(ClusterFixture cluster, String body)
      throws IOException, InterruptedException {
    List<NodeSpec> workers = cluster.openCluster().getConfig().spec().getNodes(Role.WORKER);
    NodeSpec worker = workers.get(ThreadLocalRandom.current().nextInt(workers.size()));
    return cluster.postRecords(worker.name(), "text/csv", body).statusCode() == 200;
  }
}
