package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.worker.storage.BoundedCache;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The output of this worker's latest map tasks, so that a replay need not scan their blocks. */
final class RetainedSlices {
  /** The object and the reference of one section. */
  private static final int SECTION_OVERHEAD_BYTES = 28;

  /** The sections of one range by partition, of which those of {@code partitions} are valid. */
  record MapOutput(BitSet partitions, List<ByteSlice> sections) {
    private long getRetainedBytes() {
      return sections.stream()
          .mapToLong(section -> SECTION_OVERHEAD_BYTES + section.length())
          .sum();
    }
  }

  private record Key(long planHash, int rangeIndex) {}

  private final BoundedCache<Key, MapOutput> outputs;
  private final boolean enabled;

  RetainedSlices(long maxBytes, long maxAgeMillis) {
    outputs = new BoundedCache<>(maxBytes, maxAgeMillis, MapOutput::getRetainedBytes);
    enabled = maxBytes > 0;
  }

  /** Returns the output of a range if it has the sections of all {@code partitions}. */
  @Nullable MapOutput findOutput(long planHash, int rangeIndex, BitSet partitions, long nowMillis) {
    outputs.evictEntries(nowMillis);
    MapOutput output = outputs.findValue(new Key(planHash, rangeIndex));
    return output != null && partitions.stream().allMatch(output.partitions()::get) ? output : null;
  }

  /** Keeps the first output of a range; a later one belongs to a replay of few partitions. */
  void addOutput(long planHash, int rangeIndex, MapOutput output, long nowMillis) {
    Key key = new Key(planHash, rangeIndex);
    if (enabled && outputs.findValue(key) == null) {
      outputs.putValue(key, output, nowMillis);
    }
  }
}
