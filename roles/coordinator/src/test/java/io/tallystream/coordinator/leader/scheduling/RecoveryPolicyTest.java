package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.PolicyTable;
import io.tallystream.coordinator.leader.TestCluster;
import io.tallystream.protocol.proto.DiskLevel;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class RecoveryPolicyTest {
  /** Eight workers. The only partition runs on w0, and w0 to w2 store its checkpoint of batch 2. */
  private final PolicyTable table =
      new PolicyTable(
          RecoveryPolicy::new,
          () ->
              TestCluster.createSettled(8, 1, Map.of())
                  .publishBatches(6)
                  .releaseBatches(2)
                  .storeCheckpoint(0, 2, 0, 1, 2)
                  .runAttempt(0, 0, 6));

  @TestFactory
  Stream<DynamicTest> plansCommands() {
    return Stream.of(
        table.createRow("running attempt", cluster -> {}),
        table.createRow(
            "state in the ledger, and no live checkpoint",
            cluster ->
                storeStates(cluster).disconnectWorker(0).disconnectWorker(1).disconnectWorker(2),
            "start p0 on w3 from 6 on l0, committing after 5: RECOVERY"),
        table.createRow(
            "two failed fetches",
            cluster -> failFetches(cluster, 2).disconnectWorker(0),
            "start p0 on w1 from 6 on l0, committing after 5: RECOVERY"),
        table.createRow(
            "three failed fetches",
            cluster -> failFetches(cluster, 3).disconnectWorker(0),
            "start p0 on w1 from 2, committing after 5: RECOVERY"),
        table.createRow(
            "crash",
            cluster -> cluster.disconnectWorker(0),
            "start p0 on w1 from 2, committing after 5: RECOVERY"),
        table.createRow(
            "silence",
            cluster -> cluster.suspectWorkers(0),
            "start p0 on w1 from 2, committing after 5: RECOVERY"),
        table.createRow(
            "silence of many workers at once", cluster -> cluster.suspectWorkers(0, 5, 6)),
        table.createRow(
            "silence of many workers past a pause",
            cluster -> cluster.suspectWorkers(0, 5, 6).advanceTime(3_000),
            "start p0 on w1 from 2, committing after 5: RECOVERY"),
        table.createRow(
            "newer checkpoint",
            cluster -> cluster.storeCheckpoint(0, 5, 4).disconnectWorker(0),
            "start p0 on w4 from 5, committing after 5: RECOVERY"),
        table.createRow(
            "checkpoint past the commits of the shard",
            cluster ->
                cluster
                    .storeCheckpoint(0, 5, 4)
                    .reportShard(shard -> shard.setCommittedBatches(0, 4))
                    .disconnectWorker(0),
            "start p0 on w1 from 2, committing after 3: RECOVERY"),
        table.createRow(
            "draining replica",
            cluster -> cluster.drainWorker(1).disconnectWorker(0),
            "start p0 on w2 from 2, committing after 5: RECOVERY"),
        table.createRow(
            "replica with a busy disk",
            cluster -> cluster.disconnectWorker(0).getWorker(1).setDiskWaitMillis(500),
            "start p0 on w2 from 2, committing after 5: RECOVERY"),
        table.createRow(
            "only a degraded replica",
            cluster -> cluster.degradeWorker(2, false).disconnectWorker(0).disconnectWorker(1),
            "start p0 on w2 from 2, committing after 5: RECOVERY"),
        table.createRow(
            "replica without room",
            cluster ->
                cluster
                    .reportProgress(0, progress -> progress.setStateBytes(100 << 20))
                    .report(1, report -> report.setMaxHeapBytes(128 << 20))
                    .disconnectWorker(0),
            "start p0 on w2 from 2, committing after 5: RECOVERY"),
        table.createRow(
            "reseeding shard",
            cluster ->
                cluster
                    .disconnectWorker(0)
                    .reportShard(shard -> shard.setRebuilding(true).setCommittedBatches(0, -1)),
            "start p0 on w1 from 2, seeding: RECOVERY"),
        table.createRow(
            "unfenced shard",
            cluster -> cluster.disconnectWorker(0).reportShard(shard -> shard.setFenced(false))),
        table.createRow(
            "every replica unreachable",
            cluster ->
                cluster
                    .disconnectWorker(0)
                    .disconnectWorker(1)
                    .disconnectWorker(2)
                    .advanceTime(60_000)),
        table.createRow(
            "checkpoint on no worker",
            cluster -> cluster.releaseBatches(4).report(0, WorkerReport.Builder::clearAttempts),
            "raise checkpoint_missing"),
        table.createRow(
            "replicas without room, of which one has a full disk",
            cluster ->
                cluster
                    .reportProgress(0, progress -> progress.setStateBytes(100 << 20))
                    .report(2, report -> report.setMaxHeapBytes(128 << 20))
                    .report(
                        1,
                        report ->
                            report
                                .setMaxHeapBytes(128 << 20)
                                .setStorage(
                                    report.getStorage().toBuilder()
                                        .setDiskLevel(DiskLevel.DISK_LEVEL_NO_CHECKPOINTS)))
                    .disconnectWorker(0),
            "start p0 on w2 from 2, committing after 5: RECOVERY"),
        table.createRow(
            "repeated failure of a task, after the backoff",
            cluster ->
                cluster
                    .report(0, WorkerReport.Builder::clearAttempts)
                    .runAttempt(0, 0, 2)
                    .report(0, WorkerReport.Builder::clearAttempts)
                    .advanceTime(250),
            "start p0 on w1 from 2, committing after 5: RECOVERY"),
        table.createRow(
            "first failure of a task",
            cluster -> cluster.report(0, WorkerReport.Builder::clearAttempts),
            "start p0 on w0 from 2, committing after 5: RECOVERY"),
        table.createRow(
            "repeated failure of a task",
            cluster ->
                cluster
                    .report(0, WorkerReport.Builder::clearAttempts)
                    .runAttempt(0, 0, 2)
                    .report(0, WorkerReport.Builder::clearAttempts)));
  }

  @TestFactory
  Stream<DynamicTest> spreadsFirstAttemptsAndStandbys() {
    PolicyTable empty =
        new PolicyTable(
            RecoveryPolicy::new,
            () -> TestCluster.createSettled(3, 2, Map.of(CoordinatorSettings.STANDBY_PERCENT, 50)));
    return Stream.of(
        empty.createRow(
            "no attempts",
            cluster -> {},
            "start p0 on w0 from 0, committing after 0: ASSIGNMENT",
            "start p1 on w1 from 0, committing after 0: ASSIGNMENT"),
        empty.createRow(
            "missing standby",
            cluster -> cluster.runAttempt(0, 0, 0).runAttempt(1, 1, 0),
            "start p0 on w2 from 0, committing after 0: ASSIGNMENT"),
        empty.createRow(
            "silence beside a standby",
            cluster ->
                cluster
                    .runAttempt(0, 0, 0)
                    .runAttempt(0, 1, 0)
                    .runAttempt(1, 1, 0)
                    .suspectWorkers(0)));
  }

  /** Four workers, four partitions, and the shard beside w2. */
  @TestFactory
  Stream<DynamicTest> prefersWorkerBesideLedger() {
    PolicyTable near =
        new PolicyTable(RecoveryPolicy::new, () -> TestCluster.createWithLedgerBeside(2, 4, 4));
    return Stream.of(
        near.createRow(
            "first assignment, up to an even share",
            cluster -> {},
            "start p0 on w2 from 0, committing after 0: ASSIGNMENT",
            "start p1 on w0 from 0, committing after 0: ASSIGNMENT",
            "start p2 on w1 from 0, committing after 0: ASSIGNMENT",
            "start p3 on w3 from 0, committing after 0: ASSIGNMENT"),
        near.createRow(
            "crash, beyond an even share",
            cluster ->
                cluster
                    .publishBatches(6)
                    .runAttempt(0, 0, 6)
                    .runAttempt(1, 0, 6)
                    .runAttempt(2, 2, 6)
                    .runAttempt(3, 3, 6)
                    .disconnectWorker(0),
            "start p0 on w2 from 6 on l0, committing after 5: RECOVERY",
            "start p1 on w2 from 6 on l0, committing after 5: RECOVERY"));
  }

  private static TestCluster storeStates(TestCluster cluster) {
    return cluster.reportShard(shard -> shard.setStoresState(true));
  }

  private static TestCluster failFetches(TestCluster cluster, int count) {
    for (int index = 0; index < count; index++) {
      cluster
          .reportProgress(0, progress -> progress.setLoading(true).setSourceFailed(false))
          .reportProgress(0, progress -> progress.setSourceFailed(true));
    }
    return storeStates(cluster);
  }
}
