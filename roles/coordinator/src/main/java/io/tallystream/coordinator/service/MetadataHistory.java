package io.tallystream.coordinator.service;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.log.LogHistory;
import io.tallystream.coordinator.logcopy.ReplicatedMetadata;
import io.tallystream.coordinator.metadata.timelines.StoredHistory;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.HistoryLink;
import io.tallystream.protocol.proto.HistoryMark;
import io.tallystream.protocol.proto.MetadataEntry;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Identifies the entries of the metadata log by their branches. */
record MetadataHistory(
    Supplier<ReplicatedMetadata> state, BiConsumer<String, HistoryMark> onPeerMark)
    implements LogHistory {
  @Override
  public StoredHistory readStoredHistory(List<ByteSlice> snapshotChunks, List<ByteSlice> entries) {
    return StoredHistory.readHistory(snapshotChunks, entries);
  }

  @Override
  public HistoryLink readLink(ByteSlice entry) {
    return ByteStrings.parseMessage(MetadataEntry.parser(), entry).getLink();
  }

  @Override
  public HistoryMark getAppliedMark() {
    return state.get().getCommittedLog().getEnd().getMark();
  }

  @Override
  public boolean hasApplied(HistoryMark mark) {
    return state.get().hasApplied(mark);
  }

  @Override
  public void handlePeerMark(String peerName, HistoryMark mark) {
    onPeerMark.accept(peerName, mark);
  }
}
