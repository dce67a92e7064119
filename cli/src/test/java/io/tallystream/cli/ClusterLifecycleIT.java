package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.config.ClusterConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterLifecycleIT {
  private static final int SIGTERM_EXIT_CODE = 143;

  @TempDir Path scratchDirectory;
  private ClusterFixture cluster;

  @BeforeEach
  void createFixture() {
    cluster = new ClusterFixture(scratchDirectory.resolve("my cluster"));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void totalsSurviveLostDiskPausedLeaderAndRestart() throws Exception {
    cluster.createCluster();
    cluster.postCsvRows("worker-0", "1,1,0,007,1767225600000,10,100\n");
    cluster.waitForTotals("007", 10, 100, 1);

    cluster.runClusterCommand("stop", "--node", "worker-0").requireSuccess();
    assertThat(cluster.getStatus().path("fully_replicated").asBoolean()).isFalse();
    Files.move(cluster.directory.resolve("data/worker-0"), scratchDirectory.resolve("lost"));
    cluster.runClusterCommand("start", "--node", "worker-0").requireSuccess();
    cluster.postCsvRows(
        "worker-0", "1,1,0,007,1767225600000,10,100\n1,1,1,007,1767225600000,1,1\n");
    cluster.waitForTotals("007", 11, 101, 2);
    waitUpToTimeout().until(() -> cluster.getStatus().path("fully_replicated").asBoolean());

    JsonNode beforePause = cluster.getStatus();
    pauseNode(beforePause.path("leader").asText());
    waitUpToTimeout()
        .until(
            () -> cluster.getStatus().path("epoch").asLong() > beforePause.path("epoch").asLong());

    cluster.runClusterCommand("stop").requireSuccess();
    JsonNode stopped = cluster.getStatus();
    assertThat(stopped.findValuesAsText("running")).hasSize(7).containsOnly("false");
    assertThat(List.of(stopped.get("leader"), stopped.get("epoch"), stopped.get("visible_batch")))
        .allMatch(JsonNode::isNull);

    assertThat(Tally.runTally("job", "status", "-d", cluster.directory, "--timeout=1s").errors())
        .contains("The cluster is stopped");
    assertThat(cluster.directory.resolve(".gitignore")).hasContent("*");

    Path logFile = Files.write(cluster.openCluster().getLogFile("worker-2"), new byte[8 << 20]);
    Tally.Result restart = cluster.runClusterCommand("start", "--workers", 5);
    restart.requireSuccess();
    assertThat(restart.errors()).contains("Ignored: --workers 5");
    cluster.postCsvRows("worker-2", "1,1,1,007,1767225600000,1,1\n1,1,2,007,1767225600000,1,1\n");
    cluster.waitForTotals("007", 12, 102, 3);
    assertThat(Path.of(logFile + ".1")).isNotEmptyFile();
    assertThat(Files.size(logFile)).isLessThan(1 << 20);
  }

  @Test
  void startFailsIfNodeExitsAfterItWasReady() throws Exception {
    cluster.createCluster("--coordinators", 1);
    LocalCluster local = cluster.openCluster();
    local.stopNode("worker-2");
    pauseNode("ledger-0");
    CompletableFuture<Void> start = CompletableFuture.runAsync(local::startCluster);
    waitUpToTimeout()
        .ignoreExceptions()
        .during(3, TimeUnit.SECONDS)
        .until(() -> cluster.getPath("worker-2", "/ready").statusCode() == 200);

    local.stopNode("worker-2");
    Tally.sendSignal("CONT", local.findProcess("ledger-0").orElseThrow());

    assertThatThrownBy(start::join).hasMessageContaining("worker-2");
  }

  @Test
  void foregroundNodeServesAndRefusesChangedPartitionCount() throws Exception {
    cluster.createCluster("--coordinators", 1, "--workers", 1, "--single-copy");
    cluster.runClusterCommand("stop", "--node", "worker-0").requireSuccess();
    Path configFile = cluster.directory.resolve(ClusterConfig.FILE_NAME);
    Object[] nodeArguments = {"node", "--config", configFile, "--name", "worker-0"};

    Process node =
        Tally.createProcess(nodeArguments).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    try {
      cluster.postCsvRows("worker-0", "1,1,0,007,1767225600000,10,100\n");
      cluster.waitForTotals("007", 10, 100, 1);
      assertThat(cluster.getStatus().at("/nodes/2/pid").asLong()).isEqualTo(node.pid());
      node.destroy();
      assertThat(node.waitFor(1, TimeUnit.MINUTES)).isTrue();
      assertThat(node.exitValue()).isEqualTo(SIGTERM_EXIT_CODE);
    } finally {
      node.destroyForcibly();
    }

    // This copy of the configuration gets a secret of its own.
    Path copy = Files.createDirectory(cluster.directory.resolve("copy")).resolve("cluster.conf");
    Files.copy(configFile, copy);
    Process foreignNode =
        Tally.createProcess("node", "--config", copy, "--name", "worker-0")
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      ClusterFixture.waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(cluster.getPath("coordinator-0", "/metrics").body())
                      .containsPattern("(?m)^tallystream_network_secret_failures_total [1-9]"));
    } finally {
      Tally.killProcess(foreignNode);
    }

    Files.writeString(
        configFile, Files.readString(configFile).replace("partitions = 8", "partitions = 9"));
    Tally.Result refusal = Tally.runTally(nodeArguments);
    assertThat(refusal.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(refusal.output()).isEmpty();
    assertThat(refusal.errors().lines().filter(line -> !line.endsWith("compiler directives added")))
        .singleElement()
        .asString()
        .contains("partitions-8", "partitions-9");
    assertThat(cluster.runClusterCommand("start").errors())
        .contains("worker-0 exited", "partitions-8");
  }

  private void pauseNode(String nodeName) {
    Tally.sendSignal("STOP", cluster.openCluster().findProcess(nodeName).orElseThrow());
  }
}
