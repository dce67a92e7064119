package io.tallystream.coordinator.metadata.resends;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.coordinator.metadata.plans.SegmentBlocks;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.ExclusionSnapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A bounded superset of the stored copies that must not serve as originals. The newest are exact.
 * Older ones are merged into spans of one site, which hide no original of another site. Only the
 * oldest spans make whole blocks untrusted.
 */
final class UnequalCopies {
  private static final int MAX_RANGE_COUNT = 1 << 15;
  private static final int MAX_SPAN_COUNT = 1 << 16;
  private static final int MAX_SPANS_PER_KEY = 256;
  private static final int MAX_UNTRUSTED_INTERVALS_PER_SEGMENT = 256;
  private static final Schema SPAN_SCHEMA =
      new Schema(
          Stream.of(
                  "segment_high",
                  "segment_low",
                  "site_id",
                  "first_block",
                  "last_block",
                  "first_stream",
                  "last_stream",
                  "first_sequence",
                  "last_sequence")
              .map(Field::ofInteger)
              .toList());

  /** Comparable, so that lookups stay logarithmic if site ids collide in the hash table. */
  private record SpanKey(SegmentId segment, long siteId) implements Comparable<SpanKey> {
    @Override
    public int compareTo(SpanKey other) {
      return siteId != other.siteId
          ? Long.compare(siteId, other.siteId)
          : segment.compareTo(other.segment);
    }
  }

  /** An interval that includes both ends. */
  private record Bounds(long first, long last) {
    boolean overlapsInterval(long otherFirst, long otherLast) {
      return otherFirst <= last && otherLast >= first;
    }

    Bounds mergeBounds(Bounds other) {
      return new Bounds(Math.min(first, other.first), Math.max(last, other.last));
    }
  }

  /** The records of one site and segment that are within all three bounds. */
  private record Span(Bounds blocks, Bounds streams, Bounds sequences) {
    Span(FrameRange records) {
      this(
          new Bounds(records.blockIndex(), records.blockIndex()),
          new Bounds(records.streamId(), records.streamId()),
          new Bounds(records.firstSequence(), records.getLastSequence()));
    }

    Span mergeSpan(Span other) {
      return new Span(
          blocks.mergeBounds(other.blocks),
          streams.mergeBounds(other.streams),
          sequences.mergeBounds(other.sequences));
    }

    /** Appends the parts of {@code records} whose ids are outside the span. */
    void addAbsent(FrameRange records, List<FrameRange> absent) {
      if (!streams.overlapsInterval(records.streamId(), records.streamId())
          || !sequences.overlapsInterval(records.firstSequence(), records.getLastSequence())) {
        absent.add(records);
        return;
      }
      if (records.firstSequence() < sequences.first()) {
        absent.add(records.sliceSequences(records.firstSequence(), sequences.first() - 1));
      }
      if (records.getLastSequence() > sequences.last()) {
        absent.add(records.sliceSequences(sequences.last() + 1, records.getLastSequence()));
      }
    }
  }

  private final FrameRangeSet ranges = new FrameRangeSet();
  private final Deque<FrameRange> rangesByAge = new ArrayDeque<>();

  /** The least recently changed key is first, and so is the oldest span of a key. */
  private final Map<SpanKey, List<Span>> spansByKey = new LinkedHashMap<>();

  private final SegmentBlocks untrustedBlocks;
  private int spanCount;

  /** Adds the blocks of evicted spans to {@code untrustedBlocks}, which the caller checks. */
  UnequalCopies(SegmentBlocks untrustedBlocks) {
    this.untrustedBlocks = untrustedBlocks;
  }

  void addRange(FrameRange records) {
    ranges.addRange(records);
    rangesByAge.add(records);
    if (rangesByAge.size() > MAX_RANGE_COUNT) {
      FrameRange oldest = rangesByAge.remove();
      ranges.removeRange(oldest);
      addSpan(new SpanKey(oldest.segment(), oldest.siteId()), new Span(oldest));
    }
  }

  /** Returns the parts of {@code records} that are in no range and no span, ascending. */
  List<FrameRange> listAbsent(FrameRange records) {
    List<FrameRange> absent = ranges.listAbsent(records);
    for (Span span :
        spansByKey.getOrDefault(new SpanKey(records.segment(), records.siteId()), List.of())) {
      if (span.blocks().overlapsInterval(records.blockIndex(), records.blockIndex())) {
        List<FrameRange> remaining = new ArrayList<>();
        absent.forEach(part -> span.addAbsent(part, remaining));
        absent = remaining;
      }
    }
    return absent;
  }

  ExclusionSnapshot.Builder writeSnapshot() {
    Columns rows = new Columns(SPAN_SCHEMA, spanCount);
    spansByKey.forEach(
        (key, spans) -> {
          for (Span span : spans) {
            long[] values = {
              key.segment().high(), key.segment().low(), key.siteId(),
              span.blocks().first(), span.blocks().last(), span.streams().first(),
              span.streams().last(), span.sequences().first(), span.sequences().last()
            };
            int row = rows.addRows(1);
            for (int field = 0; field < values.length; field++) {
              rows.setLong(field, row, values[field]);
            }
          }
        });
    return ExclusionSnapshot.newBuilder()
        .setUnequalCopies(FrameRange.encodeRanges(rangesByAge))
        .setUnequalSpans(RowCodec.encodeRows(rows));
  }

  void readSnapshot(ExclusionSnapshot snapshot) {
    FrameRange.decodeRanges(snapshot.getUnequalCopies()).forEach(this::addRange);
    Columns rows = new Columns(SPAN_SCHEMA, 0);
    RowCodec.appendRows(snapshot.getUnequalSpans(), rows);
    spanCount = rows.getRowCount();
    for (int row = 0; row < spanCount; row++) {
      SegmentId segment = new SegmentId(rows.getLong(0, row), rows.getLong(1, row));
      spansByKey
          .computeIfAbsent(new SpanKey(segment, rows.getLong(2, row)), key -> new ArrayList<>(1))
          .add(
              new Span(
                  readBounds(rows, 3, row), readBounds(rows, 5, row), readBounds(rows, 7, row)));
    }
  }

  private static Bounds readBounds(Columns rows, int firstField, int row) {
    return new Bounds(rows.getLong(firstField, row), rows.getLong(firstField + 1, row));
  }

  private void addSpan(SpanKey key, Span span) {
    List<Span> spans = spansByKey.remove(key);
    if (spans == null) {
      spans = new ArrayList<>(1);
    }
    spansByKey.put(key, spans);
    spans.add(span);
    spanCount++;
    if (spans.size() > 1 && spans.get(spans.size() - 2).blocks().equals(span.blocks())) {
      mergeWithNext(spans, spans.size() - 2);
    } else if (spans.size() > (spanCount > MAX_SPAN_COUNT ? 1 : MAX_SPANS_PER_KEY)) {
      mergeWithNext(spans, 0);
    } else if (spanCount > MAX_SPAN_COUNT) {
      evictOldestSpan();
    }
  }

  private void mergeWithNext(List<Span> spans, int index) {
    Span next = spans.remove(index + 1);
    spans.set(index, spans.get(index).mergeSpan(next));
    spanCount--;
  }

  private void evictOldestSpan() {
    Map.Entry<SpanKey, List<Span>> oldest = spansByKey.entrySet().iterator().next();
    if (oldest.getValue().size() > 1) {
      mergeWithNext(oldest.getValue(), 0);
      return;
    }
    SegmentId segment = oldest.getKey().segment();
    Bounds blocks = oldest.getValue().get(0).blocks();
    spansByKey.remove(oldest.getKey());
    spanCount--;
    untrustedBlocks.addBlocks(
        new Interval(blocks.first(), blocks.last() + 1).toBlockInterval(segment));
    List<Interval> intervals = untrustedBlocks.getBlocks(segment).listIntervals();
    if (intervals.size() > MAX_UNTRUSTED_INTERVALS_PER_SEGMENT) {
      Interval oldestGap = new Interval(intervals.get(0).end(), intervals.get(1).start());
      untrustedBlocks.addBlocks(oldestGap.toBlockInterval(segment));
    }
  }
}
