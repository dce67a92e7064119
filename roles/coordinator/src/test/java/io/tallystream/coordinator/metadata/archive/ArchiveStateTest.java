package io.tallystream.coordinator.metadata.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.ArchiveChange;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.runtime.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchiveStateTest {
  /** The simulator's check of the manifests trusts the count of omitted entries. */
  @Test
  void replacesOnlyAnIdleEntryAndOnlyByAnIdleEntry() {
    ArchiveState state = new Metadata().getArchive();
    ArchiveChange.Builder start = ArchiveChange.newBuilder();
    state.applyChange(
        start.setStart(start.getStart().toBuilder().setUrl("archive")).build(),
        FeatureLevel.LEVEL_5);
    MetadataEntry other = MetadataEntry.newBuilder().setFormatVersion(FeatureLevel.LEVEL_5).build();
    MetadataEntry idle = other.toBuilder().setIdleExpiryTimeMillis(1).build();

    List<Integer> entryCounts = new ArrayList<>();
    for (MetadataEntry entry : List.of(idle, idle, other, other, idle, idle)) {
      state.recordEntry(entry, ByteStrings.toSlice(entry.toByteString()), 0);
      entryCounts.add(state.getNextBatchEntryCount());
    }

    assertThat(entryCounts).containsExactly(1, 1, 2, 3, 4, 4);
  }
}
