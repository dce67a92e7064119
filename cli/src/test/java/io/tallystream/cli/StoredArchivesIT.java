package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.admin.local.Ports;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores the archive that each release wrote. docs/formats.md describes its content. */
class StoredArchivesIT {
  private static final int PORT_COUNT = 200;
  private static final List<String> TOTALS =
      List.of(
          "01,2025-01-01,0,0,5,50,2", "01,2025-02-01,0,0,32,320,1", "02,2025-01-01,0,0,24,240,2");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.5.0"})
  void restoresEveryRecordAndContinues(String release) {
    String sample = "src/test/resources/stored-archives/" + release + ".tar.gz";
    Tally.runProcess(new ProcessBuilder("tar", "-xzf", sample, "-C", directory.toString()))
        .requireSuccess();
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("restored"))) {
      runCommand(
          "restore",
          "--archive",
          directory.resolve("archive"),
          "--from-copy",
          "--base-port",
          Ports.findFreeRange(PORT_COUNT));
      runCommand("cluster", "start");

      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(readCsvRows("ledger", "export"))
                      .containsExactlyInAnyOrderElementsOf(TOTALS));
      assertThat(readCsvRows("ledger", "rejects"))
          .singleElement()
          .asString()
          .contains("9000000000000000000,volume_too_large");
      assertThat(readCsvRows("records", "get", "01"))
          .map(row -> row.replaceFirst(",\\d+(,-?1)$", "$1"))
          .as("the records without their batch")
          .containsExactlyInAnyOrder(
              "1,1,0,01,2025-01-10T00:00:00Z,0,1,10,2025-01-01,0,1,1",
              "1,1,1,01,2025-01-11T00:00:00Z,0,2,20,2025-01-01,0,1,1",
              "1,1,1,01,2025-01-11T00:00:00Z,0,-2,-20,2025-01-01,0,-1,-1",
              "1,1,2,01,2025-01-12T00:00:00Z,0,4,40,2025-01-01,0,1,1",
              "1,1,3,01,2025-02-10T00:00:00Z,0,32,320,2025-02-01,0,1,1");

      runCommand("cluster", "dismiss-loss", 1);
      assertThat(
              runCommand(
                  "send", directory.resolve("usage.csv"), "--assign-ids", "--source-name", "usage"))
          .contains("0 new, 2 with a duplicate id");
      assertThat(runCommand("records", "reverse", 1, 1, 1))
          .startsWith("0 reversed, 1 reversed before");
      assertThat(runCommand("records", "reverse", 1, 1, 0))
          .startsWith("1 reversed, 0 reversed before");
      assertThat(readCsvRows("ledger", "export"))
          .hasSize(TOTALS.size() + 1)
          .containsAll(TOTALS)
          .anyMatch(row -> row.matches("01,2025-01-01,0,[1-9]\\d*,-1,-10,-1"));
      assertThat(runCommand("archive", "verify")).contains("The archive is intact");
      runCommand("audit", "reconcile");
    }
  }

  private List<String> readCsvRows(Object... arguments) {
    return runCommand(Stream.concat(Stream.of(arguments), Stream.of("--format=csv")).toArray())
        .lines()
        .skip(1)
        .toList();
  }

  private String runCommand(Object... arguments) {
    Stream<Object> options = Stream.of("--directory", directory.resolve("restored"));
    return runTally(Stream.concat(Stream.of(arguments), options).toArray()).requireSuccess();
  }
}
