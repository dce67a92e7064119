package io.tallystream.coordinator.metadata;

import static io.tallystream.coordinator.metadata.sources.SourceRegistryTest.createUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.AllocatedRange;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.Exclusion;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.Release;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.proto.UnfinishedReplacement;
import io.tallystream.protocol.sources.FileKeys;
import io.tallystream.protocol.sources.SourceCommands;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetadataTest {
  private static final SegmentId SEGMENT = new SegmentId(1, 2);
  private static final ControlCommand CLOSE =
      JobCommands.createUpgrade(
          "close",
          JobUpgrade.newBuilder()
              .setVersion(JobVersion.newBuilder().setNumber(1))
              .setClosesPeriod(true)
              .build());

  private final Metadata metadata = new Metadata();

  @Test
  void version1CutExcludesResentRecordsAndFlagsLaterEventTimes() {
    metadata.applyEntry(createAllocation(0, 10, 100));
    MetadataEntry resend =
        ByteStrings.parseMessage(MetadataEntry.parser(), createAllocation(6, 10, 200));
    metadata.applyEntry(
        ByteSlice.wrap(resend.toBuilder().setFormatVersion(1).build().toByteArray()));

    BatchPlan plan = metadata.getPlan(2);
    assertThat(plan.getManifest().getRecordCount()).isEqualTo(6);
    assertThat(plan.getManifest().getDuplicateCount()).isEqualTo(4);
    assertThat(plan.getRanges(0).getExclusionsList())
        .containsExactly(
            Exclusion.newBuilder().setRecordCount(4).setConflictAfterMillis(100).build());
  }

  @Test
  void ignoresCutThatDoesNotFollowTheLatestPlan() {
    ByteSlice first = createAllocation(0, 10, 0);
    ByteSlice competing = createAllocation(50, 10, 0);
    metadata.applyEntry(first);
    metadata.applyEntry(competing);
    metadata.applyEntry(first);

    assertThat(metadata.getPlannedBatch()).isEqualTo(1);
  }

  @Test
  void releasesBlocksUpToTheOldestNamedCheckpointOnly() {
    for (int index = 0; index < 4; index++) {
      metadata.applyEntry(createAllocation(index * 10L, 10, 0));
    }
    metadata.applyEntry(createRelease(3, 2));
    metadata.applyEntry(createRelease(4, 1));

    assertThat(metadata.getPlans().getReleasedBlocks().getBlocks(SEGMENT).listIntervals())
        .containsExactly(new Interval(0, 2));
    assertThat(metadata.getPlans().getReleasedCheckpointBatch(0)).isEqualTo(3);
    assertThat(metadata.hasPlan(1)).isFalse();
    assertThat(metadata.getPlans().countRecords(2, 4)).isEqualTo(20);
  }

  @Test
  void snapshotKeepsTheIndexOfReleasedBatches() {
    metadata.applyEntry(createAllocation(0, 10, 0));
    metadata.applyEntry(createAllocation(10, 10, 0));
    metadata.applyEntry(createRelease(2, 2));
    Metadata restored = Metadata.readSnapshot(metadata.captureSnapshot().get());
    ByteSlice resend = createAllocation(0, 25, 0);
    metadata.applyEntry(resend);
    restored.applyEntry(resend);

    assertThat(restored.getPlan(3)).isEqualTo(metadata.getPlan(3));
    assertThat(restored.getPlan(3).getManifest().getRecordCount()).isEqualTo(5);
  }

  @Test
  void listsTheSitesOfHashedStreamsAlsoAfterTheyArePacked() {
    RunList runs = new RunList();
    runs.addRun(1L << 60, 1L << 50, 0, 1, 0);
    for (int streamId = 0; streamId < 40_000; streamId++) {
      runs.addRun(1L << 61, streamId, 0, 1, 0);
    }
    runs.addRun(1L << 31, 1L << 50, 0, 1, 0);
    metadata.applyEntry(createAllocation(runs));

    assertThat(Metadata.readSnapshot(metadata.captureSnapshot().get()).getIds().listHashedSiteIds())
        .containsExactly(1L << 60, 1L << 61);
  }

  @Test
  void appliesSourceUpdatesAfterTheRecordsOfTheirBatch() {
    ControlCommand applied = SourceCommands.createCommand("1", createUpdate("a", "", "1").build());
    SourceUpdate.UnusedIds.Builder ids =
        SourceUpdate.UnusedIds.newBuilder().setSiteId(1).setStreamId(1);
    ControlCommand refused =
        SourceCommands.createCommand("2", createUpdate("b", "", "1").addUnusedIds(ids).build());
    MetadataEntry.Builder entry =
        ByteStrings.parseMessage(MetadataEntry.parser(), createAllocation(0, 10, 0)).toBuilder();
    entry.setAllocation(
        entry.getAllocation().toBuilder().addAllCommands(List.of(applied, refused, applied)));
    metadata.applyEntry(Metadata.encodeEntry(entry));
    Metadata restored = Metadata.readSnapshot(metadata.captureSnapshot().get());

    assertThat(restored.findCommandBatch(applied.getId())).hasValue(1);
    assertThat(restored.findCommandBatch(refused.getId())).hasValue(JobCommands.REFUSED_BATCH);
    assertThat(restored.getSourceRegistry().listValues("")).containsOnlyKeys("a");
    assertThat(restored.getSourceRegistry().isUpgraded()).isFalse();
    assertThat(restored.getHeader(1).getCommandsList()).isEmpty();
  }

  @Test
  void refusesCloseThatFollowsTheStartOfAReplacement() {
    planCommands(createReplacementStart());
    planCommands(CLOSE);

    assertThat(metadata.predictJobVersion(List.of(CLOSE)).getNumber()).isZero();
    assertThat(metadata.findCommandBatch(CLOSE.getId())).hasValue(JobCommands.REFUSED_BATCH);
    assertThat(metadata.getJobRegistry().getVersion().getNumber()).isZero();
  }

  @Test
  void refusesReplacementThatWasCheckedBeforeAClose() {
    planCommands(CLOSE, createReplacementStart());

    assertThat(metadata.findCommandBatch(CLOSE.getId())).hasValue(1);
    assertThat(metadata.getSourceRegistry().listUnfinishedReplacements()).isEmpty();
  }

  @Test
  void remembersThatAnEarlierReleaseWroteAnEntry() {
    MetadataEntry.Builder entry =
        MetadataEntry.newBuilder().setFormatVersion(3).setIdleExpiryTimeMillis(1);
    metadata.applyEntry(ByteSlice.wrap(entry.build().toByteArray()));

    assertThat(
            Metadata.readSnapshot(metadata.captureSnapshot().get())
                .getSourceRegistry()
                .isUpgraded())
        .isTrue();
  }

  private static ControlCommand createReplacementStart() {
    return SourceCommands.createCommand(
        "replacement",
        SourceUpdate.newBuilder()
            .setExpectedJobVersion(0)
            .addChanges(
                SourceUpdate.Change.newBuilder()
                    .setKey(FileKeys.formatUnfinishedKey(1))
                    .setValue(
                        UnfinishedReplacement.newBuilder()
                            .setSourceName("north")
                            .build()
                            .toByteString()))
            .build());
  }

  private void planCommands(ControlCommand... commands) {
    metadata.applyEntry(
        Metadata.encodeEntry(
            MetadataEntry.newBuilder()
                .setAllocation(
                    BatchAllocation.newBuilder()
                        .setPreviousPlanHash(metadata.getLastHeader().getPlanHash())
                        .addAllCommands(List.of(commands)))));
  }

  /** Returns the next batch: one block with one run. */
  private ByteSlice createAllocation(long firstSequence, long count, long maxEventTime) {
    RunList runs = new RunList();
    runs.addRun(1, 1, firstSequence, count, maxEventTime);
    return createAllocation(runs);
  }

  private ByteSlice createAllocation(RunList runs) {
    long blockIndex = metadata.getPlannedBatch();
    AllocatedRange.Builder range =
        AllocatedRange.newBuilder()
            .setBlocks(new Interval(blockIndex, blockIndex + 1).toBlockInterval(SEGMENT))
            .addBlockRuns(runs.encodeRuns());
    return Metadata.encodeEntry(
        MetadataEntry.newBuilder()
            .setAllocation(
                BatchAllocation.newBuilder()
                    .setPreviousPlanHash(metadata.getLastHeader().getPlanHash())
                    .addRanges(range)));
  }

  private static ByteSlice createRelease(long firstBatch, long secondBatch) {
    return Metadata.encodeEntry(
        MetadataEntry.newBuilder()
            .setRelease(
                Release.newBuilder().addAllCheckpointBatches(List.of(firstBatch, secondBatch))));
  }
}
