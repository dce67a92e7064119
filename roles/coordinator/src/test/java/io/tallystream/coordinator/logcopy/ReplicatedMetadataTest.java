package io.tallystream.coordinator.logcopy;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.metadata.timelines.StoredTimeline;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.ForkEvidence;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.protocol.proto.LogAdoptions;
import io.tallystream.protocol.proto.LogPage;
import io.tallystream.protocol.proto.LogPosition;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.MetadataSnapshot;
import io.tallystream.protocol.proto.TimelineMark;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicatedMetadataTest {
  private static final int ADOPTED_BRANCH = 1;
  private static final int RESOLUTION_BRANCH = 2;
  private static final int RESTORED_BRANCH = 3;

  private final ReplicatedMetadata original = new ReplicatedMetadata();

  @Test
  void adoptsALogWhoseStagingASnapshotInterrupts() {
    addLargeEntries(3);
    assertThat(original.captureSnapshot().get()).isNotEmpty();
    addLargeEntries(5);
    TimelineMark adoptedMark = getMark(original);
    applyEntry(
        original,
        RESOLUTION_BRANCH,
        MetadataEntry.newBuilder()
            .setForkResolution(ForkResolution.newBuilder().setHistoryNumber(1)));
    List<LogPage> pages =
        original.getCommittedLog().createBase(LogPosition.getDefaultInstance(), 1);
    assertThat(pages).hasSizeGreaterThan(2);
    ReplicatedMetadata restored = new ReplicatedMetadata();

    for (LogPage page : pages) {
      applyEntry(restored, RESTORED_BRANCH, MetadataEntry.newBuilder().setStagedPage(page));
      restored = ReplicatedMetadata.readSnapshot(restored.captureSnapshot().get());
    }
    TimelineMark stagingMark = getMark(restored);
    applyEntry(
        restored, RESTORED_BRANCH, MetadataEntry.newBuilder().setLogAdoption(getMark(original)));
    List<ByteSlice> snapshot = restored.captureSnapshot().get();
    restored = ReplicatedMetadata.readSnapshot(snapshot);

    assertThat(restored.getCommittedLog().getEnd()).isEqualTo(original.getCommittedLog().getEnd());
    assertThat(restored.hasApplied(stagingMark)).isTrue();
    assertThat(restored.hasApplied(adoptedMark)).isFalse();
    assertThat(StoredTimeline.readTimeline(snapshot, List.of()).entryCountsByBranch())
        .containsOnlyKeys(0, RESTORED_BRANCH, RESOLUTION_BRANCH);
  }

  @Test
  void restoredLogHasAppliedTheMarkOfAnEmptyLog() {
    addLargeEntries(1);
    List<ByteSlice> chunks = new ArrayList<>(original.captureSnapshot().get());
    MetadataSnapshot first =
        ByteStrings.parseMessage(MetadataSnapshot.parser(), chunks.get(0)).toBuilder()
            .setAdoptions(LogAdoptions.newBuilder().setFirstBranchId(ADOPTED_BRANCH))
            .build();
    chunks.set(0, ByteSlice.wrap(first.toByteArray()));

    TimelineMark emptyMark = StoredTimeline.readTimeline(List.of(), List.of()).committedMark();
    assertThat(ReplicatedMetadata.readSnapshot(chunks).hasApplied(emptyMark)).isTrue();
  }

  @Test
  void continuesACopyUntilTheSecondLaterSnapshot() {
    addLargeEntries(1);
    LogPosition copyEnd = original.getCommittedLog().getEnd();
    addLargeEntries(1);
    assertThat(original.captureSnapshot().get()).isNotEmpty();
    assertThat(original.getCommittedLog().findNextPage(copyEnd.getMark())).isPresent();

    assertThat(original.captureSnapshot().get()).isNotEmpty();

    assertThat(original.getCommittedLog().canContinue(copyEnd.getMark())).isFalse();
    assertThat(
            getMark(
                ReplicatedMetadata.replayPages(original.getCommittedLog().createBase(copyEnd, 1))))
        .isEqualTo(getMark(original));
  }

  private void addLargeEntries(int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      applyEntry(
          original,
          ADOPTED_BRANCH,
          MetadataEntry.newBuilder()
              .setForkEvidence(
                  ForkEvidence.newBuilder().putDisagreementsByNode("worker", "x".repeat(600_000))));
    }
  }

  private static void applyEntry(
      ReplicatedMetadata state, int branchId, MetadataEntry.Builder entry) {
    ByteSlice encoded =
        Metadata.encodeEntry(entry.setLink(state.getMetadata().getTimeline().createLink(branchId)));
    state.prepareEntry(encoded).ifPresent(Runnable::run);
    state.applyEntry(encoded);
  }

  private static TimelineMark getMark(ReplicatedMetadata state) {
    return state.getCommittedLog().getEnd().getMark();
  }
}
