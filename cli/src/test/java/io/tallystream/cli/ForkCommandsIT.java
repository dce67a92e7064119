package io.tallystream.cli;

import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Period closes, table loads and upgrades keep their order among the usage across a fork. */
class ForkCommandsIT extends ForkTestBase {
  @Test
  void keepsUsageOnItsSideOfAClose() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster);
      cluster.postCsvRows("worker-0", "1,1,0,200,2024-03-20T00:00:00Z,500,0\n");
      waitForRows(cluster, "/v1/totals", 1);
      runTally("period", "close", "2024-03-01", "-d", cluster.directory).requireSuccess();
      cluster.postCsvRows("worker-0", "1,1,1,200,2024-03-21T00:00:00Z,7,0\n");
      waitForRows(cluster, "/v1/totals", 2);

      restoreAndResolveFork(cluster);

      assertThat(waitForRows(cluster, "/v1/totals", 2))
          .map(
              row ->
                  (row.path("adjustment_batch").asLong() == 0 ? "own=" : "adjustment=")
                      + row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder("own=500", "adjustment=7");
    }
  }

  @Test
  void ignoresResendsAfterTheWorkersAreRestoredToo() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      String firstRow = "1,1,0,200,2024-03-10T00:00:00Z,500,0\n";
      String secondRow = "1,1,1,200,2024-03-10T00:00:00Z,30,0\n";
      String adjustmentRow = "1,1,2,200,2024-03-10T00:00:00Z,7,0\n";
      Object[] closeCommand = {"period", "close", "2024-03-01", "-d", cluster.directory};
      startAfterBackup(cluster);
      cluster.postCsvRows("worker-0", firstRow);
      waitForRows(cluster, "/v1/totals", 1);
      loadCycleDay(cluster, 200, 15);
      cluster.postCsvRows("worker-0", secondRow);
      waitForRows(cluster, "/v1/totals", 2);
      runTally(closeCommand).requireSuccess();
      cluster.postCsvRows("worker-0", adjustmentRow);
      waitForRows(cluster, "/v1/totals", 3);
      restoreAndResolveFork(cluster, "worker");
      cluster.postCsvRows("worker-0", firstRow + secondRow + adjustmentRow);
      cluster.postCsvRows("worker-0", "9,1,0,999,2024-05-20T00:00:00Z,9,0\n");
      assertUplinkBytes(cluster, "/v1/totals", 500L, 30L, 7L, 9L);
    }
  }

  @Test
  void keepsUsageBetweenCommandsInItsOrder() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster);
      Path cycleDays =
          Files.writeString(directory.resolve("days.csv"), "subscriber_id,cycle_day\n200,15\n");
      runTally("job", "load", "cycle_days", cycleDays, "-d", cluster.directory).requireSuccess();
      cluster.postCsvRows("worker-0", "1,1,0,200,2024-03-20T00:00:00Z,500,0\n");
      waitForRows(cluster, "/v1/totals", 1);
      Object[] closeCommand = {"period", "close", "2024-03-15", "-d", cluster.directory};
      runTally(closeCommand).requireSuccess();
      cluster.postCsvRows("worker-0", "1,1,1,200,2024-03-21T00:00:00Z,7,0\n");
      waitForRows(cluster, "/v1/totals", 2);

      restoreAndResolveFork(cluster);

      assertThat(waitForRows(cluster, "/v1/totals", 2))
          .allMatch(row -> row.toString().contains("2024-03-15"))
          .filteredOn(row -> row.path("adjustment_batch").asLong() == 0)
          .map(row -> row.path("uplink_bytes").asLong())
          .containsExactly(500L);
    }
  }

  @Test
  void keepsCorrectionsLoadsAndUpgrades() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster);
      cluster.postCsvRows(
          "worker-0", "1,1,0,201,1970-03-20T00:00:00Z,1,0\n1,1,1,200,2024-03-20T00:00:00Z,20,0\n");
      correctReject(cluster);
      waitForRows(cluster, "/v1/totals", 2);
      loadCycleDay(cluster, 200, 15);
      loadCycleDay(cluster, 202, 10);
      cluster.postCsvRows("worker-0", "1,1,2,202,2024-03-20T00:00:00Z,300,0\n");
      waitForRows(cluster, "/v1/totals", 3);
      setJobOption(cluster, "time_zone=UTC");
      setJobOption(cluster, "time_zone=Europe/Berlin");
      cluster.postCsvRows("worker-0", "1,1,3,203,2024-03-31T23:30:00Z,4000,0\n");
      waitForRows(cluster, "/v1/totals", 4);

      restoreAndResolveFork(cluster);

      assertThat(waitForRows(cluster, "/v1/totals", 4))
          .map(row -> row.path("billing_period").asText() + "=" + row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder(
              "2024-03-01=1", "2024-03-01=20", "2024-03-10=300", "2024-04-01=4000");
    }
  }

  @Test
  void billsResentFileWithoutIdsOnce() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      Path file =
          Files.writeString(
              directory.resolve("usage.csv"),
              "subscriber_id,event_time,uplink_bytes,downlink_bytes\n200,2024-03-10T00:00:00Z,500,0\n");
      Object[] closeCommand = {"period", "close", "2024-03-01", "-d", cluster.directory};
      startAfterBackup(cluster);
      runTally("send", file, "--assign-ids", "-d", cluster.directory).requireSuccess();
      waitForRows(cluster, "/v1/totals", 1);
      runTally(closeCommand).requireSuccess();
      restoreAndResolveFork(cluster, "worker");
      cluster.postCsvRows("worker-0", "1,1,0,201,2024-03-10T00:00:00Z,7,0\n");

      runTally("send", file, "--assign-ids", "-d", cluster.directory).requireSuccess();

      cluster.postCsvRows("worker-0", "9,1,0,999,2024-05-20T00:00:00Z,9,0\n");
      assertUplinkBytes(cluster, "/v1/totals", 500L, 7L, 9L);
    }
  }
}
