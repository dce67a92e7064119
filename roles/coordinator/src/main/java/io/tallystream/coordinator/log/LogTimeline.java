package io.tallystream.coordinator.log;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.metadata.timelines.StoredTimeline;
import io.tallystream.protocol.proto.TimelineLink;
import io.tallystream.protocol.proto.TimelineMark;
import java.util.List;
import java.util.Map;

/** Identifies the entries of a {@link MetadataLog}. The defaults are for entries without links. */
public interface LogTimeline {
  default StoredTimeline readStoredTimeline(
      List<ByteSlice> snapshotChunks, List<ByteSlice> entries) {
    return new StoredTimeline(
        TimelineMark.getDefaultInstance(), TimelineMark.getDefaultInstance(), 0, Map.of());
  }

  default TimelineLink readLink(ByteSlice entry) {
    return TimelineLink.getDefaultInstance();
  }

  default TimelineMark getAppliedMark() {
    return TimelineMark.getDefaultInstance();
  }

  default boolean hasApplied(TimelineMark mark) {
    return mark.getEntryCount() == 0;
  }

  /** Receives the last entry that another member knows to be committed. */
  default void handlePeerMark(String peerName, TimelineMark mark) {}
}
