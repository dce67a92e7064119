package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.invariant.WatermarkFollowsSenders;
import io.tallystream.simulation.model.WindowedUsageModel;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.workload.TrafficProfile;
import java.util.List;

/** Bounds the watermark of every batch from below while input continues. */
class WatermarkProgressTest extends ScenarioTestBase {
  private static final int MAX_LAG_BATCH_COUNT = 4;
  private static final int RECOVERY_BATCH_COUNT = 15;
  private static final int CHECKED_BATCH_COUNT = 25;

  @SeededTest
  void followsSlowestStreamInEveryBatchAfterEachFault(long seed) {
    model = new WindowedUsageModel(shape.getPartitionCount());
    // No site restarts, since its abandoned stream would hold the watermark until it is idle.
    traffic = new TrafficProfile(3, 30, 8, 100, 0.1, 0.05, 0, 0.01, false, 0, 0, 2_000, 0);
    startCluster(seed);
    checkBatches();

    faults.killNodes(List.of(getLeader())).endFault();
    checkBatches();
    faults.cutPower(cluster.listNodes()).endFault();
    checkBatches();
    wipeNodes(List.of(getWorker(0)));
    checkBatches();
    faults.killNodes(List.of(getWorker(1)));
    checkBatches();
    faults.killNodes(List.of(getLeader())).endFault();
    checkBatches();
    faults.getResizer().removeWorker(getWorker(1));
    checkBatches();
    run.waitUntil("the removal", () -> !faults.getResizer().isResizing());
    faults.getResizer().addWorker("added");
    checkBatches();
    getLeader().getHost().shiftWallClock(-3_600_000);
    checkBatches();
    run.finishRun();
  }

  @SeededTest
  void waitsForSlowStartupAfterAllWorkersRestart(long seed) {
    model = new WindowedUsageModel(shape.getPartitionCount());
    traffic = new TrafficProfile(3, 30, 8, 100, 0, 0, 0, 0, false);
    startCluster(seed);
    checkBatches();

    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.WORKER));
    SimulatedHost slowHost = getWorker(0).getHost();
    slowHost.getDisk().stallDisk(20_000);
    outage.endFault();
    run.waitForBatches(RECOVERY_BATCH_COUNT);
    long watermarkMillis = getLastHeader().getWatermarkMillis();
    run.waitForBatches(CHECKED_BATCH_COUNT);

    assertThat(slowHost.isStarting()).isTrue();
    assertThat(getLastHeader().getWatermarkMillis()).isEqualTo(watermarkMillis);
    run.waitUntil("the end of the startup", () -> !slowHost.isStarting());
    checkBatches();
    run.finishRun();
  }

  private void checkBatches() {
    run.waitForBatches(RECOVERY_BATCH_COUNT);
    long firstBatch = run.getHistory().getPlannedBatch();
    long firstWatermarkMillis = getLastHeader().getWatermarkMillis();
    run.waitForBatches(CHECKED_BATCH_COUNT);
    WatermarkFollowsSenders invariant = new WatermarkFollowsSenders(run.getHistory());
    for (long batch = firstBatch; batch <= run.getHistory().getPlannedBatch(); batch++) {
      invariant.checkBatch(batch, batch - MAX_LAG_BATCH_COUNT);
    }
    assertThat(getLastHeader().getWatermarkMillis()).isGreaterThan(firstWatermarkMillis);
  }
}
