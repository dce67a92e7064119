package io.tallystream.coordinator.metadata;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteReader;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SegmentId;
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
  private final ExcludedRecords excludedRecords;
  private final RunList acceptedRuns = new RunList();
  private final RunList excludedRuns = new RunList();
  private final RunList blockRuns = new RunList();
  private PlanRange.Builder range = PlanRange.newBuilder();
  private BatchHeader header = BatchHeader.getDefaultInstance();
  private long blockIndex;
  private int blockStartIndex;
  private int runIndex;
  private int rangeRecordCount;
  private long acceptedCount;
  private long excludedCount;
  private long maxAcceptedEventTime = Long.MIN_VALUE;

  PlanBuilder(SequenceIndex index, ExcludedRecords excludedRecords) {
    this.index = index;
    this.excludedRecords = excludedRecords;
  }

  /** Returns the latest event time of the accepted runs, or {@link Long#MIN_VALUE}. */
  long getMaxAcceptedEventTime() {
    return maxAcceptedEventTime;
  }

  RunList getAcceptedRuns() {
    return acceptedRuns;
  }

  BatchPlan buildPlan(BatchCut cut, BatchHeader header) {
    this.header = header;
    BatchPlan.Builder plan = BatchPlan.newBuilder();
    for (CutRange cutRange : cut.getRangesList()) {
      plan.addRanges(planRange(cutRange).setRangeIndex(plan.getRangesCount()));
    }
    Manifest.Builder manifest =
        Manifest.newBuilder()
            .setHeader(header)
            .setAcceptedRuns(acceptedRuns.encodeRuns())
            .setRecordCount(acceptedCount);
    if (header.getPlanVersion() == 0) {
      manifest.setExcludedRuns(excludedRuns.encodeRuns()).setDuplicateCount(excludedCount);
    } else {
      VerdictPlanner.planVerdicts(cut.getVerdictsList(), excludedRecords, manifest, plan);
    }
    return plan.setManifest(manifest).build();
  }

  private PlanRange.Builder planRange(CutRange cutRange) {
    range = PlanRange.newBuilder().setBlocks(cutRange.getBlocks());
    rangeRecordCount = 0;
    blockIndex = cutRange.getBlocks().getStart();
    for (ByteString encodedRuns : cutRange.getBlockRunsList()) {
      blockStartIndex = rangeRecordCount;
      blockRuns.clear();
      blockRuns.readRuns(new ByteReader(ByteStrings.toSlice(encodedRuns)));
      index.prefetchStreams(blockRuns);
      for (runIndex = 0; runIndex < blockRuns.getRunCount(); runIndex++) {
        index.insertRun(blockRuns, runIndex, this);
      }
      blockIndex++;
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
    excludedRecords.addExclusion(
        new FrameRange(
            SegmentId.fromProto(range.getBlocks().getSegment()),
            blockIndex,
            rangeRecordCount - blockStartIndex,
            exclusion.getRecordCount(),
            blockRuns.getSiteId(runIndex),
            blockRuns.getStreamId(runIndex),
            firstSequence),
        header);
    if (header.getPlanVersion() == 0 && blockRuns.getMaxEventTime(runIndex) > maxEventTime) {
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
