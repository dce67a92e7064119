package io.tallystream.coordinator.metadata;

import io.tallystream.protocol.RunList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The exact set of record ids that plans have accepted, as intervals per stream. */
final class SequenceIndex {
  /** Receives the parts of an inserted run in ascending order. */
  interface RunVisitor {
    void visitAccepted(long firstSequence, long count);

    /** Receives ids that an interval whose latest event time is {@code maxEventTime} held. */
    void visitExcluded(long firstSequence, long count, long maxEventTime);
  }

  private record StreamKey(long siteId, long streamId) {}

  /** Both ends are inclusive, because a sequence may be {@link Long#MAX_VALUE}. */
  private record Interval(long first, long last, long maxEventTime) {}

  private final Map<StreamKey, NavigableMap<Long, Interval>> intervalsByStream =
      new LinkedHashMap<>();
  private long intervalCount;

  long getIntervalCount() {
    return intervalCount;
  }

  /** Adds run {@code runIndex} of {@code runs} and tells {@code visitor} which parts were new. */
  void insertRun(RunList runs, int runIndex, RunVisitor visitor) {
    NavigableMap<Long, Interval> intervals = getIntervals(runs, runIndex);
    long first = runs.getFirstSequence(runIndex);
    long count = runs.getCount(runIndex);
    long last = first + count - 1;
    long mergedFirst = first;
    long mergedLast = last;
    long mergedTime = Long.MIN_VALUE;
    long visitedCount = 0;
    long excludedCount = 0;
    Map.Entry<Long, Interval> entry = intervals.floorEntry(first);
    if (entry == null || entry.getValue().last() < first - 1) {
      entry = intervals.higherEntry(first);
    }
    for (;
        entry != null && entry.getKey() - 1 <= last;
        entry = intervals.higherEntry(entry.getKey())) {
      Interval interval = entry.getValue();
      long overlapFirst = Math.max(first, interval.first());
      long overlapCount = Math.min(last, interval.last()) - overlapFirst + 1;
      if (overlapCount > 0) {
        if (overlapFirst - first > visitedCount) {
          visitor.visitAccepted(first + visitedCount, overlapFirst - first - visitedCount);
        }
        visitor.visitExcluded(overlapFirst, overlapCount, interval.maxEventTime());
        visitedCount = overlapFirst - first + overlapCount;
        excludedCount += overlapCount;
      }
      mergedFirst = Math.min(mergedFirst, interval.first());
      mergedLast = Math.max(mergedLast, interval.last());
      mergedTime = Math.max(mergedTime, interval.maxEventTime());
      intervals.remove(interval.first());
      intervalCount--;
    }
    if (visitedCount < count) {
      visitor.visitAccepted(first + visitedCount, count - visitedCount);
    }
    // A run that adds no id must not raise the time, or it would hide later conflicts.
    if (excludedCount < count) {
      mergedTime = Math.max(mergedTime, runs.getMaxEventTime(runIndex));
    }
    intervals.put(mergedFirst, new Interval(mergedFirst, mergedLast, mergedTime));
    intervalCount++;
  }

  /** Returns every interval as a run, in lists of at most {@code maxRunCount}. */
  List<RunList> exportIntervals(int maxRunCount) {
    List<RunList> pages = new ArrayList<>(List.of(new RunList()));
    intervalsByStream.forEach(
        (stream, intervals) -> {
          for (Interval interval : intervals.values()) {
            if (pages.get(pages.size() - 1).getRunCount() == maxRunCount) {
              pages.add(new RunList());
            }
            pages
                .get(pages.size() - 1)
                .addRun(
                    stream.siteId(),
                    stream.streamId(),
                    interval.first(),
                    interval.last() - interval.first() + 1,
                    interval.maxEventTime());
          }
        });
    return pages;
  }

  /** Adds one list from {@link #exportIntervals}. */
  void importIntervals(RunList runs) {
    for (int runIndex = 0; runIndex < runs.getRunCount(); runIndex++) {
      long first = runs.getFirstSequence(runIndex);
      long last = first + runs.getCount(runIndex) - 1;
      getIntervals(runs, runIndex)
          .put(first, new Interval(first, last, runs.getMaxEventTime(runIndex)));
      intervalCount++;
    }
  }

  private NavigableMap<Long, Interval> getIntervals(RunList runs, int runIndex) {
    return intervalsByStream.computeIfAbsent(
        new StreamKey(runs.getSiteId(runIndex), runs.getStreamId(runIndex)),
        stream -> new TreeMap<>());
  }
}
