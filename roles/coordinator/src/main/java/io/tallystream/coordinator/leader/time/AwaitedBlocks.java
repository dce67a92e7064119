package io.tallystream.coordinator.leader.time;

import io.tallystream.coordinator.leader.state.BlockDirectory.SegmentView;
import io.tallystream.coordinator.leader.state.BlockDirectory.Span;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerRegistry;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.SegmentId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** The unplanned blocks that may be acknowledged, at one allocation. */
public final class AwaitedBlocks {
  private final ClusterState state;
  private final Map<SegmentId, List<Span>> spansBySegment = new HashMap<>();
  private boolean omitsLiveBlock;

  public AwaitedBlocks(ClusterState state, Metadata metadata) {
    this.state = state;
    boolean inventoriesComplete =
        state.workers.getWorkers().stream()
            .allMatch(worker -> worker.isReconciled() && !worker.hasUnreadableBlocks());
    for (SegmentView segment : state.blocks.getSegments()) {
      for (Span span :
          segment.listSpans(metadata.getPlans().getPlannedBlocks().getBlocks(segment.id))) {
        if (WorkerRegistry.countDomains(span.replicas()) < state.cluster.getDurableDomainCount()) {
          // A block that only one unreachable domain holds was never acknowledged.
          if (span.listLiveReplicas().isEmpty()) {
            continue;
          }
          // Nor was one that every other domain lacks, and a degraded worker may never pass it on.
          if (inventoriesComplete && span.replicas().stream().allMatch(WorkerView::isDegraded)) {
            omitsLiveBlock = true;
            continue;
          }
        }
        spansBySegment.computeIfAbsent(segment.id, absent -> new ArrayList<>()).add(span);
      }
    }
  }

  /** Returns one more than the number of domains whose reports may be outdated. */
  int getWitnessDomainCount() {
    return omitsLiveBlock ? 1 : state.cluster.getDurableDomainCount();
  }

  Map<SegmentId, InputProgress.Unplanned> listBounds() {
    Map<SegmentId, InputProgress.Unplanned> bounds = new HashMap<>();
    spansBySegment.forEach(
        (segment, spans) ->
            bounds.put(
                segment,
                new InputProgress.Unplanned(
                    spans.get(0).start(), spans.get(spans.size() - 1).end())));
    return bounds;
  }

  /** Returns the earliest event time of these blocks, if the leader has seen the runs of each. */
  public OptionalLong findMinEventTimeMillis() {
    long minMillis = Long.MAX_VALUE;
    for (Map.Entry<SegmentId, List<Span>> segment : spansBySegment.entrySet()) {
      for (Span span : segment.getValue()) {
        OptionalLong spanMillis = state.runs.findMinEventTimeMillis(segment.getKey(), span);
        if (spanMillis.isEmpty()) {
          return spanMillis;
        }
        minMillis = Math.min(minMillis, spanMillis.getAsLong());
      }
    }
    return OptionalLong.of(minMillis);
  }
}
