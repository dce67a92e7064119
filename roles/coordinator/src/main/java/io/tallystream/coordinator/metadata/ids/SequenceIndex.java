package io.tallystream.coordinator.metadata.ids;

import io.tallystream.coordinator.metadata.ids.StreamTable.Column;
import io.tallystream.protocol.CompletionIds;
import io.tallystream.protocol.HashedSites;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.PackedIdSet;
import io.tallystream.protocol.RecordIdSet.Range;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.StreamKey;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * The exact set of record ids that plans have accepted, as intervals per stream. Recent intervals
 * are in mutable tables, and all others in a {@link PackedIdSet}; no id is in both.
 */
public final class SequenceIndex {
  /** Receives the parts of an inserted run in ascending order. */
  public interface RunVisitor {
    void visitAccepted(long firstSequence, long count);

    /** Receives ids that an interval whose latest event time is {@code maxEventTime} held. */
    void visitExcluded(long firstSequence, long count, long maxEventTime);
  }

  /** Both ends are inclusive, because a sequence may be {@link Long#MAX_VALUE}. */
  private record Interval(long first, long last, long maxEventTime) {}

  private static final int DEFAULT_PACKING_INTERVAL_COUNT = 1 << 15;

  /** The heap that an entry of {@link #lowerIntervalsByRow} takes. */
  private static final int LOWER_INTERVAL_BYTES = 104;

  /** Holds each recent stream's highest interval, which nearly every run extends. */
  private StreamTable streams = new StreamTable();

  /** The other recent intervals by their first sequence, for the rows whose streams have gaps. */
  private final Map<Integer, NavigableMap<Long, Interval>> lowerIntervalsByRow = new HashMap<>();

  private final PackedIdSet packedIds;

  /** The number of new intervals after which ids are packed. */
  private final int packingIntervalCount;

  /** See {@link HashedSites}. */
  private final LongSet hashedSiteIds = new LongLinkedOpenHashSet();

  private final CorrectionStreams correctionStreams = new CorrectionStreams();
  private long lowerIntervalCount;
  private int keptStreamCount;

  public SequenceIndex() {
    this(new PackedIdSet(), DEFAULT_PACKING_INTERVAL_COUNT);
  }

  public SequenceIndex(PackedIdSet packedIds, int packingIntervalCount) {
    this.packedIds = packedIds;
    this.packingIntervalCount = packingIntervalCount;
  }

  LongSet getHashedSiteIds() {
    return hashedSiteIds;
  }

  /** Returns the streams of the corrections that were accepted after a restore or a fork. */
  public CorrectionStreams getCorrectionStreams() {
    return correctionStreams;
  }

  PackedIdSet getPackedIds() {
    return packedIds;
  }

  public long getIntervalCount() {
    return packedIds.getIntervalCount() + streams.getStreamCount() + lowerIntervalCount;
  }

  public long getRetainedBytes() {
    return packedIds.getByteCount()
        + streams.getRetainedBytes()
        + LOWER_INTERVAL_BYTES * lowerIntervalCount;
  }

  /** Speeds up the insertion of {@code runs}, and changes nothing. */
  public void prefetchStreams(RunList runs) {
    streams.prefetchRows(runs);
  }

  /** Adds run {@code runIndex} of {@code runs} and tells {@code visitor} which parts were new. */
  public void insertRun(RunList runs, int runIndex, RunVisitor visitor) {
    Interval run = readInterval(runs, runIndex);
    long siteId = runs.getSiteId(runIndex);
    long streamId = runs.getStreamId(runIndex);
    insertInterval(siteId, streamId, run, visitor);
    if (CompletionIds.isCompletionStream(streamId)) {
      correctionStreams.indexCompletions(
          this, new Range(new StreamKey(siteId, streamId), run.first(), runs.getCount(runIndex)));
    }
  }

  private void insertInterval(long siteId, long streamId, Interval run, RunVisitor visitor) {
    int row = streams.findRow(siteId, streamId);
    long packedLast = findPackedLast(row, siteId, streamId);
    if (run.first() > packedLast) {
      insertRecent(row, siteId, streamId, packedLast, run, visitor);
      return;
    }
    // The parts must not depend on what is packed, which differs between coordinators.
    long visitedLast = run.first() - 1;
    for (IntervalSet.Interval absent :
        findOverlaps(siteId, streamId, run.first(), run.last())
            .listAbsent(run.first() - 1, run.last())) {
      if (absent.start() > visitedLast) {
        visitor.visitExcluded(visitedLast + 1, absent.start() - visitedLast, Long.MAX_VALUE);
      }
      Interval part = new Interval(absent.start() + 1, absent.end(), run.maxEventTime());
      insertRecent(streams.findRow(siteId, streamId), siteId, streamId, packedLast, part, visitor);
      visitedLast = absent.end();
    }
    if (run.last() > visitedLast) {
      visitor.visitExcluded(visitedLast + 1, run.last() - visitedLast, Long.MAX_VALUE);
    }
  }

  /** Inserts a run that has no packed id. */
  private void insertRecent(
      int row, long siteId, long streamId, long packedLast, Interval run, RunVisitor visitor) {
    if (row == StreamTable.NO_ROW) {
      addStream(siteId, streamId, packedLast, run);
    } else if (run.first() - 1 == streams.getCell(row, Column.LAST)) {
      long maxEventTime = Math.max(streams.getCell(row, Column.MAX_EVENT_TIME), run.maxEventTime());
      streams.setCell(row, Column.LAST, run.last());
      streams.setCell(row, Column.MAX_EVENT_TIME, maxEventTime);
      streams.setCell(row, Column.CONTINUED, 1);
    } else {
      NavigableMap<Long, Interval> intervals = takeIntervals(row);
      mergeRun(intervals, run, visitor);
      putIntervals(row, intervals);
      return;
    }
    visitor.visitAccepted(run.first(), run.last() - run.first() + 1);
  }

  private static void mergeRun(
      NavigableMap<Long, Interval> intervals, Interval run, RunVisitor visitor) {
    long first = run.first();
    long last = run.last();
    long count = last - first + 1;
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
      mergedTime = Math.max(mergedTime, run.maxEventTime());
    }
    intervals.put(mergedFirst, new Interval(mergedFirst, mergedLast, mergedTime));
  }

  boolean containsStream(long siteId, long streamId) {
    return streams.findRow(siteId, streamId) != StreamTable.NO_ROW
        || packedIds.findLastSequence(siteId, streamId) >= 0;
  }

  /** Passes each stream of {@code siteIds} to {@code visitor}, at least once and in any order. */
  void visitStreams(Set<Long> siteIds, Consumer<StreamKey> visitor) {
    siteIds.forEach(siteId -> packedIds.visitStreams(siteId, visitor));
    for (int row = 1; row <= streams.getStreamCount(); row++) {
      long siteId = streams.getCell(row, Column.SITE_ID);
      if (siteIds.contains(siteId)) {
        visitor.accept(new StreamKey(siteId, streams.getCell(row, Column.STREAM_ID)));
      }
    }
  }

  /** Returns the highest sequence of a stream, or a negative number. */
  public long findLastSequence(long siteId, long streamId) {
    int row = streams.findRow(siteId, streamId);
    long packedLast = findPackedLast(row, siteId, streamId);
    return row == StreamTable.NO_ROW
        ? packedLast
        : Math.max(packedLast, streams.getCell(row, Column.LAST));
  }

  /** Returns how many of {@code count} ids from {@code first} the index holds. */
  public long countIds(long siteId, long streamId, long first, long count) {
    if (count < 1) {
      return 0;
    }
    long last = first + Math.min(count - 1, Long.MAX_VALUE - first);
    return packedIds.countIds(siteId, streamId, first, last)
        + streamRecentOverlaps(siteId, streamId, first, last)
            .mapToLong(
                interval -> Math.min(last, interval.last()) - Math.max(first, interval.first()) + 1)
            .sum();
  }

  /** Like {@link PackedIdSet#findNextInterval}, with the recent intervals too. */
  Optional<IntervalSet.Interval> findNextInterval(long siteId, long streamId, long sequence) {
    Optional<IntervalSet.Interval> recent =
        streamRecentOverlaps(siteId, streamId, sequence, Long.MAX_VALUE)
            .findFirst()
            .map(interval -> new IntervalSet.Interval(interval.first() - 1, interval.last()));
    return Stream.concat(
            recent.stream(), packedIds.findNextInterval(siteId, streamId, sequence).stream())
        .min(Comparator.comparingLong(IntervalSet.Interval::end));
  }

  /**
   * Returns a function that estimates the work of inserting each block of one allocation, in
   * intervals that are added or overlapped. A run that continues its stream counts nothing.
   */
  public ToLongFunction<RunList> createWorkEstimator() {
    Int2LongMap lastSequencesByRow = new Int2LongOpenHashMap();
    return runs -> {
      streams.prefetchRows(runs);
      long intervalCount = 0;
      for (int runIndex = 0; runIndex < runs.getRunCount(); runIndex++) {
        Interval run = readInterval(runs, runIndex);
        long siteId = runs.getSiteId(runIndex);
        long streamId = runs.getStreamId(runIndex);
        int row = streams.findRow(siteId, streamId);
        if (row == StreamTable.NO_ROW
            || run.first() <= streams.getCell(row, Column.LAST)
            || run.first() <= streams.getCell(row, Column.PACKED_LAST)) {
          // A single id overlaps at most one interval.
          int overlapCount =
              run.first() == run.last()
                  ? 1
                  : findOverlaps(siteId, streamId, run.first(), run.last()).listIntervals().size();
          intervalCount += Math.max(1, overlapCount);
        } else {
          long last = lastSequencesByRow.getOrDefault(row, streams.getCell(row, Column.LAST));
          lastSequencesByRow.put(row, run.last());
          intervalCount += run.first() - 1 == last ? 0 : 1;
        }
      }
      return intervalCount;
    };
  }

  /**
   * Packs all recent intervals except the highest of each continuing stream, if enough are new.
   * Packed ids have no event time, which the plans of release 0.1 need.
   */
  public void packIdsIfDue() {
    if (streams.getStreamCount() + lowerIntervalCount - keptStreamCount < packingIntervalCount) {
      return;
    }
    RunList runs = new RunList();
    StreamTable kept = new StreamTable();
    for (int row = 1; row <= streams.getStreamCount(); row++) {
      long packedLast = streams.getCell(row, Column.PACKED_LAST);
      for (Interval interval : getLowerIntervals(row).values()) {
        appendInterval(row, interval, runs);
        packedLast = Math.max(packedLast, interval.last());
      }
      if (streams.getCell(row, Column.CONTINUED) == 0) {
        appendInterval(row, getHighestInterval(row), runs);
      } else {
        int keptRow = kept.copyRow(streams, row);
        kept.setCell(keptRow, Column.PACKED_LAST, packedLast);
        kept.setCell(keptRow, Column.CONTINUED, 0);
      }
    }
    packedIds.addRuns(runs);
    streams = kept;
    keptStreamCount = kept.getStreamCount();
    lowerIntervalsByRow.clear();
    lowerIntervalCount = 0;
  }

  /** Like {@link PackedIdSet#findOverlaps}, with the recent intervals too. */
  IntervalSet findOverlaps(long siteId, long streamId, long first, long last) {
    IntervalSet overlaps = packedIds.findOverlaps(siteId, streamId, first, last);
    streamRecentOverlaps(siteId, streamId, first, last)
        .forEach(interval -> overlaps.addInterval(interval.first() - 1, interval.last()));
    return overlaps;
  }

  /** The intervals are ascending, and are read lazily. */
  private Stream<Interval> streamRecentOverlaps(long siteId, long streamId, long first, long last) {
    int row = streams.findRow(siteId, streamId);
    if (row == StreamTable.NO_ROW) {
      return Stream.empty();
    }
    NavigableMap<Long, Interval> lower = getLowerIntervals(row);
    long start = Objects.requireNonNullElse(lower.floorKey(first), first);
    // The stream of a submap would first count all of its entries.
    Stream<Interval> candidates =
        StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(
                lower.subMap(start, true, last, true).values().iterator(), Spliterator.ORDERED),
            /* parallel= */ false);
    return Stream.concat(candidates, Stream.of(getHighestInterval(row)))
        .filter(interval -> interval.first() <= last && interval.last() >= first);
  }

  private long findPackedLast(int row, long siteId, long streamId) {
    return row == StreamTable.NO_ROW
        ? packedIds.findLastSequence(siteId, streamId)
        : streams.getCell(row, Column.PACKED_LAST);
  }

  /** Returns every recent interval as a run, in lists of at most {@code maxRunCount}. */
  List<RunList> exportIntervals(int maxRunCount) {
    List<RunList> pages = new ArrayList<>(List.of(new RunList()));
    for (int row = 1; row <= streams.getStreamCount(); row++) {
      for (Interval interval : getLowerIntervals(row).values()) {
        exportInterval(row, interval, pages, maxRunCount);
      }
      exportInterval(row, getHighestInterval(row), pages, maxRunCount);
    }
    return pages;
  }

  private void exportInterval(int row, Interval interval, List<RunList> pages, int maxRunCount) {
    if (pages.get(pages.size() - 1).getRunCount() == maxRunCount) {
      pages.add(new RunList());
    }
    appendInterval(row, interval, pages.get(pages.size() - 1));
  }

  private void appendInterval(int row, Interval interval, RunList runs) {
    runs.addRun(
        streams.getCell(row, Column.SITE_ID),
        streams.getCell(row, Column.STREAM_ID),
        interval.first(),
        interval.last() - interval.first() + 1,
        interval.maxEventTime());
  }

  /** Adds one list from {@link #exportIntervals}, after the packed ids have been imported. */
  void importIntervals(RunList runs) {
    for (int runIndex = 0; runIndex < runs.getRunCount(); runIndex++) {
      long siteId = runs.getSiteId(runIndex);
      long streamId = runs.getStreamId(runIndex);
      int row = streams.findRow(siteId, streamId);
      if (row == StreamTable.NO_ROW) {
        addStream(
            siteId, streamId, findPackedLast(row, siteId, streamId), readInterval(runs, runIndex));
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

  /** Adds a stream whose only recent interval is {@code run}. */
  private void addStream(long siteId, long streamId, long packedLast, Interval run) {
    if (HashedSites.isHashedSite(siteId, streamId)) {
      hashedSiteIds.add(siteId);
    }
    int row = streams.addRow(siteId, streamId);
    setHighestInterval(row, run);
    streams.setCell(row, Column.PACKED_LAST, packedLast);
    streams.setCell(row, Column.CONTINUED, packedLast >= 0 ? 1 : 0);
  }

  private NavigableMap<Long, Interval> getLowerIntervals(int row) {
    return lowerIntervalsByRow.getOrDefault(row, Collections.emptyNavigableMap());
  }

  /** Returns all recent intervals in a map that the caller must pass to {@link #putIntervals}. */
  private NavigableMap<Long, Interval> takeIntervals(int row) {
    NavigableMap<Long, Interval> intervals =
        Objects.requireNonNullElseGet(lowerIntervalsByRow.remove(row), TreeMap::new);
    lowerIntervalCount -= intervals.size();
    Interval highest = getHighestInterval(row);
    intervals.put(highest.first(), highest);
    return intervals;
  }

  private void putIntervals(int row, NavigableMap<Long, Interval> intervals) {
    setHighestInterval(row, intervals.pollLastEntry().getValue());
    lowerIntervalCount += intervals.size();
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
