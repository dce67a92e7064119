package io.tallystream.cli.kafka;

import io.tallystream.kafka.ConfirmedOffsets;
import io.tallystream.kafka.registry.ReceivedOffsets;
import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.protocol.sources.kafka.AdmittedOffsets;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A registered topic, as the commands print it. */
record TopicStatus(
    String name,
    String topicId,
    String kafkaClusterId,
    long siteId,
    boolean adopted,
    @Nullable String replacedBy,
    boolean deleted,
    List<Partition> partitions) {
  /** {@code firstUnbilledOffset} is null in a replaced topic. */
  record Partition(
      int partition,
      List<Interval> admitted,
      long receivedEndOffset,
      long confirmedEndOffset,
      @Nullable Long firstUnbilledOffset) {}

  /** {@code endOffset} is exclusive, or null for an open interval. */
  record Interval(long startOffset, @Nullable Long endOffset) {
    String formatText() {
      return endOffset == null ? "from " + startOffset : startOffset + " to " + (endOffset - 1);
    }
  }

  static TopicStatus readStatus(SourceStore store, KafkaTopic topic) {
    ReceivedOffsets received = ReceivedOffsets.readOffsets(store, topic);
    List<Long> unbilledOffsets = received.listFirstUnbilledOffsets();
    Map<Integer, Long> confirmedOffsets = ConfirmedOffsets.readOffsets(store, topic);
    int partitionCount =
        confirmedOffsets.keySet().stream()
            .mapToInt(index -> index + 1)
            .reduce(unbilledOffsets.size(), Math::max);
    boolean isOpen = topic.getReplacedBy().isEmpty();
    return new TopicStatus(
        topic.getName(),
        topic.getTopicId(),
        topic.getKafkaClusterId(),
        topic.getSiteId(),
        topic.getAdopted(),
        isOpen ? null : topic.getReplacedBy(),
        topic.getDeleted(),
        IntStream.range(0, partitionCount)
            .mapToObj(
                index ->
                    new Partition(
                        index,
                        listIntervals(topic, index),
                        received.getEndOffset(index),
                        confirmedOffsets.getOrDefault(index, 0L),
                        isOpen
                            ? Long.valueOf(
                                Math.max(
                                    index < unbilledOffsets.size() ? unbilledOffsets.get(index) : 0,
                                    confirmedOffsets.getOrDefault(index, 0L)))
                            : null))
            .toList());
  }

  void printText(PrintWriter output) {
    output.printf(
        "topic=%s id=%s kafka_cluster=%s site_id=%s: %s%s%s%n",
        name,
        topicId,
        kafkaClusterId,
        siteId,
        adopted ? "adopted" : "only records with their own ids",
        replacedBy == null ? "" : ", replaced by id=" + replacedBy,
        deleted ? ", deleted" : "");
    for (Partition partition : partitions) {
      String admitted =
          partition.admitted().stream()
              .map(Interval::formatText)
              .collect(Collectors.joining(" and "));
      output.printf(
          "  partition=%s received_end_offset=%s confirmed_end_offset=%s%s admitted: %s%n",
          partition.partition(),
          partition.receivedEndOffset(),
          partition.confirmedEndOffset(),
          partition.firstUnbilledOffset() == null
              ? ""
              : " first_unbilled_offset=" + partition.firstUnbilledOffset(),
          admitted.isEmpty() ? "none" : admitted);
    }
  }

  private static List<Interval> listIntervals(KafkaTopic topic, int partition) {
    return new AdmittedOffsets(topic, partition)
        .listAdmitted(0, AdmittedOffsets.UNBOUNDED).stream()
            .map(
                offsets ->
                    new Interval(
                        offsets.start(),
                        offsets.end() == AdmittedOffsets.UNBOUNDED ? null : offsets.end()))
            .toList();
  }
}
