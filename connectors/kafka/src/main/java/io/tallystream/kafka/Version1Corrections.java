package io.tallystream.kafka;

import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.CorrectionIds.CorrectionId;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Asks the cluster whether a message was rejected as a whole under format version 1, and corrected.
 * A new group, and one that version 2 has taken over, do not know what version 1 has read.
 */
final class Version1Corrections {
  private record StreamKey(long siteId, long streamId) {}

  private final KafkaSource.IdCounter counter;

  /** Saves a request for each message of the streams that have no such correction. */
  private final Map<StreamKey, Boolean> hasCorrectionsByStream = new HashMap<>();

  Version1Corrections(KafkaSource.IdCounter counter) {
    this.counter = counter;
  }

  /** Takes the id of the message's position. Throws a retriable exception without a leader. */
  boolean isCorrected(long siteId, long streamId, long offset) {
    CorrectionId id = CorrectionIds.deriveId(streamId, offset, /* planVersion= */ 0);
    return hasCorrectionsByStream.computeIfAbsent(
            new StreamKey(siteId, streamId),
            stream -> containsIds(siteId, id.streamId(), 0, Long.MAX_VALUE))
        && containsIds(siteId, id.streamId(), id.sequence(), 1);
  }

  private boolean containsIds(long siteId, long streamId, long firstSequence, long count) {
    return counter
            .countAcceptedIds(siteId, streamId, firstSequence, count)
            .orElseThrow(
                () ->
                    new TimeoutException(
                        "no leader answered whether an invalid message has been corrected"))
        > 0;
  }
}
