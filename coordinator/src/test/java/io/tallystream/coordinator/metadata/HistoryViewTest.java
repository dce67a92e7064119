package io.tallystream.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.HistoryMarks;
import io.tallystream.protocol.proto.BatchCut;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.HistoryLink;
import io.tallystream.protocol.proto.HistoryMark;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.Release;
import org.junit.jupiter.api.Test;

class HistoryViewTest {
  private final Metadata metadata = new Metadata();
  private final HistoryView view = new HistoryView(metadata);

  @Test
  void tellsReleasedBatchesOfTwoBranchesApartAfterSnapshot() {
    appendCut(metadata, 1, 0, 0);
    Metadata other = Metadata.readSnapshot(metadata.captureSnapshot().get());
    HistoryMark common = view.getMark();
    appendCut(other, 1, 1, 1);
    appendCut(metadata, 2, 1, 1);
    appendCut(metadata, 2, 2, 1);
    metadata.applyEntry(Metadata.encodeEntry(MetadataEntry.newBuilder().setPublishIntent(3)));
    metadata.applyEntry(
        Metadata.encodeEntry(
            MetadataEntry.newBuilder().setRelease(Release.newBuilder().addCheckpointBatches(3))));

    HistoryView restored = new HistoryView(Metadata.readSnapshot(metadata.captureSnapshot().get()));
    assertThat(restored.containsEntry(common)).isTrue();
    assertThat(restored.containsEntry(new HistoryView(other).getMark())).isFalse();
    assertThat(restored.containsPublishedBatch(HistoryMarks.createMark(other.getLastHeader())))
        .isFalse();
    assertThat(restored.containsCheckpoint(createCheckpoint(2, 2))).isTrue();
    assertThat(restored.containsCheckpoint(createCheckpoint(2, 1))).isFalse();
  }

  @Test
  void replicaThatAppliedLostEntryKeepsItsMark() {
    appendCut(metadata, 1, 0, 0);
    appendCut(metadata, 1, 1, 1);
    HistoryMark lost = view.getMark();
    appendCut(metadata, 2, 1, 1);
    assertThat(metadata.getHistory().isDiverged()).isTrue();
    assertThat(view.getMark()).isEqualTo(lost);
  }

  private static CheckpointRef createCheckpoint(long batch, int branchId) {
    return CheckpointRef.newBuilder()
        .setBatch(batch)
        .setImageId(HistoryMarks.createImageId(branchId, -1))
        .build();
  }

  private static void appendCut(
      Metadata target, int branchId, int previousBranchId, long previousEntryCount) {
    target.applyEntry(
        Metadata.encodeEntry(
            MetadataEntry.newBuilder()
                .setLink(
                    HistoryLink.newBuilder()
                        .setBranchId(branchId)
                        .setPreviousBranchId(previousBranchId)
                        .setPreviousEntryCount(previousEntryCount))
                .setCut(
                    BatchCut.newBuilder()
                        .setPreviousPlanHash(target.getLastHeader().getPlanHash()))));
  }
}
