package io.tallystream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.Json;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FollowIT {
  @TempDir Path directory;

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
