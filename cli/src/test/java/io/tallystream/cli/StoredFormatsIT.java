package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.LocalCluster;
import io.tallystream.cluster.Ports;
import io.tallystream.protocol.config.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts this version on the data directories that each release wrote. docs/formats.md describes
 * their content. The archive of a published release is never regenerated.
 */
class StoredFormatsIT {
  private static final int STORED_BASE_PORT = 22_800;
  private static final int PORT_COUNT = 17;
  private static final Pattern PORT = Pattern.compile("(?<=_port = )\\d+");

  /** Repair from other nodes would hide a file that this version cannot read. */
  private static final Pattern REPAIR_METRIC =
      Pattern.compile("tallystream_\\w*(damage|discards|reseeds)\\w*_total .*");

  private static final Pattern CHAIN_READ_METRIC =
      Pattern.compile("tallystream_checkpoint_chains_read_total [1-9]\\d*");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = "0.1.0")
  void readsEveryRecordAndContinues(String release) throws Exception {
    extractCluster(release);
    try (ClusterFixture cluster = new ClusterFixture(directory)) {
      cluster.runClusterCommand("start").requireSuccess();

      // Includes records that were acknowledged but not planned, and planned but not published.
      waitForSiteCounts("1,120,110,0,10,0,0", "2,1,0,0,0,1,0");
      assertThat(readCsvRows("ledger", "export")).containsExactlyInAnyOrderElementsOf(listTotals());
      assertThat(readCsvRows("ledger", "rejects"))
          .singleElement()
          .asString()
          .contains("9000000000000000000,volume_too_large");

      // A resend, a record of a subscriber in the lookup table, and one in the closed period.
      cluster.postCsvRows(
          "worker-1",
          """
          1,1,0,00,2025-01-10T00:00:00Z,1,10
          1,1,110,09,2025-03-04T00:00:00Z,100,1000
          1,1,111,00,2025-01-10T00:00:00Z,7,70
          """);
      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(readCsvRows("ledger", "export"))
                      .hasSize(21)
                      .contains("00,2025-01-01,0,0,6,60,6", "09,2025-02-05,0,0,105,1050,6")
                      .anyMatch(row -> row.matches("00,2025-01-01,0,[1-9]\\d*,7,70,1")));

      List<String> allMetrics = new ArrayList<>();
      for (NodeSpec node : cluster.openCluster().getConfig().spec().nodes()) {
        String metrics = cluster.getPath(node.name(), "/metrics").body();
        assertThat(metrics.lines().filter(REPAIR_METRIC.asMatchPredicate()))
            .as(node.name())
            .isNotEmpty()
            .allMatch(line -> line.endsWith(" 0"));
        allMetrics.addAll(metrics.lines().toList());
      }
      assertThat(allMetrics)
          .as("a partition is loaded from a full image and its increments")
          .anyMatch(CHAIN_READ_METRIC.asMatchPredicate());
    }
  }

  /** Extracts the archive of {@code release} and moves its nodes to free ports. */
  private void extractCluster(String release) throws IOException {
    String archive = "src/test/resources/stored-clusters/" + release + ".tar.gz";
    Tally.runProcess(new ProcessBuilder("tar", "-xzf", archive, "-C", directory.toString()))
        .requireSuccess();
    int portOffset = Ports.findFreeRange(PORT_COUNT) - STORED_BASE_PORT;
    Path configFile = directory.resolve(LocalCluster.CONFIG_FILE_NAME);
    Files.writeString(
        configFile,
        PORT.matcher(Files.readString(configFile))
            .replaceAll(port -> String.valueOf(Integer.parseInt(port.group()) + portOffset)));
  }

  private static List<String> listTotals() {
    List<String> rows = new ArrayList<>();
    for (int subscriber = 0; subscriber < 10; subscriber++) {
      int cycleDay = subscriber == 9 ? 5 : 1;
      rows.add("0%d,2025-01-0%d,0,0,6,60,6".formatted(subscriber, cycleDay));
      rows.add("0%d,2025-02-0%d,0,0,5,50,5".formatted(subscriber, cycleDay));
    }
    return rows;
  }

  private void waitForSiteCounts(String... expectedRows) {
    waitUpToTimeout()
        .untilAsserted(
            () ->
                assertThat(readCsvRows("audit", "reconcile", "--by-site"))
                    .containsExactly(expectedRows));
  }

  private List<String> readCsvRows(Object... arguments) {
    Stream<Object> options = Stream.of("--format", "csv", "--directory", directory);
    return runTally(Stream.concat(Stream.of(arguments), options).toArray())
        .requireSuccess()
        .lines()
        .skip(1)
        .toList();
  }
}
