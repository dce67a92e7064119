package io.tallystream.ledger.read;

import static io.tallystream.ledger.store.EncodedRowsCodec.appendValues;
import static io.tallystream.ledger.store.EncodedRowsCodec.decodeRows;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.PartialRejects;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.ledger.audit.AuditSchemas;
import io.tallystream.ledger.audit.RejectExport.AddedField;
import io.tallystream.ledger.read.LedgerReader.Table;
import io.tallystream.protocol.CompletionIds;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.proto.RejectFilter;
import io.tallystream.protocol.proto.ShardResult;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * What became of the records with one id: a row for the accepted record, and one for each later
 * record with that id that was rejected.
 */
final class RecordReport {
  private static final Schema SCHEMA =
      Schema.of(
          JobSchemas.SITE_ID,
          JobSchemas.STREAM_ID,
          JobSchemas.SEQUENCE,
          Field.ofInteger("batch"),
          Field.ofTimestamp("batch_time"),
          Field.ofString("outcome"),
          JobSchemas.REASON,
          Field.ofString("resolution"));

  private static final int MAX_REJECT_COUNT = 1_000;

  private final List<Long> recordId;
  private final long asOfBatch;
  private final List<ShardResult> results;
  private final Columns report = new Columns(SCHEMA, 1);

  /** Whether every shard still has the summary of the record's batch. */
  private final boolean retained;

  private long omittedCount;

  /** {@code results} are the shards' answers to {@code RECORD_BATCH}. */
  RecordReport(List<Long> recordId, long asOfBatch, List<ShardResult> results) {
    this.recordId = recordId;
    this.asOfBatch = asOfBatch;
    this.results = results;
    retained = results.stream().allMatch(ShardResult::hasSummary);
  }

  void readReport(
      LedgerReader reader,
      OptionalLong requestedBatch,
      Consumer<Table> onSuccess,
      Consumer<ReadFailure> onFailure) {
    String name = "site_id=%d, stream_id=%d, sequence=%d".formatted(recordId.toArray());
    long recordBatch = results.get(0).getBatch();
    if (recordBatch == 0) {
      onFailure.accept(
          new ReadFailure(
              ReadFailure.Kind.NOT_VISIBLE,
              "no batch up to %d holds %s".formatted(asOfBatch, name)));
      return;
    }
    boolean reused = results.stream().anyMatch(ShardResult::getSiteReusedIds);
    RejectFilter filter =
        RejectFilter.newBuilder()
            .setFirstBatch(retained ? recordBatch : 0)
            .setLastBatch(retained && !reused ? recordBatch : asOfBatch)
            .setSiteId(recordId.get(0))
            .setStreamId(recordId.get(1))
            .setSequence(recordId.get(2))
            .build();
    int reasonField = reader.getSpec().schemas().getRejectSchema().getFieldCount() - 1;
    reader.readTable(
        RowQuery.selectStoredRejects(filter, true, false).withBatch(asOfBatch),
        (chunk, rows) -> selectRejects(chunk, rows, reasonField),
        rejects -> {
          if (addRows(rejects.rows(), reasonField)) {
            onSuccess.accept(new Table(asOfBatch, report));
          } else {
            onFailure.accept(
                new ReadFailure(
                    ReadFailure.Kind.GONE,
                    name
                        + " was accepted and is not an open reject; its outcome is past the audit retention"));
          }
        },
        failure -> onFailure.accept(failure.adaptToRequest(requestedBatch)));
  }

  /** A site can reuse an id without limit, but only one record with it is accepted. */
  private void selectRejects(PackedRows chunk, Columns selected, int reasonField) {
    Columns page = new Columns(selected.getSchema(), 0);
    chunk.appendTo(page);
    for (int row = 0; row < page.getRowCount(); row++) {
      if (selected.getRowCount() < MAX_REJECT_COUNT
          || !CorrectionIds.isReusedId(page.getString(reasonField, row))) {
        selected.appendRow(page, row);
      } else {
        omittedCount++;
      }
    }
  }

  /** Returns false if nothing is known but that the id was accepted. */
  private boolean addRows(Columns rejects, int reasonField) {
    int batchField = AddedField.BATCH.getIndex(rejects);
    List<Integer> rows =
        IntStream.range(0, rejects.getRowCount())
            .boxed()
            .sorted(
                Comparator.comparing(
                        (Integer row) ->
                            CorrectionIds.isReusedId(rejects.getString(reasonField, row)))
                    .thenComparingLong(row -> rejects.getLong(batchField, row)))
            .toList();
    if (rows.isEmpty() || CorrectionIds.isReusedId(rejects.getString(reasonField, rows.get(0)))) {
      if (results.stream().anyMatch(ShardResult::getReversed)) {
        addRow(
            retained ? results.get(0).getBatch() : 0,
            retained ? results.get(0).getSummary().getCutTimeMillis() : 0,
            List.of("reversed"));
      } else if (isOutcomeKnown()) {
        // The ledger knows how many of a site's records the job filtered out, but not which ones.
        boolean filtered = results.stream().anyMatch(result -> hasSiteCount(result, "filtered"));
        addRow(
            results.get(0).getBatch(),
            results.get(0).getSummary().getCutTimeMillis(),
            List.of(filtered ? "billed_or_filtered" : "billed"));
      } else if (retained) {
        addRow(
            results.get(0).getBatch(),
            results.get(0).getSummary().getCutTimeMillis(),
            List.of("accepted"));
      } else if (rows.isEmpty()) {
        return false;
      } else {
        addRow(0, 0, List.of("accepted"));
      }
    }
    for (int row : rows) {
      String reason = rejects.getString(reasonField, row);
      // The export leaves a partly counted record under its own id, unless it has a completion.
      boolean partlyBilled =
          CompletionIds.findStreamId(reason).isPresent()
              || (PartialRejects.isPartial(reason) && rejects.getLong(1, row) == recordId.get(1));
      addRow(
          rejects.getLong(batchField, row),
          rejects.getLong(AddedField.BATCH_TIME.getIndex(rejects), row),
          List.of(
              partlyBilled ? "partly_rejected" : "rejected",
              reason,
              rejects.getString(AddedField.RESOLUTION.getIndex(rejects), row)));
    }
    if (omittedCount > 0) {
      addRow(
          0,
          0,
          List.of(
              "omitted",
              "%d more rejects have this id; `tally ledger rejects --sequence` lists them"
                  .formatted(omittedCount)));
    }
    return true;
  }

  /** Returns whether the lack of a stored reject shows that the record was not rejected. */
  private boolean isOutcomeKnown() {
    return retained
        && (results.stream().noneMatch(ShardResult::getRejectsDeleted)
            || results.stream().noneMatch(result -> hasSiteCount(result, "rejected")));
  }

  private boolean hasSiteCount(ShardResult result, String fieldName) {
    Columns counts = decodeRows(result.getSummary().getSiteCounts(), AuditSchemas.SITE_COUNTS);
    long[] column = counts.getColumn(AuditSchemas.SITE_COUNTS.findFieldIndex(fieldName));
    return IntStream.range(0, counts.getRowCount())
        .anyMatch(row -> counts.getLong(0, row) == recordId.get(0) && column[row] > 0);
  }

  private void addRow(long batch, long timeMillis, List<String> texts) {
    appendValues(report, recordId.get(0), recordId.get(1), recordId.get(2), batch, timeMillis);
    int firstField = SCHEMA.findFieldIndex("outcome");
    for (int index = 0; firstField + index < SCHEMA.getFieldCount(); index++) {
      report.setString(
          firstField + index,
          report.getRowCount() - 1,
          index < texts.size() ? texts.get(index) : "");
    }
  }
}
