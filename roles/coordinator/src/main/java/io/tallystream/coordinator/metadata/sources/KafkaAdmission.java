package io.tallystream.coordinator.metadata.sources;

import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.proto.SourceEntry;
import io.tallystream.protocol.sources.kafka.AdmittedOffsets;
import io.tallystream.protocol.sources.kafka.KafkaEntries;
import io.tallystream.protocol.sources.kafka.OffsetStreams;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.OptionalInt;

/** Finds the ids that name offsets outside their Kafka topic's intervals. */
public final class KafkaAdmission {
  private final Long2ObjectMap<KafkaTopic> topicsBySite = new Long2ObjectOpenHashMap<>();

  /** {@link io.tallystream.protocol.sources.SourceCommands} refuses an invalid or deleted topic. */
  void applyEntry(SourceEntry entry) {
    if (entry.getKey().startsWith(KafkaEntries.TOPIC_PREFIX)) {
      KafkaTopic topic = KafkaEntries.parseTopic(entry.getValue());
      topicsBySite.put(topic.getSiteId(), topic);
    }
  }

  /** Returns the records of a run that must not be billed, as ascending indexes into the run. */
  public List<Interval> listExcludedIndexes(
      long siteId, long streamId, long firstSequence, long count) {
    KafkaTopic topic = topicsBySite.get(siteId);
    if (topic == null) {
      return List.of();
    }
    OptionalInt partition = OffsetStreams.findPartition(streamId);
    if (partition.isEmpty()) {
      return List.of();
    }
    long endSequence = firstSequence + Math.min(count, Long.MAX_VALUE - firstSequence);
    return new AdmittedOffsets(topic, partition.getAsInt())
        .listExcluded(firstSequence, endSequence).stream()
            .map(
                offsets ->
                    new Interval(offsets.start() - firstSequence, offsets.end() - firstSequence))
            .toList();
  }
}
