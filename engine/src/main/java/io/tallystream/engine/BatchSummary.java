package io.tallystream.engine;

import io.tallystream.engine.operator.PlanRules;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.PartitionOutput;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The control totals, rejects and filter counts of a range, or of a partition's whole batch. */
final class BatchSummary {
  long processedCount;
  long conflictCount;
  long emittedRowCount;
  long consumedRowCount;
  long shuffleChecksum;

  private final Schema rejectSchema;
  private final SortedMap<Long, long[]> filteredCountBySite = new TreeMap<>();
  private final Map<String, Long> cellsByReason = new HashMap<>();
  private long lastSiteId = -1;
  private long[] lastSiteCount = new long[1];
  private long filteredCount;
  private long rejectedCount;
  private @Nullable Columns rejects;

  BatchSummary(Schema rejectSchema) {
    this.rejectSchema = rejectSchema;
  }

  Schema getRejectSchema() {
    return rejectSchema;
  }

  Columns getRejects() {
    if (rejects == null) {
      rejects = new Columns(rejectSchema, 0);
    }
    return rejects;
  }

  /** Sets the reason of a row of the rejects, which store the text of each reason once. */
  void setRejectReason(int rowIndex, String reason) {
    Columns rows = getRejects();
    int reasonField = rejectSchema.getFieldCount() - 1;
    Long cell = cellsByReason.get(reason);
    if (cell == null) {
      rows.setString(reasonField, rowIndex, reason);
      cellsByReason.put(reason, rows.getLong(reasonField, rowIndex));
    } else {
      rows.setLong(reasonField, rowIndex, cell);
    }
  }

  /** Moves one record from processed to filtered. */
  void countFiltered(long siteId) {
    processedCount--;
    addFilteredCount(siteId, 1);
  }

  /** Moves {@code count} records from processed to rejected. */
  void countRejected(int count) {
    processedCount -= count;
    rejectedCount += count;
  }

  /** Adds a summary that {@link #toBuilder} encoded. */
  void addSummary(PartitionOutput summary) {
    ControlTotals totals = summary.getTotals();
    processedCount += totals.getProcessed();
    rejectedCount += totals.getRejected();
    conflictCount += totals.getConflicts();
    emittedRowCount += totals.getEmittedRows();
    shuffleChecksum += totals.getShuffleChecksum();
    for (int index = 0; index < summary.getFilteredSiteIdsCount(); index++) {
      addFilteredCount(summary.getFilteredSiteIds(index), summary.getFilteredCounts(index));
    }
    if (summary.hasRejects()) {
      RowCodec.appendRows(summary.getRejects(), getRejects());
    }
  }

  /** The output hash covers a range's encoded summary, so its plan selects the layout. */
  PartitionOutput.Builder toBuilder(PlanRules rules) {
    PartitionOutput.Builder output =
        PartitionOutput.newBuilder()
            .setTotals(
                ControlTotals.newBuilder()
                    .setProcessed(processedCount)
                    .setFiltered(filteredCount)
                    .setRejected(rejectedCount)
                    .setConflicts(conflictCount)
                    .setEmittedRows(emittedRowCount)
                    .setConsumedRows(consumedRowCount)
                    .setShuffleChecksum(shuffleChecksum));
    filteredCountBySite.forEach(
        (siteId, count) -> output.addFilteredSiteIds(siteId).addFilteredCounts(count[0]));
    Columns rows = rejects;
    if (rows == null) {
      return output;
    }
    return output.setRejects(
        RowCodec.encodeRows(
            rows,
            switch (rules) {
              case VERSION_1 -> bytes -> rows.writeRows(0, rows.getRowCount(), bytes);
              case VERSION_2 -> rows::writeRowsWithAdjacentRepetitions;
              case VERSION_3 -> rows::writeRowsWithRepetitions;
            }));
  }

  private void addFilteredCount(long siteId, long count) {
    filteredCount += count;
    if (siteId != lastSiteId) { // A frame's records have one site.
      lastSiteId = siteId;
      lastSiteCount = filteredCountBySite.computeIfAbsent(siteId, key -> new long[1]);
    }
    lastSiteCount[0] += count;
  }
}
