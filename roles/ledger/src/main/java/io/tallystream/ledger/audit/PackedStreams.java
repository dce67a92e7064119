package io.tallystream.ledger.audit;

import static io.tallystream.ledger.store.EncodedRowsCodec.appendValues;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.PackedIdSet;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.StreamKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * The accepted sequences that have left an {@link AuditState}'s dictionary. An encoded segment is
 * its layer count as a varint, and then each layer behind its length.
 */
final class PackedStreams {
  /** Bounds the time of a query that finds few gaps. */
  private static final int MAX_SEGMENTS_PER_PAGE = 256;

  private final PackedIdSet ids = new PackedIdSet();

  int getSegmentCount() {
    return ids.getSegmentCount();
  }

  RunList listRuns(int segment) {
    return ids.listRuns(segment);
  }

  void visitStreams(long siteId, Consumer<StreamKey> visitor) {
    ids.visitStreams(siteId, visitor);
  }

  long getByteCount() {
    return ids.getByteCount();
  }

  void addStreams(List<StreamCoverage> streams) {
    RunList runs = new RunList();
    for (StreamCoverage stream : streams) {
      for (IntervalSet.Interval interval : stream.listIntervals()) {
        long count = interval.end() - interval.start();
        runs.addRun(stream.siteId, stream.streamId, interval.start() + 1, count, 0);
      }
    }
    ids.addRuns(runs);
  }

  boolean containsRecord(long siteId, long streamId, long sequence) {
    return !ids.findOverlaps(siteId, streamId, sequence, sequence).isEmpty();
  }

  /** Returns the stream's highest packed sequence, or -1. */
  long findLastSequence(long siteId, long streamId) {
    return ids.findLastSequence(siteId, streamId);
  }

  /**
   * Like {@link StreamCoverage#listIntervals}, with one interval from the stream's first packed
   * sequence to its last. {@link #listGaps} has the gaps in that.
   */
  List<IntervalSet.Interval> listOuterIntervals(StreamCoverage stream) {
    IntervalSet all = new IntervalSet();
    ids.findNextInterval(stream.siteId, stream.streamId, 0)
        .ifPresent(
            first ->
                all.addInterval(first.start(), findLastSequence(stream.siteId, stream.streamId)));
    stream.listIntervals().forEach(interval -> all.addInterval(interval.start(), interval.end()));
    return all.listIntervals();
  }

  /**
   * Appends the gaps between packed intervals, without the sequences of {@code recentStreams} (by
   * site and stream id), in one or more segments from {@code firstSegment} on. It skips streams for
   * which {@code isDerived} holds. Returns the index after the last of them.
   */
  int listGaps(
      int firstSegment,
      int maxRowCount,
      BiFunction<Long, Long, Optional<StreamCoverage>> recentStreams,
      BiPredicate<Long, Long> isDerived,
      Columns gaps) {
    int end = Math.min(getSegmentCount(), firstSegment + MAX_SEGMENTS_PER_PAGE);
    RunList previous = firstSegment == 0 ? new RunList() : ids.listRuns(firstSegment - 1);
    int previousIndex = previous.getRunCount() - 1;
    int segment = firstSegment;
    do {
      RunList runs = ids.listRuns(segment++);
      for (int index = 0; index < runs.getRunCount(); index++) {
        long siteId = runs.getSiteId(index);
        long streamId = runs.getStreamId(index);
        if (previousIndex >= 0
            && previous.getSiteId(previousIndex) == siteId
            && previous.getStreamId(previousIndex) == streamId) {
          long next = previous.getFirstSequence(previousIndex) + previous.getCount(previousIndex);
          if (next < runs.getFirstSequence(index) && !isDerived.test(siteId, streamId)) {
            IntervalSet.Interval gap =
                new IntervalSet.Interval(next - 1, runs.getFirstSequence(index) - 1);
            for (IntervalSet.Interval part :
                recentStreams
                    .apply(siteId, streamId)
                    .map(stream -> stream.listAbsentParts(gap))
                    .orElse(List.of(gap))) {
              appendValues(gaps, siteId, streamId, part.start() + 1, part.end() - part.start());
            }
          }
        }
        previous = runs;
        previousIndex = index;
      }
    } while (segment < end && gaps.getRowCount() < maxRowCount);
    return segment;
  }

  /** Encodes one segment at a time, so that a checkpoint needs no copy of all of them. */
  void writeSegments(AuditStore.PayloadVisitor output) throws IOException {
    List<ByteSlice> layers = new ArrayList<>();
    int start = 0;
    for (int layerCount : ids.exportLayers(layers)) {
      ByteWriter segment = new ByteWriter(layers.get(start).length());
      segment.writeVarLong(layerCount);
      for (ByteSlice layer : layers.subList(start, start + layerCount)) {
        segment.writeVarLong(layer.length());
        segment.writeBytes(layer);
      }
      output.visitPayload(segment.asSlice());
      start += layerCount;
    }
  }

  /** Appends the next segment of {@link #writeSegments}. */
  void readSegment(ByteSlice encoded) {
    ByteReader input = new ByteReader(encoded);
    List<ByteSlice> layers = new ArrayList<>();
    for (int count = input.readCount(input.getRemaining()); count > 0; count--) {
      layers.add(input.readSlice(input.readCount(input.getRemaining())));
    }
    ids.importLayers(List.of(layers.size()), layers.iterator());
  }
}
