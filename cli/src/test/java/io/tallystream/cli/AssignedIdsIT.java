package io.tallystream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AssignedIdsIT {
  /** The ids are those that release 0.1 derived. The long interval keeps them unplanned. */
  @Test
  void recognizesAFileThatIsAcknowledgedAndNotYetPlanned(@TempDir Path directory) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("old.csv"),
            "subscriber_id,event_time,uplink_bytes,downlink_bytes\n06,1767225600000,1,2\n06,1767225600000,3,4\n");
    String id = "7986859063363650587,757758656773403968";
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createClusterWithDefaults(
          "--partitions=8", "--coordinators=1", "--workers=2", "--batch-interval=6s");
      cluster.postCsvRows("worker-0", "1,1,0,01,1767225600000,1,1\n");
      cluster.waitForTotals("01", 1, 1, 1);
      cluster.postCsvRows(
          "worker-0", id + ",0,06,1767225600000,1,2\n" + id + ",1,06,1767225600000,3,4\n");

      assertThat(cluster.sendFile(file, "--assign-ids").requireSuccess())
          .contains("0 new, 2 with a duplicate id");
    }
  }

  @Test
  void refusesAnInsertionIntoAFileOfVersionTwoAndBillsAnAppendedRow(@TempDir Path directory)
      throws Exception {
    // Every release derives these ids from the name "usage".
    String id = "4505438162769037267,757002397";
    String values = ",1767225600000,1,1\n";
    String start = "subscriber_id,event_time,uplink_bytes,downlink_bytes\n01" + values;
    Path file = directory.resolve("usage.csv");
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createClusterWithDefaults("--partitions=8", "--coordinators=1", "--workers=2");
      cluster.postCsvRows("worker-0", id + ",0,01" + values + id + ",1,02" + values);

      Files.writeString(file, start + "03" + values + "02" + values);
      assertThat(cluster.sendFile(file, "--assign-ids", "--source-name=usage").errors())
          .contains("--billed-rows=2");
      Files.writeString(file, start + "02" + values + "03" + values);
      assertThat(
              cluster
                  .sendFile(file, "--assign-ids", "--source-name=usage", "--billed-rows=2")
                  .requireSuccess())
          .contains("1 new, 2 with a duplicate id");
      cluster.waitForTotals("03", 1, 1, 1);
      cluster.waitForTotals("02", 1, 1, 1);
    }
  }

  @Test
  void auditReportsSilentSitesButNoFiles(@TempDir Path directory) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("usage.csv"),
            "subscriber_id,event_time,uplink_bytes,downlink_bytes\n01,1767225600000,1,1\n");
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createClusterWithDefaults("--partitions=8", "--coordinators=1", "--workers=2");
      cluster.sendFile(file, "--assign-ids").requireSuccess();
      cluster.postCsvRows("worker-0", "68719476735,1,0,01,1767225600000,1,1\n");
      cluster.waitForTotals("01", 2, 2, 2);

      assertThat(
              Tally.runTally(
                      "audit", "gaps", "--silent-after=24h", "--directory", cluster.directory)
                  .requireSuccess())
          .doesNotContain("silent_site");
      assertThat(
              Tally.runTally(
                      "audit",
                      "gaps",
                      "--silent-after=1ms",
                      "--format=csv",
                      "--directory",
                      cluster.directory)
                  .requireSuccess()
                  .lines()
                  .skip(1))
          .singleElement()
          .asString()
          .startsWith("68719476735,")
          .endsWith("silent_site");
    }
  }
}
