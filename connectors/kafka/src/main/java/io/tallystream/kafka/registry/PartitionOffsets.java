package io.tallystream.kafka.registry;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Converts between an option's {@code PARTITION=OFFSET} pairs and a list indexed by partition. */
public final class PartitionOffsets {
  private PartitionOffsets() {}

  /** Throws unless {@code offsets} has exactly the partitions below {@code partitionCount}. */
  static List<Long> toList(String optionName, Map<Integer, Long> offsets, int partitionCount) {
    if (offsets.size() != partitionCount
        || !IntStream.range(0, partitionCount)
            .allMatch(index -> offsets.getOrDefault(index, -1L) >= 0)) {
      throw new TopicRefusedException(
          "%s=%s must have an offset of at least 0 for exactly the partitions 0 to %s"
              .formatted(optionName, new TreeMap<>(offsets), partitionCount - 1));
    }
    return List.copyOf(new TreeMap<>(offsets).values());
  }

  public static String formatOffsets(List<Long> offsets) {
    return IntStream.range(0, offsets.size())
        .mapToObj(partition -> partition + "=" + offsets.get(partition))
        .collect(Collectors.joining(","));
  }
}
