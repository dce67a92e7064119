package io.tallystream.coordinator.log;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.metadata.timelines.StoredHistory;
import io.tallystream.protocol.proto.HistoryLink;
import io.tallystream.protocol.proto.HistoryMark;
import java.util.List;
import java.util.Map;

/** Identifies the entries of a {@link MetadataLog}. The defaults are for entries without links. */
public interface LogHistory {
  default StoredHistory readStoredHistory(List<ByteSlice> snapshotChunks, List<ByteSlice> entries) {
    return new StoredHistory(
        HistoryMark.getDefaultInstance(), HistoryMark.getDefaultInstance(), 0, Map.of());
  }

  default HistoryLink readLink(ByteSlice entry) {
    return HistoryLink.getDefaultInstance();
  }

  default HistoryMark getAppliedMark() {
    return HistoryMark.getDefaultInstance();
  }

  default boolean hasApplied(HistoryMark mark) {
    return mark.getEntryCount() == 0;
  }

  /** Receives the last entry that another member knows to be committed. */
  default void handlePeerMark(String peerName, HistoryMark mark) {}
}
