package io.tallystream.cluster.recovery;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.Columns;
import io.tallystream.ledger.audit.AuditSchemas;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RunList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;

/** A set of record ids, as intervals of sequences per stream. */
final class RecordIdSet {
  /** The first two fields of a row of records, rejects or runs. */
  record StreamKey(long siteId, long streamId) {
    static StreamKey fromRow(Columns rows, int row) {
      return new StreamKey(rows.getLong(0, row), rows.getLong(1, row));
    }
  }

  static final int SEQUENCE_FIELD = 2;

  /** Holds each sequence minus 1, so that an interval can end after {@link Long#MAX_VALUE}. */
  private final Map<StreamKey, IntervalSet> intervalsByStream = new LinkedHashMap<>();

  /** Returns the ids of an encoded {@link RunList}. */
  static RecordIdSet decodeRuns(ByteString encodedRuns) {
    RunList runs = encodedRuns.isEmpty() ? new RunList() : RunList.decodeRuns(encodedRuns);
    RecordIdSet ids = new RecordIdSet();
    for (int index = 0; index < runs.getRunCount(); index++) {
      ids.addIds(
          new StreamKey(runs.getSiteId(index), runs.getStreamId(index)),
          runs.getFirstSequence(index),
          runs.getCount(index));
    }
    return ids;
  }

  List<StreamKey> listStreams() {
    return List.copyOf(intervalsByStream.keySet());
  }

  void addIds(StreamKey stream, long firstSequence, long count) {
    getIntervals(stream).addInterval(firstSequence - 1, firstSequence - 1 + count);
  }

  void removeId(StreamKey stream, long sequence) {
    getIntervals(stream).removeInterval(sequence - 1, sequence);
  }

  boolean containsId(StreamKey stream, long sequence) {
    IntervalSet intervals = intervalsByStream.get(stream);
    return intervals != null && intervals.containsInterval(sequence - 1, sequence);
  }

  /** Returns the ids as rows of {@link AuditSchemas#RUNS}. */
  Columns listRuns() {
    Columns runs = new Columns(AuditSchemas.RUNS, 0);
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

  /** Adds rows of {@link AuditSchemas#RUNS}. */
  void addRuns(Columns runs) {
    for (int row = 0; row < runs.getRowCount(); row++) {
      addIds(StreamKey.fromRow(runs, row), runs.getLong(2, row), runs.getLong(3, row));
    }
  }

  void visitIds(ObjLongConsumer<StreamKey> visitor) {
    intervalsByStream.keySet().forEach(stream -> visitIds(stream, visitor));
  }

  void visitIds(StreamKey stream, ObjLongConsumer<StreamKey> visitor) {
    getIntervals(stream).listIntervals().stream()
        .flatMapToLong(interval -> LongStream.rangeClosed(interval.start() + 1, interval.end()))
        .forEach(sequence -> visitor.accept(stream, sequence));
  }

  long countIds() {
    return intervalsByStream.values().stream()
        .flatMap(intervals -> intervals.listIntervals().stream())
        .mapToLong(interval -> interval.end() - interval.start())
        .sum();
  }

  private IntervalSet getIntervals(StreamKey stream) {
    return intervalsByStream.computeIfAbsent(stream, absent -> new IntervalSet());
  }
}
