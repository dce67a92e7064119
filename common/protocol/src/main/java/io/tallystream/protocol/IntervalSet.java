package io.tallystream.protocol;

import io.tallystream.protocol.proto.BlockInterval;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A set of longs, stored as disjoint, non-adjacent, half-open intervals. */
public final class IntervalSet {
  /** The values from {@code start} up to, and excluding, {@code end}. */
  public record Interval(long start, long end) {
    public BlockInterval toBlockInterval(SegmentId segment) {
      return BlockInterval.newBuilder()
          .setSegment(segment.toProto())
          .setStart(start)
          .setEnd(end)
          .build();
    }
  }

  private final TreeMap<Long, Long> endsByStart = new TreeMap<>();

  public boolean isEmpty() {
    return endsByStart.isEmpty();
  }

  public int countIntervals() {
    return endsByStart.size();
  }

  public void addInterval(long start, long end) {
    if (start >= end) {
      return;
    }
    Map.Entry<Long, Long> lower = endsByStart.floorEntry(start);
    Map.Entry<Long, Long> upper = endsByStart.floorEntry(end);
    long mergedStart = lower != null && lower.getValue() >= start ? lower.getKey() : start;
    long mergedEnd = upper != null ? Math.max(end, upper.getValue()) : end;
    endsByStart.subMap(mergedStart, true, mergedEnd, true).clear();
    endsByStart.put(mergedStart, mergedEnd);
  }

  public void removeInterval(long start, long end) {
    if (start >= end) {
      return;
    }
    Map.Entry<Long, Long> lower = endsByStart.lowerEntry(start);
    Map.Entry<Long, Long> upper = endsByStart.lowerEntry(end);
    endsByStart.subMap(start, end).clear();
    if (lower != null && lower.getValue() > start) {
      endsByStart.put(lower.getKey(), start);
    }
    if (upper != null && upper.getValue() > end) {
      endsByStart.put(end, upper.getValue());
    }
  }

  /** Returns whether every value from {@code start} up to {@code end} is in this set. */
  public boolean containsInterval(long start, long end) {
    Map.Entry<Long, Long> lower = endsByStart.floorEntry(start);
    return lower != null && lower.getValue() >= end;
  }

  /** Returns whether {@code start} up to {@code end} overlaps or adjoins an interval. */
  public boolean touchesInterval(long start, long end) {
    Map.Entry<Long, Long> lower = endsByStart.floorEntry(end);
    return lower != null && lower.getValue() >= start;
  }

  public List<Interval> listIntervals() {
    return listPresent(Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Returns the parts of {@code start} up to {@code end} that are in this set, ascending. */
  public List<Interval> listPresent(long start, long end) {
    List<Interval> present = new ArrayList<>();
    Long lowerStart = endsByStart.floorKey(start);
    for (Map.Entry<Long, Long> entry :
        endsByStart.subMap(lowerStart == null ? start : lowerStart, end).entrySet()) {
      if (entry.getValue() > start) {
        present.add(new Interval(Math.max(start, entry.getKey()), Math.min(end, entry.getValue())));
      }
    }
    return present;
  }

  /** Returns the parts of {@code start} up to {@code end} that are not in this set, ascending. */
  public List<Interval> listAbsent(long start, long end) {
    List<Interval> absent = new ArrayList<>();
    long next = start;
    for (Interval present : listPresent(start, end)) {
      if (present.start() > next) {
        absent.add(new Interval(next, present.start()));
      }
      next = present.end();
    }
    if (next < end) {
      absent.add(new Interval(next, end));
    }
    return absent;
  }
}
