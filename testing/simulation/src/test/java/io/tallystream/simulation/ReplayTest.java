package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import java.util.ArrayList;
import java.util.List;

/** The work that a recovery from lineage costs. */
class ReplayTest extends ScenarioTestBase {
  private record MapTask(long batch, int rangeIndex) {}

  @SeededTest
  void mapsEachRangeOnceWhenLineageExceedsReplayWindow(long seed) {
    shape
        .useExternalSink()
        .setPartitionCount(16)
        .putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 5_000)
        .putSetting(CoordinatorSettings.REPLAY_WINDOW_RECORDS, 50);
    startCluster(seed);
    simulator.runFor(10_000);
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.WORKER));
    ActiveFault leaderOutage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    simulator.runFor(3_000);
    List<MapTask> tasks = new ArrayList<>();
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> {
              BatchLaunch launch = message.envelope().getBatchLaunch();
              for (PlanRange range : launch.getRangesList()) {
                tasks.add(new MapTask(launch.getHeader().getBatch(), range.getRangeIndex()));
              }
            });
    outage.endFault();
    leaderOutage.endFault();
    run.waitForBatches(2);
    assertThat(getCount("replayed_batches_total")).isPositive();
    assertThat(tasks).isNotEmpty().doesNotHaveDuplicates();
    run.finishRun();
  }
}
