package io.tallystream.kafka;

import io.tallystream.kafka.registry.Adoption;
import io.tallystream.kafka.registry.TopicRefusedException;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.sources.kafka.AdmittedOffsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Checks that a mirror's offsets continue exactly where the billing of its original ends. */
final class MirrorCheck {
  /** Bounds the search for a message among transaction markers and aborted messages. */
  private static final int MAX_SEARCHED_OFFSET_COUNT = 1000;

  private MirrorCheck() {}

  /**
   * Throws {@link TopicRefusedException} if {@code request} could skip a message or bill one again.
   *
   * @param confirmed the original's furthest confirmed positions, by partition
   * @param checksumReader returns the value checksum of the mirror's last message in each range
   */
  static void checkOffsets(
      KafkaTopic original,
      Map<Integer, PositionLog.Entry> confirmed,
      String mirrorName,
      Adoption.Request request,
      Function<Map<TopicPartition, Interval>, Map<TopicPartition, Integer>> checksumReader) {
    Map<TopicPartition, Interval> ranges = new HashMap<>();
    Map<TopicPartition, Integer> expectedChecksums = new HashMap<>();
    List<Integer> unverifiablePartitions = new ArrayList<>();
    for (Map.Entry<Integer, Long> end : new TreeMap<>(request.endOffsets()).entrySet()) {
      int partition = end.getKey();
      PositionLog.Entry entry = confirmed.get(partition);
      long confirmedOffset = entry == null ? 0 : entry.position().offset();
      long lastOffset = findLastOffset(entry);
      AdmittedOffsets admitted = new AdmittedOffsets(original, partition);
      if (admitted.countAdmitted(confirmedOffset, end.getValue()) > 0) {
        throw new TopicRefusedException(
            "topic=%s partition=%s is confirmed only up to offset=%s, so --end-offsets=%s=%s could skip unbilled records. Run its source with --until-caught-up, and take the offsets from 'tally kafka status' again. If its brokers are lost, pass --skip-verification, and have the sites resend that period"
                .formatted(
                    original.getName(), partition, confirmedOffset, partition, end.getValue()));
      } else if (lastOffset >= end.getValue()) {
        throw new TopicRefusedException(
            "topic=%s partition=%s is billed up to offset=%s, past --end-offsets=%s=%s; stop its sources, and take the offsets from 'tally kafka status' again"
                .formatted(
                    original.getName(), partition, confirmedOffset, partition, end.getValue()));
      }
      Long startOffset = request.startOffsets().get(partition);
      OptionalInt checksum = findLastChecksum(original, partition, entry, end.getValue());
      if (checksum.isEmpty()) {
        if (end.getValue() > 0 || (startOffset != null && startOffset > 0)) {
          unverifiablePartitions.add(partition);
        }
      } else if (startOffset != null) {
        TopicPartition mirrorPartition = new TopicPartition(mirrorName, partition);
        ranges.put(mirrorPartition, createSearchRange(startOffset));
        expectedChecksums.put(mirrorPartition, checksum.getAsInt());
      }
    }
    Map<TopicPartition, Integer> checksums = checksumReader.apply(ranges);
    expectedChecksums.forEach(
        (partition, expected) -> {
          if (!Objects.equals(checksums.get(partition), expected)) {
            throw new TopicRefusedException(
                "in topic=%s partition=%s, the message before offset=%s is not the last billed message of topic=%s, so copies would be billed again or messages skipped. Correct --offsets; if the mirror lacks that message, pass --skip-verification"
                    .formatted(
                        mirrorName,
                        partition.partition(),
                        request.startOffsets().get(partition.partition()),
                        original.getName()));
          }
        });
    // This refusal is last, because --skip-verification also disables the other checks.
    if (!unverifiablePartitions.isEmpty()) {
      throw new TopicRefusedException(
          "topic=%s has no checksum of the last billed message in partitions=%s, so --offsets cannot be verified there. Run its source with --until-caught-up, and repeat this command. If that message is deleted, the group's offset was reset, or the partition has billed nothing, compare the messages yourself, and pass --skip-verification"
              .formatted(original.getName(), unverifiablePartitions));
    }
  }

  /** Returns the offsets among which the last message before {@code endOffset} is searched. */
  static Interval createSearchRange(long endOffset) {
    return new Interval(Math.max(0, endOffset - MAX_SEARCHED_OFFSET_COUNT), endOffset);
  }

  /** Returns the offset of the last message before the position of {@code entry}, or -1. */
  private static long findLastOffset(PositionLog.@Nullable Entry entry) {
    MessageFingerprint last = entry == null ? null : entry.position().lastMessage();
    return entry == null || last == null || last.offset() >= entry.position().offset()
        ? -1
        : last.offset();
  }

  /**
   * Returns the value checksum of the original's last message before {@code endOffset}. If the
   * partition has billed nothing since its adoption, {@code entry} may be from an earlier one.
   */
  private static OptionalInt findLastChecksum(
      KafkaTopic original, int partition, PositionLog.@Nullable Entry entry, long endOffset) {
    KafkaTopic.Partition adopted =
        partition < original.getPartitionsCount()
            ? original.getPartitions(partition)
            : KafkaTopic.Partition.getDefaultInstance();
    int intervalCount = adopted.getIntervalsCount();
    long adoptedOffset =
        intervalCount == 0 ? 0 : adopted.getIntervals(intervalCount - 1).getStart();
    long lastOffset = findLastOffset(entry);
    boolean isIdle = lastOffset < 0 ? endOffset == adoptedOffset : lastOffset < adoptedOffset;
    if (isIdle && adopted.hasStartChecksum()) {
      return OptionalInt.of(adopted.getStartChecksum());
    }
    return entry != null && lastOffset >= Math.max(0, adoptedOffset - 1)
        ? entry.valueChecksum()
        : OptionalInt.empty();
  }
}
