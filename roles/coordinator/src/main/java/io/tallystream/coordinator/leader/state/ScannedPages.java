package io.tallystream.coordinator.leader.state;

import io.tallystream.coordinator.leader.state.RunCollector.PendingBlock;
import io.tallystream.coordinator.metadata.plans.SegmentBlocks;
import io.tallystream.protocol.SegmentId;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The earliest event times of unplanned blocks whose runs the leader has no room for. */
final class ScannedPages {
  /**
   * The blocks from {@code start} up to {@code end}, of which {@code oldestIndex} has the earliest
   * record.
   */
  record Page(long start, long end, long oldestIndex, long minEventTimeMillis) {}

  private final Map<SegmentId, Map<Long, Page>> pagesBySegment = new TreeMap<>();

  Collection<Page> listPages(SegmentId segment) {
    return pagesBySegment.getOrDefault(segment, Map.of()).values();
  }

  /** Summarizes {@code blocks}, which are all unknown blocks of an interval, in order. */
  void addPage(SegmentId segment, List<PendingBlock> blocks) {
    blocks.stream()
        .min(Comparator.comparingLong(PendingBlock::minEventTimeMillis))
        .map(
            oldest ->
                new Page(
                    blocks.get(0).index(),
                    blocks.get(blocks.size() - 1).index() + 1,
                    oldest.index(),
                    oldest.minEventTimeMillis()))
        .ifPresent(
            page ->
                pagesBySegment
                    .computeIfAbsent(segment, absent -> new TreeMap<>())
                    .put(page.start(), page));
  }

  /** Forgets the pages whose oldest block is planned, so that their others are scanned again. */
  void removePlanned(SegmentBlocks planned) {
    pagesBySegment.forEach(
        (segment, pages) ->
            pages
                .values()
                .removeIf(
                    page ->
                        planned
                            .getBlocks(segment)
                            .containsInterval(page.oldestIndex(), page.oldestIndex() + 1)));
    pagesBySegment.values().removeIf(Map::isEmpty);
  }

  void removeSegment(SegmentId segment) {
    pagesBySegment.remove(segment);
  }
}
