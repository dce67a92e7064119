package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.model.WindowedUsageModel;
import io.tallystream.simulation.workload.TrafficProfile;
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.ingest.IngestSettings;
import org.junit.jupiter.api.Test;

/** Input is accepted up to the disk bound, then refused, and the backlog drains by itself. */
class OverloadTest extends ScenarioTestBase {
  @SeededTest
  void ingestsWithoutLeaderUpToLogBound(long seed) {
    shape.putSetting(StorageSettings.MAX_LOG_BYTES, 60_000);
    startCluster(seed);
    fillLogsAndDrain(faults.killNodes(cluster.listNodes(Role.COORDINATOR)));
  }

  @SeededTest
  void ingestsWithoutLedgerUntilDisksAreFull(long seed) {
    shape.putSetting(StorageSettings.DISK_RESERVE_BYTES, 40_000);
    startCluster(seed);
    faults.listHosts(Role.WORKER).forEach(host -> host.getDisk().setCapacityBytes(160_000));
    fillLogsAndDrain(faults.killNodes(cluster.listNodes(Role.LEDGER)));
  }

  @SeededTest
  void rejectsPoisonAndOverflowingRecordsAndBillsTheirNeighbours(long seed) {
    traffic = new TrafficProfile(3, 30, 8, 100, 0.1, 0.05, 0, 0.1, true);
    startCluster(seed);
    run.waitForBatches(30);
    run.finishRun();
    assertThat(run.getHistory().listRejectReasons()).contains("volume_too_large", "total_overflow");
  }

  /** The settings and traffic of a random seed whose backlog once missed the liveness timeout. */
  @SeededTest
  void boundsUnreleasedPlansByTheLeadersHeap(long seed) {
    shape.putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 3_600_000);
    startCluster(seed);
    // An eighth of this heap holds fewer than 64 ranges, and each batch has at least one.
    faults.listHosts(Role.COORDINATOR).forEach(host -> host.setMaxHeapBytes(1 << 20));

    for (int index = 0; index < 100; index++) {
      run.waitForBatches(1);
      assertThat(run.getHistory().getPlannedBatch() - run.getHistory().getReleasedBatch())
          .isLessThanOrEqualTo(64);
    }
    run.finishRun();
  }

  @Test
  void drainsBacklogThroughFullLedgerQueue() {
    shape
        .setWorkerCount(5)
        .setPartitionCount(11)
        .setBatchIntervalMillis(54)
        .putSetting(LedgerSettings.WRITE_QUEUE_BYTES, 576)
        .putSetting(CoordinatorSettings.MAX_BATCH_RECORDS, 46)
        .putSetting(CoordinatorSettings.MAX_BATCH_RUNS, 29)
        .putSetting(IngestSettings.MAX_BLOCK_RECORDS, 9);
    traffic = new TrafficProfile(2, 3, 14, 18, 0.38, 0.19, 0.007, 0.047, false);
    model = new WindowedUsageModel(shape.getPartitionCount());
    startCluster(1);
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    simulator.runFor(40_000);
    outage.endFault();
    run.finishRun();
    assertThat(getCount("ledger_busy_refusals_total")).isPositive();
  }

  private void fillLogsAndDrain(ActiveFault outage) {
    int initialCount = getAcknowledgedCount();
    simulator.runFor(60_000);
    int countAtBound = getAcknowledgedCount();
    simulator.runFor(10_000);
    assertThat(countAtBound).isGreaterThan(initialCount + 500).isEqualTo(getAcknowledgedCount());
    assertThat(getCount("ingest_log_full_deferrals_total")).isPositive();
    outage.endFault();
    run.waitForBatches(20);
    run.finishRun();
    assertThat(getAcknowledgedCount()).isGreaterThan(countAtBound);
  }
}
