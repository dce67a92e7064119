package io.tallystream.kafka;

import io.tallystream.protocol.TimelineStatus;
import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.sources.SourceStore;
import java.util.Comparator;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** How far any consumer group has read a topic, with every record confirmed by the cluster. */
public final class ConfirmedOffsets {
  private ConfirmedOffsets() {}

  /** Returns the offsets by partition, for those partitions that have one. */
  public static Map<Integer, Long> readOffsets(SourceStore store, KafkaTopic topic) {
    return readFurthestEntries(store, topic, entry -> true).values().stream()
        .collect(
            Collectors.toMap(PositionLog.Entry::partition, entry -> entry.position().offset()));
  }

  /** Omits a position that was confirmed before a restore, and logged after it. */
  static Map<Integer, PositionLog.Entry> readEntries(
      SourceStore store, KafkaTopic topic, TimelineStatus history) {
    return readFurthestEntries(
        store, topic, entry -> entry.position().checkpoints().isContainedIn(history));
  }

  private static Map<Integer, PositionLog.Entry> readFurthestEntries(
      SourceStore store, KafkaTopic topic, Predicate<PositionLog.Entry> isValid) {
    Comparator<PositionLog.Entry> order =
        Comparator.<PositionLog.Entry>comparingLong(entry -> entry.position().offset())
            .thenComparing(entry -> entry.valueChecksum().isPresent());
    return PositionLog.listEntries(store, topic.getTopicId()).stream()
        .filter(isValid)
        .collect(
            Collectors.toMap(
                PositionLog.Entry::partition, entry -> entry, BinaryOperator.maxBy(order)));
  }
}
