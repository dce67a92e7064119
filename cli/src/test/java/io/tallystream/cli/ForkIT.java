package io.tallystream.cli;

import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands for a missing coordinator, a stopped cluster and a fork, on real processes. */
class ForkIT {
  @TempDir Path directory;

  @Test
  void billsEachRecordOnceAfterResumeExportAndFork() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster("--workers", 3);
      cluster.postCsvRows("worker-0", "1,1,0,01,2026-11-05T10:00:00Z,1,0\n");
      cluster.waitForTotals("01", 1, 0, 1);
      cluster.runClusterCommand("stop").requireSuccess();
      runShell(cluster, "cp -a data night");

      for (String name :
          List.of(
              "coordinator-0", "coordinator-1", "worker-0", "worker-1", "worker-2", "ledger-0")) {
        cluster.openCluster().startNode(name);
      }
      ClusterFixture.waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(cluster.runClusterCommand("status").output())
                      .contains("tally cluster resume")
                      .contains("--without coordinator-2"));
      assertThat(cluster.runClusterCommand("resume", "--without", "coordinator-2").errors())
          .contains("not confirmed");
      cluster.runClusterCommand("resume", "--without", "coordinator-2", "--yes").requireSuccess();
      cluster.postCsvRows("worker-0", "2,1,0,01,2026-11-05T10:00:00Z,20,0\n");
      cluster.waitForTotals("01", 21, 0, 2);

      cluster.openCluster().stopNode("ledger-0");
      cluster.postCsvRows("worker-1", "3,1,0,01,2026-11-05T10:00:00Z,300,0\n");
      cluster.runClusterCommand("stop").requireSuccess();
      cluster
          .runClusterCommand("export-records", "--output", directory.resolve("rescued"))
          .requireSuccess();
      assertThat(Files.readAllLines(directory.resolve("rescued/records.csv")).stream().skip(1))
          .singleElement()
          .asString()
          .startsWith("3,1,0,01,");

      runShell(
          cluster,
          "rm -r data/coordinator-* data/worker-* && cp -a night/coordinator-* night/worker-* data");
      assertThat(cluster.runClusterCommand("start").errors())
          .contains("ledger-0 is ahead")
          .contains("tally cluster resolve-fork");
      ClusterFixture.waitUpToTimeout()
          .until(
              () ->
                  cluster
                      .postRecords(
                          "worker-0",
                          "text/csv",
                          ClusterFixture.CSV_HEADER + "1,1,0,01,2026-11-05T10:00:00Z,1,0\n")
                      .body()
                      .contains("forked"));
      assertThat(cluster.getPath("ledger-0", "/v1/totals").statusCode()).isEqualTo(503);

      cluster
          .runClusterCommand("resolve-fork", "--output", directory.resolve("abandoned"), "--yes")
          .requireSuccess();
      assertThat(Files.readAllLines(directory.resolve("abandoned/abandoned-ids.csv")))
          .containsExactly("site_id,stream_id,first_sequence,count", "2,1,0,1");
      cluster.sendFile(directory.resolve("rescued/records.csv")).requireSuccess();
      cluster.waitForTotals("01", 301, 0, 2);
      assertThat(runTally("audit", "record", 2, 1, 0, "-d", cluster.directory).output())
          .doesNotContain("billed");
      assertThat(runTally("audit", "record", 3, 1, 0, "-d", cluster.directory).requireSuccess())
          .contains("billed");
      cluster.postCsvRows("worker-0", "2,1,0,01,2026-11-05T10:00:00Z,20,0\n");
      cluster.waitForTotals("01", 321, 0, 3);
    }
  }

  private static void runShell(ClusterFixture cluster, String script) {
    Tally.runProcess(new ProcessBuilder("sh", "-c", script).directory(cluster.directory.toFile()))
        .requireSuccess();
  }
}
