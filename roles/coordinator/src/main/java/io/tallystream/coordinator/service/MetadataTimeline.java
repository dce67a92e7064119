package io.tallystream.coordinator.service;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.log.LogTimeline;
import io.tallystream.coordinator.logcopy.ReplicatedMetadata;
import io.tallystream.coordinator.metadata.timelines.StoredTimeline;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.TimelineLink;
import io.tallystream.protocol.proto.TimelineMark;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Identifies the entries of the metadata log by their branches. */
record MetadataTimeline(
    Supplier<ReplicatedMetadata> state, BiConsumer<String, TimelineMark> onPeerMark)
    implements LogTimeline {
  @Override
  public StoredTimeline readStoredTimeline(
      List<ByteSlice> snapshotChunks, List<ByteSlice> entries) {
    return StoredTimeline.readTimeline(snapshotChunks, entries);
  }

  @Override
  public TimelineLink readLink(ByteSlice entry) {
    return ByteStrings.parseMessage(MetadataEntry.parser(), entry).getLink();
  }

  @Override
  public TimelineMark getAppliedMark() {
    return state.get().getCommittedLog().getEnd().getMark();
  }

  @Override
  public boolean hasApplied(TimelineMark mark) {
    return state.get().hasApplied(mark);
  }

  @Override
  public void handlePeerMark(String peerName, TimelineMark mark) {
    onPeerMark.accept(peerName, mark);
  }
}
