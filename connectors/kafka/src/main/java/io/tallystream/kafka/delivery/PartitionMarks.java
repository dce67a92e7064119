package io.tallystream.kafka.delivery;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Where a cursor's events end in each partition of the event topic. It is stored in a header of the
 * cursor's message, which release 0.4 ignores. Not thread-safe.
 */
final class PartitionMarks {
  static final String HEADER_NAME = "tallystream-marks";

  private static final Pattern LINE = Pattern.compile("(\\d{1,9}) (\\d{1,18}) (-1|\\d{1,18}) (.*)");

  /**
   * The end of one partition.
   *
   * @param endOffset no event after the cursor has a lower offset
   * @param lastOffset that of the last event up to the cursor, or -1
   */
  record Mark(long endOffset, long lastOffset, String lastKey) {
    static final Mark NONE = new Mark(0, -1, "");

    /**
     * Returns the lowest end offset of a partition that has lost no event. An unknown last event
     * may directly precede {@code endOffset}.
     */
    long getMinEndOffset() {
      return lastOffset < 0 ? endOffset : lastOffset + 1;
    }
  }

  private final NavigableMap<Integer, Mark> marksByPartition = new TreeMap<>();

  static PartitionMarks parseText(String text) {
    PartitionMarks marks = new PartitionMarks();
    for (Matcher line : text.lines().map(LINE::matcher).filter(Matcher::matches).toList()) {
      marks.marksByPartition.put(
          Integer.valueOf(line.group(1)),
          new Mark(Long.parseLong(line.group(2)), Long.parseLong(line.group(3)), line.group(4)));
    }
    return marks;
  }

  String formatText() {
    return marksByPartition.entrySet().stream()
        .map(
            entry ->
                "%s %s %s %s\n"
                    .formatted(
                        entry.getKey(),
                        entry.getValue().endOffset(),
                        entry.getValue().lastOffset(),
                        entry.getValue().lastKey()))
        .collect(Collectors.joining());
  }

  Mark getMark(int partition) {
    return marksByPartition.getOrDefault(partition, Mark.NONE);
  }

  /** Returns false, and changes nothing, if Kafka has given an earlier event's offset again. */
  boolean addEvent(int partition, long offset, String key) {
    if (offset < getMark(partition).getMinEndOffset()) {
      return false;
    }
    marksByPartition.put(partition, new Mark(offset + 1, offset, key));
    return true;
  }

  /** Returns the marks that name an event, by partition. */
  Map<Integer, Mark> getEventMarks() {
    Map<Integer, Mark> eventMarks = new TreeMap<>(marksByPartition);
    eventMarks.values().removeIf(mark -> mark.lastOffset() < 0);
    return eventMarks;
  }

  /** A partition that {@code endOffsets} lacks, as in a recreated topic, counts as empty. */
  Optional<Integer> findTruncatedPartition(Map<Integer, Long> endOffsets) {
    return marksByPartition.keySet().stream()
        .filter(
            partition ->
                endOffsets.getOrDefault(partition, 0L) < getMark(partition).getMinEndOffset())
        .findFirst();
  }

  /** Returns false, and changes nothing, if a partition now ends before its last event. */
  boolean updateEndOffsets(Map<Integer, Long> endOffsets) {
    if (findTruncatedPartition(endOffsets).isPresent()) {
      return false;
    }
    endOffsets.forEach(
        (partition, endOffset) -> {
          Mark mark = getMark(partition);
          marksByPartition.put(partition, new Mark(endOffset, mark.lastOffset(), mark.lastKey()));
        });
    return true;
  }
}
