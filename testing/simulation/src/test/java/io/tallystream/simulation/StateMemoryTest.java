package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.model.SessionTotalsModel;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.workload.TrafficProfile;
import io.tallystream.worker.spill.SpillDirectory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** State beyond the workers' heaps is spilled, and neither stops billing nor changes a total. */
class StateMemoryTest extends ScenarioTestBase {
  private static final int PARTITION_COUNT = 32;

  @SeededTest
  void billsThroughFaultsAndDeletesSpillFilesOnceTheStateFits(long seed) {
    startWithSpilledState(seed);
    ActiveFault loss = faults.killNodes(List.of(getWorker(0)));
    waitForNewRecords();
    loss.endFault();
    faults.killNodes(List.of(getLeader())).endFault();
    waitForNewRecords();
    setHeaps(SimulatedHost.DEFAULT_HEAP_BYTES - 1);
    run.waitUntil("no spill file", () -> countSpillFiles() == 0);
    run.finishRun();
  }

  @SeededTest
  void billsTheBacklogOfAnOutage(long seed) {
    shape.putSetting(CoordinatorSettings.MAX_BATCH_RECORDS, 100);
    startWithSpilledState(seed);
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.LEDGER));
    simulator.runFor(5_000);
    outage.endFault();
    finishWithDefaultHeaps();
  }

  @SeededTest
  void restartsAllWorkersWithLessHeapThanState(long seed) {
    startWithSpilledState(seed);
    faults.killNodes(cluster.listNodes(Role.WORKER)).endFault();
    finishWithDefaultHeaps();
  }

  @SeededTest
  void failsTheAttemptOfADamagedSpillFile(long seed) {
    startWithSpilledState(seed);
    SimulatedHost host = getWorker(0).getHost();
    AtomicLong failureCount =
        host.getEnvironment().getMetrics().getMetric("attempt_failures_total", "").value();
    assertThat(failureCount).hasValue(0);
    for (int count = 0; count < 8; count++) {
      host.getDisk().flipRandomBit(StateMemoryTest::isSpillFile);
    }
    run.waitUntil("a failed attempt", () -> failureCount.get() > 0);
    finishWithDefaultHeaps();
  }

  @SeededTest
  void advancesExpiryTimeWhileStateIsSpilled(long seed) {
    startWithSpilledState(seed);
    assertThat(measureExpiryMillis(30_000)).isGreaterThan(20_000);
    finishWithDefaultHeaps();
  }

  @SeededTest
  void spillsEveryStageThroughLossOfWorker(long seed) {
    model = new SessionTotalsModel(PARTITION_COUNT);
    startWithGrowingState(seed);
    setHeaps(measureWorkerState() / 10);
    // The stages have 10, 11 and 11 partitions, so two stages alone have at most 22.
    run.waitUntil("spill files", () -> countSpillFiles() > 22);
    ActiveFault loss = faults.killNodes(List.of(getWorker(0)));
    waitForNewRecords();
    loss.endFault();
    finishWithDefaultHeaps();
  }

  private void startWithSpilledState(long seed) {
    startWithGrowingState(seed);
    setHeaps(measureWorkerState() / 3);
    assertThat(waitForAlarm("The rest is spilled to disk")).contains("worker-", "Add workers");
    run.waitUntil("spill files", () -> countSpillFiles() > shape.getPartitionCount() / 2);
  }

  private void finishWithDefaultHeaps() {
    waitForNewRecords();
    setHeaps(SimulatedHost.DEFAULT_HEAP_BYTES - 1); // The final check allows no alarm.
    run.finishRun();
  }

  private void waitForNewRecords() {
    int acknowledgedCount = getAcknowledgedCount();
    long batch =
        getLastHeader().getBatch() + 2 * CoordinatorSettings.MAX_UNPUBLISHED_BATCHES.defaultValue();
    run.waitUntil("input", () -> getAcknowledgedCount() > acknowledgedCount);
    run.waitUntil(
        "publication",
        () -> cluster.findLeader().isPresent() && getLastHeader().getBatch() > batch);
  }

  private long countSpillFiles() {
    return faults.listHosts(Role.WORKER).stream()
        .flatMap(host -> host.getDisk().listFiles().stream())
        .filter(StateMemoryTest::isSpillFile)
        .count();
  }

  private static boolean isSpillFile(String name) {
    return name.startsWith(SpillDirectory.FILE_PREFIX);
  }

  private long measureExpiryMillis(long durationMillis) {
    long startMillis = getLastHeader().getTimes().getExpiryTimeMillis();
    simulator.runFor(durationMillis);
    return getLastHeader().getTimes().getExpiryTimeMillis() - startMillis;
  }

  private void startWithGrowingState(long seed) {
    traffic = new TrafficProfile(3, 5_000, 8, 100, 0, 0, 0, 0, false);
    shape.setPartitionCount(PARTITION_COUNT);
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
}
