package io.tallystream.cli;

import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cluster.process.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** Backs up, restores and rolls forward a cluster of real processes. */
abstract class ForkTestBase {
  @TempDir Path directory;

  static void startAfterBackup(ClusterFixture cluster) {
    startAfterBackup(cluster, "checkpoint_interval_millis=3600000");
  }

  static void startAfterBackup(ClusterFixture cluster, String setting) {
    cluster.createCluster("--workers", 2, "--job", "period-totals", "--set", setting);
    backUpCluster(cluster);
  }

  static void backUpCluster(ClusterFixture cluster) {
    cluster.runClusterCommand("stop").requireSuccess();
    runShell(cluster, "rm -rf night && cp -a data night");
    cluster.runClusterCommand("start").requireSuccess();
  }

  /** Restores the coordinators and {@code otherRoles}, and requires the same totals and rejects. */
  static void restoreAndResolveFork(ClusterFixture cluster, String... otherRoles) {
    List<String> expectedTotals = readLines(cluster, "/v1/totals");
    List<String> expectedRejects = readLines(cluster, "/v1/rejects");
    cluster.runClusterCommand("stop").requireSuccess();
    Stream.concat(Stream.of("coordinator"), Stream.of(otherRoles))
        .forEach(
            role ->
                runShell(cluster, "rm -r data/%s-* && cp -a night/%1$s-* data".formatted(role)));
    assertThat(cluster.runClusterCommand("start").errors()).contains("has forked");

    cluster.runClusterCommand("resolve-fork", "--yes").requireSuccess();

    assertThat(readLines(cluster, "/v1/totals")).isEqualTo(expectedTotals);
    assertThat(readLines(cluster, "/v1/rejects")).isEqualTo(expectedRejects);
  }

  static void assertUplinkBytes(ClusterFixture cluster, String path, Long... expectedCounts) {
    assertThat(waitForRows(cluster, path, expectedCounts.length))
        .map(row -> row.path("uplink_bytes").asLong())
        .containsExactlyInAnyOrder(expectedCounts);
  }

  void loadCycleDay(ClusterFixture cluster, int subscriberId, int cycleDay) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("days.csv"),
            "subscriber_id,cycle_day\n%d,%d\n".formatted(subscriberId, cycleDay));
    runTally("job", "load", "cycle_days", file, "--merge", "--retroactive", "-d", cluster.directory)
        .requireSuccess();
  }

  static void setJobOption(ClusterFixture cluster, String option) {
    runTally("job", "upgrade", "--job-option", option, "-d", cluster.directory).requireSuccess();
  }

  /** Moves the only reject from 1970 to 2024, and returns the file that was sent. */
  Path correctReject(ClusterFixture cluster) throws Exception {
    waitForRows(cluster, "/v1/rejects", 1);
    return correctOpenRejects(cluster);
  }

  Path correctOpenRejects(ClusterFixture cluster) throws Exception {
    Path file = directory.resolve("rejects.csv");
    runTally("ledger", "rejects", "--output", file, "-d", cluster.directory).requireSuccess();
    Files.writeString(file, Files.readString(file).replace("1970-", "2024-"));
    cluster.sendFile(file).requireSuccess();
    return file;
  }

  static List<JsonNode> waitForRows(ClusterFixture cluster, String path, int rowCount) {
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

  static String waitForRow(ClusterFixture cluster) {
    return ClusterFixture.waitUpToTimeout()
        .until(
            () -> cluster.getPath("ledger-0", "/v1/totals").body(),
            body -> body.contains("subscriber_id"));
  }

  static void runShell(ClusterFixture cluster, String script) {
    Tally.runProcess(new ProcessBuilder("sh", "-c", script).directory(cluster.directory.toFile()))
        .requireSuccess();
  }

  private static List<String> readLines(ClusterFixture cluster, String path) {
    return ClusterFixture.waitUpToTimeout()
        .until(() -> cluster.getPath("ledger-0", path), response -> response.statusCode() == 200)
        .body()
        .lines()
        .sorted()
        .toList();
  }
}
