package io.tallystream.simulation.model;

import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.proto.SourceEntry;
import io.tallystream.protocol.proto.SourceQuery;
import io.tallystream.protocol.sources.kafka.KafkaEntries;
import io.tallystream.protocol.sources.kafka.KafkaEpochs;
import io.tallystream.protocol.sources.kafka.OffsetStreams;
import io.tallystream.simulation.workload.SentRecord;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;

/**
 * Every version of each Kafka topic's registry entry, and the logged leader epochs, none of which
 * may be confirmed.
 */
public final class KafkaTopicHistory {
  /** By site id, and by the batch that stored the version. */
  private final Map<Long, NavigableMap<Long, KafkaTopic>> versions = new HashMap<>();

  private final Map<String, SourceEntry> epochsByKey = new TreeMap<>();
  private long observedBatch;

  public boolean isEmpty() {
    return versions.isEmpty();
  }

  /** Must see each batch before a later one changes the same topic. */
  public void addEntries(Metadata metadata) {
    if (metadata.getPlannedBatch() > observedBatch) {
      observedBatch = metadata.getPlannedBatch();
      metadata
          .getSourceRegistry()
          .readPage(SourceQuery.newBuilder().setPrefix(KafkaEntries.TOPIC_PREFIX).build())
          .getEntriesList()
          .forEach(this::addEntry);
      metadata
          .getSourceRegistry()
          .readPage(SourceQuery.newBuilder().setPrefix(KafkaEpochs.KEY_PREFIX).build())
          .getEntriesList()
          .forEach(entry -> epochsByKey.put(entry.getKey(), entry));
    }
  }

  private boolean belongsToHigherEpoch(SentRecord.Id id, int partition, long batch) {
    int epoch = OffsetStreams.getLeaderEpoch(id.streamId());
    String prefix = new KafkaEpochs.EpochId(id.siteId(), partition, epoch).getKeyPrefix();
    return epochsByKey.values().stream()
        .filter(entry -> entry.getBatch() < batch && entry.getKey().startsWith(prefix))
        .filter(entry -> Integer.parseInt(entry.getKey().substring(prefix.length())) > epoch)
        .anyMatch(
            entry -> KafkaEpochs.parseEntry(entry.getValue()).getStartOffset() <= id.sequence());
  }

  private void addEntry(SourceEntry entry) {
    KafkaTopic topic = KafkaEntries.parseTopic(entry.getValue());
    versions
        .computeIfAbsent(topic.getSiteId(), siteId -> new TreeMap<>())
        .put(entry.getBatch(), topic);
  }

  /**
   * Returns whether the entries that earlier batches have stored forbid {@code batch} to bill the
   * id.
   */
  public boolean isExcluded(SentRecord.Id id, long batch) {
    Map.Entry<Long, KafkaTopic> version =
        versions.getOrDefault(id.siteId(), Collections.emptyNavigableMap()).lowerEntry(batch);
    OptionalInt partition = OffsetStreams.findPartition(id.streamId());
    if (version == null || partition.isEmpty()) {
      return false;
    }
    if (belongsToHigherEpoch(id, partition.getAsInt(), batch)) {
      return true;
    }
    KafkaTopic topic = version.getValue();
    if (partition.getAsInt() >= topic.getPartitionsCount()) {
      return !topic.getReplacedBy().isEmpty();
    }
    return topic.getPartitions(partition.getAsInt()).getIntervalsList().stream()
        .noneMatch(
            interval ->
                id.sequence() >= interval.getStart()
                    && (!interval.hasEnd() || id.sequence() < interval.getEnd()));
  }
}
