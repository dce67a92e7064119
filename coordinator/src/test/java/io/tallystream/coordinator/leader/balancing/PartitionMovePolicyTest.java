package io.tallystream.coordinator.leader.balancing;

import io.tallystream.coordinator.leader.PolicyTable;
import io.tallystream.coordinator.leader.TestCluster;
import io.tallystream.coordinator.leader.state.BalancingProgress;
import io.tallystream.coordinator.leader.state.Command.StartReason;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class PartitionMovePolicyTest {
  /** Three workers, of which w0 runs all three partitions. */
  private final PolicyTable table =
      new PolicyTable(
          PartitionMovePolicy::new,
          () ->
              TestCluster.createSettled(3, 3, Map.of())
                  .publishBatches(6)
                  .runAttempt(0, 0, 6)
                  .runAttempt(1, 0, 6)
                  .runAttempt(2, 0, 6));

  @TestFactory
  Stream<DynamicTest> plansCommands() {
    return Stream.of(
        table.createRow(
            "uneven", cluster -> {}, "move p0 to w1", "checkpoint p0 on w0 to [w0, w1, w2]"),
        table.createRow(
            "heaviest partition that narrows the gap",
            cluster ->
                cluster.reportProgress(
                    0,
                    progress ->
                        progress.setInputBytes(progress.getPartition() == 1 ? 20_000 : 10_000)),
            "move p1 to w1",
            "checkpoint p1 on w0 to [w0, w1, w2]"),
        table.createRow(
            "even",
            cluster ->
                cluster
                    .runAttempt(1, 1, 6, StartReason.MOVE)
                    .runAttempt(2, 2, 6, StartReason.MOVE)),
        table.createRow("overload", cluster -> cluster.setLoad(2.5)),
        table.createRow(
            "drain under overload",
            cluster -> cluster.drainWorker(0).advanceTime(2_001).setLoad(2.5),
            "move p0 to w1",
            "checkpoint p0 on w0 to [w1, w2]"),
        table.createRow(
            "recent change of the workers",
            cluster -> cluster.disconnectWorker(2).advanceTime(2_000)),
        table.createRow(
            "attempts behind",
            cluster -> cluster.reportProgress(0, progress -> progress.setAppliedBatch(4))),
        table.createRow(
            "move under way",
            cluster ->
                cluster.state.balancing.startMove(
                    2, new BalancingProgress.Move(cluster.getWorker(1), 6, 0))));
  }
}
