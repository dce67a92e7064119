package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.process.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FollowIT {
  @TempDir Path directory;

  @Test
  void resumesAtACursorWhoseManifestHasExpired() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster(
          "--workers",
          2,
          "--for-tests",
          "--set",
          "ledger_audit_bytes=1000",
          "--set",
          "ledger_audit_checkpoint_batches=4");
      Path cursorFile = directory.resolve("cursor");
      cluster.postCsvRows("worker-0", "1,1,0,7,1767225600000,1,1\n");
      Tally.runTally(
              "ledger",
              "follow",
              "-d",
              cluster.directory,
              "--cursor",
              cursorFile,
              "--from-batch",
              1,
              "--to-batch",
              1)
          .requireSuccess();
      AtomicLong sequence = new AtomicLong();
      waitUpToTimeout()
          .until(
              () -> {
                cluster.postCsvRows(
                    "worker-0",
                    "1,1,%d,8,1767225600000,1,1\n".formatted(sequence.incrementAndGet()));
                return cluster.getPath("ledger-0", "/v1/batches/1").statusCode() == 410;
              });
      String cursor = Files.readString(cursorFile);
      Object[] resumeCommand = {
        "ledger", "follow", "-d", cluster.directory, "--cursor", cursorFile, "--to-batch", 2
      };

      assertThat(Tally.runTally(resumeCommand).requireSuccess()).contains("\"ledger_batch\":2");

      // Batch 1 of another history has another plan time.
      Files.writeString(
          cursorFile,
          cursor.replace(
              Json.parseJson(cursor).path("anchor_time").asText(), "2026-01-01T00:00:00Z"));
      assertThat(Tally.runTally(resumeCommand).errors())
          .contains("batch=1 is no longer in the ledger's history");
    }
  }

  @Test
  void printsABatchThatExceedsItsHeap() throws Exception {
    int rowCount = 400_000;
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createClusterWithDefaults(
          "--partitions=16", "--coordinators=1", "--workers=2", "--batch-interval=3s");
      cluster.postCsvRows(
          "worker-0",
          IntStream.range(0, rowCount)
              .mapToObj(index -> "1,1," + index + "," + index + ",1767225600000,1,1\n")
              .collect(Collectors.joining()));
      cluster.waitForTotals(Integer.toString(rowCount - 1), 1, 1, 1);
      long batch =
          Json.parseJson(cluster.getPath("ledger-0", "/v1/status").body())
              .path("visible_batch")
              .asLong();
      ProcessBuilder follow =
          Tally.createProcess(
              "ledger", "follow", "-d", cluster.directory, "--from-batch", 1, "--to-batch", batch);
      follow.environment().put("TALLY_JAVA_OPTS", "-Xmx64m");

      assertThat(Tally.runProcess(follow).requireSuccess().lines().count()).isEqualTo(rowCount);
    }
  }
}
