package io.tallystream.coordinator.leader.membership;

import io.tallystream.coordinator.leader.state.BlockDirectory.SegmentView;
import io.tallystream.coordinator.leader.state.BlockDirectory.Span;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.SegmentId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies, for one membership version, that no zone holds every copy of anything. A worker that
 * restarts may learn an earlier version from a peer, so the same processes must confirm it in two
 * consecutive rounds. The second round's inventories list every block that one zone acknowledged.
 */
final class ZoneCopyVerifier {
  private record Confirmation(long incarnation, long sentPollNumber) {}

  private final ClusterState state;
  private final Metadata metadata;
  private final long version;
  private final Map<WorkerView, Confirmation> firstRound = new TreeMap<>();

  /** By segment, the end of its blocks after the second round; null before that. */
  private @Nullable Map<SegmentId, Long> segmentEnds;

  ZoneCopyVerifier(ClusterState state, Metadata metadata) {
    this.state = state;
    this.metadata = metadata;
    version = metadata.getMembership().getVersion();
  }

  /** Returns false once the membership has changed or a confirming worker has restarted. */
  boolean isValid() {
    return version == metadata.getMembership().getVersion()
        && firstRound.entrySet().stream()
            .allMatch(
                entry ->
                    entry.getKey().getReport().getIncarnation() == entry.getValue().incarnation());
  }

  /** Evaluates the latest reports, and returns whether the verification is complete. */
  boolean advanceVerification() {
    if (!state.workers.getWorkers().stream().allMatch(this::hasConfirmed)
        || state.workers.mayHideData()) {
      return false;
    }
    if (firstRound.isEmpty()) {
      for (WorkerView worker : state.workers.getWorkers()) {
        firstRound.put(
            worker,
            new Confirmation(worker.getReport().getIncarnation(), worker.getSentPollNumber()));
      }
    }
    if (firstRound.entrySet().stream()
        .anyMatch(
            entry ->
                entry.getKey().getReport().getPollNumber() <= entry.getValue().sentPollNumber())) {
      return false;
    }
    Map<SegmentId, Long> ends = segmentEnds == null ? findSegmentEnds() : segmentEnds;
    segmentEnds = ends;
    return state.blocks.getSegments().stream()
            .allMatch(segment -> isDurableUpTo(segment, ends.getOrDefault(segment.id, 0L)))
        && IntStream.range(0, state.cluster.partitionCount()).allMatch(this::hasDurableCheckpoint);
  }

  private boolean hasConfirmed(WorkerView worker) {
    return worker.isReconciled()
        && !worker.hasLostData()
        && worker.getReport().getMembershipVersion() == version;
  }

  private Map<SegmentId, Long> findSegmentEnds() {
    Map<SegmentId, Long> ends = new HashMap<>();
    for (SegmentView segment : state.blocks.getSegments()) {
      listUnreleasedSpans(segment).forEach(span -> ends.put(segment.id, span.end()));
    }
    return ends;
  }

  private boolean isDurableUpTo(SegmentView segment, long end) {
    return listUnreleasedSpans(segment).stream()
        .allMatch(span -> span.start() >= end || state.workers.isDurable(span.replicas()));
  }

  private List<Span> listUnreleasedSpans(SegmentView segment) {
    return segment.listSpans(metadata.getPlans().getReleasedBlocks().getBlocks(segment.id));
  }

  private boolean hasDurableCheckpoint(int partition) {
    long batch = metadata.getPlans().getReleasedCheckpointBatch(partition);
    return batch == 0
        || state.workers.isDurable(
            state.checkpoints.listReplicas(partition, batch, WorkerView::isLive));
  }
}
