package io.tallystream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.process.Json;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults on real processes under load. Exactness is required, and speed is not. */
class BenchIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;
  @TempDir Path workDirectory;

  @Test
  void demoIsExactAndLeavesNothingBehind() {
    String output =
        Tally.runTally("demo", "--duration", "8s", "--work-directory", workDirectory)
            .requireSuccess();
    assertThat(output).contains("kill worker stalled", "kill leader stalled", "\nEXACT");
    assertThat(workDirectory).isEmptyDirectory();
  }

  @Test
  void staysExactThroughPausesSiteRestartsAndRestartOfAllNodes() throws IOException {
    JsonNode report =
        runExactWorkload(
            14,
            """
            "ledger_shards": 2, "ledger_reads": {"lookups_per_s": 50},
            "faults": [
              {"at_s": 2, "action": "pause", "target": "leader", "duration_s": 3, "mid_batch": true},
              {"at_s": 4, "action": "pause", "target": "worker", "duration_s": 2},
              {"at_s": 7, "action": "disconnect_sites", "target": "sites", "duration_s": 1,
               "replay_acked_s": 4, "source_restart": true},
              {"at_s": 11, "action": "kill", "target": "all", "duration_s": 0}]
            """);
    assertThat(report.path("excluded_duplicates").asLong()).isGreaterThan(10_000);
  }

  @Test
  void staysExactThroughOldEmptyAndCorruptDisks() throws IOException {
    runExactWorkload(
        20,
        """
        "job": "period-totals", "rating_groups": 2,
        "faults": [
          {"at_s": 4, "action": "rollback_disk", "target": "leader", "rollback_s": 3, "duration_s": 0},
          {"at_s": 7, "action": "corrupt_disk", "target": "worker", "duration_s": 0, "await_repair": true},
          {"at_s": 14, "action": "wipe_disk", "target": "ledger", "duration_s": 0, "await_repair": true}]
        """);
  }

  @Test
  void staysExactThroughNetworkPartitions() throws IOException {
    ProcessBuilder probe =
        new ProcessBuilder("sh", "-c", "PATH=$PATH:/usr/sbin unshare -rn nft list ruleset");
    assumeTrue(Tally.runProcess(probe).exitCode() == 0, "needs user namespaces and nftables");
    JsonNode report =
        runExactWorkload(
            12,
            """
            "faults": [
              {"at_s": 2, "action": "isolate", "target": "leader", "duration_s": 4, "keep_ledger_reachable": true},
              {"at_s": 4, "action": "isolate", "target": "worker", "duration_s": 3},
              {"at_s": 8, "action": "isolate", "target": "worker", "duration_s": 3, "one_way": true}]
            """);
    assertThat(report.path("feed_counters").path("client_timeouts_total").asLong()).isPositive();
  }

  /** The pause turns the input into one burst, which saturates a machine of any size. */
  @Test
  void absorbsOverloadWithoutDiscardingWork() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("workload.json"),
            """
            {"workers": 3, "partitions": 30, "batch_interval_ms": 300, "sites": 2000, "subscribers": 100000,
             "phases": [{"duration_s": 2, "records_per_s": 12000000}],
             "faults": [{"at_s": 0, "action": "pause", "target": "worker", "count": 3, "duration_s": 2.5}]}
            """);

    Tally.Result result =
        Tally.runTally("bench", file, "--json", "--work-directory", workDirectory);

    assertThat(result.output()).as(result.errors()).isNotEmpty();
    JsonNode report = Json.parseJson(result.output());
    JsonNode counters = report.path("node_counters");
    assertThat(report.path("exact").asBoolean()).as(result.toString()).isTrue();
    assertThat(report.path("acknowledged_records").asLong()).isEqualTo(24_000_000);
    assertThat(counters.path("site_queued_reads_total").asLong()).isPositive();
    assertThat(counters.path("ingest_memory_deferrals_total").asLong()).isZero();
    assertThat(report.path("excluded_duplicates").asLong()).isLessThan(6_000_000);
  }

  @Test
  void failsWhenLimitIsMissedAndListsIgnoredFields() throws IOException {
    Path file =
        writeWorkload(
            2, "\"transport\": \"http\", \"colour\": 1, \"limits\": {\"visible_p50_ms\": 0}");
    Tally.Result result =
        Tally.runTally("bench", file, "--json", "--work-directory", workDirectory);
    JsonNode report = Json.parseJson(result.output());
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(report.path("exact").asBoolean()).isTrue();
    assertThat(report.path("missed_limits").toString()).contains("visible_p50_ms");
    assertThat(report.path("ignored_fields").toString()).isEqualTo("[\"colour\"]");
    assertThat(result.errors()).contains("colour");
  }

  @Test
  void checksLogsOfDistributedFeed() throws IOException {
    Path workload =
        writeWorkload(
            3,
            "\"faults\": [{\"at_s\": 1, \"action\": \"disconnect_sites\", \"duration_s\": 1, \"source_restart\": true}]");
    try (ClusterFixture cluster = new ClusterFixture(workDirectory.resolve("cluster"))) {
      cluster.createCluster("--for-tests");
      List<Object> common =
          List.of(
              workload,
              "--cluster",
              cluster.directory,
              "--start-at",
              Instant.now().plusSeconds(15));
      List<Object> bench = new ArrayList<>(List.of("bench", "--json"));
      bench.addAll(common);
      for (int part = 0; part < 2; part++) {
        Path log = directory.resolve("feed-" + part + ".json");
        List<Object> feed =
            new ArrayList<>(
                List.of("feed", "--part", part, "--parts", 2, "--feed-processes", part + 1));
        feed.addAll(common);
        Tally.createProcess(feed.toArray())
            .redirectOutput(log.toFile())
            .redirectError(Redirect.INHERIT)
            .start();
        bench.addAll(List.of("--feed-log", log));
      }
      Tally.Result result = Tally.runTally(bench.toArray());
      assertThat(result.output()).as(result.errors()).isNotEmpty();
      JsonNode report = Json.parseJson(result.output());
      assertThat(report.path("exact").asBoolean()).as(result.toString()).isTrue();
      assertThat(report.path("sent_records").asLong()).isEqualTo(30_000);
      assertThat(report.path("acknowledged_records").asLong()).isEqualTo(30_000);
      assertThat(report.at("/phases/0/visible_p99_ms").asLong()).isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsPausedNodesAndDeletesDataWhenTerminated(boolean forcibly) throws IOException {
    Path file =
        writeWorkload(
            600, "\"faults\": [{\"at_s\": 0, \"action\": \"pause\", \"target\": \"worker\"}]");
    Path errors = directory.resolve("errors.txt");
    Process bench =
        Tally.createProcess("bench", file, "--work-directory", workDirectory)
            .redirectError(errors.toFile())
            .start();
    List<ProcessHandle> children = new ArrayList<>();
    try {
      await().atMost(TIMEOUT).until(() -> Files.readString(errors).contains("fault: pause"));
      bench.descendants().forEach(children::add);
    } finally {
      if (forcibly) {
        bench.destroyForcibly();
      } else {
        bench.destroy();
      }
    }
    assertThat(bench.onExit()).succeedsWithin(TIMEOUT);
    if (forcibly) {
      await().atMost(TIMEOUT).until(() -> children.stream().noneMatch(BenchIT::isRunning));
      await().atMost(TIMEOUT).untilAsserted(() -> assertThat(workDirectory).isEmptyDirectory());
    }
    assertThat(children).hasSizeGreaterThanOrEqualTo(8).noneMatch(BenchIT::isRunning);
    assertThat(workDirectory).isEmptyDirectory();
  }

  /** An orphan that nobody has reaped still exists, but has no command. */
  private static boolean isRunning(ProcessHandle process) {
    return process.info().command().isPresent();
  }

  private JsonNode runExactWorkload(int seconds, String fields) throws IOException {
    Tally.Result result =
        Tally.runTally(
            "bench",
            writeWorkload(seconds, fields),
            "--json",
            "--final-probe",
            "--work-directory",
            workDirectory);
    assertThat(result.output()).as(result.errors()).isNotEmpty();
    JsonNode report = Json.parseJson(result.output());
    assertThat(report.path("exact").asBoolean()).as(result.toString()).isTrue();
    assertThat(report.path("failures")).isEmpty();
    assertThat(report.path("acknowledged_records").asLong()).isEqualTo(seconds * 10_000L);
    assertThat(report.path("checked_keys").asLong()).isGreaterThanOrEqualTo(10_000);
    assertThat(report.path("faults"))
        .isNotEmpty()
        .allMatch(fault -> fault.path("applied").asBoolean());
    return report;
  }

  private Path writeWorkload(int seconds, String fields) throws IOException {
    return Files.writeString(
        directory.resolve("workload.json"),
        """
        {"workers": 3, "partitions": 30, "batch_interval_ms": 300, "sites": 50, "subscribers": 10000,
         "subscriber_zipf_exponent": 0.5, "site_zipf_exponent": 0.75, "retransmit_share": 0.05,
         "phases": [{"duration_s": %d, "records_per_s": 10000}], %s}
        """
            .formatted(seconds, fields));
  }
}
