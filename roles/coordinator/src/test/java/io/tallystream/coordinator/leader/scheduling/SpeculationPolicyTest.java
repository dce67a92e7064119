package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.PolicyTable;
import io.tallystream.coordinator.leader.TestCluster;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.AllocatedRange;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.MetadataEntry;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class SpeculationPolicyTest {
  /**
   * Eight workers. The two partitions run on w0 and w3, and only the second has committed batch 7.
   */
  private final PolicyTable table =
      new PolicyTable(
          SpeculationPolicy::new,
          () ->
              TestCluster.createSettled(8, 2, Map.of())
                  .publishBatches(6)
                  .releaseBatches(2)
                  .storeCheckpoint(0, 2, 0, 1)
                  .storeCheckpoint(1, 2, 3, 4)
                  .runAttempt(0, 0, 6)
                  .runAttempt(1, 3, 6)
                  .planBatches(7)
                  .reportShard(shard -> shard.setCommittedBatches(1, 7)));

  @TestFactory
  Stream<DynamicTest> plansCommands() {
    return Stream.of(
        table.createRow("within the timeout", cluster -> cluster.advanceTime(399)),
        table.createRow(
            "past the timeout",
            cluster -> cluster.advanceTime(400),
            "start p0 on w1 from 2, committing after 5: SPECULATION"),
        table.createRow(
            "slow recent batches",
            cluster -> {
              for (int batch = 1; batch <= 5; batch++) {
                cluster.state.publication.recordPlan(batch, 0);
                cluster.state.publication.recordCommit(batch, 600);
              }
              cluster.advanceTime(1_199);
            }),
        table.createRow(
            "within the time of a replay", cluster -> planLargeBatch(cluster).advanceTime(999)),
        table.createRow(
            "past the time of a replay",
            cluster -> planLargeBatch(cluster).advanceTime(1_000),
            "start p0 on w1 from 2, committing after 5: SPECULATION"),
        table.createRow("busy cluster", cluster -> cluster.advanceTime(400).setLoad(0.8)),
        table.createRow(
            "recent recovery",
            cluster ->
                cluster.advanceTime(400).state.budget.recordRecovery(cluster.nowMillis - 1_000)),
        table.createRow(
            "too many late workers",
            cluster ->
                cluster.reportShard(shard -> shard.setCommittedBatches(1, 6)).advanceTime(400)),
        table.createRow("only replica drains", cluster -> cluster.drainWorker(1).advanceTime(400)),
        table.createRow(
            "second attempt exists", cluster -> cluster.runAttempt(0, 1, 3).advanceTime(400)));
  }

  /** Adds a second's replay for eight workers. */
  private static TestCluster planLargeBatch(TestCluster cluster) {
    RunList runs = new RunList();
    for (int index = 0; index < 5_000; index++) {
      runs.addRun(2, 1, 64_000L * index, 64_000, 0);
    }
    return cluster.appendEntry(
        MetadataEntry.newBuilder()
            .setAllocation(
                BatchAllocation.newBuilder()
                    .setPreviousPlanHash(cluster.metadata.getLastHeader().getPlanHash())
                    .addRanges(
                        AllocatedRange.newBuilder()
                            .setBlocks(TestCluster.createBlocks(7, 8))
                            .addBlockRuns(runs.encodeRuns()))));
  }
}
