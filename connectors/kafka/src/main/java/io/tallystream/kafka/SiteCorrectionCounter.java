package io.tallystream.kafka;

import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.TopicCorrections;
import java.util.OptionalLong;
import org.apache.kafka.common.KafkaException;

/**
 * Counts {@link Version1Corrections} for a site's credential, with which the leader counts only
 * {@link TopicCorrections}. There are none unless release 0.1 has planned a batch.
 */
record SiteCorrectionCounter(HistoryTracker history, KafkaSource.IdCounter leaderCounter)
    implements KafkaSource.IdCounter {
  @Override
  public OptionalLong countAcceptedIds(long siteId, long streamId, long firstSequence, long count) {
    if (history.getSnapshot() == null) {
      return OptionalLong.empty();
    }
    if (!history.hasBatchOfVersion1()) {
      return OptionalLong.of(0);
    }
    if (!CorrectionIds.isCorrectionStream(streamId)) {
      return OptionalLong.of(count); // Any position may have a reject.
    }
    if (!TopicCorrections.mayHoldCorrections(siteId, streamId)) {
      throw new KafkaException(
          "in a cluster from release 0.1, an invalid message, or one with a registry prefix, needs a credential that covers its topic's site_id=%d; pass a gateway credential as --credential"
              .formatted(siteId));
    }
    return leaderCounter.countAcceptedIds(siteId, streamId, firstSequence, count);
  }
}
