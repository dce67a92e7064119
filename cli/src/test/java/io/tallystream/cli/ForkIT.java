package io.tallystream.cli;

import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.process.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The commands for a missing coordinator and for a fork, on real processes. */
class ForkIT extends ForkTestBase {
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
          .containsExactly("site_id,stream_id,first_sequence,count");
      cluster.waitForTotals("01", 21, 0, 2);
      cluster.sendFile(directory.resolve("rescued/records.csv")).requireSuccess();
      cluster.waitForTotals("01", 321, 0, 3);
      assertThat(runTally("audit", "record", 2, 1, 0, "-d", cluster.directory).output())
          .contains("billed");
      assertThat(runTally("audit", "record", 3, 1, 0, "-d", cluster.directory).requireSuccess())
          .contains("billed");
      cluster.postCsvRows("worker-0", "2,1,0,01,2026-11-05T10:00:00Z,20,0\n");
      cluster.waitForTotals("01", 321, 0, 3);
    }
  }

  @Test
  void refusesWithoutACoveringLogAndContinuesFromTheLastCoordinator() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster("--workers", 3, "--set", "checkpoint_interval_millis=1000");
      cluster.postCsvRows("worker-0", "1,1,0,01,2026-11-05T10:00:00Z,1,0\n");
      cluster.waitForTotals("01", 1, 0, 1);
      // Each start raises the term, so that this log stays more recent than a new one.
      for (int index = 0; index < 2; index++) {
        cluster.runClusterCommand("stop").requireSuccess();
        cluster.runClusterCommand("start").requireSuccess();
      }

      cluster.postCsvRows("worker-0", "1,1,0,01,2026-11-05T10:00:00Z,777,0\n");
      // Batch 2 excludes that record, and batch 3 rejects it.
      ClusterFixture.waitUpToTimeout()
          .until(
              () ->
                  Json.parseJson(cluster.getPath("coordinator-0", "/v1/status").body())
                          .path("released_batch")
                          .asLong()
                      >= 3);
      cluster.runClusterCommand("stop").requireSuccess();

      runShell(
          cluster,
          "mv data/coordinator-2 data/worker-2 . && mkdir data/coordinator-2 && rm data/coordinator-[01]/* data/ledger-*/* && sed -i.original /worker-2/d cluster.conf");
      assertThat(
              cluster
                  .runClusterCommand("export-records", "--output", directory.resolve("rescued"))
                  .errors())
          .contains("lacks the data directories of [worker-2]");
      runShell(cluster, "mv worker-2 data && mv cluster.conf.original cluster.conf");
      assertThat(
              cluster
                  .runClusterCommand("export-records", "--output", directory.resolve("rescued"))
                  .errors())
          .contains("incomplete: no audit trail or metadata log has the published batches 1 to");

      runShell(cluster, "rmdir data/coordinator-2 && mv coordinator-2 data");
      cluster.openCluster().getConfig().spec().nodes().stream()
          .filter(node -> !node.name().equals("coordinator-2"))
          .forEach(node -> cluster.openCluster().startNode(node.name()));
      cluster.runClusterCommand("resume", "--without", "coordinator-2", "--yes").requireSuccess();
      assertThat(
              cluster
                  .runClusterCommand(
                      "resolve-fork", "--output", directory.resolve("abandoned"), "--yes")
                  .errors())
          .contains("No metadata log has the plan");
      // The export reads the log of coordinator-2, which has published both records.
      assertThat(Files.readAllLines(directory.resolve("abandoned/records.csv"))).hasSize(1);

      cluster.runClusterCommand("stop").requireSuccess();
      runShell(cluster, "rm data/coordinator-[01]/*");
      cluster.runClusterCommand("start").requireSuccess();
      cluster.waitForTotals("01", 1, 0, 1);
      assertUplinkBytes(cluster, "/v1/rejects", 777L);
    }
  }

  @Test
  void keepsTheLoadedTableAndTheChangeFeedCursor() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster(
          "--workers", 2, "--job", "period-totals", "--set", "checkpoint_interval_millis=3600000");
      cluster.runClusterCommand("stop").requireSuccess();
      runShell(cluster, "cp -a data night");
      cluster.runClusterCommand("start").requireSuccess();
      Path cycleDays =
          Files.writeString(directory.resolve("days.csv"), "subscriber_id,cycle_day\n200,15\n");
      runTally("job", "load", "cycle_days", cycleDays, "-d", cluster.directory).requireSuccess();
      cluster.postCsvRows("worker-0", "1,1,0,200,2024-03-20T00:00:00Z,7,0\n");
      assertThat(waitForRow(cluster)).contains("2024-03-15");
      Object[] followCommand = {
        "ledger",
        "follow",
        "--from-batch",
        1,
        "--to-batch",
        2,
        "--cursor",
        directory.resolve("cursor"),
        "-d",
        cluster.directory
      };
      runTally(followCommand).requireSuccess();
      restoreAndResolveFork(cluster);

      cluster.postCsvRows("worker-0", "1,1,1,200,2024-04-20T00:00:00Z,1,0\n");
      assertThat(waitForRows(cluster, "/v1/totals", 2).toString())
          .contains("2024-03-15", "2024-04-15");
      runTally(followCommand).requireSuccess();
    }
  }

  @Test
  void billsNewInputWithSmallLogs() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster, "max_log_bytes=100000");
      runTally("job", "upgrade", "--job-option", "time_zone=UTC", "-d", cluster.directory)
          .requireSuccess();
      cluster.postCsvRows("worker-0", "1,1,0,200,2024-03-20T00:00:00Z,500,0\n");
      waitForRows(cluster, "/v1/totals", 1);
      restoreAndResolveFork(cluster);
      String body =
          IntStream.range(0, 2_000)
              .mapToObj(index -> "2,1,%d,201,2024-03-20T00:00:00Z,%1$d,0\n".formatted(index))
              .collect(Collectors.joining());
      cluster.postCsvRows("worker-0", body);
      cluster.postCsvRows("worker-1", body);

      assertThat(waitForRows(cluster, "/v1/totals", 2))
          .map(row -> row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder(500L, 1_999_000L);
    }
  }

  @Test
  void resolvesASecondFork() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster);
      loadCycleDay(cluster, 200, 3);
      loadCycleDay(cluster, 200, 4);
      restoreAndResolveFork(cluster);
      backUpCluster(cluster);
      cluster.postCsvRows("worker-0", "1,1,0,200,2024-03-20T00:00:00Z,500,0\n");
      waitForRow(cluster);
      loadCycleDay(cluster, 200, 15);

      restoreAndResolveFork(cluster);

      assertThat(waitForRow(cluster)).contains("2024-03-04");
    }
  }
}
