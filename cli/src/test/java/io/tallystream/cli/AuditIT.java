package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.process.Json;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The ledger's read API and the commands on it, with two shards. Each test has its own site. */
class AuditIT extends SharedClusterTestBase {
  private static final String TOO_LARGE = "9000000000000000000";

  @Test
  void duckDbReadsAParquetExport() throws Exception {
    cluster.postCsvRows("worker-0", "91,1,0,0091,1700000001000,3,4\n");
    cluster.waitForTotals("0091", 3, 4, 1);
    Path file = scratchDirectory.resolve("totals.parquet");

    runCommand("ledger", "export", "--format", "parquet", "--output", file).requireSuccess();

    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT string_agg(uplink_bytes || ',' || downlink_bytes) FROM '%s' WHERE subscriber_id = '0091'"
                    .formatted(file))) {
      assertThat(rows.next()).isTrue();
      assertThat(rows.getString(1)).isEqualTo("3,4");
    }
    assertThat(runCommand("ledger", "follow", "--format", "parquet").exitCode())
        .isEqualTo(ExitCode.USAGE);
  }

  @Test
  void correctionsAreBilledOnceAndEveryRecordIsAccountedFor() throws Exception {
    String records = "1,5,0,011,1700000001000,1,1\n1,5,1,011,1700000001000,2," + TOO_LARGE + "\n";
    cluster.postCsvRows("worker-0", records);
    cluster.waitForTotals("011", 1, 1, 1);
    cluster.postCsvRows("worker-1", records);
    // Two different later records reuse the id of the first one.
    cluster.postCsvRows("worker-1", "1,5,0,011,1700000002000,10,10\n");
    cluster.postCsvRows("worker-1", "1,5,0,011,1700000003000,100,100\n");
    waitUpToTimeout().untilAsserted(() -> assertThat(reconcileSite(1)).isEqualTo("1,6,1,0,2,3,0"));
    assertThat(readRows("audit", "record", 1, 5, 0).at("/0/outcome").asText()).isEqualTo("billed");
    assertThat(readRows("audit", "record", 1, 5, 1).at("/0/reason").asText())
        .isEqualTo("volume_too_large");
    Tally.Result unknown = runCommand("audit", "record", 1, 5, 2);
    assertThat(unknown.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(unknown.errors()).contains("holds site_id=1, stream_id=5, sequence=2");

    for (String name : List.of("first.csv", "second.csv")) {
      Path file = scratchDirectory.resolve(name);
      runCommand("ledger", "rejects", "--site", 1, "--output", file).requireSuccess();
      Files.writeString(file, Files.readString(file).replace(TOO_LARGE, "2"));
      assertThat(runCommand("ledger", "rejects", "--output", file).errors()).contains("exists");
    }
    cluster.sendFile(scratchDirectory.resolve("first.csv")).requireSuccess();
    cluster.sendFile(scratchDirectory.resolve("second.csv")).requireSuccess();
    // The correction is billed once, and the conflicts are not counted again.
    waitUpToTimeout().untilAsserted(() -> assertThat(reconcileSite(1)).isEqualTo("1,8,2,0,3,3,0"));
    assertThat(readRows("ledger", "rejects", "--site", 1).findValuesAsText("uplink_bytes"))
        .containsExactlyInAnyOrder("10", "100");
    assertThat(readRows("audit", "record", 1, 5, 1).at("/0/resolution").asText())
        .isEqualTo("corrected");

    Path chosen = scratchDirectory.resolve("chosen.csv");
    assertThat(runCommand("ledger", "rejects", "--bill-anyway").errors()).contains("--site");
    runCommand(
            "ledger",
            "rejects",
            "--bill-anyway",
            "--site=1",
            "--reason=sequence_conflict",
            "-o",
            chosen)
        .requireSuccess();
    cluster.sendFile(chosen).requireSuccess();
    cluster.sendFile(chosen).requireSuccess();
    waitUpToTimeout().untilAsserted(() -> assertThat(reconcileSite(1)).isEqualTo("1,12,4,0,5,3,0"));
    assertThat(readRows("ledger", "rejects", "--site", 1)).isEmpty();
    assertThat(runCommand("ledger", "get", "011", "--format", "csv").requireSuccess().lines())
        .containsExactly("subscriber_id,uplink_bytes,downlink_bytes,record_count", "011,113,113,4");
    assertThat(runCommand("audit", "gaps", "--format", "csv").requireSuccess().lines())
        .noneMatch(line -> line.startsWith("1,"));
  }

  @Test
  void conflictAlarmNamesTheSiteUntilItsRejectsAreDismissed() throws Exception {
    cluster.postCsvRows("worker-0", "5,5,0,051,1700000001000,1,1\n");
    cluster.waitForTotals("051", 1, 1, 1);
    cluster.postCsvRows("worker-0", "5,5,0,052,1700000002000,7,7\n");
    waitUpToTimeout().untilAsserted(() -> assertThat(readStatus()).contains("Site 5 reused"));
    assertThat(readRows("audit", "record", 5, 5, 0).findValuesAsText("outcome"))
        .containsExactly("billed", "rejected");

    assertThat(readRows("ledger", "rejects", "--site", 5).at("/0/accepted_record").asText())
        .contains("subscriber_id=051", "uplink_bytes=1");
    assertThat(runCommand("ledger", "dismiss").errors()).contains("--all");
    assertThat(readRows("ledger", "dismiss", "--site", 5).at("/0/dismissed").asLong()).isOne();
    assertThat(readRows("ledger", "rejects", "--site", 5)).isEmpty();
    assertThat(readRows("audit", "record", 5, 5, 0).at("/1/resolution").asText())
        .isEqualTo("dismissed");
    waitUpToTimeout().untilAsserted(() -> assertThat(readStatus()).doesNotContain("Site 5 reused"));
  }

  @Test
  void followMovesItsCursorOnlyPastWholeLinesInAFile() throws Exception {
    cluster.postCsvRows("worker-0", "61,5,0,0611,1700000001000,1,1\n");
    cluster.waitForTotals("0611", 1, 1, 1);
    long batch = readRows("audit", "record", 61, 5, 0).at("/0/batch").asLong();

    for (String script : List.of("\"$@\" | cat", "\"$@\" | cat | cat", "\"$@\" > /dev/null")) {
      Tally.Result refused = runFollowInShell(script, batch);
      assertThat(refused.errors()).contains("--cursor needs a file as standard output");
      assertThat(refused.output()).isEmpty();
      assertThat(scratchDirectory.resolve("filter.cursor")).doesNotExist();
    }
    List<String> lines =
        runFollowInShell("printf partial; \"$@\"; \"$@\"", batch).requireSuccess().lines().toList();
    assertThat(lines).hasSize(2).startsWith("partial");
    assertThat(Json.parseJson(lines.get(1)).path("subscriber_id").asText()).isEqualTo("0611");
  }

  @Test
  void gapsListsMissingSequencesAndSilentSites() throws Exception {
    cluster.postCsvRows("worker-0", "2,5,10,021,1700000001000,1,1\n2,5,14,021,1700000001000,1,1\n");
    cluster.waitForTotals("021", 2, 2, 2);
    List<String> findings =
        runCommand("audit", "gaps", "--silent-after", "1ms", "--format", "csv")
            .requireSuccess()
            .lines()
            .filter(line -> line.startsWith("2,"))
            .toList();
    assertThat(findings).hasSize(2);
    assertThat(findings.get(0)).startsWith("2,5,11,3,").endsWith("missing_sequences");
    assertThat(findings.get(1)).startsWith("2,5,15,0,").endsWith("silent_site");
  }

  @Test
  void followResumesFromItsCursorAndAddsUpToTheExport() throws Exception {
    Path cursor = scratchDirectory.resolve("feed.cursor");
    Map<String, String> followed = new TreeMap<>();
    long previousBatch = 0;
    for (int round = 0; round < 2; round++) {
      int offset = 50 * round;
      cluster.postCsvRows(
          "worker-0",
          IntStream.range(0, 50)
              .mapToObj(index -> "3,5," + (offset + index) + ",03" + index + ",1700000001000,1,1\n")
              .collect(Collectors.joining()));
      cluster.waitForTotals("030", round + 1, round + 1, round + 1);
      JsonNode export = Json.parseJson(runCommand("ledger", "export", "--json").requireSuccess());
      long batch = export.path("batch").asLong();
      String feed =
          runCommand("ledger", "follow", "--from-batch", 1, "--to-batch", batch, "--cursor", cursor)
              .requireSuccess();
      for (String line : feed.lines().toList()) {
        JsonNode row = Json.parseJson(line);
        assertThat(row.path("ledger_batch").asLong()).isBetween(previousBatch + 1, batch);
        followed.put(row.path("subscriber_id").asText(), row.path("record_count").asText());
      }
      Map<String, String> exported = new TreeMap<>();
      export
          .path("rows")
          .forEach(
              row ->
                  exported.put(
                      row.path("subscriber_id").asText(), row.path("record_count").asText()));
      assertThat(followed).hasSizeGreaterThanOrEqualTo(50).isEqualTo(exported);
      previousBatch = batch;
    }
    Files.writeString(cursor, "{\"cluster_id\": \"other\", \"next_batch\": 1}");
    assertThat(runCommand("ledger", "follow", "--cursor", cursor).exitCode())
        .isEqualTo(ExitCode.INVALID_INPUT);
  }

  @Test
  void httpRefusesBadRequestsAndNamesTheBatch() throws Exception {
    cluster.postCsvRows("worker-0", "4,5,0,041,1700000001000,1,1\n");
    cluster.waitForTotals("041", 1, 1, 1);
    for (String path :
        List.of(
            "totals?subscriber=1",
            "totals?subscriber_id=x",
            "totals?partition=8",
            "totals?format=xml",
            "batches/-1")) {
      assertThat(cluster.getPath("ledger-1", "/v1/" + path).statusCode()).as(path).isEqualTo(400);
    }
    for (String path :
        List.of("batches/0", "batches/999999", "batches/999999/rows", "batches/999999/rejects")) {
      assertThat(cluster.getPath("ledger-1", "/v1/" + path).statusCode()).as(path).isEqualTo(404);
    }
    HttpResponse<String> absent = cluster.getPath("ledger-1", "/v1/totals?subscriber_id=41");
    assertThat(absent.statusCode()).isEqualTo(200);
    assertThat(absent.body()).isEmpty();
    assertThat(Long.parseLong(absent.headers().firstValue("Tally-Batch").orElseThrow()))
        .isPositive();
    assertThat(
            Json.parseJson(cluster.getPath("ledger-1", "/v1/batches/1").body()).path("partitions"))
        .hasSize(8);
    assertThat(runCommand("ledger", "get", "41").exitCode()).isEqualTo(ExitCode.FAILURE);
  }

  private Tally.Result runFollowInShell(String script, long batch) {
    ProcessBuilder follow =
        Tally.createProcess(
            "ledger",
            "follow",
            "--directory=" + cluster.directory,
            "--from-batch=" + batch,
            "--to-batch=" + batch,
            "--cursor=" + scratchDirectory.resolve("filter.cursor"));
    List<String> command = new ArrayList<>(List.of("bash", "-c", script, "bash"));
    command.addAll(follow.command());
    return Tally.runProcess(follow.command(command));
  }

  private String readStatus() {
    return runCommand("cluster", "status").output();
  }

  private String reconcileSite(int siteId) {
    return runCommand("audit", "reconcile", "--by-site", "--format", "csv")
        .requireSuccess()
        .lines()
        .filter(line -> line.startsWith(siteId + ","))
        .findFirst()
        .orElse("");
  }

  private JsonNode readRows(Object... arguments) throws IOException {
    return Json.parseJson(
            runCommand(Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray())
                .requireSuccess())
        .path("rows");
  }

  private Tally.Result runCommand(Object... arguments) {
    return Tally.runTally(
        Stream.concat(Stream.of(arguments), Stream.of("--directory", cluster.directory)).toArray());
  }
}
