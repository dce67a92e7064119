package io.tallystream.client;

import io.tallystream.protocol.site.IdRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/** A set of record ids, as disjoint ranges. Not thread-safe. */
public final class IdRangeSet {
  /** About 10 MB. */
  private static final int FULL_RANGE_COUNT = 1 << 17;

  private final NavigableSet<IdRange> ranges = new TreeSet<>(IdRange.ID_ORDER);

  public void addRanges(Collection<IdRange> addedRanges) {
    addedRanges.forEach(this::addRange);
  }

  public void addRange(IdRange range) {
    long first = range.firstSequence();
    long last = range.getLastSequence();
    IdRange other = ranges.floor(range);
    if (other == null || !other.hasSameStream(range) || other.getLastSequence() < first - 1) {
      other = ranges.higher(range);
    }
    while (other != null && other.hasSameStream(range) && other.firstSequence() - 1 <= last) {
      first = Math.min(first, other.firstSequence());
      last = Math.max(last, other.getLastSequence());
      ranges.remove(other);
      other = ranges.higher(other);
    }
    ranges.add(range.withSequences(first, last));
  }

  /** Returns the parts of {@code range} that are in this set, ascending. */
  public List<IdRange> listOverlaps(IdRange range) {
    List<IdRange> overlaps = new ArrayList<>();
    IdRange start = Objects.requireNonNullElse(ranges.floor(range), range);
    IdRange end = range.withSequences(range.getLastSequence(), range.getLastSequence());
    for (IdRange other : ranges.subSet(start, true, end, true)) {
      if (other.hasSameStream(range) && other.getLastSequence() >= range.firstSequence()) {
        overlaps.add(
            range.withSequences(
                Math.max(range.firstSequence(), other.firstSequence()),
                Math.min(range.getLastSequence(), other.getLastSequence())));
      }
    }
    return overlaps;
  }

  public List<IdRange> listRanges() {
    return List.copyOf(ranges);
  }

  void clear() {
    ranges.clear();
  }

  int countRanges() {
    return ranges.size();
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** Returns whether a caller that bounds its memory should add no more. */
  public boolean isFull() {
    return ranges.size() >= FULL_RANGE_COUNT;
  }
}
