package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.CSV_HEADER;
import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.process.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** HTTP ingest, {@code tally send} and monitoring on one cluster. Each test has its own ids. */
class IngestIT extends SharedClusterTestBase {
  @Test
  void httpResendToAnotherWorkerIsBilledOnce() throws Exception {
    String record =
        """
        {"site_id":1,"stream_id":1,"sequence":5,"subscriber_id":"01","event_time":"2026-01-01T00:00:00Z","uplink_bytes":3,"downlink_bytes":4}
        """;
    for (String worker : List.of("worker-0", "worker-1")) {
      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(cluster.postRecords(worker, "application/x-ndjson", record).body())
                      .isEqualToIgnoringWhitespace("{\"acknowledged\": 1}"));
    }
    cluster.waitForEmptyBacklog();
    cluster.waitForTotals("01", 3, 4, 1);
  }

  @Test
  void refusedRequestKeepsNothing() throws Exception {
    HttpResponse<String> refusal =
        cluster.postRecords(
            "worker-0",
            "text/csv",
            CSV_HEADER + "2,1,0,02,1767225600000,500,500\n2,1,1,02,1767225600000,x,1\n");
    assertThat(refusal.statusCode()).isEqualTo(400);
    assertThat(Json.parseJson(refusal.body()).path("error").asText())
        .startsWith("line 3: uplink_bytes=\"x\"");
    assertThat(cluster.postRecords("worker-0", "text/plain", "").statusCode()).isEqualTo(415);

    cluster.postCsvRows("worker-0", "2,1,0,02,1767225600000,1,2\n");
    cluster.waitForTotals("02", 1, 2, 1);
  }

  @Test
  void fileIsCheckedWholeAndBilledOnce() throws Exception {
    int rowCount = 600_000;
    String rows =
        IntStream.range(0, rowCount)
            .mapToObj(index -> (30 + index % 3) + ",1," + index / 3 + ",03,1767225600000,1,2\n")
            .collect(Collectors.joining());
    Path invalidFile =
        writeFile(
            "invalid.csv",
            CSV_HEADER
                + "33,1,0,03,1767225600000,1,2\n"
                + rows
                + "30,1,0,2.6E+14,1767225600000,1,2\n");
    Path compressedFile = scratchDirectory.resolve("valid.csv.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(compressedFile))) {
      output.write((CSV_HEADER + rows).getBytes(UTF_8));
    }

    Tally.Result refusal = cluster.sendFile(invalidFile);
    assertThat(refusal.exitCode()).isEqualTo(ExitCode.INVALID_INPUT);
    assertThat(refusal.errors()).contains("line 600003: subscriber_id=\"2.6E+14\"");
    String result = cluster.sendFile(compressedFile, "--json").requireSuccess();
    assertThat(Json.parseJson(result).path("acknowledged").asInt()).isEqualTo(rowCount);
    Tally.runProcess(
            Tally.createProcess("send", "-", "--directory", cluster.directory)
                .redirectInput(compressedFile.toFile()))
        .requireSuccess();

    cluster.waitForEmptyBacklog();
    cluster.waitForTotals("03", rowCount, 2L * rowCount, rowCount);
  }

  @Test
  void assignedIdsOutlastSpellingAndGrowth() throws Exception {
    String header = "subscriber_id,event_time,uplink_bytes,downlink_bytes\n";
    String row = "04,1767225600000,1,2\n";
    Path original = writeFile("original.csv", header + row.repeat(2));
    Path savedAgain =
        writeFile(
            "saved-again.csv",
            "Usage\r\nEVENT_TIME;SUBSCRIBER_ID;UPLINK_BYTES;DOWNLINK_BYTES\r\n"
                + "2026-01-01T00:00:00Z;04;1;2\r\n".repeat(2));
    Path grown = writeFile("grown.csv", header + row.repeat(2) + "04,1767225600000,10,20\n");

    assertThat(cluster.sendFile(original).errors()).contains("--assign-ids");
    assertThat(cluster.sendFile(original, "--assign-ids").requireSuccess())
        .contains("2 new, 0 with a duplicate id");
    assertThat(cluster.sendFile(savedAgain, "--assign-ids").requireSuccess())
        .contains("0 new, 2 with a duplicate id");
    assertThat(cluster.sendFile(grown, "--assign-ids").requireSuccess())
        .contains("1 new, 2 with a duplicate id");
    assertThat(cluster.sendFile(original, "--assign-ids", "--source-name=other").errors())
        .contains("starts with all rows of a registered file");
    assertThat(
            cluster
                .sendFile(
                    original, "--assign-ids", "--source-name=other", "--billed-rows=0", "--json")
                .requireSuccess())
        .contains("\"new_records\":2,\"duplicate_ids\":0");

    cluster.waitForEmptyBacklog();
    cluster.waitForTotals("04", 14, 28, 5);
  }

  /** The ids are those that release 0.1 derived from the whole file. */
  @Test
  void fileThatVersionOneSentKeepsItsIdsAsItGrows() throws Exception {
    String rows = "06,1767225600000,1,2\n06,1767225600000,3,4\n";
    String id = "7986859063363650587,757758656773403968";
    cluster.postCsvRows(
        "worker-0", id + ",0,06,1767225600000,1,2\n" + id + ",1,06,1767225600000,3,4\n");
    cluster.waitForTotals("06", 4, 6, 2);

    Path file =
        writeFile("old.csv", "subscriber_id,event_time,uplink_bytes,downlink_bytes\n" + rows);
    assertThat(cluster.sendFile(file, "--assign-ids").requireSuccess())
        .contains("0 new, 2 with a duplicate id");
    Files.writeString(file, "06,1767225600000,10,20\n", StandardOpenOption.APPEND);
    assertThat(cluster.sendFile(file, "--assign-ids").requireSuccess())
        .contains("1 new, 2 with a duplicate id");
    assertThat(cluster.sendFile(file, "--assign-ids", "--source-name=old").errors())
        .contains("send it without --source-name");

    cluster.waitForEmptyBacklog();
    cluster.waitForTotals("06", 14, 26, 3);
  }

  @Test
  void nodesExportEveryMetricThatAlertsAndGrafanaUse() throws Exception {
    StringBuilder exported = new StringBuilder();
    for (String node :
        List.of(cluster.getStatus().path("leader").asText(), "worker-0", "ledger-1")) {
      assertThat(cluster.getPath(node, "/health").statusCode()).isEqualTo(200);
      assertThat(cluster.getPath(node, "/ready").statusCode()).isEqualTo(200);
      exported.append(cluster.getPath(node, "/metrics").body());
    }
    String rules =
        Files.readString(Path.of("../deploy/prometheus-alerts.yml"))
            + Files.readString(Path.of("../deploy/grafana-dashboard.json"));
    // KafkaIT reads the metrics of the Kafka source, which is not a node.
    // active_alarms has no series without an alarm.
    assertThat(Pattern.compile("tallystream_(?!kafka_|active_alarms)\\w+").matcher(rules).results())
        .isNotEmpty()
        .allSatisfy(name -> assertThat(exported).containsPattern("\n" + name.group() + "[ {]"));
  }

  @Test
  void latencyHistogramsCountEveryAcknowledgedRecord() throws Exception {
    cluster.postCsvRows("worker-0", "71,1,0,071,1767225600000,1,2\n71,1,1,071,1767225600000,1,2\n");

    waitUpToTimeout()
        .untilAsserted(
            () -> {
              String metrics = cluster.getPath("worker-0", "/metrics").body();
              assertThat(parseMetric(metrics, "ingest_records_total"))
                  .isGreaterThanOrEqualTo(2)
                  .isEqualTo(parseMetric(metrics, "acknowledgement_seconds_count"))
                  .isEqualTo(parseMetric(metrics, "visibility_seconds_count"));
              assertThat(parseMetric(metrics, "visibility_seconds_sum"))
                  .isGreaterThan(parseMetric(metrics, "acknowledgement_seconds_sum"));
            });
  }

  private static double parseMetric(String metrics, String name) {
    return Double.parseDouble(
        Pattern.compile("\ntallystream_" + name + " (.*)")
            .matcher(metrics)
            .results()
            .findFirst()
            .orElseThrow()
            .group(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator-0", "worker-0", "ledger-0"})
  void metricsFollowPrometheusConventions(String node) throws Exception {
    assumeTrue(Tally.isInstalled("promtool"), "promtool is not on the PATH");
    Path metrics = writeFile("metrics.txt", cluster.getPath(node, "/metrics").body());
    Tally.runProcess(
            new ProcessBuilder("promtool", "check", "metrics").redirectInput(metrics.toFile()))
        .requireSuccess();
  }

  @Test
  void followerDashboardShowsTheLeadersView() throws Exception {
    Chromium.assumeInstalled();
    cluster.postCsvRows("worker-0", "5,1,0,05,1767225600000,1,2\n");
    cluster.waitForTotals("05", 1, 2, 1);
    waitUpToTimeout()
        .untilAsserted(
            () -> {
              String leader = cluster.getStatus().path("leader").asText();
              String follower = leader.equals("coordinator-0") ? "coordinator-1" : "coordinator-0";
              assertThat(Chromium.renderPage(cluster.getUri(follower, "/"), scratchDirectory))
                  .contains("<dd>" + leader + "</dd>", "is waiting for", "3 of 3 live", "<canvas")
                  .containsPattern("class=\"stage-publish\" title=\"publish: \\d")
                  .doesNotContain("unknown", "NaN", "undefined");
            });
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(scratchDirectory.resolve(name), text);
  }
}
