package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.CSV_HEADER;
import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RejectBudgetIT {
  private static final String TOO_LARGE = "9000000000000000000";
  private static final int REJECT_COUNT = 2_000;

  @TempDir Path directory;

  @Test
  void acceptsTheCorrectionsOfARefusedSiteAndThenItsInput() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster("--set", "ledger_reject_bytes=1000");
      String rejected =
          IntStream.range(0, REJECT_COUNT)
              .mapToObj(index -> "1,1," + index + ",01,1767225600000,1," + TOO_LARGE + "\n")
              .collect(Collectors.joining());
      cluster.postCsvRows("worker-0", rejected);
      String resend = CSV_HEADER + rejected.substring(0, rejected.indexOf('\n') + 1);
      for (String worker : new String[] {"worker-0", "worker-1", "worker-2"}) {
        waitUpToTimeout()
            .untilAsserted(
                () ->
                    assertThat(cluster.postRecords(worker, "text/csv", resend).body())
                        .contains("reject"));
      }

      Path export = directory.resolve("rejects.csv");
      runTally("ledger", "rejects", "-d", cluster.directory, "--output", export).requireSuccess();
      Files.writeString(export, Files.readString(export).replace(TOO_LARGE, "10"));
      cluster.sendFile(export).requireSuccess();
      cluster.waitForTotals("01", REJECT_COUNT, 10 * REJECT_COUNT, REJECT_COUNT);

      cluster.postCsvRows("worker-0", "1,2,0,02,1767225600000,1,2\n");
      cluster.waitForTotals("02", 1, 2, 1);
    }
  }
}
