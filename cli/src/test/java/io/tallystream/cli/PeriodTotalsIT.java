package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cluster.admin.job.JobClient;
import io.tallystream.cluster.admin.job.LookupTableUpload;
import io.tallystream.cluster.process.Json;
import io.tallystream.formats.TextFormat;
import io.tallystream.metering.admin.CycleDayUpload;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeriodTotalsIT {
  @TempDir Path directory;

  @Test
  void closedTotalsSurviveLateRecordsResendsAndARestart() throws IOException {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster("--job", "period-totals", "--job-option", "time_zone=Europe/Berlin");
      Path cycleDays =
          Files.writeString(directory.resolve("days.csv"), "subscriber_id,cycle_day\n02,15\n");
      Path wrongDays =
          Files.writeString(directory.resolve("wrong.csv"), "subscriber_id,cycle_day\n02,14\n");
      runTally("job", "load", "cycle_days", wrongDays, "-d", cluster.directory).requireSuccess();
      runTally("job", "load", "cycle_days", cycleDays, "--retroactive", "-d", cluster.directory)
          .requireSuccess();
      assertThat(
              runTally("job", "load", "cycle_days", wrongDays, "--merge", "-d", cluster.directory)
                  .errors())
          .contains("subscriber_id=02 from 15 to 14 without an effective_date");
      runTally("job", "load", "cycle_days", cycleDays, "-d", cluster.directory).requireSuccess();
      cluster.postCsvRows(
          "worker-0",
          """
          1,1,0,01,2025-01-31T22:59:59Z,1,0
          1,1,1,01,2025-01-31T23:00:00Z,2,0
          1,1,2,02,2025-02-01T12:00:00Z,4,0
          """);
      waitForRows(cluster, "01 2025-01-01 1", "01 2025-02-01 2", "02 2025-01-15 4");
      assertThat(mergeUndatedRows(cluster, "03,9\n01,20").errors())
          .contains("subscriber_id=01 from 1 to 20 without an effective_date");
      mergeUndatedRows(cluster, "01,1\n02,15\n03,9").requireSuccess();

      assertThat(closePeriod(cluster, "9000-01-01").errors()).contains("--before-end");
      assertThat(closePeriod(cluster, "2025-01-01").requireSuccess())
          .contains("2025-01-01 are final");
      assertThat(closePeriod(cluster, "2024-12-01").requireSuccess())
          .contains("2025-01-01 are final");
      assertThat(
              runTally("job", "upgrade", "-d", cluster.directory, "--job-option", "closed_through=")
                  .errors())
          .contains("cannot move back");
      assertThat(
              runTally(
                      "job",
                      "upgrade",
                      "-d",
                      cluster.directory,
                      "--job-option",
                      "closed_through=2062-11-15")
                  .errors())
          .contains("only `tally period close --directory ");
      assertThat(
              runTally(
                      "job",
                      "upgrade",
                      "-d",
                      cluster.directory,
                      "--job-option",
                      "watermark_max_lag=1h")
                  .errors())
          .contains("watermark_max_lag=\"1h\" is invalid");
      loadCycleDayChange(cluster, "02,1,2025-03-01");
      loadCycleDayChange(cluster, "02,20,2025-04-20");
      assertThat(runTally("time", "accept", "-d", cluster.directory).requireSuccess())
          .contains("Plan time:");
      String lateRows = "1,1,3,01,2025-01-20T00:00:00Z,8,0\n1,1,4,02,2025-01-20T00:00:00Z,16,0\n";
      cluster.postCsvRows("worker-1", lateRows);
      cluster.runClusterCommand("stop").requireSuccess();
      cluster.runClusterCommand("start").requireSuccess();
      cluster.postCsvRows("worker-2", lateRows + "1,1,5,01,2025-02-02T00:00:00Z,32,0\n");
      cluster.postCsvRows(
          "worker-2",
          """
          2,1,0,02,2025-03-16T00:00:00Z,64,0
          2,1,1,02,2025-05-02T00:00:00Z,128,0
          2,1,2,02,2036-02-07T06:28:16Z,256,0
          """);

      waitForRows(
          cluster,
          "01 2025-01-01 1",
          "01 2025-01-01 8 adjustment",
          "01 2025-02-01 34",
          "02 2025-01-15 20",
          "02 2025-03-01 64",
          "02 2025-04-20 128");
      assertThat(cluster.runClusterCommand("status").requireSuccess()).contains("Watermark:");
    }
  }

  /** Small batches keep the acknowledged records unplanned when the command starts. */
  @Test
  void closeIncludesEveryAcknowledgedRecord() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster("--job", "period-totals", "--set=max_batch_records=1");
      cluster.postCsvRows("worker-0", "1,1,0,01,2025-01-20T00:00:00Z,1,0\n");
      waitForRows(cluster, "01 2025-01-01 1");
      cluster.runClusterCommand("stop", "--node=ledger-0").requireSuccess();
      for (int sequence = 1; sequence < 60; sequence++) {
        cluster.postCsvRows("worker-0", "1,1,%d,01,2025-01-20T00:00:00Z,1,0\n".formatted(sequence));
      }

      assertThat(
              runTally("period", "close", "2025-01-01", "--timeout=5s", "-d", cluster.directory)
                  .errors())
          .contains("nothing was closed");
      CompletableFuture<Tally.Result> close =
          CompletableFuture.supplyAsync(
              () ->
                  runTally(
                      "period", "close", "2025-01-01", "--timeout=4m", "-d", cluster.directory));
      cluster.runClusterCommand("start", "--node=ledger-0").requireSuccess();
      close.get().requireSuccess();

      assertThat(readRows(cluster)).containsExactly("01 2025-01-01 60");
    }
  }

  @Test
  void noLoadBillsInAPeriodThatTheSubscriberNeverHad() throws IOException {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster("--job", "period-totals");
      loadRows(cluster, "01,15,\n02,15,\n03,15,", "--merge").requireSuccess();
      cluster.postCsvRows("worker-0", "1,1,0,01,2025-03-20T00:00:00Z,1,0\n");
      waitForRows(cluster, "01 2025-03-15 1");

      for (String rows : List.of("02,15,", "")) {
        assertThat(loadRows(cluster, rows, "--allow-shrink").errors())
            .contains("lacks subscriber_id=01, which has totals by cycle_day=15");
      }
      assertThat(loadRows(cluster, "01,18,2025-03-18", "--merge").errors())
          .contains("effective_date=2025-03-18 of subscriber_id=01 has begun");
      loadRows(cluster, "01,20,2025-06-20\n02,15,", "--allow-shrink").requireSuccess();
      assertThat(loadRows(cluster, "01,10,\n02,15,", "--retroactive").errors())
          .contains("subscriber_id=01 has the dated changes \"2025-06-20=20\"");

      // The first record of subscriber 04 is planned between the load's scan and its last chunk.
      CycleDayUpload upload =
          new CycleDayUpload(
              new JobClient(cluster.openCluster().getConfig(), Duration.ofMinutes(1)),
              consumer -> {
                cluster.postCsvRows("worker-0", "1,1,1,04,2025-03-20T00:00:00Z,2,0\n");
                waitForRows(cluster, "01 2025-03-15 1", "04 2025-03-01 2");
              },
              TextFormat.CSV.openReader(
                  new ByteArrayInputStream(
                      "subscriber_id,cycle_day\n04,9\n05,9\n".getBytes(StandardCharsets.UTF_8)),
                  CycleDayUpload.FILE_SCHEMA));
      assertThatThrownBy(() -> upload.uploadRows(LookupTableUpload.Mode.MERGE, false))
          .hasMessageContaining("first billed while the load ran: [04]");

      cluster.postCsvRows(
          "worker-0",
          """
          1,1,2,01,2025-03-20T00:00:00Z,4,0
          1,1,3,04,2025-03-20T00:00:00Z,8,0
          1,1,4,05,2025-03-20T00:00:00Z,16,0
          """);
      waitForRows(cluster, "01 2025-03-15 5", "04 2025-03-01 10", "05 2025-03-09 16");
    }
  }

  /** The subscriber's first record is published between the load's scan and its last chunk. */
  @ParameterizedTest
  @ValueSource(strings = {"01,18,2025-03-18\n02,18,2025-03-18", "02,15,\n03,9,"})
  void subscriberBilledDuringItsChangeOrDeletionKeepsItsDay(String rows) throws IOException {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster("--job", "period-totals");
      loadRows(cluster, "01,15,\n02,15,", "--merge").requireSuccess();
      CycleDayUpload upload =
          createUpload(
              cluster,
              rows,
              consumer -> {
                cluster.postCsvRows(
                    "worker-0",
                    "1,1,0,01,2025-03-20T00:00:00Z,1,0\n1,1,1,02,2025-02-20T00:00:00Z,2,0\n");
                waitForRows(cluster, "01 2025-03-15 1", "02 2025-02-15 2");
              });

      assertThatThrownBy(
              () -> upload.uploadRows(LookupTableUpload.Mode.REPLACE_ALLOWING_SHRINK, false))
          .hasMessageContaining("first billed while the load ran: [01]");

      cluster.postCsvRows("worker-0", "1,1,2,01,2025-03-20T00:00:00Z,4,0\n");
      waitForRows(cluster, "01 2025-03-15 5", "02 2025-02-15 2");
    }
  }

  /** The loads add a subscriber, add a date that has begun, and delete a subscriber. */
  @Test
  void subscriberAdjustedDuringALoadKeepsItsDay() throws IOException {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster("--job", "period-totals");
      loadRows(cluster, "03,15,\n09,15,", "--merge").requireSuccess();
      closePeriod(cluster, "2025-03-15").requireSuccess();
      List<String> files = List.of("01,15,\n03,15,\n09,15,", "02,15,2025-03-15", "09,15,");
      for (int index = 0; index < files.size(); index++) {
        int rowCount = index + 1;
        String usage = "1,1,%d,0%d,2025-03-20T00:00:00Z,1,0\n".formatted(index, rowCount);
        CycleDayUpload upload =
            createUpload(
                cluster,
                files.get(index),
                consumer -> {
                  cluster.postCsvRows("worker-0", usage);
                  waitUpToTimeout()
                      .untilAsserted(() -> assertThat(readRows(cluster)).hasSize(rowCount));
                });

        assertThatThrownBy(
                () -> upload.uploadRows(LookupTableUpload.Mode.REPLACE_ALLOWING_SHRINK, false))
            .hasMessageContaining("first billed while the load ran: [0%d]", rowCount);
      }
      loadRows(cluster, "04,15,\n05,15,2025-03-15", "--merge").requireSuccess();
    }
  }

  @Test
  void loadPlansDatedRowsBeforeItWaitsForPublication() throws IOException {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster("--job", "period-totals");
      for (int index = 0; index < 3; index++) {
        cluster.runClusterCommand("stop", "--node", "worker-" + index).requireSuccess();
      }
      assertThat(loadRows(cluster, "01,15,\n02,20,2999-06-20", "--timeout=10s").errors())
          .contains("the change is planned");
      assertThat(runTally("job", "status", "-d", cluster.directory).requireSuccess())
          .doesNotContain("never loaded");
    }
  }

  private static CycleDayUpload createUpload(
      ClusterFixture cluster, String rows, CycleDayUpload.TotalsReader totals) throws IOException {
    return new CycleDayUpload(
        new JobClient(cluster.openCluster().getConfig(), Duration.ofMinutes(1)),
        totals,
        TextFormat.CSV.openReader(
            new ByteArrayInputStream(
                ("subscriber_id,cycle_day,effective_date\n" + rows)
                    .getBytes(StandardCharsets.UTF_8)),
            CycleDayUpload.FILE_SCHEMA));
  }

  private Tally.Result loadRows(ClusterFixture cluster, String rows, String option)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("change.csv"), "subscriber_id,cycle_day,effective_date\n" + rows);
    return runTally("job", "load", "cycle_days", file, option, "-d", cluster.directory);
  }

  private Tally.Result mergeUndatedRows(ClusterFixture cluster, String rows) throws IOException {
    Path file =
        Files.writeString(directory.resolve("undated.csv"), "subscriber_id,cycle_day\n" + rows);
    return runTally("job", "load", "cycle_days", file, "--merge", "-d", cluster.directory);
  }

  private void loadCycleDayChange(ClusterFixture cluster, String row) throws IOException {
    loadRows(cluster, row, "--merge").requireSuccess();
  }

  private static Tally.Result closePeriod(ClusterFixture cluster, String period) {
    return runTally("period", "close", period, "-d", cluster.directory);
  }

  private static void waitForRows(ClusterFixture cluster, String... expectedRows) {
    waitUpToTimeout()
        .untilAsserted(() -> assertThat(readRows(cluster)).containsExactlyInAnyOrder(expectedRows));
  }

  private static List<String> readRows(ClusterFixture cluster)
      throws IOException, InterruptedException {
    List<String> rows = new ArrayList<>();
    for (String line : cluster.getPath("ledger-0", "/v1/totals").body().lines().toList()) {
      JsonNode row = Json.parseJson(line);
      rows.add(
          "%s %s %d%s"
              .formatted(
                  row.path("subscriber_id").asText(),
                  row.path("billing_period").asText(),
                  row.path("uplink_bytes").asLong(),
                  row.path("adjustment_batch").asLong() > 0 ? " adjustment" : ""));
    }
    return rows;
  }
}
