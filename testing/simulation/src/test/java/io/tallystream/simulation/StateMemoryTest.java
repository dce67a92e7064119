package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.workload.TrafficProfile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Input stops before the job's state fills the heaps, and resumes once there is room. */
class StateMemoryTest extends ScenarioTestBase {
  @SeededTest
  void warnsThenRefusesInputAndResumesWithLargerHeaps(long seed) {
    startWithGrowingState(seed);
    long stateBytes = measureWorkerState();
    setHeaps(stateBytes * 26 / 10);

    assertThat(waitForAlarm("Input is refused at that limit")).contains("worker-", "Add workers");
    setHeaps(stateBytes * 21 / 10);
    assertInputRefused();
    faults.killNodes(List.of(getLeader())).endFault();
    assertInputRefused();

    int refusedCount = getAcknowledgedCount();
    setHeaps(SimulatedHost.DEFAULT_HEAP_BYTES - 1);
    run.waitUntil("input", () -> getAcknowledgedCount() > refusedCount);
    run.finishRun();
  }

  @SeededTest
  void stopsPlanningTheBacklogOfAnOutageAtTheLimit(long seed) {
    shape.putSetting(CoordinatorSettings.MAX_BATCH_RECORDS, 100);
    startWithGrowingState(seed);
    long stateBytes = measureWorkerState();
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.LEDGER));
    simulator.runFor(5_000);
    setHeaps(stateBytes * 2);
    run.getWorkload().setProducing(false);
    outage.endFault();

    assertInputRefused();
    assertThat(
            run.getWorkload()
                .getHistory()
                .streamRecords()
                .filter(sent -> sent.isAcknowledged() && !sent.isPlanned())
                .count())
        .isPositive();
    setHeaps(SimulatedHost.DEFAULT_HEAP_BYTES - 1);
    run.finishRun();
  }

  @SeededTest
  void givesTheFirstWorkerOfAColdStartOnlyWhatFits(long seed) {
    startWithGrowingState(seed);
    setHeaps(measureWorkerState() * 4);
    ActiveFault absence = faults.killNodes(cluster.listNodes(Role.WORKER).subList(1, 4));
    faults.killNodes(cluster.listNodes(Role.COORDINATOR)).endFault();
    faults.killNodes(List.of(getWorker(0))).endFault();

    waitForAlarm("No live worker has room");

    setHeaps(SimulatedHost.DEFAULT_HEAP_BYTES - 1);
    absence.endFault();
    run.finishRun();
  }

  @SeededTest
  void addedWorkerTakesPartitionsThatNoOwnerCanRun(long seed) {
    startWithGrowingState(seed);
    setHeaps(measureWorkerState() * 5 / 4);
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.WORKER));
    simulator.runFor(1_000);
    outage.endFault();
    waitForAlarm("No live worker has room");
    assertInputRefused();

    int refusedCount = getAcknowledgedCount();
    for (String domain : List.of("added-a", "added-b", "added-c", "added-d")) {
      faults.getResizer().addWorker(domain);
      run.waitUntil("the addition", () -> !faults.getResizer().isResizing());
    }
    run.waitUntil("input", () -> getAcknowledgedCount() > refusedCount);
    setHeaps(SimulatedHost.DEFAULT_HEAP_BYTES - 1); // The final check adds every subscriber.
    run.finishRun();
  }

  @SeededTest
  void expiryTimeRunsWithFullMemoryUntilASenderIsDeferred(long seed) {
    fillMemoryWithoutSenders(seed);

    assertThat(measureExpiryMillis(30_000)).isGreaterThan(20_000);
    assertThat(cluster.findLeader().orElseThrow().status().notes())
        .contains("Every live worker refuses or limits input.");

    run.getWorkload().setProducing(true);
    simulator.runFor(5_000);
    assertThat(measureExpiryMillis(30_000)).isZero();

    setHeaps(SimulatedHost.DEFAULT_HEAP_BYTES - 1);
    run.finishRun();
  }

  @SeededTest
  void stopsExpiryTimeAfterAWorkerRestartsWithFullMemory(long seed) {
    fillMemoryWithoutSenders(seed);

    faults.killNodes(List.of(getWorker(0))).endFault();
    simulator.runFor(15_000);

    assertThat(measureExpiryMillis(30_000)).isZero();
    setHeaps(SimulatedHost.DEFAULT_HEAP_BYTES - 1);
    run.getWorkload().setProducing(true);
    assertThat(measureExpiryMillis(30_000)).isPositive();
    run.finishRun();
  }

  private void fillMemoryWithoutSenders(long seed) {
    startWithGrowingState(seed);
    run.getWorkload().setProducing(false);
    simulator.runFor(15_000);
    setHeaps(measureWorkerState() * 21 / 10);
    waitForAlarm("Input is refused until there is room");
    simulator.runFor(5_000);
  }

  private long measureExpiryMillis(long durationMillis) {
    long startMillis = getLastHeader().getTimes().getExpiryTimeMillis();
    simulator.runFor(durationMillis);
    return getLastHeader().getTimes().getExpiryTimeMillis() - startMillis;
  }

  private void startWithGrowingState(long seed) {
    traffic = new TrafficProfile(3, 5_000, 8, 100, 0, 0, 0, 0, false);
    shape.setPartitionCount(32);
    startCluster(seed);
    simulator.runFor(5_000);
  }

  /** Returns the mean state of a worker. */
  private long measureWorkerState() {
    Map<Integer, Long> bytesByPartition = new HashMap<>();
    while (bytesByPartition.size() < shape.getPartitionCount()) {
      waitForMessage(message -> message.envelope().getWorkerReport().getAttemptsCount() > 0)
          .envelope()
          .getWorkerReport()
          .getAttemptsList()
          .forEach(
              attempt -> bytesByPartition.put(attempt.getPartition(), attempt.getStateBytes()));
    }
    return bytesByPartition.values().stream().mapToLong(Long::longValue).sum()
        / cluster.listNodes(Role.WORKER).size();
  }

  private void setHeaps(long byteCount) {
    faults.listHosts(Role.WORKER).forEach(host -> host.setMaxHeapBytes(byteCount));
  }

  private void assertInputRefused() {
    waitForAlarm("Input is refused until there is room");
    simulator.runFor(2_000);
    int acknowledgedCount = getAcknowledgedCount();
    simulator.runFor(10_000);
    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
  }
}
