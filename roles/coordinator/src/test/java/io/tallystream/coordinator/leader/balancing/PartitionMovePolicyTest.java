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
            "backlog that waits for state memory",
            cluster ->
                cluster
                    .report(0, report -> report.setMaxHeapBytes(1 << 30))
                    .reportProgress(0, progress -> progress.setStateBytes(210 << 20))
                    .setLoad(2.5),
            "move p0 to w1",
            "checkpoint p0 on w0 to [w0, w1, w2]"),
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

  /** Three workers with 30 partitions each tolerate a gap of 4.5, of which these moves use 3.6. */
  @TestFactory
  Stream<DynamicTest> movesPartitionsBesideTheirPrimaryWithinBalance() {
    PolicyTable near =
        new PolicyTable(
            PartitionMovePolicy::new,
            () -> TestCluster.createWithLedgerBeside(2, 3, 90).publishBatches(6));
    return Stream.of(
        near.createRow(
            "even", cluster -> runPartitions(cluster, 30), "move p30 to w2", "move p60 to w2"),
        near.createRow(
            "one large state fills the round",
            cluster -> setStateBytes(runPartitions(cluster, 30), 256 << 20),
            "move p30 to w2"),
        near.createRow(
            "large state is still loading",
            cluster ->
                setStateBytes(runPartitions(cluster, 30), 32 << 20).startBackgroundLoad(0, 1)),
        near.createRow("at the limit", cluster -> runPartitions(cluster, 32)),
        near.createRow("overload", cluster -> runPartitions(cluster, 30).setLoad(2.5)));
  }

  private static TestCluster setStateBytes(TestCluster cluster, long stateBytes) {
    for (int index = 0; index < 3; index++) {
      cluster.reportProgress(index, progress -> progress.setStateBytes(stateBytes));
    }
    return cluster;
  }

  /**
   * Runs the first {@code nearCount} partitions on w2, and half of the rest on each other worker.
   */
  private static TestCluster runPartitions(TestCluster cluster, int nearCount) {
    for (int partition = 0; partition < 90; partition++) {
      cluster.runAttempt(
          partition, partition < nearCount ? 2 : partition < (90 + nearCount) / 2 ? 0 : 1, 6);
    }
    return cluster;
  }
}
