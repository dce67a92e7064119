package io.tallystream.coordinator.metadata.resends;

import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.ResendCost;
import io.tallystream.protocol.proto.BlockInterval;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A set of records by their position in blocks, stored as disjoint ranges. */
public final class FrameRangeSet {
  private final NavigableSet<FrameRange> ranges = new TreeSet<>();
  private final Long2LongOpenHashMap costsBySite = new Long2LongOpenHashMap();
  private long recordCount;

  public int getRangeCount() {
    return ranges.size();
  }

  public long getRecordCount() {
    return recordCount;
  }

  /** Returns a read-only view of the {@link ResendCost} of each site that has ranges. */
  public Long2LongMap getCostsBySite() {
    return Long2LongMaps.unmodifiable(costsBySite);
  }

  /** Returns a read-only view, ordered by position. */
  public NavigableSet<FrameRange> getRanges() {
    return Collections.unmodifiableNavigableSet(ranges);
  }

  /** Returns the blocks that have a range, without visiting each range. */
  List<BlockInterval> listBlocks() {
    List<BlockInterval> blocks = new ArrayList<>();
    FrameRange range = ranges.isEmpty() ? null : ranges.first();
    while (range != null) {
      blocks.add(range.toBlockInterval());
      range = ranges.higher(range.sliceRecords(Integer.MAX_VALUE - range.recordIndex(), 0));
    }
    return blocks;
  }

  /** Adds a range that overlaps none in the set. */
  public void addRange(FrameRange range) {
    ranges.add(range);
    recordCount += range.count();
    costsBySite.addTo(range.siteId(), ResendCost.computeCost(1, range.count()));
  }

  /** Returns whether {@code part}, with its ids, is part of one range of the set. */
  public boolean containsRange(FrameRange part) {
    return findEnclosingRange(part) != null;
  }

  /** Removes {@code part} and returns true if {@link #containsRange} holds for it. */
  public boolean removeRange(FrameRange part) {
    FrameRange enclosing = findEnclosingRange(part);
    if (enclosing == null) {
      return false;
    }
    ranges.remove(enclosing);
    recordCount -= enclosing.count();
    long cost = ResendCost.computeCost(1, enclosing.count());
    if (costsBySite.addTo(enclosing.siteId(), -cost) == cost) {
      costsBySite.remove(enclosing.siteId());
    }
    int offset = part.recordIndex() - enclosing.recordIndex();
    if (offset > 0) {
      addRange(enclosing.sliceRecords(0, offset));
    }
    int remainingCount = enclosing.getEndIndex() - part.getEndIndex();
    if (remainingCount > 0) {
      addRange(enclosing.sliceRecords(offset + part.count(), remainingCount));
    }
    return true;
  }

  /** Returns the parts of {@code range} that are not in the set, ascending. */
  public List<FrameRange> listAbsent(FrameRange range) {
    List<FrameRange> absent = new ArrayList<>(1);
    int nextIndex = range.recordIndex();
    FrameRange lower = ranges.floor(range);
    if (lower != null && lower.isInSameBlock(range)) {
      nextIndex = Math.max(nextIndex, lower.getEndIndex());
    }
    for (FrameRange present : ranges.tailSet(range, false)) {
      if (!present.isInSameBlock(range) || present.recordIndex() >= range.getEndIndex()) {
        break;
      }
      addPart(range, nextIndex, present.recordIndex(), absent);
      nextIndex = present.getEndIndex();
    }
    addPart(range, nextIndex, range.getEndIndex(), absent);
    return absent;
  }

  private static void addPart(FrameRange range, int start, int end, List<FrameRange> parts) {
    if (start < end) {
      parts.add(range.sliceRecords(start - range.recordIndex(), end - start));
    }
  }

  private @Nullable FrameRange findEnclosingRange(FrameRange part) {
    FrameRange lower = ranges.floor(part);
    return lower != null
            && part.count() > 0
            && part.count() <= lower.getEndIndex() - part.recordIndex()
            && part.equals(
                lower.sliceRecords(part.recordIndex() - lower.recordIndex(), part.count()))
        ? lower
        : null;
  }
}
