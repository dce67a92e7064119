package io.tallystream.cli.audit;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.routes.SourceRoutes;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.protocol.HashedSites;
import io.tallystream.protocol.config.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tally audit gaps}. */
@Command(
    name = "gaps",
    description =
        "List the sequences that are missing within a stream, and the sites that have stopped sending.",
    footer = "  tally audit gaps -d my-cluster --silent-after 15m")
final class AuditGapsCommand extends ReadCommand {
  /** Findings are sorted by site within pages of this size. */
  private static final int PAGE_ROW_COUNT = 1 << 16;

  private static final long MAX_CLOCK_SKEW_MILLIS = 10_000;
  private static final String UNKNOWN_SILENCE = "unknown_silence";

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
    LedgerConnection.Table sites = ledger.readTable("/v1/audit/sites");
    Map<Long, Long> lastMillisBySite = new HashMap<>();
    for (int row = 0; row < sites.rows().getRowCount(); row++) {
      lastMillisBySite.put(sites.getLong("site_id", row), sites.getLong("last_batch_time", row));
    }
    Columns findings = new Columns(FINDINGS, 0);
    RowPrinter printer;
    try (LedgerConnection.RowSource source =
        ledger.openBufferedRows("/v1/audit/gaps?batch=" + sites.batch())) {
      printer = new RowPrinter(getFormat(), FINDINGS, sites.batch(), openStandardOutput());
      LedgerConnection.Table gaps =
          new LedgerConnection.Table(sites.batch(), new Columns(source.schema(), 0));
      for (; source.readPage(gaps.rows()); gaps.rows().clear()) {
        for (int row = 0; row < gaps.rows().getRowCount(); row++) {
          long siteId = gaps.getLong("site_id", row);
          addFinding(
              findings,
              "missing_sequences",
              siteId,
              gaps.getLong("stream_id", row),
              gaps.getLong("first_sequence", row),
              gaps.getLong("count", row),
              lastMillisBySite.getOrDefault(siteId, 0L));
          if (findings.getRowCount() == PAGE_ROW_COUNT) {
            printFindings(printer, findings);
          }
        }
      }
    }
    long gapCount = printer.getRowCount() + findings.getRowCount();
    long nowMillis = System.currentTimeMillis();
    long unknownCount = 0;
    Set<Long> fileSiteIds =
        lastMillisBySite.keySet().stream().anyMatch(siteId -> HashedSites.isHashedSite(siteId, 0))
            ? readFileSiteIds(ledger)
            : Set.of();
    for (int row = 0; row < sites.rows().getRowCount(); row++) {
      long timeMillis = sites.getLong("last_batch_time", row);
      Optional<String> finding = classifySilence(timeMillis, nowMillis, silentAfter);
      if (finding.isPresent() && !fileSiteIds.contains(sites.getLong("site_id", row))) {
        unknownCount += finding.get().equals(UNKNOWN_SILENCE) ? 1 : 0;
        addFinding(
            findings,
            finding.get(),
            sites.getLong("site_id", row),
            sites.getLong("last_stream_id", row),
            sites.getLong("next_sequence", row),
            0,
            timeMillis);
      }
    }
    printFindings(printer, findings);
    printer.finishOutput();
    printNote(
        "%d gaps and %d silent sites as of batch %d."
            .formatted(gapCount, printer.getRowCount() - gapCount - unknownCount, sites.batch()));
    if (unknownCount > 0) {
      printNote(
          "%d more sites may be silent: their last_batch_time is ahead of this host's clock."
              .formatted(unknownCount));
    }
    return ExitCode.SUCCESS;
  }

  /** Returns the ids that {@code send --assign-ids} has derived, which belong to no real site. */
  private static Set<Long> readFileSiteIds(LedgerConnection ledger)
      throws IOException, InterruptedException {
    Set<Long> siteIds = new HashSet<>();
    String afterKey = "";
    do {
      JsonNode page =
          ledger.readJson(
              Role.COORDINATOR, SourceRoutes.FILE_SITES_PATH + "?after_key=" + afterKey);
      page.path("site_ids").forEach(siteId -> siteIds.add(siteId.asLong()));
      afterKey = page.path("next_after_key").asText();
    } while (!afterKey.isEmpty());
    return siteIds;
  }

  static Optional<String> classifySilence(
      long lastBatchMillis, long nowMillis, Duration silentAfter) {
    if (lastBatchMillis > nowMillis + MAX_CLOCK_SKEW_MILLIS) {
      return Optional.of(UNKNOWN_SILENCE);
    }
    // last_batch_time is 0 for a site with only correction streams, such as the markers of release
    // 0.3.
    return lastBatchMillis != 0 && lastBatchMillis < nowMillis - silentAfter.toMillis()
        ? Optional.of("silent_site")
        : Optional.empty();
  }

  /** Prints {@code findings} by site, and clears them. */
  private static void printFindings(RowPrinter printer, Columns findings) throws IOException {
    Columns sorted = new Columns(FINDINGS, findings.getRowCount());
    IntStream.range(0, findings.getRowCount())
        .boxed()
        .sorted(Comparator.comparingLong(row -> findings.getLong(0, row)))
        .forEachOrdered(row -> sorted.appendRow(findings, row));
    printer.printRows(sorted);
    findings.clear();
  }

  private static void addFinding(Columns findings, String finding, long... values) {
    EncodedRowsCodec.appendValues(findings, values);
    findings.setString(values.length, findings.getRowCount() - 1, finding);
  }
}
