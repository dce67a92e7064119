package io.tallystream.coordinator.metadata;

import com.google.protobuf.ByteString;
import io.tallystream.coordinator.metadata.ids.RepeatedCorrections;
import io.tallystream.coordinator.metadata.ids.SequenceIndex;
import io.tallystream.coordinator.metadata.resends.ComparisonResultPlanner;
import io.tallystream.coordinator.metadata.resends.ExcludedRecords;
import io.tallystream.coordinator.metadata.sources.SourceRegistry;
import io.tallystream.coordinator.metadata.timelines.LateIds;
import io.tallystream.coordinator.metadata.timelines.TimelineState;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.HashedSites;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.AllocatedRange;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.Exclusion;
import io.tallystream.protocol.proto.LateRecords;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.MissedWindows;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.QuarantinedRecord;
import io.tallystream.protocol.sources.FileKeys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Derives one plan from an allocation. The first step adds its runs to the sequence index and
 * excludes the known ids; it touches nothing else, so that it can run on the state thread.
 */
final class PlanBuilder implements SequenceIndex.RunVisitor {
  private final SequenceIndex index;
  private final RecordIdSet correctedIds;
  private final RecordIdSet closedIds;
  private final LateIds lateIds;
  private final SourceRegistry sources;
  private final int formatVersion;

  /** Whether a correction may precede its original, which an earlier timeline rejected. */
  private final boolean tracksCorrections;

  private final List<LateRecords> lateRecords = new ArrayList<>();
  private final BatchPlan.Builder plan = BatchPlan.newBuilder();
  private final Manifest.Builder manifest = Manifest.newBuilder();
  private final List<FrameRange> exclusions = new ArrayList<>();
  private final List<RepeatedCorrections.AcceptedRun> corrections = new ArrayList<>();
  private final RunList acceptedRuns = new RunList();
  private final RunList excludedRuns = new RunList();
  private final RunList blockRuns = new RunList();
  private PlanRange.Builder range = PlanRange.newBuilder();

  private long blockIndex;
  private int blockStartIndex;
  private int runIndex;
  private int rangeRecordCount;
  private long acceptedCount;
  private long excludedCount;
  private long maxAcceptedEventTime = Long.MIN_VALUE;

  PlanBuilder(
      SequenceIndex index, TimelineState timeline, SourceRegistry sources, int formatVersion) {
    this.index = index;
    correctedIds = timeline.getCorrectedIds();
    closedIds = formatVersion >= 5 ? sources.getClosedIds() : new RecordIdSet();
    lateIds = timeline.getLateIds();
    this.sources = sources;
    this.formatVersion = formatVersion;
    tracksCorrections = formatVersion >= 5 && timeline.getResolution().getHistoryNumber() > 0;
  }

  /** Returns the latest event time of the accepted runs, or {@link Long#MIN_VALUE}. */
  long getMaxAcceptedEventTime() {
    return maxAcceptedEventTime;
  }

  RunList getAcceptedRuns() {
    return acceptedRuns;
  }

  /**
   * Returns the excluded runs of the streams whose resends have not reached the end of their ids.
   */
  RunList listRewindRuns() {
    Set<List<Long>> finishedStreams = new HashSet<>();
    for (int run = 0; run < excludedRuns.getRunCount(); run++) {
      if (!hasLaterId(run)) {
        finishedStreams.add(List.of(excludedRuns.getSiteId(run), excludedRuns.getStreamId(run)));
      }
    }
    RunList runs = new RunList();
    for (int run = 0; run < excludedRuns.getRunCount(); run++) {
      if (!finishedStreams.contains(
          List.of(excludedRuns.getSiteId(run), excludedRuns.getStreamId(run)))) {
        runs.addRun(
            excludedRuns.getSiteId(run),
            excludedRuns.getStreamId(run),
            excludedRuns.getFirstSequence(run),
            excludedRuns.getCount(run),
            excludedRuns.getMaxEventTime(run));
      }
    }
    return runs;
  }

  private boolean hasLaterId(int run) {
    return index.findLastSequence(excludedRuns.getSiteId(run), excludedRuns.getStreamId(run))
        > excludedRuns.getFirstSequence(run) + excludedRuns.getCount(run) - 1;
  }

  void planRanges(BatchAllocation allocation) {
    for (AllocatedRange allocatedRange : allocation.getRangesList()) {
      plan.addRanges(planRange(allocatedRange).setRangeIndex(plan.getRangesCount()));
    }
    if (!corrections.isEmpty()) {
      quarantineRepeatedCorrections();
    }
    manifest.setAcceptedRuns(acceptedRuns.encodeRuns()).setRecordCount(acceptedCount);
  }

  /**
   * Completes the plan after {@link #planRanges}, with the exclusions and the allocation's
   * comparison results.
   */
  BatchPlan buildPlan(
      BatchAllocation allocation, BatchHeader header, ExcludedRecords excludedRecords) {
    exclusions.forEach(records -> excludedRecords.addExclusion(records, header));
    manifest.setHeader(header.toBuilder().addAllLateRecords(lateRecords));
    if (formatVersion == 1) {
      manifest.setExcludedRuns(excludedRuns.encodeRuns()).setDuplicateCount(excludedCount);
    } else {
      ComparisonResultPlanner.planComparisonResults(
          allocation.getComparisonResultsList(), excludedRecords, manifest, plan);
    }
    return plan.setManifest(manifest).build();
  }

  private PlanRange.Builder planRange(AllocatedRange allocatedRange) {
    range =
        PlanRange.newBuilder()
            .setBlocks(allocatedRange.getBlocks())
            .setOutputLimitBytes(allocatedRange.getOutputLimitBytes());
    rangeRecordCount = 0;
    blockIndex = allocatedRange.getBlocks().getStart();
    for (ByteString encodedRuns : allocatedRange.getBlockRunsList()) {
      blockStartIndex = rangeRecordCount;
      blockRuns.readBlockRuns(encodedRuns);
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
    quarantineIds(firstSequence, count);
    lateIds.visitOffsets(
        blockRuns.getSiteId(runIndex),
        blockRuns.getStreamId(runIndex),
        firstSequence,
        count,
        this::addLateRecords);
    if (formatVersion >= 3 && CorrectionIds.isCorrectionStream(blockRuns.getStreamId(runIndex))) {
      corrections.add(
          new RepeatedCorrections.AcceptedRun(
              plan.getRangesCount(),
              rangeRecordCount,
              new StreamKey(blockRuns.getSiteId(runIndex), blockRuns.getStreamId(runIndex)),
              firstSequence,
              count));
      if (tracksCorrections) {
        index
            .getCorrectionStreams()
            .addStream(blockRuns.getSiteId(runIndex), blockRuns.getStreamId(runIndex));
      }
    }
    addPart(acceptedRuns, firstSequence, count);
    acceptedRuns.setMinEventTime(blockRuns.getMinEventTime(runIndex));
    acceptedCount += count;
    maxAcceptedEventTime = Math.max(maxAcceptedEventTime, blockRuns.getMaxEventTime(runIndex));
  }

  @Override
  public void visitExcluded(long firstSequence, long count, long maxEventTime) {
    Exclusion.Builder exclusion =
        Exclusion.newBuilder()
            .setFirstRecordIndex(rangeRecordCount)
            .setRecordCount(Math.toIntExact(count));
    exclusions.add(
        new FrameRange(
            SegmentId.fromProto(range.getBlocks().getSegment()),
            blockIndex,
            rangeRecordCount - blockStartIndex,
            exclusion.getRecordCount(),
            blockRuns.getSiteId(runIndex),
            blockRuns.getStreamId(runIndex),
            firstSequence));
    if (formatVersion == 1 && blockRuns.getMaxEventTime(runIndex) > maxEventTime) {
      exclusion.setConflictAfterMillis(maxEventTime);
    }
    range.addExclusions(exclusion);
    addPart(excludedRuns, firstSequence, count);
    excludedCount += count;
  }

  private void quarantineIds(long firstSequence, long count) {
    if (isBlockedFileStream(blockRuns.getSiteId(runIndex), blockRuns.getStreamId(runIndex))) {
      range.addQuarantinedRecords(
          createQuarantine(
              rangeRecordCount,
              new IntervalSet.Interval(0, count),
              CorrectionIds.REGISTERED_FILE_REASON));
      return;
    }
    long siteId = blockRuns.getSiteId(runIndex);
    long streamId = blockRuns.getStreamId(runIndex);
    List<IntervalSet.Interval> excludedIndexes =
        sources.getKafkaAdmission().listExcludedIndexes(siteId, streamId, firstSequence, count);
    String reason = CorrectionIds.NOT_ADMITTED_REASON;
    // No stream is both a Kafka partition's and a file's.
    if (excludedIndexes.isEmpty()) {
      excludedIndexes = closedIds.listOffsets(siteId, streamId, firstSequence, count);
      reason = CorrectionIds.REVERSED_FILE_REASON;
    }
    long startIndex = 0;
    for (IntervalSet.Interval excluded : excludedIndexes) {
      quarantineOriginals(firstSequence, startIndex, excluded.start());
      range.addQuarantinedRecords(createQuarantine(rangeRecordCount, excluded, reason));
      startIndex = excluded.end();
    }
    quarantineOriginals(firstSequence, startIndex, count);
  }

  /**
   * Quarantines the ids whose corrections are accepted. The indexes count from {@code
   * firstSequence}.
   */
  private void quarantineOriginals(long firstSequence, long startIndex, long endIndex) {
    long nextIndex = startIndex;
    if (tracksCorrections) {
      for (IntervalSet.Interval offsets :
          index
              .getCorrectionStreams()
              .listCorrectedOffsets(
                  index,
                  blockRuns.getSiteId(runIndex),
                  blockRuns.getStreamId(runIndex),
                  firstSequence + startIndex,
                  endIndex - startIndex)) {
        quarantineCorrectedIds(firstSequence, nextIndex, startIndex + offsets.start());
        range.addQuarantinedRecords(
            createQuarantine(
                Math.toIntExact(rangeRecordCount + startIndex),
                offsets,
                CorrectionIds.ALREADY_CORRECTED_REASON));
        nextIndex = startIndex + offsets.end();
      }
    }
    quarantineCorrectedIds(firstSequence, nextIndex, endIndex);
  }

  private boolean isBlockedFileStream(long siteId, long streamId) {
    return HashedSites.isHashedStream(siteId, streamId)
        && sources.hasFingerprint(
            FileKeys.computeBlockedFingerprint(new StreamKey(siteId, streamId)));
  }

  /** The indexes count from {@code firstSequence}. */
  private void quarantineCorrectedIds(long firstSequence, long startIndex, long endIndex) {
    if (startIndex == endIndex) {
      return;
    }
    for (IntervalSet.Interval offsets :
        correctedIds.listOffsets(
            blockRuns.getSiteId(runIndex),
            blockRuns.getStreamId(runIndex),
            firstSequence + startIndex,
            endIndex - startIndex)) {
      range.addQuarantinedRecords(
          createQuarantine(
              Math.toIntExact(rangeRecordCount + startIndex),
              offsets,
              CorrectionIds.CORRECTED_REASON));
    }
  }

  private void addLateRecords(IntervalSet.Interval offsets, MissedWindows windows) {
    lateRecords.add(
        LateRecords.newBuilder()
            .setRangeIndex(plan.getRangesCount())
            .setFirstRecordIndex(Math.toIntExact(rangeRecordCount + offsets.start()))
            .setRecordCount(Math.toIntExact(offsets.end() - offsets.start()))
            .setMissedWindows(windows)
            .build());
  }

  private void quarantineRepeatedCorrections() {
    RepeatedCorrections repeated = new RepeatedCorrections(index, corrections);
    List<PlanRange.Builder> ranges =
        plan.getRangesList().stream().map(PlanRange::toBuilder).toList();
    for (RepeatedCorrections.AcceptedRun run : corrections) {
      IntervalSet offsets = repeated.findOffsets(run);
      for (RecordIdSet quarantinedIds : List.of(correctedIds, closedIds)) {
        quarantinedIds
            .listOffsets(
                run.stream().siteId(), run.stream().streamId(), run.firstSequence(), run.count())
            .forEach(quarantined -> offsets.removeInterval(quarantined.start(), quarantined.end()));
      }
      for (IntervalSet.Interval interval : offsets.listIntervals()) {
        ranges
            .get(run.rangeIndex())
            .addQuarantinedRecords(
                createQuarantine(run.recordIndex(), interval, CorrectionIds.REPEATED_REASON));
      }
    }
    plan.clearRanges();
    for (PlanRange.Builder planned : ranges) {
      List<QuarantinedRecord> sorted =
          planned.getQuarantinedRecordsList().stream()
              .sorted(Comparator.comparingInt(QuarantinedRecord::getRecordIndex))
              .toList();
      plan.addRanges(planned.clearQuarantinedRecords().addAllQuarantinedRecords(sorted));
    }
  }

  private static QuarantinedRecord.Builder createQuarantine(
      int firstRecordIndex, IntervalSet.Interval offsets, String reason) {
    return QuarantinedRecord.newBuilder()
        .setRecordIndex(Math.toIntExact(firstRecordIndex + offsets.start()))
        .setFollowingRecordCount(Math.toIntExact(offsets.end() - offsets.start() - 1))
        .setReason(reason);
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
