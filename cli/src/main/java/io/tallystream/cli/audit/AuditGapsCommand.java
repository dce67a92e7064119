package io.tallystream.cli.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.cli.ExitCode;
import io.tallystream.ledger.store.EncodedRowsCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tally audit gaps}. */
@Command(
    name = "gaps",
    description =
        "List the sequences that are missing within a stream, and the sites that have stopped sending.",
    footer = "  tally audit gaps -d my-cluster --silent-after 15m")
final class AuditGapsCommand extends ReadCommand {
  private static final Schema FINDINGS =
      Schema.of(
          JobSchemas.SITE_ID,
          JobSchemas.STREAM_ID,
          Field.ofInteger("first_sequence"),
          Field.ofInteger("missing_count"),
          Field.ofTimestamp("last_batch_time"),
          Field.ofString("finding"));

  @Option(
      names = "--silent-after",
      paramLabel = "DURATION",
      description = "A site is silent after this long without a new record. Default: 5m.")
  private Duration silentAfter = Duration.ofMinutes(5);

  AuditGapsCommand() {
    super(RowPrinter.Format.TABLE);
  }

  @Override
  int runCommand(LedgerConnection ledger) throws IOException, InterruptedException {
    LedgerConnection.Table gaps = ledger.readTable("/v1/audit/gaps");
    LedgerConnection.Table sites = ledger.readTable("/v1/audit/sites?batch=" + gaps.batch());
    long silentBeforeMillis = System.currentTimeMillis() - silentAfter.toMillis();
    Map<Long, List<Integer>> gapRowsBySite = new HashMap<>();
    for (int row = 0; row < gaps.rows().getRowCount(); row++) {
      gapRowsBySite
          .computeIfAbsent(gaps.getLong("site_id", row), key -> new ArrayList<>())
          .add(row);
    }
    Columns findings = new Columns(FINDINGS, 0);
    for (int row = 0; row < sites.rows().getRowCount(); row++) {
      long siteId = sites.getLong("site_id", row);
      long timeMillis = sites.getLong("last_batch_time", row);
      for (int gap : gapRowsBySite.getOrDefault(siteId, List.of())) {
        addFinding(
            findings,
            "missing_sequences",
            siteId,
            gaps.getLong("stream_id", gap),
            gaps.getLong("first_sequence", gap),
            gaps.getLong("count", gap),
            timeMillis);
      }
      if (timeMillis < silentBeforeMillis) {
        addFinding(
            findings,
            "silent_site",
            siteId,
            sites.getLong("last_stream_id", row),
            sites.getLong("next_sequence", row),
            0,
            timeMillis);
      }
    }
    printTable(gaps.batch(), findings);
    int gapCount = gaps.rows().getRowCount();
    printNote(
        "%d gaps and %d silent sites as of batch %d."
            .formatted(gapCount, findings.getRowCount() - gapCount, gaps.batch()));
    return ExitCode.SUCCESS;
  }

  private static void addFinding(Columns findings, String finding, long... values) {
    EncodedRowsCodec.appendValues(findings, values);
    findings.setString(values.length, findings.getRowCount() - 1, finding);
  }
}
