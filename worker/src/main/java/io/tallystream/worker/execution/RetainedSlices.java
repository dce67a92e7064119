package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteSlice;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  private record Key(long batch, int rangeIndex) {}

  private record Entry(MapOutput output, long addedMillis) {}

  private final Map<Key, Entry> entries = new LinkedHashMap<>();
  private final long maxBytes;
  private final long maxAgeMillis;
  private long retainedBytes;

  RetainedSlices(long maxBytes, long maxAgeMillis) {
    this.maxBytes = maxBytes;
    this.maxAgeMillis = maxAgeMillis;
  }

  /** Returns the output of a range if it has the sections of all {@code partitions}. */
  @Nullable MapOutput findOutput(long batch, int rangeIndex, BitSet partitions, long nowMillis) {
    evictEntries(nowMillis);
    Entry entry = entries.get(new Key(batch, rangeIndex));
    return entry != null && partitions.stream().allMatch(entry.output().partitions()::get)
        ? entry.output()
        : null;
  }

  /** Keeps the first output of a range; a later one belongs to a replay of few partitions. */
  void addOutput(long batch, int rangeIndex, MapOutput output, long nowMillis) {
    if (maxBytes > 0
        && entries.putIfAbsent(new Key(batch, rangeIndex), new Entry(output, nowMillis)) == null) {
      retainedBytes += output.getRetainedBytes();
      evictEntries(nowMillis);
    }
  }

  private void evictEntries(long nowMillis) {
    for (Iterator<Entry> iterator = entries.values().iterator(); iterator.hasNext(); ) {
      Entry oldest = iterator.next();
      if (retainedBytes <= maxBytes && nowMillis - oldest.addedMillis() <= maxAgeMillis) {
        break;
      }
      retainedBytes -= oldest.output().getRetainedBytes();
      iterator.remove();
    }
  }
}
