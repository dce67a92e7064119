package io.tallystream.coordinator.leader.replication;

import io.tallystream.coordinator.leader.PolicyTable;
import io.tallystream.coordinator.leader.TestCluster;
import io.tallystream.coordinator.leader.state.Command.FinishRepairRound;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class RepairPolicyTest {
  /**
   * Four workers, of which w0 to w2 store blocks 0 to 5 and the released checkpoint. The writer has
   * restarted.
   */
  private final PolicyTable table =
      new PolicyTable(
          RepairPolicy::new,
          () ->
              TestCluster.createSettled(4, 1, Map.of())
                  .publishBatches(6)
                  .releaseBatches(2)
                  .storeCheckpoint(0, 2, 0, 1, 2)
                  .reportStorage(0, storage -> storage.clearOwnSegment()));

  @TestFactory
  Stream<DynamicTest> plansCopiesOfReleasedBlocks() {
    return Stream.of(
        table.createRow(
            "lost copy without free retention capacity",
            cluster -> deleteReleasedBlocks(cluster),
            "retain blocks 0 to 2 from w0 on w3",
            "incomplete"),
        table.createRow(
            "lost copy",
            cluster ->
                deleteReleasedBlocks(cluster)
                    .reportStorage(3, storage -> storage.setHasRetentionCapacity(true)),
            "retain blocks 0 to 2 from w0 on w3",
            "incomplete"),
        table.createRow(
            "drain without free retention capacity",
            cluster -> cluster.drainWorker(2),
            "copy blocks 2 to 6 from w0 to w3",
            "copy checkpoint p0 from w0 to w3",
            "retain blocks 0 to 2 from w0 on w3",
            "incomplete"),
        table.createRow(
            "drain under overload",
            cluster -> cluster.drainWorker(2).setLoad(100),
            "copy blocks 2 to 6 from w0 to w3",
            "copy checkpoint p0 from w0 to w3",
            "retain blocks 0 to 2 from w0 on w3",
            "incomplete"),
        table.createRow(
            "expired copy",
            cluster ->
                deleteReleasedBlocks(cluster)
                    .reportStorage(
                        2, storage -> storage.addExpiredBlocks(TestCluster.createBlocks(0, 2)))
                    .reportStorage(3, storage -> storage.setHasRetentionCapacity(true)),
            "complete"));
  }

  private static TestCluster deleteReleasedBlocks(TestCluster cluster) {
    return cluster.reportStorage(
        2, storage -> storage.clearBlocks().addBlocks(TestCluster.createBlocks(2, 6)));
  }

  @TestFactory
  Stream<DynamicTest> plansCommands() {
    return Stream.of(
        table.createRow("three copies", cluster -> {}, "complete"),
        table.createRow(
            "replica may return",
            cluster -> cluster.disconnectWorker(2).advanceTime(9_999),
            "incomplete"),
        table.createRow(
            "replica is lost",
            cluster -> cluster.disconnectWorker(2).advanceTime(10_000),
            "copy blocks 2 to 6 from w0 to w3",
            "copy checkpoint p0 from w0 to w3",
            "retain blocks 0 to 2 from w0 on w3",
            "incomplete"),
        table.createRow(
            "one live copy",
            cluster -> cluster.disconnectWorker(1).disconnectWorker(2),
            "copy blocks 2 to 6 from w0 to w3",
            "copy checkpoint p0 from w0 to w3",
            "incomplete"),
        table.createRow(
            "recently degraded replica", cluster -> cluster.degradeWorker(0, false), "incomplete"),
        table.createRow(
            "long degraded replica",
            cluster -> cluster.degradeWorker(0, false).advanceTime(10_000),
            "copy blocks 2 to 6 from w1 to w3",
            "copy checkpoint p0 from w1 to w3",
            "retain blocks 0 to 2 from w1 on w3",
            "incomplete"),
        table.createRow(
            "blocks of a live writer may be in flight",
            cluster -> cluster.planBatches(6).storeBlocks(0, 0, 9),
            "complete"),
        table.createRow(
            "planned block on no worker",
            cluster ->
                cluster
                    .planBatches(7)
                    .storeBlocks(0, 0, 6)
                    .storeBlocks(1, 0, 6)
                    .storeBlocks(2, 0, 6),
            "raise blocks_missing",
            "incomplete"),
        table.createRow(
            "published block on no worker",
            cluster -> cluster.storeBlocks(0, 0, 5).storeBlocks(1, 0, 5).storeBlocks(2, 0, 5),
            "raise lineage_missing",
            "incomplete"),
        table.createRow(
            "planned block on no reachable worker",
            cluster -> cluster.storeBlocks(0, 0, 5).storeBlocks(1, 0, 5).disconnectWorker(2),
            "incomplete"),
        table.createRow(
            "recent round",
            cluster ->
                cluster.state.repair.finishRound(
                    new FinishRepairRound(true, true, Map.of()), cluster.nowMillis - 199)));
  }
}
