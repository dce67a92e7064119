package io.tallystream.cluster.recovery;

import io.tallystream.cluster.recovery.RecordIdSet.StreamKey;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.CorrectionIds.CorrectionId;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Collectors;

/** Finds the corrections of partly counted records in a set of ids. */
final class PartialCorrections {
  private final RecordIdSet ids;
  private final Map<StreamKey, List<StreamKey>> streamsByPrefix;

  PartialCorrections(RecordIdSet ids) {
    this.ids = ids;
    streamsByPrefix =
        ids.listStreams().stream()
            .filter(stream -> CorrectionIds.isCorrectionStream(stream.streamId()))
            .collect(Collectors.groupingBy(stream -> toPrefix(stream.siteId(), stream.streamId())));
  }

  /** Returns false if the set has no such correction for any record of {@code stream}. */
  boolean coversStream(StreamKey stream) {
    return streamsByPrefix.containsKey(
        toPrefix(
            stream.siteId(), CorrectionIds.derivePartialId(stream.streamId(), 0, 0).streamId()));
  }

  /** Returns the count in the id of a record's correction, if the set has that. */
  OptionalInt findMissedWindowCount(StreamKey stream, long sequence) {
    CorrectionId baseId = CorrectionIds.derivePartialId(stream.streamId(), sequence, 0);
    return streamsByPrefix
        .getOrDefault(toPrefix(stream.siteId(), baseId.streamId()), List.of())
        .stream()
        .filter(candidate -> ids.containsId(candidate, baseId.sequence()))
        .mapToInt(candidate -> (int) (candidate.streamId() ^ baseId.streamId()))
        .max();
  }

  private static StreamKey toPrefix(long siteId, long streamId) {
    return new StreamKey(siteId, streamId | CorrectionIds.MISSED_WINDOW_MASK);
  }
}
