package io.tallystream.coordinator.leader.replication;

import io.tallystream.coordinator.leader.state.BlockDirectory.SegmentView;
import io.tallystream.coordinator.leader.state.BlockDirectory.Span;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerRegistry;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.DiskLevel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Finds the released blocks that lack a copy, and workers with the capacity to retain one. A worker
 * that deleted a block at its retention limit counts as a holder, so expiry is not undone. If too
 * few have capacity, the blocks go to workers at their limit, which keep whichever are newer.
 */
final class MissingOriginals {
  /** Bounds what a transfer still copies after the missing replica has returned. */
  private static final int MAX_COPY_BLOCK_COUNT = 2_048;

  /** Blocks that {@code target} should fetch from one of the live {@code sources}. */
  record Shortfall(BlockInterval blocks, List<WorkerView> sources, WorkerView target) {}

  private record Expiry(WorkerView worker, long end) {}

  private final ClusterState state;
  private final Metadata metadata;
  private final Predicate<WorkerView> isExpectedBack;
  private final int copyCount;
  private final Map<SegmentId, List<Expiry>> expiriesBySegment = new HashMap<>();

  MissingOriginals(ClusterState state, Metadata metadata, Predicate<WorkerView> isExpectedBack) {
    this.state = state;
    this.metadata = metadata;
    this.isExpectedBack = isExpectedBack;
    copyCount = state.workers.getAchievableCopyCount();
    for (WorkerView worker : state.workers.getWorkers()) {
      for (BlockInterval expired : worker.getReport().getStorage().getExpiredBlocksList()) {
        expiriesBySegment
            .computeIfAbsent(SegmentId.fromProto(expired.getSegment()), id -> new ArrayList<>())
            .add(new Expiry(worker, expired.getEnd()));
      }
    }
  }

  /** Lists the newest blocks of each segment first. */
  List<Shortfall> listShortfalls() {
    List<Shortfall> shortfalls = new ArrayList<>();
    for (SegmentView segment : state.originals.getSegments()) {
      IntervalSet unreleased = new IntervalSet();
      metadata
          .getPlans()
          .getReleasedBlocks()
          .getBlocks(segment.id)
          .listAbsent(0, Long.MAX_VALUE)
          .forEach(blocks -> unreleased.addInterval(blocks.start(), blocks.end()));
      segment.listSpans(unreleased).forEach(span -> addShortfalls(segment.id, span, shortfalls));
    }
    Collections.reverse(shortfalls);
    return shortfalls;
  }

  private void addShortfalls(SegmentId segment, Span span, List<Shortfall> shortfalls) {
    List<WorkerView> sources = span.listLiveReplicas();
    if (sources.isEmpty()) {
      return;
    }
    List<WorkerView> holders = new ArrayList<>(span.replicas());
    long start = Math.max(span.start(), span.end() - MAX_COPY_BLOCK_COUNT);
    for (Expiry expiry : expiriesBySegment.getOrDefault(segment, List.of())) {
      if (expiry.end() >= span.end()) {
        holders.add(expiry.worker());
      } else {
        start = Math.max(start, expiry.end());
      }
    }
    holders.removeIf(
        holder -> holder.isDraining() || !(holder.isEligible() || isExpectedBack.test(holder)));
    int holderCount = holders.size();
    holders.addAll(
        state.workers.chooseAdditionalReplicas(
            holders, copyCount, segment.low(), MissingOriginals::hasCapacity));
    holders.addAll(
        state.workers.chooseAdditionalReplicas(
            holders, copyCount, segment.low(), DiskLevel.DISK_LEVEL_NO_SPARE_COPIES));
    for (WorkerView target : holders.subList(holderCount, holders.size())) {
      shortfalls.add(
          new Shortfall(new Interval(start, span.end()).toBlockInterval(segment), sources, target));
    }
  }

  private static boolean hasCapacity(WorkerView worker) {
    return worker.getReport().getStorage().getHasRetentionCapacity()
        && WorkerRegistry.isDiskBelow(worker, DiskLevel.DISK_LEVEL_NO_SPARE_COPIES);
  }
}
