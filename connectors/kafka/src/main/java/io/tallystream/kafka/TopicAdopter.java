package io.tallystream.kafka;

import io.tallystream.kafka.registry.Adoption;
import io.tallystream.kafka.registry.ReceivedOffsets;
import io.tallystream.kafka.registry.TopicIdentity;
import io.tallystream.kafka.registry.TopicRefusedException;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.TimelineStatus;
import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.sources.SourceStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Completes an operator's request with what Kafka knows, and runs the {@link Adoption}. */
public final class TopicAdopter {
  private static final Logger LOG = LoggerFactory.getLogger(TopicAdopter.class);

  private TopicAdopter() {}

  /**
   * Adopts the one topic of {@code options}, and returns the entries that have changed.
   *
   * @param verifiesMirror whether to compare the offsets with what the replaced topic has confirmed
   * @param awaitHistory returns a history that has every record acknowledged before the call
   */
  public static List<KafkaTopic> adoptTopic(
      KafkaOptions options,
      Adoption.Request request,
      boolean verifiesMirror,
      SourceStore store,
      Supplier<TimelineStatus> awaitHistory)
      throws KafkaSourceException {
    try (TopicInspector inspector = new TopicInspector(options)) {
      TopicIdentity topic = inspector.requireTopics().get(0);
      List<TopicInspector.Progress> partitions = inspector.readProgress();
      // The planner would reject an earlier source's unplanned records as outside the intervals.
      TimelineStatus history = awaitHistory.get();
      ReceivedOffsets received = ReceivedOffsets.readOffsets(store, topic.createEntry());
      boolean groupHasOffsets = partitions.stream().anyMatch(progress -> progress.commit() != null);
      Map<Integer, Long> startOffsets = new TreeMap<>(request.startOffsets());
      for (TopicInspector.Progress progress : partitions) {
        int partition = progress.partition().partition();
        if (request.defaultStart() == Adoption.DefaultStart.BEGINNING) {
          startOffsets.putIfAbsent(partition, 0L);
        } else if (request.defaultStart() == Adoption.DefaultStart.COMMITTED) {
          startOffsets.computeIfAbsent(
              partition,
              index ->
                  CommittedStart.findStartOffset(
                      progress, history, received.getEndOffset(index), groupHasOffsets));
        }
        if (startOffsets.getOrDefault(partition, 0L) > progress.endOffset()) {
          throw new TopicRefusedException(
              "offset=%s is past end_offset=%s of topic=%s partition=%s, so new messages would be skipped"
                  .formatted(
                      startOffsets.get(partition), progress.endOffset(), topic.name(), partition));
        }
      }
      return Adoption.adoptTopic(
          store,
          topic,
          request.withStartOffsets(
              startOffsets,
              store.hasLevel5() ? readStartChecksums(options, partitions, startOffsets) : Map.of()),
          original -> {
            if (verifiesMirror) {
              MirrorCheck.checkOffsets(
                  original,
                  ConfirmedOffsets.readEntries(store, original, awaitHistory.get()),
                  topic.name(),
                  request,
                  ranges ->
                      LastMessageReader.readLastMessages(
                          options, ranges, MessageFingerprint::computeValueChecksum));
            }
          });
    } catch (KafkaException | TopicRefusedException failure) {
      throw new KafkaSourceException(failure);
    }
  }

  /**
   * Returns the checksums by which {@link MirrorCheck} verifies a later move of the partitions that
   * have billed nothing by then. Without one, it refuses that move as unverifiable.
   */
  private static Map<Integer, Integer> readStartChecksums(
      KafkaOptions options,
      List<TopicInspector.Progress> partitions,
      Map<Integer, Long> startOffsets) {
    Map<TopicPartition, Interval> ranges = new HashMap<>();
    for (TopicInspector.Progress progress : partitions) {
      long startOffset = startOffsets.getOrDefault(progress.partition().partition(), 0L);
      if (startOffset > 0) {
        ranges.put(progress.partition(), MirrorCheck.createSearchRange(startOffset));
      }
    }
    Map<Integer, Integer> checksums = new TreeMap<>();
    try {
      LastMessageReader.readLastMessages(options, ranges, MessageFingerprint::computeValueChecksum)
          .forEach((partition, checksum) -> checksums.put(partition.partition(), checksum));
    } catch (KafkaException unreadable) {
      LOG.warn(
          "Cannot read the messages before offsets={}: {}", startOffsets, unreadable.toString());
    }
    return checksums;
  }
}
