package io.tallystream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.admin.local.Ports;
import io.tallystream.cluster.process.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disputes and credits, with a cluster of processes and DuckDB as the independent reader. */
class RecordsIT {
  private static final String HEADER = "subscriber_id,event_time,uplink_bytes,downlink_bytes\n";

  @TempDir Path directory;
  private ClusterFixture cluster;

  @BeforeEach
  void startCluster() {
    cluster = new ClusterFixture(directory.resolve("cluster"));
    runCommand(
            "cluster",
            "start",
            "--job=period-totals",
            "--archive",
            directory.resolve("archive"),
            "--partitions=8",
            "--batch-interval=100ms",
            "--base-port",
            Ports.findFreeRange(20))
        .requireSuccess();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void reversesRecordsOnceUnderTheirOriginalKeys() throws Exception {
    runCommand("job", "load", "cycle_days", writeFile("subscriber_id,cycle_day\n007,15\n"))
        .requireSuccess();
    String idHeader = "site_id,stream_id,sequence," + HEADER;
    runCommand(
            "send",
            writeFile(
                idHeader
                    + "1,1,0,007,2026-01-20T00:00:00Z,10,1\n1,1,1,007,2026-01-21T00:00:00Z,20,2\n1,1,2,007,2026-01-22T00:00:00Z,9000000000000000,3\n"))
        .requireSuccess();
    assertThat(runCommand("records", "export").requireSuccess()).contains("Exported 2 records");
    runCommand(
            "job",
            "load",
            "cycle_days",
            writeFile("subscriber_id,cycle_day\n007,3\n"),
            "--retroactive")
        .requireSuccess();
    Path file = writeFile(HEADER + "007,2026-01-23T00:00:00Z,40,4\n8,2026-01-23T00:00:00Z,80,8\n");
    runCommand("send", file, "--assign-ids").requireSuccess();

    assertThat(runCommand("records", "reverse", 1, 1, 0).requireSuccess())
        .startsWith("1 reversed, 0 reversed before");
    assertThat(runCommand("records", "reverse", 1, 1, 0).requireSuccess())
        .startsWith("0 reversed, 1 reversed before");
    assertThat(runCommand("records", "reverse", 1, 1, 2).output()).contains("1 not billed");
    assertThat(
            runCommand(
                    "records",
                    "reverse",
                    "--file",
                    writeFile(idHeader + "1,1,1,9,2026-01-21T00:00:00Z,20,2\n"))
                .errors())
        .contains("other values");
    runCommand("period", "close", "2026-01-02").requireSuccess();
    assertThat(runCommand("records", "reverse", "--file", file).requireSuccess())
        .startsWith("2 reversed");

    assertThat(
            runCommand("records", "get", "007", "--period=2026-01-15", "--format=jsonl")
                .requireSuccess()
                .lines())
        .extracting(line -> Json.parseJson(line).path("uplink_bytes").asLong())
        .containsExactly(10L, 20L, -10L);
    runCommand("records", "export").requireSuccess();
    Files.delete(directory.resolve("archive/record-descriptors/000000000001"));
    assertThat(runCommand("records", "export").requireSuccess()).contains("Exported 0 records");
    assertThat(runCommand("ledger", "export", "--format=csv").requireSuccess().lines().skip(1))
        .contains("8,2026-01-01,0,0,80,8,1", "007,2026-01-03,0,0,0,0,0")
        .containsExactlyInAnyOrderElementsOf(sumParquetFiles());
    checkReplacement();
  }

  private void checkReplacement() throws IOException {
    Path original = writeFile(HEADER + "9,2026-03-01T00:00:00Z,1,0\n9,2026-03-02T00:00:00Z,2,0\n");
    Path corrected =
        writeFile(HEADER + "9,2026-03-01T00:00:00Z,1,0\n9,2026-03-02T00:00:00Z,20,0\n");
    runCommand("send", original, "--assign-ids", "--source-name=north").requireSuccess();
    for (String expected :
        List.of("2 reversed, 0 reversed before", "0 reversed, 2 reversed before")) {
      assertThat(
              runCommand("send", corrected, "--assign-ids", "--source-name=north", "--replace")
                  .errors())
          .contains(expected);
    }
    runCommand("period", "close", "2026-03-01").requireSuccess();
    Tally.Result invoice =
        runCommand("ledger", "export", "--period=2026-03-01", "--adjustments-after-batch=0");
    assertThat(invoice.requireSuccess().lines())
        .contains("9,2026-03-01,0,0,21,0,2")
        .anyMatch(line -> line.matches("8,2026-01-01,0,[0-9]+,-80,-8,-1"));
    assertThat(
            runCommand(
                    "ledger",
                    "export",
                    "--adjustments-after-batch",
                    invoice.errors().strip().replaceAll("(?s).* ", ""))
                .requireSuccess()
                .lines())
        .hasSize(1);
  }

  private List<String> sumParquetFiles() throws SQLException {
    String key = "subscriber_id, billing_period, rating_group, adjustment_batch";
    String query =
        "SELECT concat_ws(',', %s, sum(uplink_bytes), sum(downlink_bytes), sum(record_count)) FROM read_parquet('%s/archive/records/*') GROUP BY %s"
            .formatted(key, directory, key);
    List<String> rows = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        ResultSet result = connection.createStatement().executeQuery(query)) {
      while (result.next()) {
        rows.add(result.getString(1));
      }
    }
    return rows;
  }

  private Path writeFile(String text) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "input", ".csv"), text);
  }

  private Tally.Result runCommand(Object... arguments) {
    return Tally.runTally(
        Stream.concat(Stream.of(arguments), Stream.of("--directory", cluster.directory)).toArray());
  }
}
