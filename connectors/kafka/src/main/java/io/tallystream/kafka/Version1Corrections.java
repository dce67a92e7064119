package io.tallystream.kafka;

import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.CorrectionIds.CorrectionId;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Asks the cluster whether a message was rejected as a whole under format version 1, and corrected.
 * A new group, and one that version 2 has taken over, do not know what version 1 has read.
 */
final class Version1Corrections {
  private record StreamKey(long siteId, long streamId) {}

  private record OffsetRange(long start, long count) {}

  private final KafkaSource.IdCounter counter;

  /** Saves a request for each message that is not close to such a correction. */
  private final Map<StreamKey, OffsetRange> uncorrectedRangesByStream = new HashMap<>();

  Version1Corrections(KafkaSource.IdCounter counter) {
    this.counter = counter;
  }

  /** Takes the id of the message's position. Returns nothing if no leader answers. */
  Optional<Boolean> checkCorrected(long siteId, long streamId, long offset) {
    CorrectionId id = CorrectionIds.deriveId(streamId, offset, /* planVersion= */ 0);
    StreamKey stream = new StreamKey(siteId, streamId);
    OffsetRange known = uncorrectedRangesByStream.get(stream);
    if (known != null && offset >= known.start() && offset - known.start() < known.count()) {
      return Optional.of(false);
    }
    Optional<Boolean> corrected = containsIds(siteId, id.streamId(), id.sequence(), 1);
    if (!corrected.orElse(true)) {
      for (long count : new long[] {1 << 6, 1 << 14, Long.MAX_VALUE - offset}) {
        if (containsIds(siteId, id.streamId(), id.sequence(), count).orElse(true)) {
          break;
        }
        uncorrectedRangesByStream.put(stream, new OffsetRange(offset, count));
      }
    }
    return corrected;
  }

  private Optional<Boolean> containsIds(
      long siteId, long streamId, long firstSequence, long count) {
    return counter.countAcceptedIds(siteId, streamId, firstSequence, count).stream()
        .mapToObj(acceptedCount -> acceptedCount > 0)
        .findAny();
  }
}
