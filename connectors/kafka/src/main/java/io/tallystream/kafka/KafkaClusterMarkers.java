package io.tallystream.kafka;

import io.tallystream.client.Frame;
import io.tallystream.formats.ContentHash;
import java.util.Optional;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Records in the cluster which Kafka cluster a group reads, so that a source without its state
 * directory recognizes a mirror. A marker's sequence is a generation, which grows with each move,
 * and a hash of the Kafka cluster's id. This layout must never change.
 */
final class KafkaClusterMarkers {
  private static final long SEQUENCES_PER_GENERATION = 1L << 40;

  /** What the group's offsets say about its use of this Kafka cluster. */
  enum GroupOffsets {
    /** Absent, or copied from another Kafka cluster. */
    UNKNOWN,
    SET_BY_OPERATOR,
    /** A source has committed here, but has read nothing. */
    AT_START,
    ADVANCED,
    /** Set by an operator after the group had read here. */
    RESET,
    /** Set by an operator, then committed with batches that are lost, possibly with a marker. */
    AHEAD_OF_HISTORY
  }

  private final String group;
  private final String kafkaClusterId;
  private final KafkaSource.IdCounter counter;
  private final long siteId;
  private final long kafkaClusterHash;

  KafkaClusterMarkers(String group, String kafkaClusterId, KafkaSource.IdCounter counter) {
    this.group = group;
    this.kafkaClusterId = kafkaClusterId;
    this.counter = counter;
    siteId = ContentHash.deriveFromName("\0" + group).siteId();
    kafkaClusterHash =
        ContentHash.deriveFromName(kafkaClusterId).siteId() % SEQUENCES_PER_GENERATION;
  }

  /**
   * Returns the marker that must be stored before any message is read, if any.
   *
   * @throws TimeoutException if no leader answers
   * @throws KafkaException if this Kafka cluster may hold copies of billed messages
   */
  Optional<Frame> planMarker(GroupOffsets offsets, Runnable moveListener) {
    long generationCount = 0;
    long ownGeneration = -1;
    while (containsIds(generationCount * SEQUENCES_PER_GENERATION, SEQUENCES_PER_GENERATION)) {
      if (containsIds(getSequence(generationCount), 1)) {
        ownGeneration = generationCount;
      }
      generationCount++;
    }
    if (generationCount == 0) {
      return createMarker(0);
    } else if (ownGeneration == generationCount - 1) {
      // After a move, the log starts with copies.
      if (ownGeneration == 0 || offsets != GroupOffsets.UNKNOWN) {
        return Optional.empty();
      }
    } else if (offsets == GroupOffsets.AHEAD_OF_HISTORY
        || (ownGeneration < 0
            && (offsets == GroupOffsets.ADVANCED || offsets == GroupOffsets.RESET))) {
      // The group has read here, but a restore removed its marker, or an earlier release stored
      // none.
      return createMarker(generationCount - 1);
    } else if (offsets == GroupOffsets.SET_BY_OPERATOR || offsets == GroupOffsets.RESET) {
      moveListener.run();
      return createMarker(generationCount);
    }
    throw new KafkaException(
        "group=%s has read another Kafka cluster than cluster=%s. %s. If the two hold different messages, give each its own --group"
            .formatted(group, kafkaClusterId, OffsetAuditor.MIRROR_ADVICE));
  }

  private long getSequence(long generation) {
    return generation * SEQUENCES_PER_GENERATION + kafkaClusterHash;
  }

  private Optional<Frame> createMarker(long generation) {
    return Optional.of(
        Frame.createEmptyRange(siteId, TopicMarkers.STREAM_ID, getSequence(generation), 1));
  }

  private boolean containsIds(long firstSequence, long count) {
    return counter
            .countAcceptedIds(siteId, TopicMarkers.STREAM_ID, firstSequence, count)
            .orElseThrow(() -> new TimeoutException("no leader answers POST /v1/accepted-ids"))
        > 0;
  }
}
