package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.protocol.config.Role;

/** A worker whose tasks are far slower than the others', although it answers every poll. */
class SlowCpuTest extends ScenarioTestBase {
  @SeededTest
  void publishesPastWorkerWithSlowMapTasks(long seed) {
    checkStall(seed, 200_000, 20);
  }

  @SeededTest
  void publishesPastWorkerWithSlowReduceTasks(long seed) {
    checkStall(seed, 500, 20_000);
  }

  private void checkStall(long seed, long microsPerMappedRecord, long microsPerReducedByte) {
    shape
        .setWorkerCount(8)
        .setDomainCount(8)
        .setPartitionCount(32)
        .putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 10_000);
    startCluster(seed);
    cluster.listNodes(Role.WORKER).forEach(worker -> worker.getCpuCost().setCosts(500, 20));
    simulator.runFor(5_000);
    getWorker(0).getCpuCost().setCosts(microsPerMappedRecord, microsPerReducedByte);
    assertThat(measureMaxStall(50)).isLessThan(5_000);
    getWorker(0).getCpuCost().setCosts(0, 0);
    run.finishRun();
  }
}
