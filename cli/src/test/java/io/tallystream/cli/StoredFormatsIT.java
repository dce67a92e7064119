package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Starts this version on the data directories that each release wrote. docs/formats.md describes
 * their content. The archive of a published release is never regenerated.
 */
class StoredFormatsIT {
  /** The first node's address in every archive. A stored membership fixes the addresses. */
  private static final InetSocketAddress FIRST_ADDRESS =
      new InetSocketAddress("127.0.0.10", 21_800);

  /** Repair from other nodes would hide a file that this version cannot read. */
  private static final Pattern REPAIR_METRIC =
      Pattern.compile("tallystream_\\w*(damage|discards|reseeds)\\w*_total .*");

  private static final Pattern CHAIN_READ_METRIC =
      Pattern.compile("tallystream_checkpoint_chains_read_total [1-9].*");

  /** Keeps a concurrent run of this class from using the same addresses. */
  private static DatagramSocket addressLock;

  @TempDir Path directory;

  static List<String> listEarlierReleases() {
    return List.of("0.1.0", "cb435ba5", "0.3.0");
  }

  static List<String> listReleases() {
    return Stream.concat(listEarlierReleases().stream(), Stream.of("0.4.0", "0.5.0")).toList();
  }

  @BeforeAll
  static void lockAddresses() {
    addressLock =
        waitUpToTimeout()
            .atMost(Duration.ofMinutes(10))
            .until(() -> new DatagramSocket(FIRST_ADDRESS), DatagramSocket::isBound);
  }

  @AfterAll
  static void unlockAddresses() {
    addressLock.close();
  }

  @ParameterizedTest
  @MethodSource("listReleases")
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
          "worker-3",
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

      checkInvoiceExports();

      List<String> allMetrics = new ArrayList<>();
      for (NodeSpec node : cluster.openCluster().getConfig().spec().nodes()) {
        assertThat(directory.resolve("data").resolve(node.name()).toFile().list())
            .as("the identity of %s, which releases before 0.4 must refuse", node.name())
            .filteredOn(name -> name.startsWith("identity,"))
            .singleElement()
            .asString()
            .startsWith("identity,format=%d,".formatted(release.equals("0.5.0") ? 5 : 4));
        String metrics = cluster.getPath(node.name(), "/metrics").body();
        assertThat(metrics.lines().filter(REPAIR_METRIC.asMatchPredicate()))
            .as(node.name())
            .isNotEmpty()
            .allMatch(line -> line.endsWith(" 0.0"));
        allMetrics.addAll(metrics.lines().toList());
      }
      // The ledger of a later release holds the state, so no checkpoint is read.
      if (release.equals("0.1.0")) {
        assertThat(allMetrics)
            .as("a partition is loaded from a full image and its increments")
            .anyMatch(CHAIN_READ_METRIC.asMatchPredicate());
      }

      // A worker scans a file whose summary it cannot read, which gives the same totals.
      for (String worker : List.of("worker-1", "worker-3")) {
        int blockSummaryCount =
            switch (release) {
              case "0.1.0" -> 1;
              case "cb435ba5" -> worker.equals("worker-1") ? 2 : 1;
              default -> 2;
            };
        assertThat(cluster.getPath(worker, "/metrics").body().lines())
            .as(worker)
            .contains(
                "tallystream_block_log_summaries_loaded_total " + blockSummaryCount + ".0",
                "tallystream_checkpoint_log_summaries_loaded_total 1.0");
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listReleases")
  void prefersStoredMembershipToConfiguration(String release) throws Exception {
    extractCluster(release);
    // This configuration has the removed worker-2, and lacks the added worker-3.
    Files.move(
        directory.resolve("initial.conf"),
        directory.resolve(ClusterConfig.FILE_NAME),
        StandardCopyOption.REPLACE_EXISTING);
    try (ClusterFixture cluster = new ClusterFixture(directory)) {
      LocalCluster nodes = cluster.openCluster();

      // No coordinator runs yet, so only the worker's own file says that it has left.
      nodes.startNode("worker-2");
      String body = ClusterFixture.CSV_HEADER + "3,1,0,00,2025-02-10T00:00:00Z,1,10\n";
      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(cluster.postRecords("worker-2", "text/csv", body).body())
                      .contains("leaving"));

      nodes
          .getConfig()
          .spec()
          .getNodes(Role.COORDINATOR)
          .forEach(node -> nodes.startNode(node.name()));
      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(
                          nodes
                              .getStatus()
                              .leaderReport()
                              .at("/leader_status/workers")
                              .findValuesAsText("name"))
                      .containsExactlyInAnyOrder("worker-0", "worker-1", "worker-3"));
    }
  }

  @Test
  void rebuildsTheLedgerFromCheckpointsOfFormat2() throws Exception {
    extractCluster("cb435ba5");
    Files.move(directory.resolve("data/ledger-0"), directory.resolve("lost-disk"));
    try (ClusterFixture cluster = new ClusterFixture(directory)) {
      cluster.runClusterCommand("start").requireSuccess();

      waitForSiteCounts("1,120,110,0,10,0,0", "2,1,0,0,0,1,0");
      assertThat(readCsvRows("ledger", "export")).containsExactlyInAnyOrderElementsOf(listTotals());
      List<String> metrics = new ArrayList<>();
      for (NodeSpec node : cluster.openCluster().getConfig().spec().getNodes(Role.WORKER)) {
        metrics.addAll(cluster.getPath(node.name(), "/metrics").body().lines().toList());
      }
      assertThat(metrics).anyMatch(CHAIN_READ_METRIC.asMatchPredicate());
    }
  }

  @ParameterizedTest
  @MethodSource("listEarlierReleases")
  void refusesAnUnknownFileUntilTheUpgradeIsFinished(String release) throws Exception {
    extractCluster(release);
    String header = "subscriber_id,event_time,uplink_bytes,downlink_bytes\n";
    String firstRow = "06,1767225600000,1,2\n";
    String secondRow = "06,1767225600000,3,4\n";
    String newRow = "06,1767225600000,5,6\n";
    Path file = directory.resolve("usage.csv");
    try (ClusterFixture cluster = new ClusterFixture(directory)) {
      cluster.runClusterCommand("start").requireSuccess();
      // Release 0.1 derived these ids from the two rows.
      String id = "7986859063363650587,757758656773403968";
      cluster.postCsvRows("worker-3", id + ",0," + firstRow + id + ",1," + secondRow);

      Files.writeString(file, header + firstRow + newRow + secondRow);
      assertThat(cluster.sendFile(file, "--assign-ids").errors()).contains("finish-upgrade");
      Files.writeString(file, header + firstRow + secondRow + newRow);
      assertThat(cluster.sendFile(file, "--assign-ids").requireSuccess()).contains("1 new, 2 with");
      assertThat(runTally("files", "list", "--directory", directory).requireSuccess())
          .containsPattern(id.replace(",", " +") + " +3");
      waitForSiteCounts("1,120,110,0,10,0,0", "2,1,0,0,0,1,0", "7986859063363650587,3,3,0,0,0,0");

      runTally("files", "finish-upgrade", "--directory", directory).requireSuccess();
      Files.writeString(file, header + "07,1767225600000,1,2\n");
      assertThat(cluster.sendFile(file, "--assign-ids").requireSuccess()).contains("1 new, 0 with");
    }
  }

  /** January has one adjustment, which belongs in exactly one later invoice. */
  private void checkInvoiceExports() {
    List<String> adjustments = readCsvRows("ledger", "export", "--adjustments-after-batch=0");
    assertThat(adjustments).singleElement().asString().endsWith(",7,70,1");
    long batch = Long.parseLong(adjustments.get(0).split(",", -1)[3]);
    runTally("period", "close", "2025-02-01", "--directory", directory).requireSuccess();
    for (String period : List.of("2025-01-01", "2025-02-01")) {
      List<String> expected = new ArrayList<>(listTotals());
      expected.removeIf(row -> !row.contains("," + period + ",0,0,"));
      assertThat(expected).isNotEmpty();
      assertThat(exportInvoice(period, batch)).containsExactlyInAnyOrderElementsOf(expected);
      expected.addAll(adjustments);
      assertThat(exportInvoice(period, batch - 1)).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private List<String> exportInvoice(String period, long invoicedBatch) {
    return readCsvRows(
        "ledger",
        "export",
        "--period=" + period,
        "--adjustments-after-batch=" + invoicedBatch,
        "--ignore-earlier-invoices");
  }

  private void extractCluster(String release) {
    String archive = "src/test/resources/stored-clusters/" + release + ".tar.gz";
    Tally.runProcess(new ProcessBuilder("tar", "-xzf", archive, "-C", directory.toString()))
        .requireSuccess();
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
