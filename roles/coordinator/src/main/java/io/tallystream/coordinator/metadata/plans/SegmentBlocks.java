package io.tallystream.coordinator.metadata.plans;

import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.BlockInterval;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A set of blocks of any segments. */
public final class SegmentBlocks {
  private final Map<SegmentId, IntervalSet> blocksBySegment = new TreeMap<>();

  /** Returns the blocks of {@code segment}, which the caller must not modify. */
  public IntervalSet getBlocks(SegmentId segment) {
    IntervalSet blocks = blocksBySegment.get(segment);
    return blocks == null ? new IntervalSet() : blocks;
  }

  public boolean containsBlocks(BlockInterval blocks) {
    return getBlocks(SegmentId.fromProto(blocks.getSegment()))
        .containsInterval(blocks.getStart(), blocks.getEnd());
  }

  public void addBlocks(BlockInterval blocks) {
    blocksBySegment
        .computeIfAbsent(SegmentId.fromProto(blocks.getSegment()), segment -> new IntervalSet())
        .addInterval(blocks.getStart(), blocks.getEnd());
  }

  public List<BlockInterval> listBlocks() {
    List<BlockInterval> result = new ArrayList<>();
    blocksBySegment.forEach(
        (segment, blocks) ->
            blocks
                .listIntervals()
                .forEach(interval -> result.add(interval.toBlockInterval(segment))));
    return result;
  }
}
