package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.transport.MessengerSettings;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.workload.SentRecord;
import io.tallystream.simulation.workload.TrafficProfile;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** With tasks that cost CPU time, input beyond the capacity waits at the sites. */
class AdmissionTest extends ScenarioTestBase {
  /** Each of the 4 workers maps 25 records/s, and the sites send about 270. */
  private static final long MICROS_PER_RECORD = 40_000;

  private static final int CAPACITY_PER_SECOND = 100;

  @SeededTest
  void holdsGoodputAndBacklogWhileWorkersPause(long seed) {
    startOverloadedCluster(seed);
    long suspicionCount = getCount("worker_suspicions_total");
    long mappedCount = getCount("map_launched_records_total");
    int firstCount = getAcknowledgedCount();
    for (int round = 0; round < 3; round++) {
      long plannedCount = getCount("planned_records_total");
      ActiveFault pause = faults.pauseNode(getWorker(round));
      simulator.runFor(2_500);
      pause.endFault();
      simulator.runFor(17_500);
      assertThat(getCount("planned_records_total") - plannedCount)
          .isGreaterThan(20 * CAPACITY_PER_SECOND * 7 / 10);
      assertThat(measureVisibilityMillis()).isLessThan(6_000);
    }
    assertThat(getCount("worker_suspicions_total")).isEqualTo(suspicionCount);
    assertThat(getCount("map_launched_records_total") - mappedCount)
        .isLessThan(2L * (getAcknowledgedCount() - firstCount));
    waitForAlarm("input has been limited");
    finishWithFreeCpu();
  }

  @SeededTest
  void stopsExpiryTimeWhileInputWaitsAtTheSites(long seed) {
    startOverloadedCluster(seed);
    long expiryTimeMillis = getLastHeader().getTimes().getExpiryTimeMillis();

    simulator.runFor(30_000);

    assertThat(getLastHeader().getTimes().getExpiryTimeMillis() - expiryTimeMillis)
        .isLessThan(3_000);
    finishWithFreeCpu();
    assertThat(getLastHeader().getTimes().getExpiryTimeMillis()).isGreaterThan(expiryTimeMillis);
  }

  @SeededTest
  void limitsInputWhenTheBacklogWaitsUnplanned(long seed) {
    shape.putSetting(CoordinatorSettings.MAX_BATCH_RECORDS, 8);
    startOverloadedCluster(seed, MICROS_PER_RECORD / 4);

    // The cluster publishes about 200 records/s, so this is twice the target delay.
    assertThat(
            run.getWorkload()
                .getHistory()
                .streamRecords()
                .filter(sent -> sent.isAcknowledged() && !sent.isPlanned())
                .count())
        .isLessThan(800);
    finishWithFreeCpu();
  }

  @SeededTest
  void setsNoLimitWhileLostPartitionsAreRebuilt(long seed) {
    shape.setBatchIntervalMillis(1_000).setPartitionCount(16);
    startCluster(seed);
    simulator.runFor(15_000);
    Set<Long> limits = new HashSet<>();
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> limits.add(message.envelope().getWorkerPoll().getInputRateLimit()));

    ActiveFault delay =
        faults.withholdMessages(
            message -> message.sender().startsWith("worker") && message.envelope().hasLedger());
    ActiveFault outage = faults.killNodes(List.of(getWorker(0)));
    simulator.runFor(2_500);
    delay.endFault();
    run.waitForBatches(5);

    assertThat(limits).containsExactly(0L);
    outage.endFault();
    run.finishRun();
  }

  @SeededTest
  void liftsLimitIfLedgerLatencyIsIndependentOfBatchSize(long seed) {
    startOverloadedCluster(seed, /* microsPerRecord= */ 0);
    setLedgerDelay(1_400);
    simulator.runFor(120_000);
    Set<Long> limits = new HashSet<>();
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> limits.add(message.envelope().getWorkerPoll().getInputRateLimit()));

    simulator.runFor(30_000);

    assertThat(limits).containsExactly(0L);
    assertThat(run.getWorkload().getHistory().getUnacknowledgedCount()).isLessThan(500);

    setLedgerDelay(0);
    setCpuCost(MICROS_PER_RECORD);
    simulator.runFor(90_000);
    assertThat(measureVisibilityMillis()).isLessThan(6_000);
    finishWithFreeCpu();
  }

  @SeededTest
  void ingestsAtFullRateWithoutLedger(long seed) {
    startOverloadedCluster(seed);
    checkUnlimitedDuring(faults.killNodes(cluster.listNodes(Role.LEDGER)));
  }

  @SeededTest
  void ingestsAtFullRateWithoutLeader(long seed) {
    startOverloadedCluster(seed);
    checkUnlimitedDuring(faults.killNodes(cluster.listNodes(Role.COORDINATOR)));
  }

  @SeededTest
  void stopsReplayWhenWorkerReturnsFirst(long seed) {
    shape
        .useExternalSink()
        .setPartitionCount(16)
        .putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 60_000);
    startCluster(seed);
    simulator.runFor(20_000);
    cluster.listNodes(Role.WORKER).forEach(worker -> worker.getCpuCost().setCosts(10_000, 20));
    ActiveFault pause = faults.pauseNode(getWorker(0));
    simulator.runFor(1_000);
    pause.endFault();
    simulator.runFor(3_000);
    assertThat(getCount("partition_recoveries_canceled_total")).isPositive();
    assertThat(getCount("map_tasks_canceled_total")).isPositive();
    finishWithFreeCpu();
  }

  @SeededTest
  void replaysThroughSmallQueuesWithoutDroppingMapOutput(long seed) {
    shape
        .useExternalSink()
        .putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 600_000)
        .putSetting(MessengerSettings.MAX_QUEUED_BYTES, 4_096);
    startCluster(seed);
    simulator.runFor(30_000);
    simulator.getNetwork().setSocketBufferBytes(256);
    for (SimulatedNode source : cluster.listNodes(Role.WORKER)) {
      for (SimulatedNode target : cluster.listNodes(Role.WORKER)) {
        simulator.getNetwork().setExtraDelay(source.getHost(), target.getHost(), 50);
      }
    }
    ActiveFault outage = faults.killNodes(List.of(getWorker(0)));
    simulator.runFor(20);
    Set<Envelope> undelivered = new HashSet<>();
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> {
              if (message.envelope().hasShuffleMessage()
                  && !message.recipient().equals(getWorker(0).getSpec().name())) {
                undelivered.add(message.envelope());
              }
            });
    cluster
        .getMessageFaults()
        .addDeliveryListener(message -> undelivered.remove(message.envelope()));
    run.waitForBatches(10);
    assertThat(getCount("map_backpressure_waits_total")).isPositive();
    simulator.runUntil("the delivery of all map output", 5_000, undelivered::isEmpty);
    outage.endFault();
    run.finishRun();
  }

  private void startOverloadedCluster(long seed) {
    startOverloadedCluster(seed, MICROS_PER_RECORD);
  }

  private void startOverloadedCluster(long seed, long microsPerRecord) {
    shape
        .setBatchIntervalMillis(1_000)
        .putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 30_000)
        .putSetting(CoordinatorSettings.MAX_RANGE_RECORDS, 8)
        .putSetting(CoordinatorSettings.MIN_ADMISSION_RATE, 2);
    traffic = new TrafficProfile(12, 30, 8, 200, 0, 0, 0, 0, false);
    startCluster(seed);
    setCpuCost(microsPerRecord);
    simulator.runFor(40_000);
  }

  private void checkUnlimitedDuring(ActiveFault outage) {
    simulator.runFor(20_000);
    assertThat(run.getWorkload().getHistory().getUnacknowledgedCount()).isLessThan(500);
    outage.endFault();
    finishWithFreeCpu();
  }

  /** Returns the time until every record that is acknowledged now is visible. */
  private long measureVisibilityMillis() {
    long startMillis = simulator.getNowMillis();
    List<SentRecord> acknowledged =
        run.getWorkload().getHistory().streamRecords().filter(SentRecord::isAcknowledged).toList();
    run.waitUntil("a plan", () -> acknowledged.stream().allMatch(SentRecord::isPlanned));
    long batch = run.getHistory().getPlannedBatch();
    run.waitUntil("publication", () -> run.getPublishedBatch() >= batch);
    return simulator.getNowMillis() - startMillis;
  }

  private void finishWithFreeCpu() {
    setCpuCost(0);
    run.finishRun();
  }

  private void setLedgerDelay(long delayMillis) {
    simulator.countOccurrence("fault_slow_link");
    List<SimulatedHost> ledgerHosts = faults.listHosts(Role.LEDGER);
    for (SimulatedHost source : faults.listOtherHosts(ledgerHosts)) {
      ledgerHosts.forEach(
          target -> simulator.getNetwork().setExtraDelay(source, target, delayMillis));
    }
  }

  private void setCpuCost(long microsPerRecord) {
    cluster
        .listNodes(Role.WORKER)
        .forEach(worker -> worker.getCpuCost().setCosts(microsPerRecord, 0));
  }
}
