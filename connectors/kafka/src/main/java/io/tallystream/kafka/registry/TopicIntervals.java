package io.tallystream.kafka.registry;

import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.sources.kafka.AdmittedOffsets;
import java.util.List;

/** Opens and closes the intervals of an entry. Lists of offsets are indexed by partition. */
final class TopicIntervals {
  private TopicIntervals() {}

  /** Adds an interval without an end to each partition of a new or a closed entry. */
  static KafkaTopic.Builder openIntervals(KafkaTopic topic, List<Long> startOffsets) {
    KafkaTopic.Builder opened = topic.toBuilder().clearPartitions().clearReplacedBy();
    for (int index = 0; index < startOffsets.size(); index++) {
      KafkaTopic.Partition.Builder partition =
          index < topic.getPartitionsCount()
              ? topic.getPartitions(index).toBuilder()
              : KafkaTopic.Partition.newBuilder();
      opened.addPartitions(
          partition.addIntervals(
              KafkaTopic.Interval.newBuilder().setStart(startOffsets.get(index))));
    }
    return opened;
  }

  /** Removes the offsets from {@code endOffsets} on, and all those of further partitions. */
  static KafkaTopic closeIntervals(KafkaTopic topic, List<Long> endOffsets, String replacedBy) {
    KafkaTopic.Builder closed = topic.toBuilder().clearPartitions().setReplacedBy(replacedBy);
    for (int index = 0; index < endOffsets.size(); index++) {
      KafkaTopic.Partition.Builder partition = KafkaTopic.Partition.newBuilder();
      for (IntervalSet.Interval kept :
          new AdmittedOffsets(topic, index).listAdmitted(0, endOffsets.get(index))) {
        partition.addIntervals(
            KafkaTopic.Interval.newBuilder().setStart(kept.start()).setEnd(kept.end()));
      }
      closed.addPartitions(partition);
    }
    return closed.build();
  }

  /** Returns the offsets at which an open entry was last opened. */
  static List<Long> listStartOffsets(KafkaTopic topic) {
    return topic.getPartitionsList().stream()
        .flatMap(partition -> partition.getIntervalsList().stream())
        .filter(interval -> !interval.hasEnd())
        .map(KafkaTopic.Interval::getStart)
        .toList();
  }

  /** Returns whether new messages of {@code topic} are billed under ids from their offsets. */
  static boolean isBilledByOffset(KafkaTopic topic) {
    return topic.getAdopted() && topic.getReplacedBy().isEmpty();
  }
}
