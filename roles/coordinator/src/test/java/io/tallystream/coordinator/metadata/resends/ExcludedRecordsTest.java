package io.tallystream.coordinator.metadata.resends;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.AllocatedRange;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.ComparisonResult;
import io.tallystream.protocol.proto.Exclusion;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.Outcome;
import io.tallystream.protocol.proto.Release;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Block 0 holds sequences 0 to 9, and block 1 holds 6 to 15. Batch 2 plans block 1. */
class ExcludedRecordsTest {
  private static final SegmentId SEGMENT = new SegmentId(1, 2);
  private static final FrameRange ORIGINAL_FRAME = new FrameRange(SEGMENT, 0, 0, 10, 1, 1, 0);
  private static final FrameRange RESENT_FRAME = new FrameRange(SEGMENT, 1, 0, 10, 1, 1, 6);

  private Metadata metadata = new Metadata();

  @BeforeEach
  void planBothBlocks() {
    planFrame(ORIGINAL_FRAME);
    planFrame(RESENT_FRAME);
  }

  @Test
  void keepsExcludedRecordsOutOfManifestsUntilTheirComparisonResult() {
    assertThat(metadata.getPlan(2).getManifest().getRecordCount()).isEqualTo(6);
    assertThat(metadata.getPlan(2).getManifest().getDuplicateCount()).isZero();
    assertThat(metadata.getExcludedRecords().getPending().getRanges())
        .containsExactly(RESENT_FRAME.sliceRecords(0, 4));

    BatchPlan plan =
        planComparisonResults(
            createComparisonResult(0, 1, Outcome.DUPLICATE),
            createComparisonResult(3, 1, Outcome.UNVERIFIED_DUPLICATE),
            createComparisonResult(1, 2, Outcome.SEQUENCE_CONFLICT));

    assertThat(plan.getManifest())
        .extracting(
            Manifest::getDuplicateCount, Manifest::getConflictCount, Manifest::getUnverifiedCount)
        .containsExactly(4L, 2L, 1L);
    assertThat(plan.getManifest().getHeader().getRangeCount()).isEqualTo(1);
    assertThat(plan.getRanges(0).getRejectsOnly()).isTrue();
    assertThat(plan.getRanges(0).getExclusionsList())
        .extracting(Exclusion::getFirstRecordIndex)
        .containsExactly(1, 3);
    assertThat(metadata.getExcludedRecords().getPending().getRecordCount()).isZero();
  }

  @Test
  void ignoresSecondComparisonResultForOneRecord() {
    planComparisonResults(createComparisonResult(1, 2, Outcome.DUPLICATE));
    restoreSnapshot();

    BatchPlan plan =
        planComparisonResults(createComparisonResult(2, 1, Outcome.UNVERIFIED_DUPLICATE));

    assertThat(plan.getManifest().getDuplicateCount()).isZero();
    assertThat(plan.getRangesList()).isEmpty();
    assertThat(metadata.getExcludedRecords().getPending().getRecordCount()).isEqualTo(2);
    assertThat(metadata.getExcludedRecords().getDuplicateCount()).isEqualTo(2);
  }

  @Test
  void offersOnlyAcceptedOrProvenCopiesAsOriginals() {
    planComparisonResults(
        createComparisonResult(0, 1, Outcome.DUPLICATE),
        createComparisonResult(1, 1, Outcome.SEQUENCE_CONFLICT),
        createComparisonResult(2, 1, Outcome.NO_RECORD));
    releaseBatches(3);
    restoreSnapshot();

    ExcludedRecords excluded = metadata.getExcludedRecords();
    assertThat(excluded.listOriginals(ORIGINAL_FRAME)).containsExactly(ORIGINAL_FRAME);
    assertThat(excluded.listOriginals(RESENT_FRAME))
        .containsExactly(RESENT_FRAME.sliceRecords(0, 1), RESENT_FRAME.sliceRecords(4, 6));
    assertThat(excluded.listOriginals(new FrameRange(SEGMENT, 2, 0, 10, 1, 1, 0))).isEmpty();
  }

  @Test
  void neverOffersConflictAsOriginalAfterManyLaterOnes() {
    planComparisonResults(createComparisonResult(0, 4, Outcome.SEQUENCE_CONFLICT));
    for (int blockIndex = 2; blockIndex < 40_000; blockIndex++) {
      FrameRange frame = new FrameRange(SEGMENT, blockIndex, 0, 1, 1, 1, 0);
      metadata.getExcludedRecords().addExclusion(frame, metadata.getLastHeader());
      metadata.getExcludedRecords().applyComparisonResult(frame, Outcome.SEQUENCE_CONFLICT);
    }
    restoreSnapshot();

    assertThat(metadata.getExcludedRecords().listOriginals(RESENT_FRAME))
        .containsExactly(RESENT_FRAME.sliceRecords(4, 6));
    assertThat(metadata.getExcludedRecords().listOriginals(ORIGINAL_FRAME)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "40000, 0", "120000, 22"})
  void offersNewRecordsBesideManyConflictsAndNoConflict(int siteCount, int untrustedBlockCount) {
    List<FrameRange> conflicts = new ArrayList<>();
    List<FrameRange> originals = new ArrayList<>();
    for (int blockIndex = 2; blockIndex < 122; blockIndex++) {
      FrameRange original = new FrameRange(SEGMENT, blockIndex, 0, 1, 2, 1, blockIndex);
      planFrame(original);
      originals.add(original);
      for (int recordIndex = 1; recordIndex <= 1_000; recordIndex++) {
        FrameRange conflict =
            new FrameRange(
                SEGMENT, blockIndex, recordIndex, 1, 2 + conflicts.size() % siteCount, 1, 0);
        metadata.getExcludedRecords().addExclusion(conflict, metadata.getLastHeader());
        metadata.getExcludedRecords().applyComparisonResult(conflict, Outcome.SEQUENCE_CONFLICT);
        conflicts.add(conflict);
      }
    }
    restoreSnapshot();

    ExcludedRecords excluded = metadata.getExcludedRecords();
    assertThat(conflicts.stream().flatMap(frame -> excluded.listOriginals(frame).stream()))
        .isEmpty();
    assertThat(originals.stream().flatMap(frame -> excluded.listOriginals(frame).stream()))
        .containsExactlyElementsOf(originals.subList(untrustedBlockCount, originals.size()));
  }

  @Test
  void holdsBlockUntilTheBatchOfItsRejectIsReleased() {
    assertThat(releaseBatches(2)).containsExactly(new Interval(0, 1));
    planComparisonResults();
    planComparisonResults(createComparisonResult(0, 4, Outcome.SEQUENCE_CONFLICT));
    assertThat(releaseBatches(3)).containsExactly(new Interval(0, 1));
    assertThat(releaseBatches(4)).containsExactly(new Interval(0, 2));
  }

  @Test
  void releasesHeldBlockOnceItsRecordsAreDuplicates() {
    releaseBatches(2);
    restoreSnapshot();
    planComparisonResults(createComparisonResult(0, 4, Outcome.DUPLICATE));
    assertThat(releaseBatches(3)).containsExactly(new Interval(0, 2));
  }

  @Test
  void countsAcceptedIdsAcrossGaps() {
    planFrame(new FrameRange(SEGMENT, 2, 0, 5, 1, 1, 20));
    planFrame(new FrameRange(SEGMENT, 3, 0, 2, 1, 1, Long.MAX_VALUE - 1));

    assertThat(metadata.countAcceptedIds(1, 1, 14, 8)).isEqualTo(4);
    assertThat(metadata.countAcceptedIds(1, 1, 16, 4)).isZero();
    assertThat(metadata.countAcceptedIds(1, 1, 5, Long.MAX_VALUE)).isEqualTo(18);
    assertThat(metadata.countAcceptedIds(1, 2, 0, 10)).isZero();
  }

  private void restoreSnapshot() {
    metadata = Metadata.readSnapshot(metadata.captureSnapshot().get());
  }

  private void planFrame(FrameRange frame) {
    RunList runs = new RunList();
    runs.addRun(frame.siteId(), frame.streamId(), frame.firstSequence(), frame.count(), 0);
    applyAllocation(
        BatchAllocation.newBuilder()
            .addRanges(
                AllocatedRange.newBuilder()
                    .setBlocks(frame.toBlockInterval())
                    .addBlockRuns(runs.encodeRuns())));
  }

  private BatchPlan planComparisonResults(ComparisonResult... comparisonResults) {
    applyAllocation(
        BatchAllocation.newBuilder().addAllComparisonResults(List.of(comparisonResults)));
    return metadata.getPlan(metadata.getPlannedBatch());
  }

  private void applyAllocation(BatchAllocation.Builder allocation) {
    allocation.setPreviousPlanHash(metadata.getLastHeader().getPlanHash());
    metadata.applyEntry(Metadata.encodeEntry(MetadataEntry.newBuilder().setAllocation(allocation)));
  }

  /** Returns all released blocks. */
  private List<Interval> releaseBatches(long lastBatch) {
    metadata.applyEntry(
        Metadata.encodeEntry(
            MetadataEntry.newBuilder()
                .setRelease(Release.newBuilder().addCheckpointBatches(lastBatch))));
    return metadata.getPlans().getReleasedBlocks().getBlocks(SEGMENT).listIntervals();
  }

  private static ComparisonResult createComparisonResult(int offset, int count, Outcome outcome) {
    return ComparisonResult.newBuilder()
        .setRecords(RESENT_FRAME.sliceRecords(offset, count).toProto())
        .setOutcome(outcome)
        .build();
  }
}
