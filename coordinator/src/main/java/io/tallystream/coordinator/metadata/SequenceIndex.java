package io.tallystream.coordinator.metadata;

import io.tallystream.protocol.RunList;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The exact set of record ids that plans have accepted, as intervals per stream. */
final class SequenceIndex {
  /** Receives the parts of an inserted run in ascending order. */
  interface RunVisitor {
    void visitAccepted(long firstSequence, long count);

    /** Receives ids that an interval whose latest event time is {@code maxEventTime} held. */
    void visitExcluded(long firstSequence, long count, long maxEventTime);
  }

  /**
   * A stream's intervals. The highest is stored inline, so that extending it, which is what nearly
   * every run does, touches one object and allocates nothing that survives. Equality covers the id
   * alone.
   */
  private static final class Stream {
    final long siteId;
    final long streamId;
    long first;
    long last;
    long maxEventTime;
    @Nullable NavigableMap<Long, Interval> lowerIntervals;

    /** Creates a stream whose only interval is run {@code runIndex}. */
    Stream(RunList runs, int runIndex) {
      siteId = runs.getSiteId(runIndex);
      streamId = runs.getStreamId(runIndex);
      first = runs.getFirstSequence(runIndex);
      last = first + runs.getCount(runIndex) - 1;
      maxEventTime = runs.getMaxEventTime(runIndex);
    }

    /** Returns all intervals in a map that the caller must pass to {@link #putIntervals}. */
    NavigableMap<Long, Interval> takeIntervals() {
      NavigableMap<Long, Interval> intervals =
          lowerIntervals == null ? new TreeMap<>() : lowerIntervals;
      intervals.put(first, new Interval(first, last, maxEventTime));
      return intervals;
    }

    void putIntervals(NavigableMap<Long, Interval> intervals) {
      Interval highest = intervals.pollLastEntry().getValue();
      first = highest.first();
      last = highest.last();
      maxEventTime = highest.maxEventTime();
      lowerIntervals = intervals.isEmpty() ? null : intervals;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Stream stream
          && siteId == stream.siteId
          && streamId == stream.streamId;
    }

    @Override
    public int hashCode() {
      return (int) HashCommon.murmurHash3(HashCommon.murmurHash3(siteId) + streamId);
    }
  }

  /** Both ends are inclusive, because a sequence may be {@link Long#MAX_VALUE}. */
  private record Interval(long first, long last, long maxEventTime) {}

  private final ObjectLinkedOpenHashSet<Stream> streams = new ObjectLinkedOpenHashSet<>();

  /** Adds run {@code runIndex} of {@code runs} and tells {@code visitor} which parts were new. */
  void insertRun(RunList runs, int runIndex, RunVisitor visitor) {
    Stream run = new Stream(runs, runIndex);
    Stream stream = streams.get(run);
    if (stream == null) {
      streams.add(run);
    } else if (run.first - 1 == stream.last) {
      stream.last = run.last;
      stream.maxEventTime = Math.max(stream.maxEventTime, run.maxEventTime);
    } else {
      NavigableMap<Long, Interval> intervals = stream.takeIntervals();
      mergeRun(intervals, runs, runIndex, visitor);
      stream.putIntervals(intervals);
      return;
    }
    visitor.visitAccepted(run.first, runs.getCount(runIndex));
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

  /** Returns every interval as a run, in lists of at most {@code maxRunCount}. */
  List<RunList> exportIntervals(int maxRunCount) {
    List<RunList> pages = new ArrayList<>(List.of(new RunList()));
    for (Stream stream : streams) {
      if (stream.lowerIntervals != null) {
        for (Interval interval : stream.lowerIntervals.values()) {
          exportInterval(stream, interval, pages, maxRunCount);
        }
      }
      exportInterval(
          stream, new Interval(stream.first, stream.last, stream.maxEventTime), pages, maxRunCount);
    }
    return pages;
  }

  private static void exportInterval(
      Stream stream, Interval interval, List<RunList> pages, int maxRunCount) {
    if (pages.get(pages.size() - 1).getRunCount() == maxRunCount) {
      pages.add(new RunList());
    }
    pages
        .get(pages.size() - 1)
        .addRun(
            stream.siteId,
            stream.streamId,
            interval.first(),
            interval.last() - interval.first() + 1,
            interval.maxEventTime());
  }

  /** Adds one list from {@link #exportIntervals}. */
  void importIntervals(RunList runs) {
    for (int runIndex = 0; runIndex < runs.getRunCount(); runIndex++) {
      Stream run = new Stream(runs, runIndex);
      Stream stream = streams.get(run);
      if (stream == null) {
        streams.add(run);
      } else {
        NavigableMap<Long, Interval> intervals = stream.takeIntervals();
        intervals.putAll(run.takeIntervals());
        stream.putIntervals(intervals);
      }
    }
  }
}
