package io.tallystream.coordinator.leader.replication;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.PolicyTable;
import io.tallystream.coordinator.leader.TestCluster;
import io.tallystream.protocol.config.Setting;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class CheckpointPolicyTest {
  /** Three workers run two partitions. A round of 10 s has just ended, with no credit left. */
  private final PolicyTable table = new PolicyTable(CheckpointPolicy::new, () -> createCluster());

  @TestFactory
  Stream<DynamicTest> plansCommands() {
    return Stream.of(
        table.createRow("too early", cluster -> cluster.advanceTime(2_500), "credit 0.50"),
        table.createRow(
            "one is due",
            cluster -> cluster.advanceTime(5_000),
            "checkpoint p0 on w0 to [w0, w1, w2]",
            "credit 0.00"),
        table.createRow(
            "the oldest partition's worker still replicates a large state",
            cluster ->
                cluster
                    .runAttempt(1, 0, 6)
                    .reportProgress(
                        0,
                        progress ->
                            progress
                                .setStateBytes(1L << 30)
                                .setCheckpointing(progress.getPartition() == 1))
                    .advanceTime(5_000),
            "credit 1.00"),
        table.createRow(
            "oldest first",
            cluster -> cluster.storeCheckpoint(0, 3, 0, 1, 2).advanceTime(5_000),
            "checkpoint p1 on w1 to [w0, w1, w2]",
            "credit 0.00"),
        table.createRow(
            "recently requested",
            cluster ->
                cluster
                    .advanceTime(5_000)
                    .state
                    .checkpointProgress
                    .recordRequest(0, cluster.nowMillis - 2_999),
            "checkpoint p1 on w1 to [w0, w1, w2]",
            "credit 0.00"),
        table.createRow(
            "still being written",
            cluster ->
                cluster
                    .reportProgress(0, progress -> progress.setCheckpointing(true))
                    .advanceTime(5_000),
            "checkpoint p1 on w1 to [w0, w1, w2]",
            "credit 0.00"),
        table.createRow(
            "all current",
            cluster ->
                cluster
                    .storeCheckpoint(0, 6, 0, 1, 2)
                    .storeCheckpoint(1, 6, 0, 1, 2)
                    .advanceTime(50_000),
            "credit 1.00"),
        table.createRow(
            "filling log",
            cluster ->
                cluster
                    .reportStorage(2, storage -> storage.setLogUsagePercent(60))
                    .advanceTime(250),
            "credit 0.40"),
        table.createRow(
            "replay after a replan",
            cluster -> cluster.advanceTime(250).state.checkpointProgress.recordReplan(6),
            "credit 0.40"),
        table.createRow(
            "replan with the states in the ledger",
            cluster ->
                cluster
                    .reportShard(shard -> shard.setStoresState(true))
                    .advanceTime(250)
                    .state
                    .checkpointProgress
                    .recordReplan(6),
            "credit 0.05"),
        table.createRow(
            "full log",
            cluster ->
                cluster
                    .reportStorage(2, storage -> storage.setLogUsagePercent(100))
                    .advanceTime(250),
            "checkpoint p0 on w0 to [w0, w1, w2]",
            "credit 0.60"),
        table.createRow(
            "degraded owner",
            cluster -> cluster.degradeWorker(0, false).advanceTime(5_000),
            "checkpoint p0 on w0 to [w1, w2]",
            "credit 0.00"),
        table.createRow(
            "one domain left",
            cluster -> cluster.disconnectWorker(1).disconnectWorker(2).advanceTime(5_000)),
        table.createRow(
            "ledger behind",
            cluster ->
                cluster.reportShard(shard -> shard.setPublishedBatch(5)).advanceTime(5_000)));
  }

  /** Each row lets 3 s pass, which is a tenth of the default interval. */
  @TestFactory
  Stream<DynamicTest> stretchesDefaultIntervalForStateInLedger() {
    PolicyTable defaults = new PolicyTable(CheckpointPolicy::new, () -> createCluster(Map.of()));
    return Stream.of(
        defaults.createRow(
            "small state", cluster -> reportState(cluster, true, 100), "credit 0.20"),
        defaults.createRow(
            "medium state", cluster -> reportState(cluster, true, 256), "credit 0.10"),
        defaults.createRow(
            "large state", cluster -> reportState(cluster, true, 4_096), "credit 0.02"),
        defaults.createRow(
            "another sink", cluster -> reportState(cluster, false, 4_096), "credit 0.20"),
        defaults.createRow(
            "log half full",
            cluster ->
                reportState(cluster, true, 4_096)
                    .reportStorage(2, storage -> storage.setLogUsagePercent(50)),
            "credit 0.20"),
        table.createRow(
            "interval given", cluster -> reportState(cluster, true, 4_096), "credit 0.60"));
  }

  private static TestCluster reportState(
      TestCluster cluster, boolean inLedger, long mebibytesPerPartition) {
    for (int index = 0; index < 2; index++) {
      cluster.reportProgress(
          index, progress -> progress.setStateBytes(mebibytesPerPartition << 20));
    }
    return cluster.reportShard(shard -> shard.setStoresState(inLedger)).advanceTime(3_000);
  }

  private static TestCluster createCluster() {
    return createCluster(Map.of(CoordinatorSettings.CHECKPOINT_INTERVAL, 10_000));
  }

  private static TestCluster createCluster(Map<Setting, Integer> settings) {
    TestCluster cluster =
        TestCluster.createSettled(3, 2, settings)
            .publishBatches(6)
            .runAttempt(0, 0, 6)
            .runAttempt(1, 1, 6);
    cluster.state.checkpointProgress.setCredit(0, 6);
    cluster.state.checkpointProgress.finishRound(0, 6, cluster.nowMillis);
    return cluster;
  }
}
