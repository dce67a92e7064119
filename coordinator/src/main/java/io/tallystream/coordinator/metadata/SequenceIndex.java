package io.tallystream.coordinator.metadata;

import io.tallystream.coordinator.metadata.StreamTable.Column;
import io.tallystream.protocol.RunList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The exact set of record ids that plans have accepted, as intervals per stream. */
final class SequenceIndex {
  /** Receives the parts of an inserted run in ascending order. */
  interface RunVisitor {
    void visitAccepted(long firstSequence, long count);

    /** Receives ids that an interval whose latest event time is {@code maxEventTime} held. */
    void visitExcluded(long firstSequence, long count, long maxEventTime);
  }

  /** Both ends are inclusive, because a sequence may be {@link Long#MAX_VALUE}. */
  private record Interval(long first, long last, long maxEventTime) {}

  /** Holds each stream's highest interval, which nearly every run extends. */
  private final StreamTable streams = new StreamTable();

  /** The other intervals by their first sequence, for the rows whose streams have gaps. */
  private final Map<Integer, NavigableMap<Long, Interval>> lowerIntervalsByRow = new HashMap<>();

  /** Speeds up the insertion of {@code runs}, and changes nothing. */
  void prefetchStreams(RunList runs) {
    streams.prefetchRows(runs);
  }

  /** Adds run {@code runIndex} of {@code runs} and tells {@code visitor} which parts were new. */
  void insertRun(RunList runs, int runIndex, RunVisitor visitor) {
    Interval run = readInterval(runs, runIndex);
    int row = streams.findRow(runs.getSiteId(runIndex), runs.getStreamId(runIndex));
    if (row == StreamTable.NO_ROW) {
      addStream(runs, runIndex);
    } else if (run.first() - 1 == streams.getCell(row, Column.LAST)) {
      long maxEventTime = Math.max(streams.getCell(row, Column.MAX_EVENT_TIME), run.maxEventTime());
      streams.setCell(row, Column.LAST, run.last());
      streams.setCell(row, Column.MAX_EVENT_TIME, maxEventTime);
    } else {
      NavigableMap<Long, Interval> intervals = takeIntervals(row);
      mergeRun(intervals, runs, runIndex, visitor);
      putIntervals(row, intervals);
      return;
    }
    visitor.visitAccepted(run.first(), runs.getCount(runIndex));
  }

  private void mergeRun(
      NavigableMap<Long, Interval> intervals, RunList runs, int runIndex, RunVisitor visitor) {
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
    }
    if (visitedCount < count) {
      visitor.visitAccepted(first + visitedCount, count - visitedCount);
    }
    // A run that adds no id must not raise the time, or it would hide later conflicts.
    if (excludedCount < count) {
      mergedTime = Math.max(mergedTime, runs.getMaxEventTime(runIndex));
    }
    intervals.put(mergedFirst, new Interval(mergedFirst, mergedLast, mergedTime));
  }

  /** Returns how many of {@code count} ids from {@code first} the index holds. */
  long countIds(long siteId, long streamId, long first, long count) {
    int row = streams.findRow(siteId, streamId);
    if (row == StreamTable.NO_ROW || count < 1) {
      return 0;
    }
    long last = first + Math.min(count - 1, Long.MAX_VALUE - first);
    List<Interval> candidates = new ArrayList<>(List.of(getHighestInterval(row)));
    NavigableMap<Long, Interval> lower = lowerIntervalsByRow.get(row);
    if (lower != null) {
      long start = Objects.requireNonNullElse(lower.floorKey(first), first);
      candidates.addAll(lower.subMap(start, true, last, true).values());
    }
    return candidates.stream()
        .filter(interval -> interval.first() <= last && interval.last() >= first)
        .mapToLong(
            interval -> Math.min(last, interval.last()) - Math.max(first, interval.first()) + 1)
        .sum();
  }

  /** Returns every interval as a run, in lists of at most {@code maxRunCount}. */
  List<RunList> exportIntervals(int maxRunCount) {
    List<RunList> pages = new ArrayList<>(List.of(new RunList()));
    for (int row = 1; row <= streams.getStreamCount(); row++) {
      NavigableMap<Long, Interval> lowerIntervals = lowerIntervalsByRow.get(row);
      if (lowerIntervals != null) {
        for (Interval interval : lowerIntervals.values()) {
          exportInterval(row, interval, pages, maxRunCount);
        }
      }
      exportInterval(row, getHighestInterval(row), pages, maxRunCount);
    }
    return pages;
  }

  private void exportInterval(int row, Interval interval, List<RunList> pages, int maxRunCount) {
    if (pages.get(pages.size() - 1).getRunCount() == maxRunCount) {
      pages.add(new RunList());
    }
    pages
        .get(pages.size() - 1)
        .addRun(
            streams.getCell(row, Column.SITE_ID),
            streams.getCell(row, Column.STREAM_ID),
            interval.first(),
            interval.last() - interval.first() + 1,
            interval.maxEventTime());
  }

  /** Adds one list from {@link #exportIntervals}. */
  void importIntervals(RunList runs) {
    for (int runIndex = 0; runIndex < runs.getRunCount(); runIndex++) {
      int row = streams.findRow(runs.getSiteId(runIndex), runs.getStreamId(runIndex));
      if (row == StreamTable.NO_ROW) {
        addStream(runs, runIndex);
      } else {
        NavigableMap<Long, Interval> intervals = takeIntervals(row);
        intervals.put(runs.getFirstSequence(runIndex), readInterval(runs, runIndex));
        putIntervals(row, intervals);
      }
    }
  }

  private static Interval readInterval(RunList runs, int runIndex) {
    long first = runs.getFirstSequence(runIndex);
    return new Interval(first, first + runs.getCount(runIndex) - 1, runs.getMaxEventTime(runIndex));
  }

  /** Adds a stream whose only interval is run {@code runIndex}. */
  private void addStream(RunList runs, int runIndex) {
    int row = streams.addRow(runs.getSiteId(runIndex), runs.getStreamId(runIndex));
    setHighestInterval(row, readInterval(runs, runIndex));
  }

  /** Returns all intervals in a map that the caller must pass to {@link #putIntervals}. */
  private NavigableMap<Long, Interval> takeIntervals(int row) {
    NavigableMap<Long, Interval> intervals =
        Objects.requireNonNullElseGet(lowerIntervalsByRow.remove(row), TreeMap::new);
    Interval highest = getHighestInterval(row);
    intervals.put(highest.first(), highest);
    return intervals;
  }

  private void putIntervals(int row, NavigableMap<Long, Interval> intervals) {
    setHighestInterval(row, intervals.pollLastEntry().getValue());
    if (!intervals.isEmpty()) {
      lowerIntervalsByRow.put(row, intervals);
    }
  }

  private Interval getHighestInterval(int row) {
    return new Interval(
        streams.getCell(row, Column.FIRST),
        streams.getCell(row, Column.LAST),
        streams.getCell(row, Column.MAX_EVENT_TIME));
  }

  private void setHighestInterval(int row, Interval interval) {
    streams.setCell(row, Column.FIRST, interval.first());
    streams.setCell(row, Column.LAST, interval.last());
    streams.setCell(row, Column.MAX_EVENT_TIME, interval.maxEventTime());
  }
}
