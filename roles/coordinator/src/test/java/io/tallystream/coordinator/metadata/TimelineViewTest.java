package io.tallystream.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.Release;
import io.tallystream.protocol.proto.TimelineLink;
import io.tallystream.protocol.proto.TimelineMark;
import org.junit.jupiter.api.Test;

class TimelineViewTest {
  private final Metadata metadata = new Metadata();
  private final TimelineView view = new TimelineView(metadata);

  @Test
  void tellsReleasedBatchesOfTwoBranchesApartAfterSnapshot() {
    appendAllocation(metadata, 1, 0, 0);
    Metadata other = Metadata.readSnapshot(metadata.captureSnapshot().get());
    TimelineMark common = view.getMark();
    appendAllocation(other, 1, 1, 1);
    appendAllocation(metadata, 2, 1, 1);
    appendAllocation(metadata, 2, 2, 1);
    metadata.applyEntry(Metadata.encodeEntry(MetadataEntry.newBuilder().setPublishIntent(3)));
    metadata.applyEntry(
        Metadata.encodeEntry(
            MetadataEntry.newBuilder().setRelease(Release.newBuilder().addCheckpointBatches(3))));

    TimelineView restored =
        new TimelineView(Metadata.readSnapshot(metadata.captureSnapshot().get()));
    assertThat(restored.containsEntry(common)).isTrue();
    assertThat(restored.containsEntry(new TimelineView(other).getMark())).isFalse();
    assertThat(restored.containsPublishedBatch(TimelineMarks.createMark(other.getLastHeader())))
        .isFalse();
    assertThat(restored.containsCheckpoint(createCheckpoint(2, 2))).isTrue();
    assertThat(restored.containsCheckpoint(createCheckpoint(2, 1))).isFalse();
  }

  @Test
  void replicaThatAppliedLostEntryKeepsItsMark() {
    appendAllocation(metadata, 1, 0, 0);
    appendAllocation(metadata, 1, 1, 1);
    TimelineMark lost = view.getMark();
    appendAllocation(metadata, 2, 1, 1);
    assertThat(metadata.getTimeline().isDiverged()).isTrue();
    assertThat(view.getMark()).isEqualTo(lost);
  }

  private static CheckpointRef createCheckpoint(long batch, int branchId) {
    return CheckpointRef.newBuilder()
        .setBatch(batch)
        .setImageId(TimelineMarks.createImageId(branchId, -1))
        .build();
  }

  private static void appendAllocation(
      Metadata target, int branchId, int previousBranchId, long previousEntryCount) {
    target.applyEntry(
        Metadata.encodeEntry(
            MetadataEntry.newBuilder()
                .setLink(
                    TimelineLink.newBuilder()
                        .setBranchId(branchId)
                        .setPreviousBranchId(previousBranchId)
                        .setPreviousEntryCount(previousEntryCount))
                .setAllocation(
                    BatchAllocation.newBuilder()
                        .setPreviousPlanHash(target.getLastHeader().getPlanHash()))));
  }
}
