package io.tallystream.protocol;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.IdLayer.Cursor;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A growing set of record ids, at about 12 bytes for each interval.
 *
 * <p>The set is divided by id into segments of bounded size, so no operation takes long. A segment
 * is a few immutable {@link IdLayer}s of falling size, which merge as they grow. The layers are
 * also the stored form, so saving and loading copy nothing. See journal/id-index.md.
 */
public final class PackedIdSet {
  /** Keeps a layer below the size from which the G1 collector gives an array whole regions. */
  private static final int DEFAULT_SEGMENT_INTERVAL_COUNT = 1 << 15;

  private static final int LAYER_SIZE_RATIO = 4;

  /** Segments grow at one pace, so their merges coincide unless a budget spreads them. */
  private static final int MERGE_BUDGET_PER_INTERVAL = 32;

  private static final int MAX_LAYER_COUNT = 10;

  /** The intervals from {@code start} up to the next segment's. The first has no lower bound. */
  private record Segment(Cursor start, List<IdLayer> layers) {
    static Segment createSegment(List<IdLayer> layers) {
      Cursor start =
          layers.stream()
              .map(IdLayer::openCursor)
              .min((left, right) -> left.compareStart(right.siteId, right.streamId, right.first))
              .orElseThrow(() -> new MalformedDataException("id segment has no layer"));
      // The cursor of a layer with one interval does not retain the larger one after its merge.
      IdLayer.Writer writer = new IdLayer.Writer(64);
      writer.moveInterval(start);
      return new Segment(writer.finishLayer().openCursor(), new ArrayList<>(layers));
    }

    int countIntervals() {
      return layers.stream().mapToInt(IdLayer::getIntervalCount).sum();
    }
  }

  private final int maxSegmentIntervalCount;
  private final List<Segment> segments = new ArrayList<>();
  private long intervalCount;
  private long byteCount;

  public PackedIdSet() {
    this(DEFAULT_SEGMENT_INTERVAL_COUNT);
  }

  public PackedIdSet(int maxSegmentIntervalCount) {
    this.maxSegmentIntervalCount = maxSegmentIntervalCount;
  }

  /** Returns the number of intervals. Adjacent ones count twice until their layers merge. */
  public long getIntervalCount() {
    return intervalCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  public int getSegmentCount() {
    return segments.size();
  }

  /** Returns the stream's highest sequence, or -1. */
  public long findLastSequence(long siteId, long streamId) {
    long last = -1;
    if (!segments.isEmpty()) {
      for (IdLayer layer : segments.get(findSegment(siteId, streamId, Long.MAX_VALUE)).layers()) {
        for (Cursor cursor = layer.seekCursor(siteId, streamId, Long.MAX_VALUE);
            cursor.isValid() && cursor.compareStart(siteId, streamId, Long.MAX_VALUE) <= 0;
            cursor.advanceCursor()) {
          if (cursor.isInStream(siteId, streamId)) {
            last = Math.max(last, cursor.last);
          }
        }
      }
    }
    return last;
  }

  /**
   * Returns the stream's intervals that overlap {@code first} to {@code last}. The result holds
   * {@code sequence - 1}, so that the end of an interval at 2^63-1 does not overflow.
   */
  public IntervalSet findOverlaps(long siteId, long streamId, long first, long last) {
    IntervalSet overlaps = new IntervalSet();
    visitOverlaps(
        siteId,
        streamId,
        first,
        last,
        cursor -> overlaps.addInterval(cursor.first - 1, cursor.last));
    return overlaps;
  }

  /** Returns how many of the stream's ids from {@code first} to {@code last} this set holds. */
  public long countIds(long siteId, long streamId, long first, long last) {
    long[] count = {0};
    visitOverlaps(
        siteId,
        streamId,
        first,
        last,
        cursor -> count[0] += Math.min(last, cursor.last) - Math.max(first, cursor.first) + 1);
    return count[0];
  }

  /**
   * Returns the stream's lowest interval that ends at or after {@code sequence}, shifted as by
   * {@link #findOverlaps}. Another may adjoin it.
   */
  public Optional<IntervalSet.Interval> findNextInterval(
      long siteId, long streamId, long sequence) {
    IntervalSet.Interval next = null;
    int firstIndex = findSegment(siteId, streamId, sequence);
    for (int index = firstIndex;
        next == null && index < Math.min(segments.size(), firstIndex + 2);
        index++) {
      for (IdLayer layer : segments.get(index).layers()) {
        for (Cursor cursor = layer.seekCursor(siteId, streamId, sequence);
            cursor.isValid() && cursor.compareStart(siteId, streamId, Long.MAX_VALUE) <= 0;
            cursor.advanceCursor()) {
          if (cursor.isInStream(siteId, streamId) && cursor.last >= sequence) {
            if (next == null || cursor.last < next.end()) {
              next = new IntervalSet.Interval(cursor.first - 1, cursor.last);
            }
            break;
          }
        }
      }
    }
    return Optional.ofNullable(next);
  }

  private void visitOverlaps(
      long siteId, long streamId, long first, long last, Consumer<Cursor> visitor) {
    int lastIndex = segments.isEmpty() ? -1 : findSegment(siteId, streamId, last);
    for (int index = findSegment(siteId, streamId, first); index <= lastIndex; index++) {
      for (IdLayer layer : segments.get(index).layers()) {
        for (Cursor cursor = layer.seekCursor(siteId, streamId, first);
            cursor.isValid() && cursor.compareStart(siteId, streamId, last) <= 0;
            cursor.advanceCursor()) {
          if (cursor.isInStream(siteId, streamId) && cursor.last >= first) {
            visitor.accept(cursor);
          }
        }
      }
    }
  }

  /** Passes each stream of a site to {@code visitor}, at least once. */
  public void visitStreams(long siteId, Consumer<StreamKey> visitor) {
    int lastIndex = segments.isEmpty() ? -1 : findSegment(siteId, Long.MAX_VALUE, Long.MAX_VALUE);
    for (int index = findSegment(siteId, Long.MIN_VALUE, 0); index <= lastIndex; index++) {
      for (IdLayer layer : segments.get(index).layers()) {
        for (Cursor cursor = layer.seekCursor(siteId, Long.MIN_VALUE, 0);
            cursor.isValid() && cursor.siteId <= siteId;
            cursor.advanceCursor()) {
          if (cursor.siteId == siteId) {
            visitor.accept(new StreamKey(siteId, cursor.streamId));
          }
        }
      }
    }
  }

  /** Returns one segment's intervals in ascending order, with no event times. */
  public RunList listRuns(int segmentIndex) {
    RunList runs = new RunList();
    IdLayer merged =
        segments.get(segmentIndex).layers().stream().reduce(IdLayer::mergeLayers).orElseThrow();
    for (Cursor cursor = merged.openCursor(); cursor.isValid(); cursor.advanceCursor()) {
      runs.addRun(cursor.siteId, cursor.streamId, cursor.first, cursor.last - cursor.first + 1, 0);
    }
    return runs;
  }

  /** Adds {@code runs}, in any order, which share no id with each other or with this set. */
  public void addRuns(RunList runs) {
    int[] order = sortRuns(runs);
    long mergeBudget = (long) MERGE_BUDGET_PER_INTERVAL * order.length;
    for (int position = 0; position < order.length; ) {
      int index = findSegment(runs, order[position]);
      IdLayer.Writer writer = new IdLayer.Writer(256);
      do {
        int run = order[position++];
        long first = runs.getFirstSequence(run);
        writer.addInterval(
            runs.getSiteId(run), runs.getStreamId(run), first, first + runs.getCount(run) - 1);
      } while (position < order.length && isBelowSegment(runs, order[position], index + 1));
      IdLayer layer = countLayer(writer.finishLayer(), 1);
      if (segments.isEmpty()) {
        segments.add(Segment.createSegment(List.of(layer)));
      } else {
        segments.get(index).layers().add(layer);
      }
      if (mergeBudget > 0 || segments.get(index).layers().size() > MAX_LAYER_COUNT) {
        mergeBudget -= compactSegment(index);
      }
    }
  }

  /** Appends every layer to {@code chunks}, and returns the layer count of each segment. */
  public List<Integer> exportLayers(List<ByteSlice> chunks) {
    segments.forEach(segment -> segment.layers().forEach(layer -> chunks.add(layer.getBytes())));
    return segments.stream().map(segment -> segment.layers().size()).toList();
  }

  /** Fills an empty set with the result of {@link #exportLayers}, whose chunks it retains. */
  public void importLayers(List<Integer> layerCounts, Iterator<ByteSlice> chunks) {
    for (int layerCount : layerCounts) {
      List<IdLayer> layers = new ArrayList<>();
      while (layers.size() < layerCount) {
        if (!chunks.hasNext()) {
          throw new MalformedDataException(
              "id segment has %d of layerCount=%d layers".formatted(layers.size(), layerCount));
        }
        layers.add(countLayer(new IdLayer(chunks.next()), 1));
      }
      segments.add(Segment.createSegment(layers));
    }
  }

  /** Merges layers of similar size, splits a full segment, and returns the intervals written. */
  private long compactSegment(int index) {
    List<IdLayer> layers = segments.get(index).layers();
    boolean full = segments.get(index).countIntervals() > maxSegmentIntervalCount;
    long writtenCount = 0;
    for (int top = layers.size() - 1;
        top > 0
            && (full
                || (long) LAYER_SIZE_RATIO * layers.get(top).getIntervalCount()
                    >= layers.get(top - 1).getIntervalCount());
        top--) {
      IdLayer merged =
          IdLayer.mergeLayers(
              countLayer(layers.remove(top), -1), countLayer(layers.remove(top - 1), -1));
      layers.add(countLayer(merged, 1));
      writtenCount += merged.getIntervalCount();
    }
    if (full) {
      IdLayer whole = countLayer(layers.get(0), -1);
      segments.remove(index);
      segments.addAll(index, splitLayer(whole));
      writtenCount += whole.getIntervalCount();
    }
    return writtenCount;
  }

  private List<Segment> splitLayer(IdLayer whole) {
    int partCount = Math.max(1, 2 * whole.getIntervalCount() / maxSegmentIntervalCount);
    int partIntervalCount = (whole.getIntervalCount() - 1) / partCount + 1;
    List<Segment> parts = new ArrayList<>();
    for (Cursor cursor = whole.openCursor(); cursor.isValid(); ) {
      IdLayer.Writer writer = new IdLayer.Writer(whole.getBytes().length() / partCount);
      for (int count = 0; count < partIntervalCount && cursor.isValid(); count++) {
        writer.moveInterval(cursor);
      }
      parts.add(Segment.createSegment(List.of(countLayer(writer.finishLayer(), 1))));
    }
    return parts;
  }

  /** Adds {@code layer} to the totals if {@code sign} is 1, or subtracts it if it is -1. */
  private IdLayer countLayer(IdLayer layer, int sign) {
    intervalCount += (long) sign * layer.getIntervalCount();
    byteCount += (long) sign * layer.getBytes().length();
    return layer;
  }

  private boolean isBelowSegment(RunList runs, int run, int index) {
    return index >= segments.size()
        || segments
                .get(index)
                .start()
                .compareStart(
                    runs.getSiteId(run), runs.getStreamId(run), runs.getFirstSequence(run))
            > 0;
  }

  private int findSegment(RunList runs, int run) {
    return findSegment(runs.getSiteId(run), runs.getStreamId(run), runs.getFirstSequence(run));
  }

  private int findSegment(long siteId, long streamId, long sequence) {
    int low = 0;
    int high = segments.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (segments.get(middle).start().compareStart(siteId, streamId, sequence) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private static int[] sortRuns(RunList runs) {
    return IntStream.range(0, runs.getRunCount())
        .boxed()
        .sorted(
            (left, right) -> {
              if (runs.getSiteId(left) != runs.getSiteId(right)) {
                return Long.compare(runs.getSiteId(left), runs.getSiteId(right));
              }
              return runs.getStreamId(left) != runs.getStreamId(right)
                  ? Long.compare(runs.getStreamId(left), runs.getStreamId(right))
                  : Long.compare(runs.getFirstSequence(left), runs.getFirstSequence(right));
            })
        .mapToInt(Integer::intValue)
        .toArray();
  }
}
