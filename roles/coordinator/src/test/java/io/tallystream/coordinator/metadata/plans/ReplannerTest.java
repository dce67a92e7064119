package io.tallystream.coordinator.metadata.plans;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.metadata.TimelineView;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.proto.AllocatedRange;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.LookupChunk;
import io.tallystream.protocol.proto.LookupTableState;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.QuarantinedRecord;
import io.tallystream.protocol.proto.RangeQuarantine;
import io.tallystream.protocol.proto.Replan;
import io.tallystream.protocol.proto.TimelineMark;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplannerTest {
  private Metadata metadata = new Metadata();

  @BeforeEach
  void planThreeBatches() {
    allocateBatch(0);
    allocateBatch(5); // Resends five records.
    allocateBatch(20);
    applyEntry(createIntent(1));
  }

  @Test
  void changesOnlyTheHashesAndTheQuarantines() {
    List<BatchPlan> before = List.of(metadata.getPlan(1), metadata.getPlan(2), metadata.getPlan(3));

    applyEntry(createQuarantine(2, 7));
    applyEntry(createQuarantine(2, 6));

    assertThat(metadata.getPlan(1)).isEqualTo(before.get(0));
    assertThat(metadata.getPlan(2).getRanges(0).getQuarantinedRecordsList())
        .extracting(QuarantinedRecord::getRecordIndex)
        .containsExactly(6, 7);
    assertThat(metadata.getPlans().countRecords(1, 3)).isEqualTo(15);
    for (int batch = 2; batch <= 3; batch++) {
      BatchPlan original = before.get(batch - 1);
      BatchPlan plan = metadata.getPlan(batch);
      BatchHeader header = metadata.getHeader(batch);
      assertThat(header.getPreviousPlanHash())
          .isEqualTo(metadata.getHeader(batch - 1).getPlanHash());
      assertThat(header.getFirstPlanHash())
          .isEqualTo(original.getManifest().getHeader().getPlanHash())
          .isNotEqualTo(header.getPlanHash());
      assertThat(plan.getManifest().toBuilder().clearHeader().build())
          .isEqualTo(original.getManifest().toBuilder().clearHeader().build());
      assertThat(plan.getRanges(0).toBuilder().clearQuarantinedRecords().build())
          .isEqualTo(original.getRanges(0));
    }
  }

  @Test
  void ignoresAReplanOfABatchWhoseIntentCameFirst() {
    MetadataEntry.Builder replan = createQuarantine(2, 7);
    BatchPlan plan = metadata.getPlan(2);

    applyEntry(createIntent(2));
    applyEntry(replan);

    assertThat(metadata.getPlan(2)).isEqualTo(plan);
    assertThat(metadata.getPlans().getReplanCount()).isZero();
  }

  @Test
  void ignoresAnIntentOrAReplanThatWasProposedBeforeAReplan() {
    MetadataEntry.Builder intent = createIntent(2);
    MetadataEntry.Builder quarantine = createQuarantine(2, 7);

    applyEntry(createUpgrade(2, JobUpgrade.newBuilder()));
    applyEntry(intent);
    applyEntry(quarantine);

    assertThat(metadata.getIntentBatch()).isEqualTo(1);
    assertThat(metadata.getPlan(2).getRanges(0).getQuarantinedRecordsList()).isEmpty();
  }

  @Test
  void runsQuarantinedRecordsWithTheUpgradedCode() {
    applyEntry(createQuarantine(2, 7));
    applyEntry(createUpgrade(2, JobUpgrade.newBuilder()));
    allocateBatch(30);

    assertThat(metadata.findCommandBatch("upgrade")).hasValue(2);
    assertThat(metadata.getJobRegistry().getFirstBatch()).isEqualTo(2);
    assertThat(metadata.getPlan(2).getRanges(0).getQuarantinedRecordsList()).isEmpty();
    assertThat(
            LongStream.rangeClosed(1, 4)
                .map(batch -> metadata.getHeader(batch).getJobVersion().getNumber()))
        .containsExactly(0L, 1L, 1L, 1L);
  }

  @Test
  void refusesAVersionThatCannotApplyAPlannedLoad() {
    allocateBatch(
        30,
        JobCommands.createLookupChunk(
            LookupChunk.newBuilder().setTableName("rates").setLast(true).build()));

    applyEntry(createUpgrade(2, JobUpgrade.newBuilder()));

    assertThat(metadata.findCommandBatch("upgrade")).hasValue(JobCommands.REFUSED_BATCH);
    assertThat(metadata.getJobRegistry().getVersion().getNumber()).isZero();
    assertThat(metadata.getPlans().getReplanCount()).isZero();
  }

  @Test
  void appliesAPlannedLoadOfATableThatALaterPlanNoLongerJoins() {
    allocateBatch(
        30,
        JobCommands.createLookupChunk(
            LookupChunk.newBuilder().setTableName("rates").setLast(true).build()));
    allocateBatch(
        40,
        JobCommands.createUpgrade(
            "unjoin",
            JobUpgrade.newBuilder()
                .setVersion(JobVersion.newBuilder().setNumber(1))
                .addPreviousTables(
                    LookupTableState.newBuilder().setTableName("rates").setDefinition("{}"))
                .build()));
    applyEntry(createUpgrade(2, JobUpgrade.newBuilder().addLookupTableNames("rates")));
    assertThat(metadata.findCommandBatch("upgrade")).hasValue(2);
  }

  @Test
  void refusesToMoveACloseOfPeriodsToAnEarlierBatch() {
    JobUpgrade.Builder close =
        JobUpgrade.newBuilder()
            .setClosesPeriod(true)
            .setVersion(JobVersion.newBuilder().setNumber(1));
    allocateBatch(30, JobCommands.createUpgrade("close", close.build()));

    applyEntry(createUpgrade(2, JobUpgrade.newBuilder()));

    assertThat(metadata.findCommandBatch("upgrade")).hasValue(JobCommands.REFUSED_BATCH);
    assertThat(metadata.getHeader(2).hasJobVersion()).isFalse();
  }

  @Test
  void containsTheMarksOfBothPlansButPublishesOnlyTheNewOne() {
    TimelineMark markBefore = new TimelineView(metadata).getMark();
    long replacedHash = metadata.getHeader(2).getPlanHash();

    applyEntry(createQuarantine(2, 7));
    applyEntry(createIntent(2));

    TimelineView timeline = new TimelineView(metadata);
    assertThat(timeline.containsEntry(markBefore)).isTrue();
    assertThat(timeline.containsEntry(timeline.getMark())).isTrue();
    assertThat(timeline.containsPublishedBatch(TimelineMarks.createMark(metadata.getHeader(2))))
        .isTrue();
    assertThat(timeline.containsPublishedPlan(2, replacedHash)).isFalse();
  }

  private void allocateBatch(long firstSequence, ControlCommand... commands) {
    RunList runs = new RunList();
    runs.addRun(1, 1, firstSequence, 10, 0);
    long blockIndex = metadata.getPlannedBatch();
    applyEntry(
        MetadataEntry.newBuilder()
            .setAllocation(
                BatchAllocation.newBuilder()
                    .setPreviousPlanHash(metadata.getLastHeader().getPlanHash())
                    .addAllCommands(List.of(commands))
                    .addRanges(
                        AllocatedRange.newBuilder()
                            .setBlocks(
                                BlockInterval.newBuilder()
                                    .setStart(blockIndex)
                                    .setEnd(blockIndex + 1))
                            .addBlockRuns(runs.encodeRuns()))));
  }

  private MetadataEntry.Builder createIntent(long batch) {
    return MetadataEntry.newBuilder()
        .setPublishIntent(batch)
        .setIntentPlanHash(metadata.getHeader(batch).getPlanHash());
  }

  private MetadataEntry.Builder createQuarantine(long batch, int recordIndex) {
    return MetadataEntry.newBuilder()
        .setReplan(
            startReplan(batch)
                .addQuarantines(
                    RangeQuarantine.newBuilder()
                        .setBatch(batch)
                        .addRecords(QuarantinedRecord.newBuilder().setRecordIndex(recordIndex))));
  }

  private MetadataEntry.Builder createUpgrade(long batch, JobUpgrade.Builder upgrade) {
    upgrade.setVersion(
        JobVersion.newBuilder().setNumber(metadata.getJobRegistry().getVersion().getNumber() + 1));
    return MetadataEntry.newBuilder()
        .setReplan(
            startReplan(batch).setUpgrade(JobCommands.createUpgrade("upgrade", upgrade.build())));
  }

  private Replan.Builder startReplan(long batch) {
    return Replan.newBuilder()
        .setFirstBatch(batch)
        .setReplanCount(metadata.getPlans().getReplanCount());
  }

  /** Applies {@code entry}, and continues from a snapshot. */
  private void applyEntry(MetadataEntry.Builder entry) {
    metadata.applyEntry(Metadata.encodeEntry(entry));
    metadata = Metadata.readSnapshot(metadata.captureSnapshot().get());
  }
}
