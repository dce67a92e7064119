package io.tallystream.ledger.read;

import static io.tallystream.ledger.store.EncodedRowsCodec.appendValues;
import static io.tallystream.ledger.store.EncodedRowsCodec.decodeRows;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.ledger.audit.AuditSchemas;
import io.tallystream.ledger.audit.CorrectionIds;
import io.tallystream.ledger.read.LedgerReader.Table;
import io.tallystream.protocol.proto.BatchSummary;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The audit reports. Each covers all batches from the first one up to a visible batch. */
public final class AuditReader {
  /** The counters of both reports, where {@code rejected} includes sequence conflicts. */
  public static final List<String> COUNTERS =
      List.of("received", "billed", "filtered", "duplicate", "rejected");

  private static final Schema TOTALS =
      createCounterSchema(List.of(), List.of(Field.ofInteger("first_retained_batch")));
  private static final Schema SITES =
      createCounterSchema(
          List.of(JobSchemas.SITE_ID),
          List.of(
              Field.ofTimestamp("last_batch_time"),
              Field.ofInteger("last_stream_id"),
              Field.ofInteger("next_sequence")));
  private static final Schema RECORD =
      Schema.of(
          JobSchemas.SITE_ID,
          JobSchemas.STREAM_ID,
          JobSchemas.SEQUENCE,
          Field.ofInteger("batch"),
          Field.ofTimestamp("batch_time"),
          Field.ofString("outcome"),
          JobSchemas.REASON);

  /** Reads one report as of {@code batch}, or of the visible batch if that is empty. */
  public interface Report {
    void readReport(OptionalLong batch, Consumer<Table> onSuccess, Consumer<ReadFailure> onFailure);
  }

  private final LedgerReader reader;

  public AuditReader(LedgerReader reader) {
    this.reader = reader;
  }

  /**
   * Reads one row for all sites. Its {@code billed} is what the workers reported, whereas a site's
   * is what remains of its accepted records, so the two confirm each other.
   */
  public void readTotals(
      OptionalLong batch, Consumer<Table> onSuccess, Consumer<ReadFailure> onFailure) {
    queryShards(
        createQuery(ShardQuery.Kind.SITE_COUNTERS),
        batch,
        (resolvedBatch, results) -> {
          Columns sites = mergeSites(results);
          long[] values = new long[TOTALS.getFieldCount()];
          for (int index = 0; index < COUNTERS.size(); index++) {
            values[index] = Arrays.stream(sites.getColumn(1 + index), 0, sites.getRowCount()).sum();
          }
          values[COUNTERS.indexOf("billed")] =
              results.stream()
                  .mapToLong(result -> result.getSummary().getTotals().getProcessed())
                  .sum();
          values[COUNTERS.size()] =
              results.stream().mapToLong(ShardResult::getBatch).max().orElseThrow();
          Columns totals = new Columns(TOTALS, 1);
          appendValues(totals, values);
          onSuccess.accept(new Table(resolvedBatch, totals));
        },
        onFailure);
  }

  public void readSites(
      OptionalLong batch, Consumer<Table> onSuccess, Consumer<ReadFailure> onFailure) {
    queryShards(
        createQuery(ShardQuery.Kind.SITE_COUNTERS),
        batch,
        (resolvedBatch, results) -> onSuccess.accept(new Table(resolvedBatch, mergeSites(results))),
        onFailure);
  }

  /** Reads the missing sequences between the accepted ones of each stream. */
  public void readGaps(
      OptionalLong batch, Consumer<Table> onSuccess, Consumer<ReadFailure> onFailure) {
    queryShards(
        createQuery(ShardQuery.Kind.SEQUENCE_GAPS),
        batch,
        (resolvedBatch, results) ->
            onSuccess.accept(
                new Table(resolvedBatch, decodeRows(results.get(0).getRows(0), AuditSchemas.RUNS))),
        onFailure);
  }

  /** Reads one row with the batch that holds the record, and what became of the record. */
  public void readRecord(
      List<Long> recordId,
      OptionalLong batch,
      Consumer<Table> onSuccess,
      Consumer<ReadFailure> onFailure) {
    String name = "site_id=%d, stream_id=%d, sequence=%d".formatted(recordId.toArray());
    queryShards(
        createQuery(ShardQuery.Kind.RECORD_BATCH).addAllRecordId(recordId),
        batch,
        (resolvedBatch, results) -> {
          if (results.get(0).getBatch() == 0) {
            onFailure.accept(
                new ReadFailure(
                    ReadFailure.Kind.NOT_VISIBLE,
                    "no batch up to %d holds %s".formatted(resolvedBatch, name)));
          } else {
            onSuccess.accept(new Table(resolvedBatch, describeRecord(recordId, results)));
          }
        },
        failure ->
            onFailure.accept(
                failure.kind() == ReadFailure.Kind.GONE
                    ? new ReadFailure(
                        failure.kind(),
                        name + " was accepted, in a batch that is past the audit retention")
                    : failure));
  }

  private void queryShards(
      ShardQuery.Builder query,
      OptionalLong batch,
      BiConsumer<Long, List<ShardResult>> onSuccess,
      Consumer<ReadFailure> onFailure) {
    reader.resolveBatch(
        batch,
        0,
        resolvedBatch ->
            reader.queryAllShards(
                shardIndex -> query.setBatch(resolvedBatch).build(),
                results -> onSuccess.accept(resolvedBatch, results),
                onFailure),
        onFailure);
  }

  private Columns describeRecord(List<Long> recordId, List<ShardResult> results) {
    Columns row = new Columns(RECORD, 1);
    appendValues(
        row,
        recordId.get(0),
        recordId.get(1),
        recordId.get(2),
        results.get(0).getBatch(),
        results.get(0).getSummary().getCutTimeMillis());
    Optional<String> reason =
        results.stream()
            .flatMap(result -> result.getRowsList().stream())
            .flatMap(rejects -> findReason(recordId, rejects))
            .findFirst();
    // The ledger knows how many of a site's records the job filtered out, but not which ones.
    boolean filtered =
        results.stream()
            .anyMatch(result -> hasFilteredRecords(recordId.get(0), result.getSummary()));
    row.setString(
        RECORD.findFieldIndex("outcome"),
        0,
        reason.isPresent() ? "rejected" : filtered ? "billed_or_filtered" : "billed");
    row.setString(RECORD.findFieldIndex("reason"), 0, reason.orElse(""));
    return row;
  }

  private Stream<String> findReason(List<Long> recordId, EncodedRows encoded) {
    Columns rejects = decodeRows(encoded, reader.getSpec().schemas().getRejectSchema());
    return IntStream.range(0, rejects.getRowCount())
        .filter(
            row ->
                IntStream.range(0, recordId.size())
                    .allMatch(field -> rejects.getLong(field, row) == recordId.get(field)))
        .filter(row -> !CorrectionIds.isConflict(rejects, row))
        .mapToObj(row -> rejects.getString(rejects.getSchema().getFieldCount() - 1, row));
  }

  private static boolean hasFilteredRecords(long siteId, BatchSummary summary) {
    Columns counts = decodeRows(summary.getSiteCounts(), AuditSchemas.SITE_COUNTS);
    long[] filtered = counts.getColumn(AuditSchemas.SITE_COUNTS.findFieldIndex("filtered"));
    return IntStream.range(0, counts.getRowCount())
        .anyMatch(row -> counts.getLong(0, row) == siteId && filtered[row] > 0);
  }

  private static Columns mergeSites(List<ShardResult> results) {
    Schema schema = AuditSchemas.SITE_COUNTERS;
    int acceptedField = schema.findFieldIndex("accepted");
    int excludedField = schema.findFieldIndex("excluded");
    int filteredField = schema.findFieldIndex("filtered");
    int rejectedField = schema.findFieldIndex("rejected");
    int conflictsField = schema.findFieldIndex("conflicts");
    SortedMap<Long, long[]> countersBySite = new TreeMap<>();
    for (ShardResult result : results) {
      Columns counters = decodeRows(result.getRows(0), schema);
      for (int row = 0; row < counters.getRowCount(); row++) {
        long[] merged =
            countersBySite.computeIfAbsent(
                counters.getLong(0, row), key -> new long[schema.getFieldCount()]);
        for (int field = 0; field < merged.length; field++) {
          merged[field] =
              counters.getLong(field, row) + (field > excludedField ? merged[field] : 0);
        }
      }
    }
    Columns sites = new Columns(SITES, countersBySite.size());
    for (long[] site : countersBySite.values()) {
      appendValues(
          sites,
          site[0],
          site[acceptedField] + site[excludedField],
          site[acceptedField] - site[filteredField] - site[rejectedField],
          site[filteredField],
          site[excludedField] - site[conflictsField],
          site[rejectedField] + site[conflictsField],
          site[1],
          site[2],
          site[3]);
    }
    return sites;
  }

  private static ShardQuery.Builder createQuery(ShardQuery.Kind kind) {
    return ShardQuery.newBuilder().setKind(kind);
  }

  private static Schema createCounterSchema(List<Field> leading, List<Field> trailing) {
    List<Field> fields = new ArrayList<>(leading);
    COUNTERS.forEach(name -> fields.add(Field.ofInteger(name)));
    fields.addAll(trailing);
    return new Schema(fields);
  }
}
