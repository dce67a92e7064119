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
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;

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

  private static final int ACCEPTED_FIELD = AuditSchemas.SITE_COUNTERS.findFieldIndex("accepted");
  private static final int EXCLUDED_FIELD = AuditSchemas.SITE_COUNTERS.findFieldIndex("excluded");
  private static final int FILTERED_FIELD = AuditSchemas.SITE_COUNTERS.findFieldIndex("filtered");
  private static final int REJECTED_FIELD = AuditSchemas.SITE_COUNTERS.findFieldIndex("rejected");
  private static final int CONFLICTS_FIELD = AuditSchemas.SITE_COUNTERS.findFieldIndex("conflicts");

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
          long[] sums = new long[AuditSchemas.SITE_COUNTERS.getFieldCount()];
          for (ShardResult result : results) {
            long[] shardSums = sumSites(result);
            Arrays.setAll(sums, field -> mergeCounter(field, sums[field], shardSums[field]));
          }
          long[] values = Arrays.copyOf(computeCounters(sums), TOTALS.getFieldCount());
          values[COUNTERS.indexOf("billed")] =
              results.stream()
                  .mapToLong(result -> result.getSummary().getTotals().getProcessed())
                  .sum();
          values[COUNTERS.size()] =
              results.stream().mapToLong(ShardResult::getBatch).max().orElseThrow();
          long unverifiedCount = results.get(0).getSummary().getUnverifiedCount();
          values[COUNTERS.size() + 1] = sums[CONFLICTS_FIELD] - unverifiedCount;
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

  private static long sumColumn(Columns rows, int field) {
    return Arrays.stream(rows.getColumn(field), 0, rows.getRowCount()).sum();
  }

  /** Returns a row of {@link AuditSchemas#SITE_COUNTERS} with the sums of one shard's sites. */
  private static long[] sumSites(ShardResult result) {
    Columns counters = decodeRows(result.getRows(0), AuditSchemas.SITE_COUNTERS);
    long[] sums = new long[AuditSchemas.SITE_COUNTERS.getFieldCount()];
    Arrays.setAll(sums, field -> sumColumn(counters, field));
    return sums;
  }

  /** The fields up to {@code excluded} are equal on all shards, and the others are summed. */
  private static long mergeCounter(int field, long merged, long shardValue) {
    return shardValue + (field > EXCLUDED_FIELD ? merged : 0);
  }

  /** Returns the {@link #COUNTERS} of a row of {@link AuditSchemas#SITE_COUNTERS}. */
  private static long[] computeCounters(long[] site) {
    return new long[] {
      site[ACCEPTED_FIELD] + site[EXCLUDED_FIELD],
      site[ACCEPTED_FIELD] - site[FILTERED_FIELD] - site[REJECTED_FIELD],
      site[FILTERED_FIELD],
      site[EXCLUDED_FIELD] - site[CONFLICTS_FIELD],
      site[REJECTED_FIELD] + site[CONFLICTS_FIELD]
    };
  }

  /** Holds no object per site, because the sites may take half of the heap already. */
  private static Columns mergeSites(List<ShardResult> results) {
    Schema schema = AuditSchemas.SITE_COUNTERS;
    long[] siteIds = new long[0];
    for (ShardResult result : results) {
      Columns ids = decodeRows(result.getRows(0), schema);
      siteIds = mergeSortedIds(siteIds, Arrays.copyOf(ids.getColumn(0), ids.getRowCount()));
    }
    // The rows have the fields of the shards' counters until the last loop converts them.
    Columns sites = new Columns(SITES, siteIds.length);
    sites.addRows(siteIds.length);
    for (ShardResult result : results) {
      Columns counters = decodeRows(result.getRows(0), schema);
      for (int row = 0; row < counters.getRowCount(); row++) {
        int siteRow = Arrays.binarySearch(siteIds, counters.getLong(0, row));
        for (int field = 0; field < schema.getFieldCount(); field++) {
          sites.setLong(
              field,
              siteRow,
              mergeCounter(field, sites.getLong(field, siteRow), counters.getLong(field, row)));
        }
      }
    }
    long[] site = new long[schema.getFieldCount()];
    for (int row = 0; row < siteIds.length; row++) {
      for (int field = 0; field < site.length; field++) {
        site[field] = sites.getLong(field, row);
      }
      long[] counters = computeCounters(site);
      for (int field = 1; field < site.length; field++) {
        sites.setLong(
            field,
            row,
            field <= counters.length ? counters[field - 1] : site[field - counters.length]);
      }
    }
    return sites;
  }

  /** Returns the ascending union of the arguments. */
  private static long[] mergeSortedIds(long[] sortedIds, long[] addedIds) {
    return LongStream.concat(
            Arrays.stream(sortedIds),
            Arrays.stream(addedIds).filter(id -> Arrays.binarySearch(sortedIds, id) < 0))
        .sorted()
        .toArray();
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
