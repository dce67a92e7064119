package io.tallystream.cli;

import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Exports from a stopped cluster that has lost data directories. */
class ExportRecordsIT extends ForkTestBase {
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
  void exportsPublishedBatchesOnlyIfNoLogHasThem() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster("--workers", 2, "--set", "checkpoint_interval_millis=3600000");
      cluster.postCsvRows("worker-0", "1,1,0,01,2026-11-05T10:00:00Z,1,0\n");
      cluster.waitForTotals("01", 1, 0, 1);
      cluster.runClusterCommand("stop").requireSuccess();
      runShell(cluster, "rm data/coordinator-*/*");
      Path covered = directory.resolve("covered");
      assertThat(cluster.runClusterCommand("export-records", "--output", covered).errors())
          .contains("restored or emptied", "--after-batch 0");
      assertThat(covered).doesNotExist();
      cluster
          .runClusterCommand("export-records", "--output", covered, "--after-batch", 1)
          .requireSuccess();
      assertThat(Files.readAllLines(directory.resolve("covered/records.csv"))).hasSize(1);

      runShell(cluster, "rm data/ledger-*/*");
      Path output = directory.resolve("rescued");
      cluster.runClusterCommand("export-records", "--output", output).requireSuccess();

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

      assertThat(Files.readAllLines(output.resolve("abandoned-ids.csv")).stream().skip(1))
          .containsExactly("1,1,1,1");
    }
  }
}
