package io.tallystream.coordinator.leader.balancing;

import io.tallystream.coordinator.leader.PolicyTable;
import io.tallystream.coordinator.leader.TestCluster;
import io.tallystream.coordinator.leader.state.BalancingProgress;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class MoveCompletionPolicyTest {
  /** The only partition has just started to move from w0 to w3, at batch 6. */
  private final PolicyTable table =
      new PolicyTable(MoveCompletionPolicy::new, () -> createCluster());

  @TestFactory
  Stream<DynamicTest> plansCommands() {
    return Stream.of(
        table.createRow(
            "checkpoint has arrived",
            cluster -> cluster.storeCheckpoint(0, 6, 3),
            "start p0 on w3 from 6, committing after 5: MOVE",
            "EndMove[partition=0]"),
        table.createRow(
            "older checkpoint", cluster -> cluster.storeCheckpoint(0, 5, 3).advanceTime(10_000)),
        table.createRow("timeout", cluster -> cluster.advanceTime(10_001), "EndMove[partition=0]"),
        table.createRow(
            "target has failed",
            cluster -> cluster.disconnectWorker(3).advanceTime(5_000),
            "EndMove[partition=0]"));
  }

  private static TestCluster createCluster() {
    TestCluster cluster =
        TestCluster.createSettled(4, 1, Map.of()).publishBatches(6).runAttempt(0, 0, 6);
    cluster.state.balancing.startMove(
        0, new BalancingProgress.Move(cluster.getWorker(3), 6, cluster.nowMillis));
    return cluster;
  }
}
