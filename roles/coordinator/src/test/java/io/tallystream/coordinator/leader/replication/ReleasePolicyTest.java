package io.tallystream.coordinator.leader.replication;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.PolicyTable;
import io.tallystream.coordinator.leader.TestCluster;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class ReleasePolicyTest {
  /** Batch 6 is published, and all three workers store batch 4 of the first of two partitions. */
  private final PolicyTable table =
      new PolicyTable(
          ReleasePolicy::new,
          () ->
              TestCluster.createSettled(
                      3, 2, Map.of(CoordinatorSettings.CHECKPOINT_INTERVAL, 10_000))
                  .publishBatches(6)
                  .storeCheckpoint(0, 4, 0, 1, 2));

  @TestFactory
  Stream<DynamicTest> plansCommands() {
    return Stream.of(
        table.createRow("partition without a checkpoint", cluster -> {}, "clear release_stalled"),
        table.createRow(
            "three copies of each",
            cluster -> cluster.storeCheckpoint(1, 5, 0, 1, 2),
            "clear release_stalled",
            "release [4, 5]"),
        table.createRow(
            "two of three possible copies",
            cluster -> cluster.storeCheckpoint(1, 5, 0, 1),
            "clear release_stalled"),
        table.createRow(
            "two of two possible copies",
            cluster -> cluster.storeCheckpoint(1, 5, 0, 1).disconnectWorker(2),
            "clear release_stalled",
            "release [4, 5]"),
        table.createRow(
            "one domain left",
            cluster -> cluster.storeCheckpoint(1, 5, 0).disconnectWorker(1).disconnectWorker(2),
            "clear release_stalled"),
        table.createRow(
            "checkpoint past the audit replica",
            cluster ->
                cluster
                    .storeCheckpoint(1, 5, 0, 1, 2)
                    .reportShard(shard -> shard.setReplicatedAuditBatch(4)),
            "clear release_stalled"),
        table.createRow(
            "one partition advances",
            cluster -> cluster.releaseBatches(3),
            "clear release_stalled",
            "release [4, 3]"),
        table.createRow(
            "nothing new", cluster -> cluster.releaseBatches(4), "clear release_stalled"),
        table.createRow(
            "recent proposal",
            cluster ->
                cluster
                    .releaseBatches(3)
                    .state
                    .checkpointProgress
                    .recordProposal(cluster.nowMillis - 999),
            "clear release_stalled"),
        table.createRow(
            "overdue", cluster -> cluster.advanceTime(20_001), "raise release_stalled"));
  }
}
