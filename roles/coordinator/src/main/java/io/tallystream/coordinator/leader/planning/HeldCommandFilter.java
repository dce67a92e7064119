package io.tallystream.coordinator.leader.planning;

import io.tallystream.coordinator.leader.state.BlockDirectory.SegmentView;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.metadata.HoldView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.ControlCommand;
import java.util.List;

/** Keeps a command that is repeated during a hold behind the blocks that preceded it. */
record HeldCommandFilter(ClusterState state, Metadata metadata) {
  /**
   * Returns those of {@code commands} that may be planned. Only a period close waits for a block
   * that no live worker has, since the export can be sent before it.
   */
  List<ControlCommand> filterCommands(List<ControlCommand> commands) {
    HoldView hold = new HoldView(metadata);
    if (commands.isEmpty() || !hold.isBillingHeld()) {
      return commands;
    }
    List<BlockInterval> unplanned =
        hold.listExemptBlocks().stream()
            .filter(blocks -> !metadata.getPlans().getPlannedBlocks().containsBlocks(blocks))
            .toList();
    if (unplanned.isEmpty()) {
      return commands;
    }
    boolean hasPlannableBlock =
        state.workers.mayHideData() || unplanned.stream().anyMatch(this::hasPlannableBlock);
    return commands.stream()
        .filter(
            command ->
                command.getType().equals(JobCommands.ACCEPT_CLOCKS)
                    || !(hasPlannableBlock || JobCommands.closesPeriod(command)))
        .toList();
  }

  private boolean hasPlannableBlock(BlockInterval blocks) {
    SegmentView segment = state.blocks.getSegment(blocks);
    return segment.listSpans(metadata.getPlans().getPlannedBlocks().getBlocks(segment.id)).stream()
        .anyMatch(
            span ->
                span.start() < blocks.getEnd()
                    && span.end() > blocks.getStart()
                    && !span.listLiveReplicas().isEmpty());
  }
}
