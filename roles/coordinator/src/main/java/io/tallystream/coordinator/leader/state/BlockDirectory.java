package io.tallystream.coordinator.leader.state;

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
public final class BlockDirectory {
  /** Consecutive blocks with the same replicas, unreachable ones included. */
  public record Span(long start, long end, List<WorkerView> replicas) {
    public List<WorkerView> listLiveReplicas() {
      return replicas.stream().filter(replica -> replica.live).toList();
    }
  }

  /** The locations of one segment's blocks. */
  public static final class SegmentView {
    public final SegmentId id;
    private final Map<WorkerView, IntervalSet> blocksByReplica = new TreeMap<>();
    private @Nullable WorkerView writer;

    private SegmentView(SegmentId id) {
      this.id = id;
    }

    /** Returns the worker that still writes this segment, if it is live. */
    public @Nullable WorkerView findLiveWriter() {
      return writer != null && writer.live ? writer : null;
    }

    /**
     * Returns the live workers that hold every block from {@code start} up to {@code end}; degraded
     * ones only if there is no other.
     */
    public List<WorkerView> listLiveReplicas(long start, long end) {
      return WorkerView.selectSources(listReplicas(start, end));
    }

    /** Returns whether {@link #listLiveReplicas} is not empty, without building it. */
    public boolean hasLiveReplica(long start, long end) {
      for (Map.Entry<WorkerView, IntervalSet> held : blocksByReplica.entrySet()) {
        if (held.getKey().live && held.getValue().containsInterval(start, end)) {
          return true;
        }
      }
      return false;
    }

    /** Returns the held blocks that are not in {@code excluded}, split wherever replicas change. */
    public List<Span> listSpans(IntervalSet excluded) {
      TreeSet<Long> boundaries = new TreeSet<>();
      for (IntervalSet blocks : blocksByReplica.values()) {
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
        List<WorkerView> replicas = listReplicas(start, end);
        if (!replicas.isEmpty() && !excluded.containsInterval(start, end)) {
          spans.add(new Span(start, end, replicas));
        }
        start = end;
      }
      return spans;
    }

    boolean isHeldBy(WorkerView worker, long start, long end) {
      IntervalSet held = blocksByReplica.get(worker);
      return held != null && held.containsInterval(start, end);
    }

    List<WorkerView> listReplicas(long start, long end) {
      List<WorkerView> replicas = new ArrayList<>();
      blocksByReplica.forEach(
          (replica, blocks) -> {
            if (blocks.containsInterval(start, end)) {
              replicas.add(replica);
            }
          });
      return replicas;
    }
  }

  private final Map<SegmentId, SegmentView> segments = new TreeMap<>();

  public Collection<SegmentView> getSegments() {
    return segments.values();
  }

  /**
   * Returns the view of the segment of {@code blocks}, which is empty if nobody holds any of it.
   */
  public SegmentView getSegment(BlockInterval blocks) {
    SegmentId id = SegmentId.fromProto(blocks.getSegment());
    SegmentView segment = segments.get(id);
    return segment == null ? new SegmentView(id) : segment;
  }

  void replaceInventory(WorkerView worker, StorageInventory previous, StorageInventory current) {
    List<SegmentView> touched = new ArrayList<>();
    for (BlockInterval blocks : previous.getBlocksList()) {
      SegmentView segment = getSegment(blocks);
      segment.blocksByReplica.remove(worker);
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
          .blocksByReplica
          .computeIfAbsent(worker, replica -> new IntervalSet())
          .addInterval(blocks.getStart(), blocks.getEnd());
    }
    if (current.hasOwnSegment()) {
      segments.computeIfAbsent(SegmentId.fromProto(current.getOwnSegment()), SegmentView::new)
              .writer =
          worker;
    }
    for (SegmentView segment : touched) {
      if (segment.writer == null && segment.blocksByReplica.isEmpty()) {
        segments.remove(segment.id);
      }
    }
  }
}
