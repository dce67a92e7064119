package io.tallystream.kafka.registry;

import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.proto.SourceUpdate.UnusedIds;
import io.tallystream.protocol.proto.StreamEnd;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.protocol.sources.kafka.OffsetStreams;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * How far plans have accepted ids from a topic's offsets. Only a partition's latest leader epoch
 * counts: higher offsets of an earlier one were truncated.
 */
public final class ReceivedOffsets {
  private final KafkaTopic topic;
  private final NavigableMap<Integer, StreamEnd> latestStreams = new TreeMap<>();

  private ReceivedOffsets(KafkaTopic topic) {
    this.topic = topic;
  }

  public static ReceivedOffsets readOffsets(SourceStore store, KafkaTopic topic) {
    ReceivedOffsets received = new ReceivedOffsets(topic);
    for (StreamEnd stream : store.listStreamEnds(topic.getSiteId())) {
      OffsetStreams.findPartition(stream.getStreamId())
          .ifPresent(partition -> received.latestStreams.put(partition, stream));
    }
    return received;
  }

  /** Returns {@link #getEndOffset} of each partition that is known. */
  public List<Long> listEndOffsets() {
    int partitionCount =
        Math.max(
            topic.getPartitionsCount(), latestStreams.isEmpty() ? 0 : latestStreams.lastKey() + 1);
    return IntStream.range(0, partitionCount).mapToObj(this::getEndOffset).toList();
  }

  /** Returns the offset after the last received one, or 0. */
  public long getEndOffset(int partition) {
    StreamEnd stream = latestStreams.get(partition);
    return stream == null ? 0 : stream.getLastSequence() + 1;
  }

  /**
   * Returns {@link #listEndOffsets}, each raised to the start of its partition's open interval. The
   * messages before that start were billed from another topic, or by an earlier release.
   */
  public List<Long> listFirstUnbilledOffsets() {
    List<Long> offsets = new ArrayList<>(listEndOffsets());
    List<Long> startOffsets = TopicIntervals.listStartOffsets(topic);
    for (int partition = 0; partition < startOffsets.size(); partition++) {
      offsets.set(partition, Math.max(offsets.get(partition), startOffsets.get(partition)));
    }
    return offsets;
  }

  /** Returns conditions that hold while no offset from {@code endOffsets} on is received. */
  List<UnusedIds> createConditions(List<Long> endOffsets) {
    return IntStream.rangeClosed(0, endOffsets.size())
        .mapToObj(
            partition ->
                partition < endOffsets.size()
                    ? createCondition(partition, partition, endOffsets.get(partition))
                    : createCondition(partition, OffsetStreams.MAX_PARTITION, 0))
        .toList();
  }

  private UnusedIds createCondition(int firstPartition, int lastPartition, long firstOffset) {
    StreamEnd latest = latestStreams.get(firstPartition);
    return UnusedIds.newBuilder()
        .setSiteId(topic.getSiteId())
        .setStreamId(
            latest == null ? OffsetStreams.getStreamId(firstPartition, 0) : latest.getStreamId())
        .setLastStreamId(OffsetStreams.getStreamId(lastPartition, Integer.MAX_VALUE))
        .setFirstSequence(firstOffset)
        .build();
  }
}
