package io.tallystream.coordinator.metadata.sources;

import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.proto.SourceEntry;
import io.tallystream.protocol.sources.kafka.AdmittedOffsets;
import io.tallystream.protocol.sources.kafka.KafkaEntries;
import io.tallystream.protocol.sources.kafka.KafkaEpochs;
import io.tallystream.protocol.sources.kafka.KafkaEpochs.EpochId;
import io.tallystream.protocol.sources.kafka.OffsetStreams;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.OptionalInt;

/**
 * Finds the ids that name offsets outside their Kafka topic's intervals, or past the end of their
 * leader epoch.
 */
public final class KafkaAdmission {
  private final Long2ObjectMap<KafkaTopic> topicsBySite = new Long2ObjectOpenHashMap<>();
  private final KafkaEpochs epochs = new KafkaEpochs();

  /** {@link io.tallystream.protocol.sources.SourceCommands} refuses an invalid or deleted entry. */
  void applyEntry(SourceEntry entry) {
    if (entry.getKey().startsWith(KafkaEntries.TOPIC_PREFIX)) {
      KafkaTopic topic = KafkaEntries.parseTopic(entry.getValue());
      topicsBySite.put(topic.getSiteId(), topic);
    } else if (entry.getKey().startsWith(KafkaEpochs.KEY_PREFIX)) {
      epochs.putEntry(entry.getKey(), entry.getValue());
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
    IntervalSet excluded = new IntervalSet();
    new AdmittedOffsets(topic, partition.getAsInt())
        .listExcluded(firstSequence, endSequence)
        .forEach(offsets -> excluded.addInterval(offsets.start(), offsets.end()));
    EpochId epoch =
        new EpochId(siteId, partition.getAsInt(), OffsetStreams.getLeaderEpoch(streamId));
    long epochEndOffset = epochs.computeBounds(epoch).endOffset();
    if (epochEndOffset < endSequence) {
      excluded.addInterval(Math.max(firstSequence, epochEndOffset), endSequence);
    }
    return excluded.listIntervals().stream()
        .map(
            offsets -> new Interval(offsets.start() - firstSequence, offsets.end() - firstSequence))
        .toList();
  }
}
