package io.tallystream.cli.audit;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.cli.common.AlarmText;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.ledger.read.AuditReader;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.sources.FileKeys;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tally audit reconcile}. */
@Command(
    name = "reconcile",
    description =
        "Check that received = billed + filtered + duplicate + rejected + pending. Exits with 1 if not.",
    footer = {
      "  tally audit reconcile -d my-cluster",
      "  tally audit reconcile -d my-cluster --by-site --format csv"
    })
final class AuditReconcileCommand extends ReadCommand {
  private static final List<String> COUNTERS =
      Stream.concat(AuditReader.COUNTERS.stream(), Stream.of("pending")).toList();
  private static final int RECEIVED = 0;
  private static final int BILLED = COUNTERS.indexOf("billed");
  private static final int REJECTED = COUNTERS.indexOf("rejected");
  private static final int PENDING = COUNTERS.size() - 1;

  @Option(names = "--by-site", description = "Print one row per site instead of the sum.")
  private boolean bySite;

  AuditReconcileCommand() {
    super(RowPrinter.Format.TABLE);
  }

  @Override
  int runCommand(LedgerConnection ledger) throws IOException, InterruptedException {
    // The ledger is read as of the leader's batch, so every record is in exactly one of the two.
    JsonNode pending = ledger.readJson(Role.COORDINATOR, "/v1/pending");
    long batch = pending.path("published_batch").asLong();
    LedgerConnection.Table ledgerTotals = ledger.readTable("/v1/audit/totals?batch=" + batch);
    long[] totals = readCounters(ledgerTotals, 0);
    SortedMap<Long, long[]> countersBySite = new TreeMap<>();
    LedgerConnection.Table sites = ledger.readTable("/v1/audit/sites?batch=" + batch);
    for (int row = 0; row < sites.rows().getRowCount(); row++) {
      countersBySite.put(sites.getLong("site_id", row), readCounters(sites, row));
    }
    for (Map.Entry<String, JsonNode> site : pending.path("sites").properties()) {
      long[] siteCounters =
          countersBySite.computeIfAbsent(
              Long.parseLong(site.getKey()), key -> new long[COUNTERS.size()]);
      for (long[] counters : List.of(totals, siteCounters)) {
        counters[RECEIVED] += site.getValue().asLong();
        counters[PENDING] += site.getValue().asLong();
      }
    }

    Stream<String> names =
        Stream.concat(bySite ? Stream.of("site_id") : Stream.empty(), COUNTERS.stream());
    Columns rows = new Columns(new Schema(names.map(Field::ofInteger).toList()), 0);
    if (bySite) {
      countersBySite.forEach(
          (siteId, counters) ->
              EncodedRowsCodec.appendValues(
                  rows,
                  LongStream.concat(LongStream.of(siteId), LongStream.of(counters)).toArray()));
    } else {
      EncodedRowsCodec.appendValues(rows, totals);
    }
    Set<Long> unknownSiteIds =
        UnknownOutcomes.findSites(
            ledger, ledgerTotals, pending.path("last_inexact_batch").asLong());
    printTable(
        batch,
        unknownSiteIds.isEmpty()
            ? rows
            : UnknownOutcomes.replaceCounts(
                rows, row -> !bySite || unknownSiteIds.contains(rows.getLong(0, row))));
    if (!unknownSiteIds.isEmpty()) {
      printNote(
          "For %d sites, only the sum of billed and rejected is known, because release 0.1.0 counted a record of a flatMap once for each partition that rejected it. The totals are not affected."
              .formatted(unknownSiteIds.size()));
    }
    for (long siteId : unknownSiteIds) {
      long[] counters = Objects.requireNonNull(countersBySite.get(siteId));
      counters[BILLED] += counters[REJECTED];
      counters[REJECTED] = 0;
    }
    for (JsonNode alarm : pending.path("alarms")) {
      printNote(AlarmText.formatAlarm(alarm, getDirectory()));
    }
    JsonNode unfinishedNames = pending.path("unfinished_replacements");
    unfinishedNames.forEach(name -> printNote(FileKeys.describeUnfinished(name.asText()) + "."));

    long difference = totals[RECEIVED] - LongStream.of(totals).skip(1).sum();
    long negativeSiteCount =
        countersBySite.values().stream()
            .filter(counters -> LongStream.of(counters).anyMatch(count -> count < 0))
            .count();
    long conflictCount = ledgerTotals.getLong(JobSchemas.CONFLICT_REASON, 0);
    long unverifiedCount = ledgerTotals.getLong(JobSchemas.UNVERIFIED_REASON, 0);
    if (conflictCount != 0 || unverifiedCount != 0) {
      printNote(
          "Of the rejected records, %d are a sequence_conflict and %d an unverified_duplicate."
              .formatted(conflictCount, unverifiedCount));
    }
    if (difference != 0 || negativeSiteCount > 0 || conflictCount < 0) {
      printNote(
          "NOT BALANCED as of batch %d: %d records are unaccounted for, and %d sites have a negative count."
              .formatted(batch, difference, negativeSiteCount));
      return ExitCode.FAILURE;
    }
    if (!pending.path("alarms").isEmpty()) {
      printNote(
          "POSSIBLY INCOMPLETE as of batch %d: the counts add up, but lost, unreadable or unreachable records may be in none of them."
              .formatted(batch));
      return ExitCode.FAILURE;
    }
    if (!unfinishedNames.isEmpty()) {
      printNote(
          "INCOMPLETE as of batch %d: the counts add up, but the totals may lack a replaced file."
              .formatted(batch));
      return ExitCode.FAILURE;
    }
    printNote("Balanced as of batch " + batch + ".");
    return ExitCode.SUCCESS;
  }

  private static long[] readCounters(LedgerConnection.Table table, int row) {
    return Arrays.copyOf(
        AuditReader.COUNTERS.stream().mapToLong(name -> table.getLong(name, row)).toArray(),
        COUNTERS.size());
  }
}
