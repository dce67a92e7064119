package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.status.ClusterStatus.WorkerStatus;
import io.tallystream.protocol.config.Role;
import java.util.List;

/** A machine that is busier than the others gets fewer partitions and a longer timeout. */
class LoadShareTest extends ScenarioTestBase {
  private static final int PARTITION_COUNT = 48;
  private static final int EVEN_COUNT = PARTITION_COUNT / 4;

  @SeededTest
  void movesPartitionsOffBusyMachineAndKeepsSharesAfterFailover(long seed) {
    runWithUtilizations(seed, 95, 40);
    assertThat(listAttemptCounts().get(0)).isLessThanOrEqualTo(EVEN_COUNT / 2);

    setUtilizations(40, 40);
    faults.killNodes(List.of(getLeader())).endFault();
    simulator.runFor(15_000);
    assertThat(listAttemptCounts().get(0)).isLessThanOrEqualTo(EVEN_COUNT / 2);
    run.finishRun();
  }

  @SeededTest
  void keepsEvenSharesWhileNoMachineIsBusy(long seed) {
    runWithUtilizations(seed, 45, 5);
    assertThat(getCount("load_share_changes_total")).isZero();
    assertThat(listAttemptCounts()).allMatch(count -> count >= EVEN_COUNT - 3);
  }

  @SeededTest
  void keepsEvenSharesIfMaximumIsEven(long seed) {
    shape.putSetting(CoordinatorSettings.MAX_LOAD_SHARE_PERCENT, 100);
    runWithUtilizations(seed, 95, 40);
    assertThat(listAttemptCounts()).allMatch(count -> count >= EVEN_COUNT - 3);
  }

  @SeededTest
  void toleratesLongerSilenceOfBusyMachineOnly(long seed) {
    runWithUtilizations(seed, 95, 40);
    long initialCount = getCount("worker_suspicions_total");
    pauseWorker(0, 1_000);
    assertThat(getCount("worker_suspicions_total")).isEqualTo(initialCount);
    pauseWorker(1, 1_000);
    assertThat(getCount("worker_suspicions_total")).isEqualTo(initialCount + 1);
    pauseWorker(0, 2_500);
    assertThat(getCount("worker_suspicions_total")).isEqualTo(initialCount + 2);
    run.finishRun();
  }

  @SeededTest
  void toleratesLongerSilenceOfIdleMachineInBusyCluster(long seed) {
    runWithUtilizations(seed, 70, 100);
    long initialCount =
        getCount("worker_suspicions_total") + getCount("speculative_attempts_total");
    pauseWorker(0, 1_000);
    assertThat(getCount("worker_suspicions_total") + getCount("speculative_attempts_total"))
        .isEqualTo(initialCount);
    run.finishRun();
  }

  private void pauseWorker(int index, long durationMillis) {
    getWorker(index).getHost().setPaused(true);
    simulator.runFor(durationMillis);
    getWorker(index).getHost().setPaused(false);
    simulator.runFor(5_000);
  }

  private void runWithUtilizations(long seed, int firstPercent, int otherPercent) {
    shape
        .setPartitionCount(PARTITION_COUNT)
        .putSetting(CoordinatorSettings.SITE_BALANCE_INTERVAL, 2_000);
    startCluster(seed);
    setUtilizations(firstPercent, otherPercent);
    simulator.runFor(25_000);
  }

  private void setUtilizations(int firstPercent, int otherPercent) {
    faults.listHosts(Role.WORKER).forEach(host -> host.setCpuUtilizationPercent(otherPercent));
    getWorker(0).getHost().setCpuUtilizationPercent(firstPercent);
  }

  private List<Integer> listAttemptCounts() {
    return cluster.findLeader().orElseThrow().status().workers().stream()
        .map(WorkerStatus::attemptCount)
        .toList();
  }
}
