package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.admin.local.Ports;
import io.tallystream.cluster.process.Json;
import io.tallystream.postgresql.Database;
import io.tallystream.postgresql.testing.TemporaryServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of processes whose ledger is in a real PostgreSQL server. */
class PostgresLedgerIT {
  private static final String WORKLOAD =
      """
      {"name": "postgresql", "seed": 1, "job": "usage-totals", "workers": 3, "coordinators": 3, "partitions": 8,
       "sites": 100, "subscribers": 50000, "subscriber_zipf_exponent": 0.5, "site_zipf_exponent": 0.75,
       "subscriber_id_pattern": "imsi", "frame_interval_ms": 100, "retransmit_share": 0.01, "final_probe": true,
       "phases": [{"duration_s": %d, "records_per_s": 20000}], "faults": [%s], "limits": {}}
      """;
  private static final String NODE_FAULTS =
      """
      {"at_s": 2, "action": "kill", "target": "worker", "duration_s": 2},
      {"at_s": 7, "action": "kill", "target": "leader", "duration_s": 2},
      {"at_s": 12, "action": "pause", "target": "worker", "duration_s": 2},
      {"at_s": 16, "action": "pause", "target": "leader", "duration_s": 2},
      {"at_s": 20, "action": "kill", "target": "ledger", "duration_s": 1}
      """;

  @TempDir Path directory;
  private TemporaryServer server;
  private Database database;
  private ClusterFixture cluster;
  private long nextSequence;

  @BeforeEach
  void startServer() throws IOException {
    assumeTrue(TemporaryServer.isInstalled(), "the package postgresql is not installed");
    cluster = new ClusterFixture(directory.resolve("cluster"));
    server = TemporaryServer.createServer();
    database = server.getDatabase();
  }

  @AfterEach
  void stopProcesses() throws IOException {
    if (server != null) {
      cluster.close();
      server.close();
    }
  }

  @Test
  void staysExactWhileNodesAndTheServerAreKilledAndPaused() throws Exception {
    createCluster(
        "--for-tests",
        "--ledger-shards",
        2,
        "--set",
        "ledger_compaction_min_bytes=100000",
        "--set",
        "ledger_history_bytes=2000000");
    Path workload =
        Files.writeString(directory.resolve("workload.json"), WORKLOAD.formatted(24, NODE_FAULTS));
    CompletableFuture<Tally.Result> bench =
        CompletableFuture.supplyAsync(
            () -> Tally.runTally("bench", workload, "--cluster", cluster.directory, "--json"));

    waitForSqlRecordCount(40_000);
    server.killServer();
    server.startServer();
    waitForSqlRecordCount(200_000);
    server.setPaused(true);
    Thread.sleep(3000);
    server.setPaused(false);
    waitForSqlRecordCount(320_000);
    server.killServer();
    server.startServer();

    Tally.Result result = bench.get();
    JsonNode report = Json.parseJson(result.output());
    assertThat(report.get("exact").asBoolean()).as(result.toString()).isTrue();
    assertThat(queryLong("SELECT sum(record_count) FROM totals"))
        .isEqualTo(
            report.get("acknowledged_records").asLong() + report.get("probe_records").asLong())
        .isEqualTo(queryLong("SELECT sum(count) FROM manifest_runs"));
    assertThat(queryLong("SELECT min(snapshot_batch) FROM partitions"))
        .as("every partition was merged")
        .isPositive();
  }

  @Test
  void anotherLedgerNodeTakesOverFromTheDatabase() throws Exception {
    createCluster("--for-tests", "--ledger-shards", 2);
    String pause =
        """
        {"at_s": 6, "action": "pause", "target": "ledger", "duration_s": 6}
        """;
    Path workload =
        Files.writeString(directory.resolve("workload.json"), WORKLOAD.formatted(14, pause));
    Tally.Result result =
        Tally.runTally("bench", workload, "--cluster", cluster.directory, "--json");
    JsonNode report = Json.parseJson(result.output());
    assertThat(report.get("exact").asBoolean()).as(result.toString()).isTrue();
    assertThat(report.at("/node_counters/ledger_failovers_total").asLong()).isPositive();
    assertThat(report.at("/node_counters/ledger_reseeds_total").asLong()).isZero();
    assertThat(queryLong("SELECT sum(record_count) FROM totals"))
        .isEqualTo(
            report.get("acknowledged_records").asLong() + report.get("probe_records").asLong());
  }

  @Test
  void showsResultsInSqlAndRebuildsADroppedOrRestoredSchema() throws Exception {
    String password = Files.readString(database.passwordFile()).strip();
    ProcessBuilder start =
        Tally.createProcess(
            "cluster",
            "start",
            "--directory",
            cluster.directory,
            "--ledger",
            database.url(),
            "--partitions",
            8,
            "--batch-interval",
            "100ms",
            "--base-port",
            Ports.findFreeRange(200),
            "--job",
            "period-totals");
    start.environment().put(Database.PASSWORD_VARIABLE, password);
    Tally.runProcess(start).requireSuccess();
    cluster.postCsvRows(
        "worker-0",
        "1,1,0,007,2026-01-05T00:00:00Z,10,20\n1,1,1,007,2026-02-05T00:00:00Z,1,2\n1,1,2,8,0,9000000000000000000,0\n");
    waitForSqlRecordCount(2);
    assertThat(
            queryLong(
                "SELECT downlink_bytes FROM find_totals('007') WHERE billing_period = '2026-01-01'"))
        .isEqualTo(20);
    assertThat(queryLong("SELECT sequence FROM rejects WHERE subscriber_id = '8'")).isEqualTo(2);
    assertThat(queryLong("SELECT sum(rejected_count) FROM manifests")).isEqualTo(1);

    server.runClient("pg_dump", "--format=custom", "--file=backup");
    waitUpToTimeout().untilAsserted(database::dropSchema);
    cluster.postCsvRows("worker-1", "1,1,3,007,2026-01-06T00:00:00Z,10,20\n");
    waitForSqlRecordCount(3);
    assertThat(queryLong("SELECT sum(downlink_bytes) FROM find_totals('007')")).isEqualTo(42);
    assertThat(queryLong("SELECT sequence FROM rejects")).isEqualTo(2);
    assertThat(queryLong("SELECT sum(count) FROM manifest_runs")).isEqualTo(4);

    // No record arrives after this restore. The first answer is already the current one.
    waitUpToTimeout()
        .untilAsserted(
            () -> server.runClient("pg_restore", "--clean", "--single-transaction", "backup"));
    assertThat(
            waitUpToTimeout()
                .until(
                    () -> queryLong("SELECT sum(downlink_bytes) FROM find_totals('007')"),
                    total -> true))
        .isEqualTo(42);
    waitForSqlRecordCount(3);
    waitUpToTimeout()
        .until(
            () ->
                cluster
                    .getPath("ledger-0", "/v1/totals?subscriber_id=007")
                    .body()
                    .contains("\"downlink_bytes\":40"));

    LocalCluster local = cluster.openCluster();
    assertThat(
            List.of(
                cluster.getStatus().toString(),
                Files.readString(local.getConfig().file()),
                Files.readString(local.getLogFile("ledger-0")),
                local.findProcess("ledger-0").orElseThrow().info().commandLine().orElseThrow()))
        .noneMatch(text -> text.contains(password));
  }

  @Test
  void keepsAnOpenRejectBeyondItsManifestAndARebuildUntilItIsDismissed() throws Exception {
    createCluster(
        "--for-tests",
        "--set",
        "ledger_audit_bytes=1000",
        "--set",
        "ledger_history_bytes=1000",
        "--set",
        "ledger_audit_checkpoint_batches=4",
        "--set",
        "checkpoint_interval_millis=1000");
    cluster.postCsvRows("worker-0", "1,1,0,8,1767225600000,9000000000000000000,0\n");
    sendUntilPositive(
        "SELECT count(*) FROM rejects WHERE _batch + 20 < (SELECT min(batch) FROM manifests)");

    waitUpToTimeout().untilAsserted(database::dropSchema);
    sendUntilPositive("SELECT count(*) FROM manifests");
    assertThat(queryLong("SELECT count(*) FROM rejects WHERE site_id = 1")).isOne();

    Tally.runTally("ledger", "dismiss", "--all", "-d", cluster.directory).requireSuccess();
    sendUntilPositive("SELECT 1 - count(*) FROM rejects");
  }

  @Test
  void benchRemovesItsSchema() throws Exception {
    Path workload =
        Files.writeString(directory.resolve("workload.json"), WORKLOAD.formatted(2, ""));
    Tally.Result result =
        Tally.runTally(
            "bench",
            workload,
            "--json",
            "--work-directory",
            directory,
            "--ledger",
            database.url(),
            "--ledger-password-file",
            database.passwordFile());
    assertThat(Json.parseJson(result.output()).get("exact").asBoolean())
        .as(result.toString())
        .isTrue();
    assertThat(queryLong("SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'tally%'")).isZero();
  }

  @Test
  void createsNoClusterWithoutAWorkingLogin() throws Exception {
    Tally.Result inUrl =
        cluster.runClusterCommand("start", "--ledger", database.url() + "&password=hunter2");
    Path wrongFile = Files.writeString(directory.resolve("password"), "hunter2");
    Tally.Result wrong =
        cluster.runClusterCommand(
            "start",
            "--ledger",
            database.url(),
            "--ledger-password-file",
            wrongFile,
            "--base-port",
            Ports.findFreeRange(200));

    assertThat(inUrl.errors()).contains("must not contain a password").doesNotContain("hunter2");
    assertThat(wrong.errors()).contains("password authentication failed").doesNotContain("hunter2");
    assertThat(List.of(inUrl.exitCode(), wrong.exitCode())).doesNotContain(ExitCode.SUCCESS);
    assertThat(LocalCluster.hasCluster(cluster.directory)).isFalse();
  }

  private void createCluster(Object... options) {
    cluster.createCluster(
        Stream.concat(
                Stream.of(
                    "--ledger", database.url(), "--ledger-password-file", database.passwordFile()),
                Arrays.stream(options))
            .toArray());
  }

  /** Keeps batches coming, because retention counts them. */
  private void sendUntilPositive(String sql) {
    waitUpToTimeout()
        .until(
            () -> {
              cluster.postCsvRows("worker-0", "2,1," + nextSequence++ + ",7,1767225600000,1,1\n");
              return queryLong(sql) > 0;
            });
  }

  /** Also checks that each read of the totals equals the manifests of a gap-free prefix. */
  private void waitForSqlRecordCount(long minimum) {
    AtomicLong mismatchCount = new AtomicLong();
    waitUpToTimeout()
        .until(
            () -> {
              mismatchCount.addAndGet(
                  queryLong(
                      """
                      SELECT count(*) FROM status WHERE (SELECT count(*) FROM manifests) <> visible_batch
                        OR (SELECT sum(record_count) FROM totals) <> (SELECT sum(record_count - rejected_count) FROM manifests)
                      """));
              return queryLong("SELECT sum(record_count) FROM totals") >= minimum;
            });
    assertThat(mismatchCount).hasValue(0);
  }

  private long queryLong(String sql) throws IOException, SQLException {
    try (Connection connection = database.openConnection();
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      assertThat(result.next()).as(sql).isTrue();
      return result.getLong(1);
    }
  }
}
