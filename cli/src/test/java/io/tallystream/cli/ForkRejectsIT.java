package io.tallystream.cli;

import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rejects, their corrections and their dismissals stay as they were across a fork. */
class ForkRejectsIT extends ForkTestBase {
  @Test
  void billsCorrectedRejectOnceAndLeavesNoGap() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster);
      cluster.postCsvRows(
          "worker-0",
          """
          1,1,0,200,2024-03-20T00:00:00Z,1,0
          1,1,1,201,1970-03-20T00:00:00Z,20,0
          1,1,2,202,2024-03-20T00:00:00Z,300,0
          """);
      correctReject(cluster);
      waitForRows(cluster, "/v1/totals", 3);

      restoreAndResolveFork(cluster);
      // Stands for a source that rewinds after the cause of the reject has gone.
      cluster.postCsvRows("worker-0", "1,1,1,201,2024-03-20T00:00:00Z,20,0\n");
      waitForRows(cluster, "/v1/rejects", 1);

      assertThat(waitForRows(cluster, "/v1/totals", 3))
          .map(row -> row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder(1L, 20L, 300L);
      ClusterFixture.waitUpToTimeout()
          .untilAsserted(
              () -> assertThat(cluster.getPath("ledger-0", "/v1/audit/gaps").body()).isEmpty());
    }
  }

  @Test
  void billsRejectOnceIfItsEarlierExportIsSentAfterTheResolution() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster);
      setJobOption(cluster, "max_record_age=P30D");
      cluster.postCsvRows("worker-0", "1,1,0,200,2024-03-20T00:00:00Z,500,0\n");
      waitForRows(cluster, "/v1/rejects", 1);
      Path rejectsFile = directory.resolve("rejects.csv");
      runTally("ledger", "rejects", "--output", rejectsFile, "-d", cluster.directory)
          .requireSuccess();

      // Under the job of the restored log, the record would be valid.
      restoreAndResolveFork(cluster);
      setJobOption(cluster, "max_record_age=P3650D");
      cluster.sendFile(rejectsFile).requireSuccess();
      cluster.postCsvRows("worker-0", "1,1,1,201,2024-03-20T00:00:00Z,7,0\n");

      assertThat(waitForRows(cluster, "/v1/totals", 2))
          .map(row -> row.path("uplink_bytes").asLong())
          .containsExactlyInAnyOrder(500L, 7L);
      waitForRows(cluster, "/v1/rejects", 0);
    }
  }

  @Test
  void keepsCorrectionThatTheRestoredWorkersLack() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster);
      cluster.postCsvRows("worker-0", "1,1,0,201,1970-03-20T00:00:00Z,20,0\n");
      Path corrections = correctReject(cluster);
      waitForRows(cluster, "/v1/totals", 1);
      restoreAndResolveFork(cluster, "worker");

      waitForRows(cluster, "/v1/rejects", 0);

      // No worker has the billed correction with which to compare its resend.
      cluster.sendFile(corrections).requireSuccess();
      assertThat(waitForRows(cluster, "/v1/rejects", 1).get(0).path("reason").asText())
          .isEqualTo("unverified_duplicate");
      assertUplinkBytes(cluster, "/v1/totals", 20L);
    }
  }

  @Test
  void billsNoResendOfACorrectedRecord() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      startAfterBackup(cluster);
      // The run of corrected ids spans several chunks of a map task.
      String rows =
          IntStream.rangeClosed(1, 10_000)
              .mapToObj("1,1,%d,201,1970-03-20T00:00:00Z,1,0\n"::formatted)
              .collect(
                  Collectors.joining(
                      "",
                      "1,1,0,200,2024-03-20T00:00:00Z,1,0\n",
                      "1,1,10001,200,2024-03-20T00:00:00Z,1,0\n"));
      cluster.postCsvRows("worker-0", rows);
      waitForRows(cluster, "/v1/totals", 1);
      correctOpenRejects(cluster);
      waitForRows(cluster, "/v1/rejects", 0);
      waitForRows(cluster, "/v1/totals", 2);
      restoreAndResolveFork(cluster, "worker");

      cluster.postCsvRows("worker-0", rows.replace("1970-", "2024-"));

      cluster.sendFile(directory.resolve("rejects.csv")).requireSuccess();

      cluster.postCsvRows("worker-0", "9,1,0,999,2024-05-20T00:00:00Z,9,0\n");
      assertUplinkBytes(cluster, "/v1/totals", 2L, 10_000L, 9L);
    }
  }
}
