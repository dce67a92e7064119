package io.tallystream.cli.kafka;

import io.tallystream.kafka.registry.ReceivedOffsets;
import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.protocol.sources.kafka.AdmittedOffsets;
import java.io.PrintWriter;
import java.util.List;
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
  record Partition(int partition, List<Interval> admitted, long receivedEndOffset) {}

  /** {@code endOffset} is exclusive, or null for an open interval. */
  record Interval(long startOffset, @Nullable Long endOffset) {
    String formatText() {
      return endOffset == null ? "from " + startOffset : startOffset + " to " + (endOffset - 1);
    }
  }

  static TopicStatus readStatus(SourceStore store, KafkaTopic topic) {
    List<Long> receivedEnds = ReceivedOffsets.readOffsets(store, topic).listEndOffsets();
    return new TopicStatus(
        topic.getName(),
        topic.getTopicId(),
        topic.getKafkaClusterId(),
        topic.getSiteId(),
        topic.getAdopted(),
        topic.getReplacedBy().isEmpty() ? null : topic.getReplacedBy(),
        topic.getDeleted(),
        IntStream.range(0, receivedEnds.size())
            .mapToObj(
                index -> new Partition(index, listIntervals(topic, index), receivedEnds.get(index)))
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
          "  partition=%s received_end_offset=%s admitted: %s%n",
          partition.partition(),
          partition.receivedEndOffset(),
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
