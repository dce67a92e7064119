package io.tallystream.cluster.recovery;

import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.CorrectionIds.CorrectionId;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.StreamKey;
import java.util.List;
import java.util.Map;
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

  boolean hasCorrection(StreamKey stream, long sequence) {
    CorrectionId baseId = CorrectionIds.derivePartialId(stream.streamId(), sequence, 0);
    return streamsByPrefix
        .getOrDefault(toPrefix(stream.siteId(), baseId.streamId()), List.of())
        .stream()
        .anyMatch(candidate -> ids.containsId(candidate, baseId.sequence()));
  }

  private static StreamKey toPrefix(long siteId, long streamId) {
    return new StreamKey(siteId, streamId | CorrectionIds.MISSED_WINDOW_MASK);
  }
}
