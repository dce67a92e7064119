package io.tallystream.protocol;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;

/** A set of record ids, as intervals of sequences per stream. */
public final class RecordIdSet {
  /** The index of the sequence in a row of records, rejects or runs. */
  public static final int SEQUENCE_FIELD = 2;

  /** Consecutive ids of one stream. */
  public record Range(StreamKey stream, long firstSequence, long count) {}

  /** Holds each sequence minus 1, so that an interval can end after {@link Long#MAX_VALUE}. */
  private final Map<StreamKey, IntervalSet> intervalsByStream = new LinkedHashMap<>();

  /** Returns the ids of an encoded {@link RunList}, which may have no bytes. */
  public static RecordIdSet decodeRuns(ByteString encodedRuns) {
    return decodeRunLists(encodedRuns.isEmpty() ? List.of() : List.of(encodedRuns));
  }

  /** Returns the union of encoded {@link RunList}s. */
  public static RecordIdSet decodeRunLists(List<ByteString> encodedRunLists) {
    RecordIdSet ids = new RecordIdSet();
    encodedRunLists.forEach(ids::addRuns);
    return ids;
  }

  /** Returns the ids as an encoded {@link RunList}. */
  public ByteString encodeRuns() {
    RunList runs = new RunList();
    intervalsByStream.forEach(
        (stream, intervals) -> {
          for (IntervalSet.Interval interval : intervals.listIntervals()) {
            runs.addRun(
                stream.siteId(),
                stream.streamId(),
                interval.start() + 1,
                interval.end() - interval.start(),
                0);
          }
        });
    return runs.encodeRuns();
  }

  public List<StreamKey> listStreams() {
    return List.copyOf(intervalsByStream.keySet());
  }

  public void addIds(StreamKey stream, long firstSequence, long count) {
    getIntervals(stream).addInterval(firstSequence - 1, firstSequence - 1 + count);
  }

  public void addIds(Range range) {
    addIds(range.stream(), range.firstSequence(), range.count());
  }

  public void addAll(RecordIdSet other) {
    other.listRanges().forEach(this::addIds);
  }

  /** Returns a new set with the ids that {@code other} lacks. */
  public RecordIdSet subtractIds(RecordIdSet other) {
    RecordIdSet difference = new RecordIdSet();
    intervalsByStream.forEach(
        (stream, intervals) -> {
          IntervalSet removed = other.intervalsByStream.getOrDefault(stream, new IntervalSet());
          for (IntervalSet.Interval interval : intervals.listIntervals()) {
            removed
                .listAbsent(interval.start(), interval.end())
                .forEach(
                    part -> difference.getIntervals(stream).addInterval(part.start(), part.end()));
          }
        });
    return difference;
  }

  /** Returns a new set with the ids that {@code other} has too. */
  public RecordIdSet intersectIds(RecordIdSet other) {
    return subtractIds(subtractIds(other));
  }

  public boolean isEmpty() {
    return intervalsByStream.values().stream().allMatch(IntervalSet::isEmpty);
  }

  public List<Range> listRanges() {
    List<Range> ranges = new ArrayList<>();
    intervalsByStream.forEach(
        (stream, intervals) -> {
          for (IntervalSet.Interval interval : intervals.listIntervals()) {
            ranges.add(new Range(stream, interval.start() + 1, interval.end() - interval.start()));
          }
        });
    return ranges;
  }

  public void removeId(StreamKey stream, long sequence) {
    removeIds(stream, sequence, 1);
  }

  public void removeIds(StreamKey stream, long firstSequence, long count) {
    getIntervals(stream).removeInterval(firstSequence - 1, firstSequence - 1 + count);
  }

  /** Returns the ids of a run that this set contains, as offsets from {@code firstSequence}. */
  public List<IntervalSet.Interval> listOffsets(
      long siteId, long streamId, long firstSequence, long count) {
    IntervalSet ids =
        intervalsByStream.isEmpty() ? null : intervalsByStream.get(new StreamKey(siteId, streamId));
    if (ids == null) {
      return List.of();
    }
    long start = firstSequence - 1;
    return ids.listPresent(start, start + count).stream()
        .map(present -> new IntervalSet.Interval(present.start() - start, present.end() - start))
        .toList();
  }

  public boolean containsId(StreamKey stream, long sequence) {
    IntervalSet intervals = intervalsByStream.get(stream);
    return intervals != null && intervals.containsInterval(sequence - 1, sequence);
  }

  /** Returns the ids as rows of site id, stream id, first sequence and count. */
  public Columns listRuns(Schema schema) {
    Columns runs = new Columns(schema, 0);
    intervalsByStream.forEach(
        (stream, intervals) -> {
          for (IntervalSet.Interval interval : intervals.listIntervals()) {
            int row = runs.addRows(1);
            runs.setLong(0, row, stream.siteId());
            runs.setLong(1, row, stream.streamId());
            runs.setLong(2, row, interval.start() + 1);
            runs.setLong(3, row, interval.end() - interval.start());
          }
        });
    return runs;
  }

  /** Adds the ids of an encoded {@link RunList}. */
  public void addRuns(ByteString encodedRuns) {
    RunList runs = RunList.decodeRuns(encodedRuns);
    for (int index = 0; index < runs.getRunCount(); index++) {
      addIds(
          new StreamKey(runs.getSiteId(index), runs.getStreamId(index)),
          runs.getFirstSequence(index),
          runs.getCount(index));
    }
  }

  /** Adds rows of site id, stream id, first sequence and count. */
  public void addRuns(Columns runs) {
    for (int row = 0; row < runs.getRowCount(); row++) {
      addIds(StreamKey.fromRow(runs, row), runs.getLong(2, row), runs.getLong(3, row));
    }
  }

  public void visitIds(ObjLongConsumer<StreamKey> visitor) {
    intervalsByStream.keySet().forEach(stream -> visitIds(stream, visitor));
  }

  public void visitIds(StreamKey stream, ObjLongConsumer<StreamKey> visitor) {
    getIntervals(stream).listIntervals().stream()
        .flatMapToLong(interval -> LongStream.rangeClosed(interval.start() + 1, interval.end()))
        .forEach(sequence -> visitor.accept(stream, sequence));
  }

  public long countIds() {
    return intervalsByStream.values().stream()
        .flatMap(intervals -> intervals.listIntervals().stream())
        .mapToLong(interval -> interval.end() - interval.start())
        .sum();
  }

  public long countIntervals() {
    return intervalsByStream.values().stream().mapToLong(IntervalSet::countIntervals).sum();
  }

  private IntervalSet getIntervals(StreamKey stream) {
    return intervalsByStream.computeIfAbsent(stream, absent -> new IntervalSet());
  }
}
