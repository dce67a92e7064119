package io.tallystream.ledger.read;

import static io.tallystream.ledger.store.EncodedRowsCodec.appendValues;
import static io.tallystream.ledger.store.EncodedRowsCodec.decodeRows;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.ledger.audit.AuditSchemas;
import io.tallystream.ledger.read.LedgerReader.Table;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The audit reports. Each covers all batches from the first one up to a visible batch. */
public final class AuditReader {
  /** The counters of both reports, where {@code rejected} includes reused ids. */
  public static final List<String> COUNTERS =
      List.of("received", "billed", "filtered", "duplicate", "rejected");

  private static final Schema TOTALS =
      createCounterSchema(
          List.of(),
          List.of(
              Field.ofInteger("first_retained_batch"),
              Field.ofInteger(JobSchemas.CONFLICT_REASON),
              Field.ofInteger(JobSchemas.UNVERIFIED_REASON)));
  private static final Schema SITES =
      createCounterSchema(
          List.of(JobSchemas.SITE_ID),
          List.of(
              Field.ofTimestamp("last_batch_time"),
              Field.ofInteger("last_stream_id"),
              Field.ofInteger("next_sequence")));

  private static final Schema CUT_TIME = new Schema(List.of(Field.ofTimestamp("cut_time")));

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
          long unverifiedCount = results.get(0).getSummary().getUnverifiedCount();
          values[COUNTERS.size() + 1] = sumReusedIds(results) - unverifiedCount;
          values[COUNTERS.size() + 2] = unverifiedCount;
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

  /**
   * Reads one row with the plan time of {@code batch}, while its manifest or its rows are retained.
   */
  public void readCutTime(long batch, Consumer<Table> onSuccess, Consumer<ReadFailure> onFailure) {
    ShardQuery query = createQuery(ShardQuery.Kind.CUT_TIME).setBatch(batch).build();
    reader.resolveBatch(
        OptionalLong.of(batch),
        1,
        unused ->
            reader.queryAllShards(
                shardIndex -> query,
                results -> {
                  Columns row = new Columns(CUT_TIME, 1);
                  appendValues(row, results.get(0).getSummary().getCutTimeMillis());
                  onSuccess.accept(new Table(batch, row));
                },
                onFailure),
        onFailure);
  }

  /** Reads the rows of a {@link RecordReport}. */
  public void readRecord(
      List<Long> recordId,
      OptionalLong batch,
      Consumer<Table> onSuccess,
      Consumer<ReadFailure> onFailure) {
    queryShards(
        createQuery(ShardQuery.Kind.RECORD_BATCH).addAllRecordId(recordId),
        batch,
        (resolvedBatch, results) ->
            new RecordReport(recordId, resolvedBatch, results)
                .readReport(reader, batch, onSuccess, onFailure),
        onFailure);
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
                failure -> onFailure.accept(failure.adaptToRequest(batch))),
        onFailure);
  }

  private static long sumReusedIds(List<ShardResult> results) {
    int field = AuditSchemas.SITE_COUNTERS.findFieldIndex("conflicts");
    return results.stream()
        .map(result -> decodeRows(result.getRows(0), AuditSchemas.SITE_COUNTERS))
        .flatMapToLong(sites -> Arrays.stream(sites.getColumn(field), 0, sites.getRowCount()))
        .sum();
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
