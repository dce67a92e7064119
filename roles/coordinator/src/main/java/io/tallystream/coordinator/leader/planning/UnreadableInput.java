package io.tallystream.coordinator.leader.planning;

import io.tallystream.coordinator.leader.state.BlockDirectory.SegmentView;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerRegistry;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.BlockInterval;
import java.util.stream.LongStream;

/** Finds out whether read errors may hide every copy of an unplanned block. */
record UnreadableInput(ClusterState state, Metadata metadata) {
  boolean mayHideEveryCopy() {
    return WorkerRegistry.countUnreadableDomains(state.workers.getWorkers())
            >= state.cluster.getDurableDomainCount()
        || state.workers.getWorkers().stream()
            .filter(WorkerView::hasUnreadableBlocks)
            .flatMap(
                worker -> worker.getReport().getStorage().getUnreadable().getBlocksList().stream())
            .anyMatch(this::hasUnplannedBlockWithoutReplica);
  }

  private boolean hasUnplannedBlockWithoutReplica(BlockInterval blocks) {
    SegmentView segment = state.blocks.getSegment(blocks);
    return metadata
        .getPlans()
        .getPlannedBlocks()
        .getBlocks(segment.id)
        .listAbsent(blocks.getStart(), blocks.getEnd())
        .stream()
        .flatMapToLong(unplanned -> LongStream.range(unplanned.start(), unplanned.end()))
        .anyMatch(index -> !segment.hasLiveReplica(index, index + 1));
  }
}
