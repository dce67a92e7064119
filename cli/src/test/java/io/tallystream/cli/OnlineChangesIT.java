package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.FeatureLevel;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every change that needs no stop, in one cluster under load. Exactness is required, not speed. */
class OnlineChangesIT {
  private static final int NEXT_LEVEL = FeatureLevel.BUILD_LEVEL + 1;

  @TempDir Path directory;

  @Test
  void staysExactThroughUpgradeRollbackLedgerResizeAndCoordinatorMove() throws Exception {
    createNextRelease();
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster("--ledger-shards=3", "--set=ledger_shards_per_node=2");
      assertThat(cluster.getPath("worker-1", "/metrics").body())
          .as("the feature level of a new cluster")
          .containsPattern("tallystream_feature_level " + FeatureLevel.BUILD_LEVEL);
      AtomicBoolean stopRequested = new AtomicBoolean();
      CompletableFuture<Long> load =
          CompletableFuture.supplyAsync(() -> ScalingIT.sendUntilStopped(cluster, stopRequested));
      try {
        upgradeCluster(cluster);
        for (int count = 0; count < 3; count++) {
          runNextRelease(cluster, "add-ledger").requireSuccess();
        }
        assertThat(cluster.openCluster().getConfig().spec().getNodes(Role.LEDGER)).hasSize(6);
        for (String name : List.of("ledger-0", "ledger-4", "ledger-5", "ledger-5")) {
          runNextRelease(cluster, "remove-ledger", name).requireSuccess();
        }
        String leader = cluster.getStatus().path("leader").asText();
        runNextRelease(cluster, "move-coordinator", leader, "--host=127.0.0.2").requireSuccess();
        waitForReplication(cluster);
      } finally {
        stopRequested.set(true);
      }
      long requestCount = load.join();
      cluster.waitForEmptyBacklog();
      assertThat(cluster.getPath("ledger-3", "/v1/totals").body().lines())
          .hasSize(ScalingIT.SUBSCRIBER_COUNT)
          .allMatch(
              row ->
                  row.endsWith(
                      "\"uplink_bytes\":%d,\"downlink_bytes\":%d,\"record_count\":%d}"
                          .formatted(requestCount, 3 * requestCount, requestCount)));
    }
  }

  private void upgradeCluster(ClusterFixture cluster) {
    List<String> half = List.of("coordinator-0", "coordinator-1", "ledger-0", "worker-0");
    half.forEach(name -> upgradeNode(cluster, name));
    assertThat(runNextRelease(cluster, "finalize-upgrade").errors())
        .contains("worker-1 supports only level " + FeatureLevel.BUILD_LEVEL);
    for (String name : half) {
      startPresentRelease(cluster, name);
      waitForReplication(cluster);
    }
    runNextRelease(cluster, "restart").requireSuccess();
    runNextRelease(cluster, "finalize-upgrade").requireSuccess();
    waitUpToTimeout()
        .until(
            () ->
                cluster
                    .getPath("worker-1", "/metrics")
                    .body()
                    .lines()
                    .anyMatch(
                        line ->
                            line.matches(
                                "tallystream_feature_level\\b.* %d(\\.0)?".formatted(NEXT_LEVEL))));

    startPresentRelease(cluster, "worker-1");
    waitUpToTimeout()
        .until(
            () -> cluster.openCluster().describeExit("worker-1").contains("format=" + NEXT_LEVEL));
    upgradeNode(cluster, "worker-1");
  }

  private static void startPresentRelease(ClusterFixture cluster, String name) {
    cluster.openCluster().stopNode(name);
    cluster.runClusterCommand("start", "--node", name);
  }

  private void upgradeNode(ClusterFixture cluster, String name) {
    cluster.openCluster().stopNode(name);
    runNextRelease(cluster, "start", "--node", name).requireSuccess();
    waitForReplication(cluster);
  }

  private static void waitForReplication(ClusterFixture cluster) {
    waitUpToTimeout().until(() -> cluster.openCluster().getStatus().fullyReplicated());
  }

  /** Copies this build, and raises the copy's feature level. */
  private void createNextRelease() throws IOException {
    Path launcher = Path.of(System.getProperty("tallystream.launcher"));
    Path library = Files.createDirectories(directory.resolve("next/lib"));
    Files.copy(
        launcher,
        Files.createDirectory(directory.resolve("next/bin")).resolve("tally"),
        StandardCopyOption.COPY_ATTRIBUTES);
    try (DirectoryStream<Path> jars =
        Files.newDirectoryStream(launcher.resolveSibling("../lib"), "*.jar")) {
      for (Path jar : jars) {
        Path copy = Files.copy(jar, library.resolve(jar.getFileName()));
        if (jar.getFileName().toString().startsWith("tallystream-runtime")) {
          try (FileSystem content = FileSystems.newFileSystem(copy)) {
            Files.writeString(
                content.getPath("io/tallystream/runtime/max-feature-level.txt"), NEXT_LEVEL + "\n");
          }
        }
      }
    }
  }

  private Tally.Result runNextRelease(ClusterFixture cluster, String... arguments) {
    List<String> command =
        new ArrayList<>(List.of(directory.resolve("next/bin/tally").toString(), "cluster"));
    command.addAll(List.of(arguments));
    command.add("--directory=" + cluster.directory);
    return Tally.runProcess(new ProcessBuilder(command));
  }
}
