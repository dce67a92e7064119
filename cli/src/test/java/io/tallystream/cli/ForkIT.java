package io.tallystream.cli;

import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cluster.process.Json;
import io.tallystream.protocol.CorrectionIds;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

  @Test
  void exportsRelativeToTheContinuingLogAndNamesWhatIsMissing() throws Exception {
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
          .contains("incomplete: no audit trail lists the abandoned batches 1 to");

      runShell(cluster, "rmdir data/coordinator-2 && mv coordinator-2 data");
      cluster.openCluster().getConfig().spec().nodes().stream()
          .filter(node -> !node.name().equals("coordinator-2"))
          .forEach(node -> cluster.openCluster().startNode(node.name()));
      cluster.runClusterCommand("resume", "--without", "coordinator-2", "--yes").requireSuccess();
      cluster
          .runClusterCommand("resolve-fork", "--output", directory.resolve("abandoned"), "--yes")
          .requireSuccess();
      assertThat(Files.readAllLines(directory.resolve("abandoned/records.csv")).stream().skip(1))
          .singleElement()
          .asString()
          .doesNotContain("777");
      assertThat(Files.readString(directory.resolve("abandoned/excluded-records.csv")))
          .contains(",777,0,sequence_conflict");
    }
  }

  @Test
  void holdsBillingUntilTheExportIsSentAndStopsTheChangeFeed() throws Exception {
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
      cluster.runClusterCommand("stop").requireSuccess();

      runShell(cluster, "rm -r data/coordinator-* && cp -a night/coordinator-* data");
      assertThat(cluster.runClusterCommand("start").errors()).contains("has forked");
      cluster
          .runClusterCommand("resolve-fork", "--output", directory.resolve("abandoned"), "--yes")
          .requireSuccess();
      runTally("job", "load", "cycle_days", cycleDays, "-d", cluster.directory).requireSuccess();
      assertThat(cluster.runClusterCommand("status").output()).contains("stored but not billed");
      assertThat(runTally("period", "close", "2024-03-15", "-d", cluster.directory).errors())
          .contains("nothing was closed");
      cluster.sendFile(directory.resolve("abandoned/records.csv")).requireSuccess();

      assertThat(waitForRow(cluster)).contains("2024-03-15");
      cluster.runClusterCommand("end-hold").requireSuccess();
      assertThat(runTally(followCommand).errors()).contains("no longer in the ledger's history");
    }
  }

  @Test
  void keepsUsageOnItsSideOfAnAbandonedClose() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster);
      cluster.postCsvRows("worker-0", "1,1,0,200,2024-03-20T00:00:00Z,500,0\n");
      waitForRows(cluster, "/v1/totals", 1);
      runTally("period", "close", "2024-03-01", "-d", cluster.directory).requireSuccess();
      cluster.postCsvRows("worker-0", "1,1,1,200,2024-03-21T00:00:00Z,7,0\n");
      waitForRows(cluster, "/v1/totals", 2);

      assertThat(restoreAndResolveFork(cluster)).doesNotContain("Do not repeat a period close");
      runTally("period", "close", "2024-03-01", "-d", cluster.directory).requireSuccess();
      cluster.sendFile(directory.resolve("abandoned/records.csv")).requireSuccess();

      assertThat(waitForRows(cluster, "/v1/totals", 2))
          .map(
              row ->
                  (row.path("adjustment_batch").asLong() == 0 ? "own=" : "adjustment=")
                      + row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder("own=500", "adjustment=7");
    }
  }

  @Test
  void rejectsConflictsAgain() throws Exception {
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

      String instructions = restoreAndResolveFork(cluster);
      cluster.sendFile(directory.resolve("abandoned/records.csv")).requireSuccess();

      assertThat(waitForRows(cluster, "/v1/rejects", 3))
          .map(row -> row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder(20L, 30L, 50L);
      assertThat(waitForRows(cluster, "/v1/totals", 2))
          .map(row -> row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder(1L, 4L);
      assertThat(instructions).doesNotContain("Do not repeat a period close");
    }
  }

  @Test
  void postponesCloseAndConflictsWhileOriginalsMustBeResent() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster);
      cluster.postCsvRows("worker-0", "1,1,0,200,2024-03-20T00:00:00Z,1,0\n");
      waitForRows(cluster, "/v1/totals", 1);
      runTally("period", "close", "2024-03-01", "-d", cluster.directory).requireSuccess();
      cluster.runClusterCommand("stop").requireSuccess();
      runShell(cluster, "rm -r data/worker-* && cp -a night/worker-* data");

      String instructions = restoreAndResolveFork(cluster);
      Files.writeString(
          directory.resolve("abandoned/conflicts.csv"),
          ClusterFixture.CSV_HEADER + "1,1,0,200,2024-03-20T00:00:00Z,20,0\n");
      String refusal =
          runTally(
                  "send",
                  directory.resolve("abandoned/conflicts.csv"),
                  "--timeout",
                  "1s",
                  "-d",
                  cluster.directory)
              .errors();

      assertThat(instructions).contains("missing-ids-1.csv");
      assertThat(refusal).contains("original records");
      assertThat(runTally("period", "close", "2024-03-01", "-d", cluster.directory).errors())
          .contains("nothing was changed", "missing-ids-1.csv");
      cluster.runClusterCommand("end-hold", "--skip-missing-ids").requireSuccess();
      assertThat(runTally("period", "close", "2024-03-01", "-d", cluster.directory).errors())
          .contains("nothing was closed");
    }
  }

  @Test
  void billsResentUsageBeforeTheCommandsThatItPreceded() throws Exception {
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
      cluster.runClusterCommand("stop").requireSuccess();
      runShell(cluster, "rm -r data/worker-* && cp -a night/worker-* data");

      restoreAndResolveFork(cluster);
      Path exportFile = directory.resolve("abandoned/records.csv");
      cluster.postCsvRows("worker-0", firstRow + secondRow + adjustmentRow);
      assertThat(cluster.sendFile(exportFile).errors()).contains("first repeat the commands");
      assertThatThrownBy(() -> loadCycleDay(cluster, 200, 15))
          .hasMessageContaining("missing-ids-1.csv");
      cluster.postCsvRows("worker-0", firstRow);
      waitForRows(cluster, "/v1/totals", 1);
      loadCycleDay(cluster, 200, 15);
      assertThat(runTally(closeCommand).errors()).contains("missing-ids-2.csv");
      assertThat(directory.resolve("abandoned/missing-ids-2.csv")).content().contains("1,1,1,1");
      cluster.postCsvRows("worker-0", firstRow + secondRow);
      waitForRows(cluster, "/v1/totals", 2);
      runTally(closeCommand).requireSuccess();
      cluster.sendFile(exportFile).requireSuccess();

      assertThat(waitForRows(cluster, "/v1/totals", 3))
          .map(row -> row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder(500L, 30L, 7L);
    }
  }

  @Test
  void billsBlockOfConflictInItsStageAfterTheOriginal() throws Exception {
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

      String instructions = restoreAndResolveFork(cluster);
      runTally(closeCommand).requireSuccess();
      cluster.sendFile(directory.resolve("abandoned/records.csv")).requireSuccess();

      assertThat(waitForRows(cluster, "/v1/totals", 2))
          .map(row -> row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder(321L, 4000L);
      assertThat(waitForRows(cluster, "/v1/rejects", 2))
          .map(row -> row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder(8L, 9L);
      assertThat(instructions).doesNotContain("Do not repeat a period close");
    }
  }

  @Test
  void billsUsageBetweenAbandonedCommandsInItsOriginalOrder() throws Exception {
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

      String instructions = restoreAndResolveFork(cluster);
      String refusal = runTally(closeCommand).errors();
      String sendRefusal = cluster.sendFile(directory.resolve("abandoned/records.csv")).errors();
      runTally("job", "load", "cycle_days", cycleDays, "-d", cluster.directory).requireSuccess();
      runTally(closeCommand).requireSuccess();
      cluster.sendFile(directory.resolve("abandoned/records.csv")).requireSuccess();

      assertThat(waitForRows(cluster, "/v1/totals", 2))
          .allMatch(row -> row.toString().contains("2024-03-15"))
          .filteredOn(row -> row.path("adjustment_batch").asLong() == 0)
          .map(row -> row.path("uplink_bytes").asLong())
          .containsExactly(500L);
      assertThat(instructions)
          .contains("job load cycle_days; period close 2024-03-15")
          .doesNotContain("Do not repeat a period close");
      assertThat(refusal).contains("would become an adjustment");
      assertThat(sendRefusal).contains("period close 2024-03-15");
    }
  }

  @Test
  void sendsExportAfterOtherInputHasFilledTheLogs() throws Exception {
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
              .collect(Collectors.joining("", ClusterFixture.CSV_HEADER, ""));
      for (String worker : List.of("worker-0", "worker-1")) {
        ClusterFixture.waitUpToTimeout()
            .untilAsserted(
                () ->
                    assertThat(cluster.postRecords(worker, "text/csv", body).body())
                        .contains("full"));
      }

      cluster.sendFile(directory.resolve("abandoned/records.csv")).requireSuccess();

      assertThat(waitForRows(cluster, "/v1/totals", 2))
          .map(row -> row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder(500L, 1_999_000L);
    }
  }

  @Test
  void billsCorrectedRejectOnceAndLeavesNoGap() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster);
      cluster.postCsvRows(
          "worker-0",
          """
          1,1,0,200,2024-03-20T00:00:00Z,1,0
          1,1,1,201,1970-03-20T00:00:00Z,20,0
          1,1,2,202,2024-03-20T00:00:00Z,300,0
          """);
      correctReject(cluster);
      waitForRows(cluster, "/v1/totals", 3);

      restoreAndResolveFork(cluster);
      // Stands for a source that rewinds after the cause of the reject has gone.
      cluster.postCsvRows("worker-0", "1,1,1,201,2024-03-20T00:00:00Z,20,0\n");
      cluster.sendFile(directory.resolve("abandoned/records.csv")).requireSuccess();

      assertThat(waitForRows(cluster, "/v1/totals", 3))
          .map(row -> row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder(1L, 20L, 300L);
      ClusterFixture.waitUpToTimeout()
          .untilAsserted(
              () -> assertThat(cluster.getPath("ledger-0", "/v1/audit/gaps").body()).isEmpty());
    }
  }

  @Test
  void billsRejectOnceIfItsEarlierExportIsSentAfterTheResolution() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster);
      setJobOption(cluster, "max_record_age=P30D");
      cluster.postCsvRows("worker-0", "1,1,0,200,2024-03-20T00:00:00Z,500,0\n");
      waitForRows(cluster, "/v1/rejects", 1);
      Path rejectsFile = directory.resolve("rejects.csv");
      runTally("ledger", "rejects", "--output", rejectsFile, "-d", cluster.directory)
          .requireSuccess();

      // Without the abandoned upgrade, the record is valid.
      restoreAndResolveFork(cluster);
      cluster.sendFile(directory.resolve("abandoned/records.csv")).requireSuccess();
      cluster.sendFile(rejectsFile).requireSuccess();
      cluster.postCsvRows("worker-0", "1,1,1,201,2024-03-20T00:00:00Z,7,0\n");

      assertThat(waitForRows(cluster, "/v1/totals", 2))
          .map(row -> row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder(500L, 7L);
      waitForRows(cluster, "/v1/rejects", 0);
    }
  }

  @Test
  void resendsFileWithoutIdsBesideHeldInput() throws Exception {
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
      cluster.runClusterCommand("stop").requireSuccess();
      runShell(cluster, "rm -r data/worker-* && cp -a night/worker-* data");
      restoreAndResolveFork(cluster);
      cluster.postCsvRows("worker-0", "1,1,0,201,2024-03-10T00:00:00Z,7,0\n");

      runTally("send", file, "--assign-ids", "--keep-hold", "-d", cluster.directory)
          .requireSuccess();

      assertThat(waitForRows(cluster, "/v1/totals", 1).get(0).path("uplink_bytes").asLong())
          .isEqualTo(500);
      runTally(closeCommand).requireSuccess();
    }
  }

  @Test
  void reopensRejectWhoseCorrectionIsLost() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster);
      cluster.postCsvRows("worker-0", "1,1,0,201,1970-03-20T00:00:00Z,20,0\n");
      Path corrections = correctReject(cluster);
      waitForRows(cluster, "/v1/totals", 1);
      cluster.runClusterCommand("stop").requireSuccess();
      runShell(cluster, "rm -r data/worker-* && cp -a night/worker-* data");

      restoreAndResolveFork(cluster);
      cluster.sendFile(directory.resolve("abandoned/records.csv")).requireSuccess();

      assertThat(waitForRows(cluster, "/v1/rejects", 1).toString())
          .contains("corrected before a fork");
      cluster.sendFile(corrections).requireSuccess();
      assertThat(waitForRows(cluster, "/v1/totals", 1).get(0).path("uplink_bytes").asLong())
          .isEqualTo(20);
      waitForRows(cluster, "/v1/rejects", 0);
    }
  }

  @Test
  void billsBlockOfCorrectedRejectInItsStageAndIgnoresRetriedCommands() throws Exception {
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
      loadCycleDay(cluster, 200, 15);
      loadCycleDay(cluster, 200, 15);
      loadCycleDay(cluster, 202, 10);
      setJobOption(cluster, "time_zone=UTC");
      setJobOption(cluster, "time_zone=UTC");
      setJobOption(cluster, "time_zone=Europe/Berlin");
      cluster.sendFile(directory.resolve("abandoned/records.csv")).requireSuccess();

      assertThat(waitForRows(cluster, "/v1/totals", 4))
          .map(row -> row.path("billing_period").asText() + "=" + row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder(
              "2024-03-01=1", "2024-03-01=20", "2024-03-10=300", "2024-04-01=4000");
    }
  }

  @Test
  void rejectsResendOfCorrectedRecordAfterTheHoldAndAddsNoConflict() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster);
      // The run of corrected ids spans several chunks of a map task.
      String rows =
          IntStream.rangeClosed(1, 10_000)
              .mapToObj("1,1,%d,201,1970-03-20T00:00:00Z,1,0\n"::formatted)
              .collect(
                  Collectors.joining(
                      "",
                      "1,1,0,200,2024-03-20T00:00:00Z,1,0\n",
                      "1,1,10001,200,2024-03-20T00:00:00Z,1,0\n"));
      cluster.postCsvRows("worker-0", rows);
      waitForRows(cluster, "/v1/totals", 1);
      correctOpenRejects(cluster);
      waitForRows(cluster, "/v1/totals", 2);
      cluster.runClusterCommand("stop").requireSuccess();
      runShell(cluster, "rm -r data/worker-* && cp -a night/worker-* data");

      restoreAndResolveFork(cluster);
      cluster.runClusterCommand("end-hold").requireSuccess();
      cluster.postCsvRows("worker-0", rows.replace("1970-", "2024-"));
      cluster.sendFile(directory.resolve("abandoned/records.csv")).requireSuccess();
      cluster.sendFile(directory.resolve("rejects.csv")).requireSuccess();

      ClusterFixture.waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(waitForRows(cluster, "/v1/totals", 2))
                      .map(row -> row.path("uplink_bytes").asLong())
                      .containsExactlyInAnyOrder(2L, 10_000L));
      JsonNode totals = Json.parseJson(cluster.getPath("ledger-0", "/v1/audit/totals").body());
      assertThat(totals.path("rejected").asLong()).isEqualTo(10_000);
      waitForRows(cluster, "/v1/rejects", 0);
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

  @Test
  void exportsPublishedBatchesAfterTheLedgerHasLostItsDisk() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster("--workers", 2, "--set", "checkpoint_interval_millis=3600000");
      cluster.postCsvRows("worker-0", "1,1,0,01,2026-11-05T10:00:00Z,1,0\n");
      cluster.waitForTotals("01", 1, 0, 1);
      cluster.runClusterCommand("stop").requireSuccess();
      runShell(cluster, "rm data/ledger-*/*");
      Path output = directory.resolve("rescued");

      assertThat(
              cluster
                  .runClusterCommand("export-records", "--output", output, "--after-batch", 99)
                  .errors())
          .contains("last published");
      cluster
          .runClusterCommand("export-records", "--output", output, "--after-batch", 0)
          .requireSuccess();

      assertThat(Files.readAllLines(output.resolve("records.csv")).stream().skip(1))
          .singleElement()
          .asString()
          .startsWith("1,1,0,01,");
    }
  }

  @Test
  void excludesDismissedRejectOfAPublishedBatch() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster(
          "--workers", 2, "--job", "period-totals", "--set", "checkpoint_interval_millis=3600000");
      cluster.postCsvRows(
          "worker-0", "1,1,0,200,1970-03-20T00:00:00Z,500,0\n1,1,1,200,2024-03-20T00:00:00Z,7,0\n");
      waitForRows(cluster, "/v1/rejects", 1);
      runTally("ledger", "dismiss", "--all", "-d", cluster.directory).requireSuccess();
      waitForRows(cluster, "/v1/rejects", 0);
      cluster.runClusterCommand("stop").requireSuccess();
      Path output = directory.resolve("rescued");

      cluster
          .runClusterCommand("export-records", "--output", output, "--after-batch", 0)
          .requireSuccess();

      assertThat(Files.readAllLines(output.resolve("records.csv")).stream().skip(1))
          .singleElement()
          .asString()
          .startsWith("1,1,1,");
      assertThat(Files.readAllLines(output.resolve("excluded-records.csv")).stream().skip(1))
          .singleElement()
          .asString()
          .startsWith("1,1,0,")
          .endsWith(",dismissed");
      assertThat(Files.readAllLines(output.resolve("corrected-ids.csv")).stream().skip(1))
          .containsExactly("1,1,0,1");
      assertThat(Files.readAllLines(output.resolve("abandoned-ids.csv")).stream().skip(1))
          .containsExactly("1,1,1,1");
    }
  }

  @Test
  void replacesAnEndedHoldAtASecondFork() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster);
      loadCycleDay(cluster, 200, 3);
      loadCycleDay(cluster, 200, 4);
      restoreAndResolveFork(cluster);
      cluster.runClusterCommand("stop").requireSuccess();
      runShell(cluster, "rm -r night ../abandoned && cp -a data night");
      cluster.runClusterCommand("start").requireSuccess();
      cluster.runClusterCommand("end-hold").requireSuccess();
      cluster.postCsvRows("worker-0", "1,1,0,200,2024-03-20T00:00:00Z,500,0\n");
      waitForRow(cluster);
      loadCycleDay(cluster, 200, 15);

      restoreAndResolveFork(cluster);
      loadCycleDay(cluster, 200, 15);
      cluster.sendFile(directory.resolve("abandoned/records.csv")).requireSuccess();

      assertThat(waitForRow(cluster)).contains("2024-03-01");
    }
  }

  private void loadCycleDay(ClusterFixture cluster, int subscriberId, int cycleDay)
      throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("days.csv"),
            "subscriber_id,cycle_day\n%d,%d\n".formatted(subscriberId, cycleDay));
    runTally("job", "load", "cycle_days", file, "--merge", "--retroactive", "-d", cluster.directory)
        .requireSuccess();
  }

  private static void setJobOption(ClusterFixture cluster, String option) {
    runTally("job", "upgrade", "--job-option", option, "-d", cluster.directory).requireSuccess();
  }

  /** Moves the only reject from 1970 to 2024, and returns the file that was sent. */
  private Path correctReject(ClusterFixture cluster) throws Exception {
    waitForRows(cluster, "/v1/rejects", 1);
    return correctOpenRejects(cluster);
  }

  private Path correctOpenRejects(ClusterFixture cluster) throws Exception {
    Path file = directory.resolve("rejects.csv");
    runTally("ledger", "rejects", "--output", file, "-d", cluster.directory).requireSuccess();
    Files.writeString(file, Files.readString(file).replace("1970-", "2024-"));
    cluster.sendFile(file).requireSuccess();
    return file;
  }

  private static void startAfterBackup(ClusterFixture cluster) throws Exception {
    startAfterBackup(cluster, "checkpoint_interval_millis=3600000");
  }

  private static void startAfterBackup(ClusterFixture cluster, String setting) throws Exception {
    cluster.createCluster("--workers", 2, "--job", "period-totals", "--set", setting);
    cluster.runClusterCommand("stop").requireSuccess();
    runShell(cluster, "cp -a data night");
    cluster.runClusterCommand("start").requireSuccess();
  }

  /** Returns the instructions that {@code resolve-fork} printed. */
  private String restoreAndResolveFork(ClusterFixture cluster) {
    cluster.runClusterCommand("stop").requireSuccess();
    runShell(cluster, "rm -r data/coordinator-* && cp -a night/coordinator-* data");
    assertThat(cluster.runClusterCommand("start").errors()).contains("has forked");
    var result =
        cluster.runClusterCommand(
            "resolve-fork", "--output", directory.resolve("abandoned"), "--yes");
    result.requireSuccess();
    return result.errors();
  }

  private static List<JsonNode> waitForRows(ClusterFixture cluster, String path, int rowCount) {
    return ClusterFixture.waitUpToTimeout()
        .until(
            () -> {
              List<JsonNode> rows = new ArrayList<>();
              for (String line : cluster.getPath("ledger-0", path).body().lines().toList()) {
                if (line.contains("subscriber_id")) {
                  rows.add(Json.parseJson(line));
                }
              }
              return rows;
            },
            rows -> rows.size() == rowCount);
  }

  private static String waitForRow(ClusterFixture cluster) {
    return ClusterFixture.waitUpToTimeout()
        .until(
            () -> cluster.getPath("ledger-0", "/v1/totals").body(),
            body -> body.contains("subscriber_id"));
  }

  private static void runShell(ClusterFixture cluster, String script) {
    Tally.runProcess(new ProcessBuilder("sh", "-c", script).directory(cluster.directory.toFile()))
        .requireSuccess();
  }
}
