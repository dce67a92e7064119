package io.tallystream.ledger.contract;

import io.tallystream.api.data.BitPacking;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.EventOutput;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.sink.Commit;
import io.tallystream.api.sink.CommitSummary;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.ledger.store.RowMerger;
import io.tallystream.ledger.store.StateCommit;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.OutputChecksums;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.SplitRecords;
import io.tallystream.protocol.events.EventChunks;
import io.tallystream.protocol.proto.CommitDetails;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.EventChunk;
import io.tallystream.protocol.proto.PartitionCommit;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.StateChanges;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Turns a worker's output into a {@link Commit}, or throws {@link MalformedDataException}. */
final class RowValidator {
  private final JobSchemas schemas;
  private final Columns rows;
  private final Columns rejects;

  RowValidator(JobSchemas schemas) {
    this.schemas = schemas;
    rows = new Columns(schemas.outputSchema(), 0);
    rejects = new Columns(schemas.getRejectSchema(), 0);
  }

  /** As {@link #createCommit}, with the state's changes. */
  StateCommit createStateCommit(long epoch, PartitionCommit commit) {
    PartitionOutput output = commit.getOutput();
    ByteSlice changes = ByteStrings.toSlice(output.getStateChanges());
    boolean hasSteps = ByteStrings.parseMessage(StateChanges.parser(), changes).getStepsCount() > 0;
    if (output.getOmittedRowCount() != 0
        && (output.getOmittedRowCount() < 0 || output.hasRows() || !hasSteps)) {
      throw new MalformedDataException(
          "omitted_row_count=%d requires state_changes and no rows"
              .formatted(output.getOmittedRowCount()));
    }
    StateCommit created =
        new StateCommit(createCommit(epoch, commit), changes, output.getOmittedRowCount() > 0);
    // After the commit's checksum is computed, so that one of the two always covers the totals.
    OutputChecksums.checkOutput(output);
    return created;
  }

  Commit createCommit(long epoch, PartitionCommit commit) {
    PartitionOutput output = commit.getOutput();
    PackedRows changedRows = checkRows(output.getRows());
    PackedRows finalRows = checkRows(output.getFinalRows());
    PackedRows rejectRows = EncodedRowsCodec.toPacked(output.getRejects());
    rejectRows.decodeInto(rejects);
    checkValues(rejects);
    if (output.getFilteredSiteIdsCount() != output.getFilteredCountsCount()) {
      throw new MalformedDataException("filtered_site_ids and filtered_counts differ in length");
    }
    int rowCount =
        RowMerger.overlayRows(schemas, changedRows, finalRows).stream()
            .mapToInt(PackedRows::rowCount)
            .sum();
    CommitDetails.Builder details =
        CommitDetails.newBuilder()
            .setEpoch(epoch)
            .setAttempt(commit.getAttempt())
            .setRowCount(rowCount + output.getOmittedRowCount())
            .setFinalRowCount(finalRows.rowCount())
            .setRejectCount(rejectRows.rowCount())
            .setTotals(output.getTotals())
            .setPlanHash(output.getPlanHash())
            .setPreviousHash(output.getPreviousHash())
            .addAllFilteredSiteIds(output.getFilteredSiteIdsList())
            .addAllFilteredCounts(output.getFilteredCountsList());
    if (output.hasSplitRecords()) {
      Columns parts = new Columns(SplitRecords.SCHEMA, 0);
      EncodedRowsCodec.toPacked(output.getSplitRecords()).decodeInto(parts);
      checkValues(parts);
      details.setSplitRecords(output.getSplitRecords());
    }
    if (!output.getReversedRuns().isEmpty()) {
      // Decoding refuses invalid runs, which would stop the audit trail after the publication.
      details.setReversedRuns(RecordIdSet.decodeRuns(output.getReversedRuns()).encodeRuns());
    }
    checkEvents(output);
    details.addAllEvents(output.getEventsList());
    PartitionHead head =
        new PartitionHead(output.getPartition(), output.getBatch(), output.getOutputHash());
    return new Commit(
        new CommitSummary(head, ByteSlice.wrap(details.build().toByteArray())),
        changedRows,
        finalRows,
        rejectRows);
  }

  PackedRows checkRows(EncodedRows encoded) {
    PackedRows packed = EncodedRowsCodec.toPacked(encoded);
    if (!isValidByBounds(packed)) {
      packed.decodeInto(rows);
      checkValues(rows);
    }
    return packed;
  }

  /** Returns true if each column's base and width show, without decoding, that its values fit. */
  private boolean isValidByBounds(PackedRows packed) {
    if (packed.rowCount() <= 0 || packed.rowCount() > 8L * packed.bytes().length()) {
      return false;
    }
    ByteReader input = new ByteReader(packed.bytes());
    for (Field field : schemas.outputSchema().fields()) {
      BitPacking.Bounds bounds = BitPacking.skipColumn(input, packed.rowCount());
      if (field.type() == FieldType.STRING
          || !field.acceptsRange(bounds.minimum(), bounds.maximum())) {
        return false;
      }
    }
    return input.getRemaining() == 0;
  }

  private void checkEvents(PartitionOutput output) {
    Map<String, Integer> countsByName = new HashMap<>();
    for (EventChunk chunk : output.getEventsList()) {
      String name = chunk.getOutputName();
      Optional<EventOutput> declared = schemas.findEventOutput(name);
      if (declared.isEmpty()
          || chunk.getPartition() != output.getPartition()
          || chunk.getFirstIndex() != countsByName.getOrDefault(name, 0)) {
        throw new MalformedDataException(
            "the events with output_name=%s, partition=%d and first_index=%d do not continue an output of this commit"
                .formatted(name, chunk.getPartition(), chunk.getFirstIndex()));
      }
      checkValues(EventChunks.decodeRows(chunk, declared.get()));
      countsByName.merge(name, chunk.getRowCount(), Integer::sum);
    }
  }

  private static void checkValues(Columns table) {
    List<Field> fields = table.getSchema().fields();
    for (int fieldIndex = 0; fieldIndex < fields.size(); fieldIndex++) {
      Field field = fields.get(fieldIndex);
      long[] column = table.getColumn(fieldIndex);
      // A string cell's low half is its length.
      long mask = field.type() == FieldType.STRING ? 0xFFFF_FFFFL : -1;
      for (int row = 0; row < table.getRowCount(); row++) {
        if (!field.accepts(column[row] & mask)) {
          throw new MalformedDataException("row %d has an invalid %s".formatted(row, field.name()));
        }
      }
    }
  }
}
