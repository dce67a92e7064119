package io.tallystream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.local.Ports;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every byte is on exactly one invoice, although the operator makes each possible mistake. */
class InvoiceIT {
  @TempDir Path directory;
  private ClusterFixture cluster;
  private final List<Long> invoicedAmounts = new ArrayList<>();
  private int sequence;

  @BeforeEach
  void startCluster() {
    cluster = new ClusterFixture(directory.resolve("cluster"));
    runCommand(
            "cluster",
            "start",
            "--job=period-totals",
            "--archive",
            directory.resolve("archive"),
            "--coordinators=1",
            "--workers=2",
            "--partitions=4",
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
  void invoicesEveryRowOnce() throws IOException {
    sendRecord("2025-01-10", 1);
    sendRecord("2025-02-10", 2);
    sendRecord("2025-03-10", 4);
    checkRefusal("2025-01-01", "0", "is open");
    closePeriod("2025-01-01");
    String januaryPosition = recordInvoice(exportInvoice("2025-01-01", "0"));

    sendRecord("2025-01-11", 8);
    closePeriod("2025-04-01");
    Tally.Result march = exportInvoice("2025-03-01", januaryPosition);
    String marchPosition = recordInvoice(march);
    assertThat(march.errors()).contains("periods from 2025-02-01 have usage");

    sendRecord("2025-01-12", 16);
    runCommand("cluster", "stop").requireSuccess();
    runCommand("cluster", "start").requireSuccess();
    assertThat(exportInvoice("2025-03-01", januaryPosition)).isEqualTo(march);
    checkRefusal("2025-03-01", marchPosition, "already on an invoice");
    checkRefusal("2025-02-01", januaryPosition, "on two invoices");
    checkRefusal("2025-04-01", marchPosition, "periods from 2025-02-01 have usage");
    checkInvalidRequestIsRefused();
    String februaryPosition = recordInvoice(exportInvoice("2025-02-01", marchPosition));

    runCommand("archive", "pause").requireSuccess();
    sendRecord("2025-01-13", 32, "--publication-timeout=0s");
    checkRefusal("2025-04-01", februaryPosition, "tally archive resume --directory ");
    runCommand("archive", "resume").requireSuccess();
    sendRecord("2025-01-14", 64);
    recordInvoice(exportInvoice("2025-04-01", februaryPosition));

    assertThat(invoicedAmounts).containsExactlyInAnyOrder(1L, 2L, 4L, 8L, 16L, 32L, 64L);
  }

  @Test
  void requiresTheUninvoicedPeriodsAfterInvoicesWithoutALog() throws IOException {
    sendRecord("2025-01-10", 1);
    sendRecord("2025-02-10", 2);
    sendRecord("2025-03-10", 4);
    closePeriod("2025-04-01");
    recordInvoice(runCommand("ledger", "export", "--period=2025-01-01"));
    String position = recordInvoice(runCommand("ledger", "export", "--adjustments-after-batch=0"));

    checkRefusal("2025-03-01", position, "periods from 2025-01-01, 2025-02-01 are invoiced");
    assertThat(exportInvoice("2025-03-01", position, "--uninvoiced-periods=2025-02-02").errors())
        .contains("must be 'none', or among");
    position =
        recordInvoice(exportInvoice("2025-03-01", position, "--uninvoiced-periods=2025-02-01"));
    checkRefusal("2025-04-01", position, "periods from 2025-02-01 have usage");
    position = recordInvoice(exportInvoice("2025-02-01", position));
    recordInvoice(exportInvoice("2025-04-01", position));

    assertThat(invoicedAmounts).containsExactlyInAnyOrder(1L, 2L, 4L);
  }

  private void checkInvalidRequestIsRefused() throws IOException {
    for (String body : List.of("", "null", "{}", "{\"period\": 1}")) {
      HttpURLConnection request =
          (HttpURLConnection)
              cluster.getUri("coordinator-0", "/v1/invoices/2").toURL().openConnection();
      request.setRequestMethod("PUT");
      request.setDoOutput(true);
      request.getOutputStream().write(body.getBytes(StandardCharsets.UTF_8));
      assertThat(request.getResponseCode()).as(body).isEqualTo(HttpURLConnection.HTTP_BAD_REQUEST);
    }
  }

  private void checkRefusal(String period, String position, String expectedReason) {
    Tally.Result result = exportInvoice(period, position);
    assertThat(result.exitCode()).isNotEqualTo(ExitCode.SUCCESS);
    assertThat(result.output()).isEmpty();
    assertThat(result.errors()).contains(expectedReason).doesNotContain("Next invoice");
  }

  /** Returns the next position. */
  private String recordInvoice(Tally.Result invoice) {
    invoice
        .requireSuccess()
        .lines()
        .skip(1)
        .forEach(row -> invoicedAmounts.add(Long.parseLong(row.split(",", -1)[4])));
    return invoice.errors().strip().replaceAll("(?s).* ", "");
  }

  private Tally.Result exportInvoice(String period, String position, String... options) {
    Stream<String> arguments =
        Stream.of(
            "ledger",
            "export",
            "--period",
            period,
            "--adjustments-after-batch",
            position,
            "--timeout=60s");
    return runCommand(Stream.concat(arguments, Stream.of(options)).toArray());
  }

  private void closePeriod(String period) {
    runCommand("period", "close", period).requireSuccess();
  }

  private void sendRecord(String date, long uplinkBytes, Object... options) throws IOException {
    Path file = directory.resolve("usage.csv");
    // Each record has its own subscriber, and so its own row.
    Files.writeString(
        file,
        "site_id,stream_id,sequence,subscriber_id,event_time,uplink_bytes,downlink_bytes\n1,1,%d,%d,%sT00:00:00Z,%d,0\n"
            .formatted(sequence++, uplinkBytes, date, uplinkBytes));
    cluster.sendFile(file, options).requireSuccess();
  }

  private Tally.Result runCommand(Object... arguments) {
    return Tally.runTally(
        Stream.concat(Stream.of(arguments), Stream.of("--directory", cluster.directory)).toArray());
  }
}
