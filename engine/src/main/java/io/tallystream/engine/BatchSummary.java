package io.tallystream.engine;

import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.Schema;
import io.tallystream.engine.operator.PlanRules;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.PartitionOutput;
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
  long rowDigest;

  private final Schema rejectSchema;
  private final SortedMap<Long, long[]> filteredCountBySite = new TreeMap<>();
  private long lastSiteId = -1;
  private long[] lastSiteCount = new long[1];
  private long filteredCount;
  private long rejectedCount;
  private @Nullable RejectBuffer rejects;

  BatchSummary(Schema rejectSchema) {
    this.rejectSchema = rejectSchema;
  }

  Schema getRejectSchema() {
    return rejectSchema;
  }

  RejectBuffer getRejects() {
    if (rejects == null) {
      rejects = new RejectBuffer(rejectSchema);
    }
    return rejects;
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
      getRejects().addRows(summary.getRejects());
    }
  }

  long computeFilterDigest() {
    long digest = 0;
    for (Map.Entry<Long, long[]> site : filteredCountBySite.entrySet()) {
      digest = KeyHash.combineHash(KeyHash.combineHash(~digest, site.getKey()), site.getValue()[0]);
    }
    return digest;
  }

  /**
   * From plan version 4, the {@code output_hash} of a range's summary is the digest of its rejects.
   */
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
                    .setShuffleChecksum(shuffleChecksum)
                    .setRowDigest(rowDigest));
    filteredCountBySite.forEach(
        (siteId, count) -> output.addFilteredSiteIds(siteId).addFilteredCounts(count[0]));
    if (rejects != null) {
      output
          .setRejects(rejects.encodeRows(rules))
          .setOutputHash(rules.isAtLeast(PlanRules.VERSION_4) ? rejects.computeDigest() : 0);
    }
    return output;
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
