package io.tallystream.coordinator.leader;

import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.StorageInventory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Which workers hold which blocks, by their latest inventories. */
final class BlockDirectory {
  /** Consecutive blocks with the same holders, unreachable ones included. */
  record Span(long start, long end, List<WorkerView> holders) {
    List<WorkerView> listLiveHolders() {
      return holders.stream().filter(holder -> holder.live).toList();
    }
  }

  /** The locations of one segment's blocks. */
  static final class SegmentView {
    final SegmentId id;
    private final Map<WorkerView, IntervalSet> blocksByHolder = new TreeMap<>();
    private @Nullable WorkerView writer;

    private SegmentView(SegmentId id) {
      this.id = id;
    }

    /** Returns the worker that still writes this segment, if it is live. */
    @Nullable WorkerView findLiveWriter() {
      return writer != null && writer.live ? writer : null;
    }

    /**
     * Returns the live workers that hold every block from {@code start} up to {@code end}; degraded
     * ones only if there is no other.
     */
    List<WorkerView> listLiveHolders(long start, long end) {
      return WorkerView.selectSources(listHolders(start, end));
    }

    /** Returns the held blocks that are not in {@code excluded}, split wherever holders change. */
    List<Span> listSpans(IntervalSet excluded) {
      TreeSet<Long> boundaries = new TreeSet<>();
      for (IntervalSet blocks : blocksByHolder.values()) {
        for (Interval held : blocks.listIntervals()) {
          for (Interval interval : excluded.listAbsent(held.start(), held.end())) {
            boundaries.add(interval.start());
            boundaries.add(interval.end());
          }
        }
      }
      List<Span> spans = new ArrayList<>();
      Long start = boundaries.pollFirst();
      for (long end : boundaries) {
        List<WorkerView> holders = listHolders(start, end);
        if (!holders.isEmpty() && !excluded.containsInterval(start, end)) {
          spans.add(new Span(start, end, holders));
        }
        start = end;
      }
      return spans;
    }

    private List<WorkerView> listHolders(long start, long end) {
      List<WorkerView> holders = new ArrayList<>();
      blocksByHolder.forEach(
          (holder, blocks) -> {
            if (blocks.containsInterval(start, end)) {
              holders.add(holder);
            }
          });
      return holders;
    }
  }

  private final Map<SegmentId, SegmentView> segments = new TreeMap<>();

  Collection<SegmentView> getSegments() {
    return segments.values();
  }

  /**
   * Returns the view of the segment of {@code blocks}, which is empty if nobody holds any of it.
   */
  SegmentView getSegment(BlockInterval blocks) {
    SegmentId id = SegmentId.fromProto(blocks.getSegment());
    SegmentView segment = segments.get(id);
    return segment == null ? new SegmentView(id) : segment;
  }

  void replaceInventory(WorkerView worker, StorageInventory previous, StorageInventory current) {
    List<SegmentView> touched = new ArrayList<>();
    for (BlockInterval blocks : previous.getBlocksList()) {
      SegmentView segment = getSegment(blocks);
      segment.blocksByHolder.remove(worker);
      touched.add(segment);
    }
    SegmentView previouslyWritten = segments.get(SegmentId.fromProto(previous.getOwnSegment()));
    if (previous.hasOwnSegment() && previouslyWritten != null) {
      previouslyWritten.writer = null;
      touched.add(previouslyWritten);
    }
    for (BlockInterval blocks : current.getBlocksList()) {
      segments
          .computeIfAbsent(SegmentId.fromProto(blocks.getSegment()), SegmentView::new)
          .blocksByHolder
          .computeIfAbsent(worker, holder -> new IntervalSet())
          .addInterval(blocks.getStart(), blocks.getEnd());
    }
    if (current.hasOwnSegment()) {
      segments.computeIfAbsent(SegmentId.fromProto(current.getOwnSegment()), SegmentView::new)
              .writer =
          worker;
    }
    for (SegmentView segment : touched) {
      if (segment.writer == null && segment.blocksByHolder.isEmpty()) {
        segments.remove(segment.id);
      }
    }
  }
}
