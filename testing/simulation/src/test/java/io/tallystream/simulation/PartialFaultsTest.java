package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.status.ClusterStatus.AlarmStatus;
import io.tallystream.coordinator.status.ClusterStatus.LeaderStatus;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.runtime.SimulatedDisk;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.workload.TrafficProfile;
import io.tallystream.worker.context.StorageSettings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.BeforeEach;

/**
 * Nodes that answer polls, but whose disk or links are slow or broken. Even seeds shuffle through
 * relays. Times are simulated, with the default batch interval.
 */
class PartialFaultsTest extends ScenarioTestBase {
  private static final long FAULT_MILLIS = 40_000;
  private static final long MAX_STALL_MILLIS = 5_000;
  private static final long SETTLING_MILLIS = 15_000;
  private static final long MAX_SETTLED_STALL_MILLIS = 2_000;
  private static final long MAX_SETTLED_PUBLISH_DELAY_MILLIS = 1_000;

  /** Passes polls and fences, but neither a manifest nor a full report. */
  private static final int MAX_SMALL_MESSAGE_BYTES = 180;

  private static final TrafficProfile HEAVY_TRAFFIC =
      new TrafficProfile(6, 5_000, 100, 100, 0, 0, 0, 0, false);

  private long maxLineageBatchCount = 12;

  @BeforeEach
  void configureCluster() {
    shape
        .setWorkerCount(6)
        .setPartitionCount(12)
        .setBatchIntervalMillis(1_000)
        .putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 3_000);
    traffic = new TrafficProfile(12, 200, 4, 250, 0, 0, 0, 0, false);
  }

  @Override
  void startCluster(long seed) {
    if (seed % 2 == 0) {
      shape.putSetting(CoordinatorSettings.RELAY_WORKER_COUNT, 4);
    }
    super.startCluster(seed);
  }

  @SeededTest
  void avoidsHungDisk(long seed) {
    startCluster(seed);
    getWorker(0).getHost().getDisk().stallDisk(FAULT_MILLIS);
    checkProgress();
    checkAlarmsAndReturn(() -> {}, "slow_disk worker-0");
  }

  @SeededTest
  void recoversPartitionsBesideHungDisk(long seed) {
    startCluster(seed);
    getWorker(0).getHost().getDisk().stallDisk(FAULT_MILLIS + 1_000);
    simulator.runFor(simulator.getRandom().nextInt(1_000));
    faults.killNodes(List.of(getWorker(1))).endFault();
    checkProgress();
    checkAlarmsAndReturn(() -> {}, "slow_disk worker-0");
  }

  /** The replay times out on the hung disk before that disk is found slow. */
  @SeededTest
  void replaysLongLineageBesideHungDisk(long seed) {
    shape
        .setPartitionCount(60)
        .putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 20_000)
        .putSetting(CoordinatorSettings.STRAGGLER_TIMEOUT, 300)
        .putSetting(StorageSettings.BLOCK_CACHE_BYTES, 0);
    maxLineageBatchCount = 45;
    startCluster(seed);
    simulator.runFor(15_000);
    getWorker(0).getHost().getDisk().stallDisk(FAULT_MILLIS);
    faults.killNodes(List.of(getWorker(3))).endFault();
    checkProgress();
    checkAlarmsAndReturn(() -> {}, "slow_disk worker-0");
  }

  @SeededTest
  void avoidsSlowDisk(long seed) {
    traffic = HEAVY_TRAFFIC;
    startCluster(seed);
    long writtenBytes = countWrittenBytes();
    simulator.runFor(5_000);
    long bytesPerSecond = (countWrittenBytes() - writtenBytes) / 5 / 6;
    ActiveFault fault = faults.limitDisk(getWorker(0).getHost(), bytesPerSecond / 4);
    checkProgress();
    checkAlarmsAndReturn(fault, "slow_disk worker-0");
  }

  @SeededTest
  void avoidsSlowLink(long seed) {
    traffic = HEAVY_TRAFFIC;
    startCluster(seed);
    ActiveFault fault = faults.limitLink(getWorker(0).getHost(), measureSentRate() / 2);
    checkProgress();
    checkAlarmsAndReturn(fault, "slow_link worker-0");
  }

  @SeededTest
  void movesShardThatNoWorkerReaches(long seed) {
    startCluster(seed);
    ActiveFault fault =
        faults.separateHosts(listWorkerHosts(0, 6), faults.listHosts(Role.LEDGER).subList(0, 1));
    checkProgress();
    checkAlarmsAndReturn(fault, "slow_link ledger-0");
  }

  @SeededTest
  void avoidsOneEndOfBrokenLink(long seed) {
    startCluster(seed);
    ActiveFault fault = faults.separateHosts(listWorkerHosts(0, 1), listWorkerHosts(2, 3));
    checkProgress();
    assertThat(getStatus().alarmDetails())
        .singleElement()
        .satisfies(alarm -> assertThat(alarm.cause()).contains("link", "worker-0", "worker-2"));
    checkAlarmsAndReturn(fault, listAlarms().get(0));
  }

  @SeededTest
  void avoidsWorkerWithoutPeers(long seed) {
    startCluster(seed);
    ActiveFault fault = faults.separateHosts(listWorkerHosts(0, 1), listWorkerHosts(1, 6));
    checkProgress();
    checkAlarmsAndReturn(fault, "slow_link worker-0");
  }

  @SeededTest
  void avoidsWorkerThatLosesLargePackets(long seed) {
    traffic = HEAVY_TRAFFIC;
    startCluster(seed);
    ActiveFault fault =
        faults.dropLargePackets(
            listWorkerHosts(0, 1), Faults.listHosts(cluster.listNodes()), 1_400);
    checkProgress();
    checkAlarmsAndReturn(fault, "slow_link worker-0");
  }

  @SeededTest
  void avoidsWorkersWithoutLedger(long seed) {
    startCluster(seed);
    ActiveFault fault = faults.separateHosts(listWorkerHosts(0, 2), faults.listHosts(Role.LEDGER));
    checkProgress();
    checkAlarmsAndReturn(fault, "slow_link worker-0", "slow_link worker-1");
  }

  @SeededTest
  void deposesLeaderThatReachesHalfOfWorkers(long seed) {
    startCluster(seed);
    SimulatedNode leader = getLeader();
    ActiveFault fault = faults.separateHosts(List.of(leader.getHost()), listWorkerHosts(0, 3));
    checkProgress();
    assertThat(getLeader()).isNotSameAs(leader);
    checkAlarmsAndReturn(fault, "slow_link " + leader.getSpec().name());
  }

  @SeededTest
  void deposesLeaderThatReachesOneOfTwoLiveWorkers(long seed) {
    shape.setWorkerCount(seed % 2 == 0 ? 2 : 3);
    startCluster(seed);
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.WORKER).stream().skip(2).toList());
    run.waitForBatches(3);
    SimulatedNode leader = getLeader();
    ActiveFault fault = faults.separateHosts(List.of(leader.getHost()), listWorkerHosts(0, 1));
    run.waitForBatches(20);
    assertThat(getLeader()).isNotSameAs(leader);
    fault.endFault();
    outage.endFault();
    run.finishRun();
  }

  @SeededTest
  void deposesLeaderThatReachesOneOfTwoWorkersWithDiskSpace(long seed) {
    shape.setWorkerCount(3);
    startCluster(seed);
    ActiveFault fault = faults.separateHosts(List.of(getLeader().getHost()), listWorkerHosts(0, 1));
    simulator.runFor(seed % 2 == 0 ? 15_000 : 0);
    SimulatedDisk disk = getWorker(1).getHost().getDisk();
    disk.setCapacityBytes(disk.getUsedBytes() + (1 << 20));
    simulator.runFor(15_000);
    int acknowledgedCount = getAcknowledgedCount();

    simulator.runFor(10_000);

    assertThat(getAcknowledgedCount()).isGreaterThan(acknowledgedCount);
    run.waitForBatches(5);
    fault.endFault();
    disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    run.finishRun();
  }

  /** The first candidacy fails, as it does whenever an append is in flight. */
  @SeededTest
  void electsSuccessorOfDeposedLeaderAtOnce(long seed) {
    startCluster(seed);
    for (int round = 0; round < 3; round++) {
      SimulatedNode leader = getLeader();
      long epochCount = getCount("epochs_led_total");
      long term = getStatus().epoch();
      ActiveFault lostVotes =
          faults.withholdMessages(
              message ->
                  message.envelope().getRaft().getVoteResponse()
                      && message.envelope().getRaft().getTerm() == term + 1);
      ActiveFault fault =
          faults.separateHosts(List.of(leader.getHost()), faults.listHosts(Role.LEDGER));
      run.waitUntil("another epoch", () -> getCount("epochs_led_total") > epochCount);
      assertThat(getLeader()).isNotSameAs(leader);
      lostVotes.endFault();
      fault.endFault();
      run.waitForBatches(10);
    }
    run.finishRun();
  }

  @SeededTest
  void deposesLeaderThatLosesLargePackets(long seed) {
    startCluster(seed);
    SimulatedNode leader = getLeader();
    ActiveFault fault =
        faults.dropLargePackets(
            List.of(leader.getHost()), faults.listHosts(Role.LEDGER), MAX_SMALL_MESSAGE_BYTES);
    checkProgress();
    assertThat(getLeader()).isNotSameAs(leader);
    checkAlarmsAndReturn(fault, "slow_link " + leader.getSpec().name());
  }

  @SeededTest
  void namesLinkOfWorkerWhoseReportsAreLost(long seed) {
    startCluster(seed);
    SimulatedNode leader = getLeader();
    ActiveFault fault =
        faults.dropLargePackets(
            listWorkerHosts(0, 1), Faults.listHosts(cluster.listNodes()), MAX_SMALL_MESSAGE_BYTES);
    checkProgress();
    assertThat(getStatus().alarms().get(0)).contains(leader.getSpec().name() + " and worker-0 ");
    checkAlarmsAndReturn(fault, "slow_link " + leader.getSpec().name());
  }

  @SeededTest
  void keepsWorkerAwayAcrossElection(long seed) {
    startCluster(seed);
    ActiveFault fault = faults.separateHosts(listWorkerHosts(0, 1), listWorkerHosts(1, 6));
    simulator.runFor(SETTLING_MILLIS);
    LongAdder healthyReportCount = new LongAdder();
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> {
              if (message.sender().equals("worker-0")
                  && message.envelope().hasWorkerReport()
                  && !message.envelope().getWorkerReport().getHealth().hasDegradation()) {
                healthyReportCount.increment();
              }
            });
    faults.killNodes(List.of(getLeader())).endFault();
    checkProgress();
    assertThat(healthyReportCount.sum()).isZero();
    assertThat(getCount("partition_moves_total")).isZero();
    checkAlarmsAndReturn(fault, "slow_link worker-0");
  }

  @SeededTest
  void movesNothingWhenEveryDiskIsSlow(long seed) {
    startCluster(seed);
    listWorkerHosts(0, 6).forEach(host -> host.getDisk().stallDisk(10_000));
    simulator.runFor(20_000);
    assertThat(getCount("worker_degradations_total")).isZero();
    run.finishRun();
  }

  @SeededTest
  void blamesNoLinkForPausedNodes(long seed) {
    startCluster(seed);
    for (SimulatedNode node : List.of(getWorker(0), cluster.listNodes(Role.LEDGER).get(0))) {
      for (long pauseMillis : List.of(1_200, 2_500, 6_000)) {
        ActiveFault pause = faults.pauseNode(node);
        simulator.runFor(pauseMillis);
        pause.endFault();
        simulator.runFor(4_000);
      }
    }
    assertThat(getCount("worker_degradations_total")).isZero();
    run.finishRun();
  }

  @SeededTest
  void blamesNoLinkForPausesOfTheOnlyCoordinator(long seed) {
    shape.setCoordinatorCount(1);
    startCluster(seed);
    SimulatedNode leader = getLeader();
    for (int round = 0; round < 5; round++) {
      ActiveFault pause = faults.pauseNode(leader);
      simulator.runFor(2_000);
      pause.endFault();
      simulator.runFor(3_500);
    }
    assertThat(getStatus().alarms()).noneMatch(alarm -> alarm.contains("The link between"));
    run.finishRun();
  }

  @SeededTest
  void blamesNoLinkForWorkerThatKeepsLosingPower(long seed) {
    startCluster(seed);
    for (int round = 0; round < 12; round++) {
      ActiveFault outage = faults.cutPower(List.of(getWorker(0)));
      simulator.runFor(1_700);
      outage.endFault();
      waitForMessage(
          message -> message.sender().equals("worker-0") && message.envelope().hasWorkerReport());
      simulator.runFor(10);
    }
    assertThat(getCount("worker_degradations_total")).isZero();
    run.finishRun();
  }

  @SeededTest
  void reportsStalledRelease(long seed) {
    startCluster(seed);
    ActiveFault fault =
        faults.withholdMessages(
            message ->
                message.envelope().getStorage().hasCheckpointOffer()
                    && message.recipient().equals("worker-0"));
    simulator.runFor(FAULT_MILLIS);
    assertThat(getStatus().lineageBatchCount()).isGreaterThan(30);
    assertThat(getStatus().checkpointAgeMillis()).isGreaterThan(30_000);
    checkAlarmsAndReturn(fault, "release_stalled ");
  }

  /** Runs for {@link #FAULT_MILLIS}, and checks stalls, delays, acknowledgements and releases. */
  private void checkProgress() {
    long startMillis = simulator.getNowMillis();
    long publishedBatch = run.getPublishedBatch();
    long publishedMillis = startMillis;
    Map<Long, Long> plannedMillisByBatch = new TreeMap<>();
    while (simulator.getNowMillis() < startMillis + FAULT_MILLIS - 100) {
      simulator.runFor(50);
      long nowMillis = simulator.getNowMillis();
      long plannedBatch = run.getHistory().getPlannedBatch();
      plannedMillisByBatch.putIfAbsent(plannedBatch, nowMillis);
      if (run.getPublishedBatch() > publishedBatch) {
        publishedBatch = run.getPublishedBatch();
        publishedMillis = nowMillis;
      }
      long elapsedMillis = nowMillis - startMillis;
      boolean settled = elapsedMillis >= SETTLING_MILLIS;
      assertThat(nowMillis - publishedMillis)
          .as("stall at %d ms", elapsedMillis)
          .isLessThan(settled ? MAX_SETTLED_STALL_MILLIS : MAX_STALL_MILLIS);
      if (settled) {
        assertThat(nowMillis - plannedMillisByBatch.getOrDefault(publishedBatch + 1, nowMillis))
            .as("publish delay at %d ms", elapsedMillis)
            .isLessThan(MAX_SETTLED_PUBLISH_DELAY_MILLIS);
        assertThat(plannedBatch - run.getHistory().getReleasedBatch())
            .as("unreleased batches at %d ms", elapsedMillis)
            .isLessThan(maxLineageBatchCount);
      }
    }
    assertThat(run.getWorkload().getHistory().getUnacknowledgedCount())
        .isLessThan(getAcknowledgedCount() / 25);
  }

  /** Checks the alarms, ends the fault, and waits until every worker has partitions again. */
  private void checkAlarmsAndReturn(ActiveFault fault, String... expectedAlarms) {
    assertThat(listAlarms()).containsExactlyInAnyOrder(expectedAlarms);
    fault.endFault();
    run.waitUntil(
        "the return of all workers",
        () ->
            cluster.isFullyReplicated()
                && listAlarms().isEmpty()
                && getStatus().workers().stream().allMatch(worker -> worker.attemptCount() > 0));
    run.finishRun();
  }

  private List<String> listAlarms() {
    return getStatus().alarmDetails().stream()
        .map((AlarmStatus alarm) -> alarm.code() + " " + alarm.subject())
        .toList();
  }

  private LeaderStatus getStatus() {
    getLeader();
    return cluster.findLeader().orElseThrow().status();
  }

  private List<SimulatedHost> listWorkerHosts(int startIndex, int endIndex) {
    return faults.listHosts(Role.WORKER).subList(startIndex, endIndex);
  }

  private long countWrittenBytes() {
    return getCount("block_log_written_bytes_total")
        + getCount("checkpoint_log_written_bytes_total");
  }

  /** Returns the bytes per second that the mean worker sends to other nodes. */
  private long measureSentRate() {
    LongAdder byteCount = new LongAdder();
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> {
              if (message.sender().startsWith("worker")
                  && !message.sender().equals(message.recipient())) {
                byteCount.add(message.envelope().getSerializedSize());
              }
            });
    simulator.runFor(5_000);
    return byteCount.sum() / 5 / 6;
  }
}
