package io.tallystream.cli;

import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.CorrectionIds;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** A record that reused an id stays a reject across a fork. */
class ForkConflictsIT extends ForkTestBase {
  @Test
  void keepsConflicts() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster);
      cluster.postCsvRows("worker-0", "1,1,0,200,2024-03-20T00:00:00Z,1,0\n");
      waitForRows(cluster, "/v1/totals", 1);
      cluster.postCsvRows("worker-0", "1,1,0,200,2024-03-20T00:00:00Z,20,0\n");
      cluster.postCsvRows(
          "worker-0", "1,1,0,200,2024-03-20T00:00:00Z,30,0\n1,1,1,201,2024-03-20T00:00:00Z,4,0\n");
      waitForRows(cluster, "/v1/totals", 2);
      cluster.postCsvRows("worker-0", "1,1,1,201,2024-03-20T00:00:00Z,50,0\n");
      waitForRows(cluster, "/v1/rejects", 3);
      runTally("period", "close", "2024-03-01", "-d", cluster.directory).requireSuccess();

      restoreAndResolveFork(cluster);

      assertThat(waitForRows(cluster, "/v1/rejects", 3))
          .map(row -> row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder(20L, 30L, 50L);
      assertThat(waitForRows(cluster, "/v1/totals", 2))
          .map(row -> row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder(1L, 4L);
    }
  }

  @Test
  void rejectsConflictWhoseOriginalTheRestoredWorkersLack() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster);
      cluster.postCsvRows("worker-0", "1,1,0,200,2024-03-20T00:00:00Z,1,0\n");
      waitForRows(cluster, "/v1/totals", 1);
      runTally("period", "close", "2024-03-01", "-d", cluster.directory).requireSuccess();
      restoreAndResolveFork(cluster, "worker");
      cluster.postCsvRows("worker-0", "1,1,0,200,2024-03-20T00:00:00Z,20,0\n");

      assertUplinkBytes(cluster, "/v1/rejects", 20L);
      assertUplinkBytes(cluster, "/v1/totals", 1L);
    }
  }

  @Test
  void keepsAChainOfConflicts() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster);
      cluster.postCsvRows("worker-0", "1,1,0,200,2024-03-20T00:00:00Z,1,0\n");
      waitForRows(cluster, "/v1/totals", 1);
      cluster.postCsvRows(
          "worker-1", "1,1,0,200,2024-03-20T00:00:00Z,8,0\n1,1,1,200,2024-03-20T00:00:00Z,20,0\n");
      waitForRows(cluster, "/v1/rejects", 1);
      cluster.postCsvRows(
          "worker-0", "1,1,1,200,2024-03-20T00:00:00Z,9,0\n1,1,2,200,2024-03-20T00:00:00Z,300,0\n");
      waitForRows(cluster, "/v1/rejects", 2);
      Object[] closeCommand = {"period", "close", "2024-03-01", "-d", cluster.directory};
      runTally(closeCommand).requireSuccess();
      cluster.postCsvRows("worker-0", "1,1,3,200,2024-03-21T00:00:00Z,4000,0\n");
      waitForRows(cluster, "/v1/totals", 2);

      restoreAndResolveFork(cluster);

      assertThat(waitForRows(cluster, "/v1/totals", 2))
          .map(row -> row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder(321L, 4000L);
      assertThat(waitForRows(cluster, "/v1/rejects", 2))
          .map(row -> row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder(8L, 9L);
    }
  }

  @Test
  void billsOnlyTheFirstCorrectionOfARejectWithTwoCorrectionIds() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster("--workers", 2, "--job", "period-totals");
      cluster.postCsvRows(
          "worker-0", "1,1,0,200,1970-03-20T00:00:00Z,1,0\n1,1,1,200,1970-03-20T00:00:00Z,20,0\n");
      waitForRows(cluster, "/v1/rejects", 2);
      correctOpenRejects(cluster);
      waitForRows(cluster, "/v1/rejects", 0);

      cluster.postCsvRows(
          "worker-0",
          "1,%d,0,200,2024-03-20T00:00:00Z,1,0\n1,%1$d,1,200,1970-03-20T00:00:00Z,20,0\n"
              .formatted(CorrectionIds.deriveId(1, 0, /* planVersion= */ 0).streamId()));
      assertThat(waitForRows(cluster, "/v1/rejects", 2))
          .allMatch(row -> row.path("reason").asText().equals("repeated_correction"));
      Files.delete(directory.resolve("rejects.csv"));
      correctOpenRejects(cluster);
      cluster.postCsvRows("worker-0", "1,1,2,201,2024-03-20T00:00:00Z,300,0\n");

      assertThat(waitForRows(cluster, "/v1/totals", 2))
          .map(row -> row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder(21L, 300L);
    }
  }
}
