package io.tallystream.coordinator.metadata.resends;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.AcceptedRecords;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.ComparisonResult;
import io.tallystream.protocol.proto.Exclusion;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.Outcome;
import io.tallystream.protocol.proto.PlanRange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Adds the comparison results of an allocation to its plan: counts to the manifest, and a range per
 * rejecting block.
 */
public final class ComparisonResultPlanner {
  private ComparisonResultPlanner() {}

  /**
   * Skips each comparison result whose records are not pending, so that a record has one outcome.
   */
  public static void planComparisonResults(
      List<ComparisonResult> comparisonResults,
      ExcludedRecords excluded,
      Manifest.Builder manifest,
      BatchPlan.Builder plan) {
    RunList decidedRuns = new RunList();
    Map<FrameRange, Outcome> rejects = new TreeMap<>();
    for (ComparisonResult comparisonResult : comparisonResults) {
      FrameRange records = FrameRange.fromProto(comparisonResult.getRecords());
      Outcome outcome = comparisonResult.getOutcome();
      if (outcome == Outcome.UNDECIDED || outcome == Outcome.UNRECOGNIZED) {
        throw new MalformedDataException(
            "comparison result has outcome=" + comparisonResult.getOutcomeValue());
      }
      if (!excluded.applyComparisonResult(records, outcome)) {
        continue;
      }
      decidedRuns.addRun(
          records.siteId(), records.streamId(), records.firstSequence(), records.count(), 0);
      manifest.setDuplicateCount(manifest.getDuplicateCount() + records.count());
      if (outcome == Outcome.UNVERIFIED_DUPLICATE) {
        manifest.setUnverifiedCount(manifest.getUnverifiedCount() + records.count());
      } else if (outcome == Outcome.SEQUENCE_CONFLICT) {
        manifest.setConflictCount(manifest.getConflictCount() + records.count());
      }
      if (ExcludedRecords.isReject(outcome)) {
        rejects.put(records, outcome);
      }
      if (comparisonResult.hasAcceptedRows()) {
        manifest.addConflictOriginals(
            AcceptedRecords.newBuilder()
                .setSiteId(records.siteId())
                .setStreamId(records.streamId())
                .setFirstSequence(records.firstSequence())
                .setRows(comparisonResult.getAcceptedRows()));
      }
    }
    manifest.setExcludedRuns(decidedRuns.encodeRuns());
    addRejectRanges(rejects, plan);
    manifest.setHeader(manifest.getHeader().toBuilder().setRangeCount(plan.getRangesCount()));
  }

  private static void addRejectRanges(Map<FrameRange, Outcome> rejects, BatchPlan.Builder plan) {
    Map<BlockInterval, PlanRange.Builder> rangesByBlock = new LinkedHashMap<>();
    rejects.forEach(
        (records, outcome) ->
            rangesByBlock
                .computeIfAbsent(
                    records.toBlockInterval(),
                    block -> PlanRange.newBuilder().setBlocks(block).setRejectsOnly(true))
                .setRecordCount(records.getEndIndex())
                .addExclusions(
                    Exclusion.newBuilder()
                        .setFirstRecordIndex(records.recordIndex())
                        .setRecordCount(records.count())
                        .setOutcome(outcome)));
    rangesByBlock
        .values()
        .forEach(range -> plan.addRanges(range.setRangeIndex(plan.getRangesCount())));
  }
}
