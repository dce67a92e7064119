package io.tallystream.coordinator.metadata;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteReader;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.BatchCut;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.CutRange;
import io.tallystream.protocol.proto.Exclusion;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.PlanRange;

/** Derives one plan from a cut: adds its runs to the sequence index and excludes the known ids. */
final class PlanBuilder implements SequenceIndex.RunVisitor {
  private final SequenceIndex index;
  private final RunList acceptedRuns = new RunList();
  private final RunList excludedRuns = new RunList();
  private final RunList blockRuns = new RunList();
  private PlanRange.Builder range = PlanRange.newBuilder();
  private int runIndex;
  private int rangeRecordCount;
  private long acceptedCount;
  private long excludedCount;
  private long maxAcceptedEventTime = Long.MIN_VALUE;

  PlanBuilder(SequenceIndex index, ExcludedRecords excludedRecords) {
    this.index = index;
  }

  /** Returns the latest event time of the accepted runs, or {@link Long#MIN_VALUE}. */
  long getMaxAcceptedEventTime() {
    return maxAcceptedEventTime;
  }

  RunList getAcceptedRuns() {
    return acceptedRuns;
  }

  BatchPlan buildPlan(BatchCut cut, BatchHeader header) {
    BatchPlan.Builder plan = BatchPlan.newBuilder();
    for (CutRange cutRange : cut.getRangesList()) {
      plan.addRanges(planRange(cutRange).setRangeIndex(plan.getRangesCount()));
    }
    return plan.setManifest(
            Manifest.newBuilder()
                .setHeader(header)
                .setAcceptedRuns(acceptedRuns.encodeRuns())
                .setRecordCount(acceptedCount)
                .setExcludedRuns(excludedRuns.encodeRuns())
                .setDuplicateCount(excludedCount))
        .build();
  }

  private PlanRange.Builder planRange(CutRange cutRange) {
    range = PlanRange.newBuilder().setBlocks(cutRange.getBlocks());
    rangeRecordCount = 0;
    for (ByteString encodedRuns : cutRange.getBlockRunsList()) {
      blockRuns.clear();
      blockRuns.readRuns(new ByteReader(ByteStrings.toSlice(encodedRuns)));
      index.prefetchStreams(blockRuns);
      for (runIndex = 0; runIndex < blockRuns.getRunCount(); runIndex++) {
        index.insertRun(blockRuns, runIndex, this);
      }
    }
    return range.setRecordCount(rangeRecordCount);
  }

  @Override
  public void visitAccepted(long firstSequence, long count) {
    addPart(acceptedRuns, firstSequence, count);
    acceptedCount += count;
    maxAcceptedEventTime = Math.max(maxAcceptedEventTime, blockRuns.getMaxEventTime(runIndex));
  }

  @Override
  public void visitExcluded(long firstSequence, long count, long maxEventTime) {
    Exclusion.Builder exclusion =
        Exclusion.newBuilder()
            .setFirstRecordIndex(rangeRecordCount)
            .setRecordCount(Math.toIntExact(count));
    if (blockRuns.getMaxEventTime(runIndex) > maxEventTime) {
      exclusion.setConflictAfterMillis(maxEventTime);
    }
    range.addExclusions(exclusion);
    addPart(excludedRuns, firstSequence, count);
    excludedCount += count;
  }

  private void addPart(RunList target, long firstSequence, long count) {
    target.addRun(
        blockRuns.getSiteId(runIndex),
        blockRuns.getStreamId(runIndex),
        firstSequence,
        count,
        blockRuns.getMaxEventTime(runIndex));
    rangeRecordCount = Math.toIntExact(rangeRecordCount + count);
  }
}
