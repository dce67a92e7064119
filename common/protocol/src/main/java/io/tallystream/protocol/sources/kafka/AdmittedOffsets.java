package io.tallystream.protocol.sources.kafka;

import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.proto.KafkaTopic;
import java.util.List;

/** The offsets of one partition that its registry entry admits. Immutable; ends are exclusive. */
public final class AdmittedOffsets {
  /** Follows every offset. */
  public static final long UNBOUNDED = Long.MAX_VALUE;

  private final IntervalSet offsets = new IntervalSet();
  private final List<KafkaTopic.Extension> extensions;
  private final int partition;

  public AdmittedOffsets(KafkaTopic topic, int partition) {
    extensions = topic.getExtensionsList();
    this.partition = partition;
    if (partition < topic.getPartitionsCount()) {
      for (KafkaTopic.Interval interval : topic.getPartitions(partition).getIntervalsList()) {
        offsets.addInterval(interval.getStart(), interval.hasEnd() ? interval.getEnd() : UNBOUNDED);
      }
    } else if (topic.getReplacedBy().isEmpty()) {
      offsets.addInterval(0, UNBOUNDED);
    }
  }

  /** Returns the first admitted offset from {@code offset} on, or {@link #UNBOUNDED}. */
  public long findNextAdmitted(long offset) {
    return getFirstOffset(offsets.listPresent(offset, UNBOUNDED));
  }

  /**
   * Returns the first offset from {@code offset} on that is not admitted, or {@link #UNBOUNDED}.
   */
  public long findNextExcluded(long offset) {
    return getFirstOffset(offsets.listAbsent(offset, UNBOUNDED));
  }

  public List<Interval> listAdmitted(long startOffset, long endOffset) {
    return startOffset < endOffset ? offsets.listPresent(startOffset, endOffset) : List.of();
  }

  public List<Interval> listExcluded(long startOffset, long endOffset) {
    return startOffset < endOffset ? offsets.listAbsent(startOffset, endOffset) : List.of();
  }

  public long countAdmitted(long startOffset, long endOffset) {
    return listAdmitted(startOffset, endOffset).stream()
        .mapToLong(interval -> interval.end() - interval.start())
        .sum();
  }

  public int getExtensionCount() {
    return extensions.size();
  }

  /**
   * Returns the lowest offset that was admitted after the topic's first {@code extensionCount}
   * extensions, or {@link #UNBOUNDED}.
   */
  public long findFirstAddedOffset(int extensionCount) {
    return extensions.stream()
        .skip(extensionCount)
        .filter(extension -> extension.getPartition() == partition)
        .mapToLong(KafkaTopic.Extension::getOffset)
        .reduce(UNBOUNDED, Math::min);
  }

  private static long getFirstOffset(List<Interval> intervals) {
    return intervals.isEmpty() ? UNBOUNDED : intervals.get(0).start();
  }
}
