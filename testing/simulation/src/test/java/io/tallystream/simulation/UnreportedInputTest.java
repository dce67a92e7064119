package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.status.TimeStatus;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.runtime.SimulatedDisk;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.worker.context.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Input that the leader cannot see: it is on unreachable workers, or waits at the sites. */
class UnreportedInputTest extends ScenarioTestBase {
  private final List<SimulatedNode> removed = new ArrayList<>();

  @SeededTest
  void keepsStoppedWorkerThatHasTheOnlyCopy(long seed) {
    startSixWorkers(seed);
    ActiveFault outage = leaveOnlyCopiesOn(getWorker(4));

    requestRemoval(getWorker(4));
    simulator.runFor(20_000);
    faults.killNodes(List.of(getLeader())).endFault();
    simulator.runFor(20_000);

    assertThat(removed).isEmpty();
    assertThat(waitForAlarm("may exist only")).contains("[worker-4], because [worker-1]");
    outage.endFault();
    run.waitUntil("the removal", () -> !removed.isEmpty());
    run.finishRun();
  }

  @SeededTest
  void holdsWatermarkForOnlyCopiesOnStoppedWorker(long seed) {
    startSixWorkers(seed);
    long faultMillis = SimulatedHost.START_WALL_CLOCK_MILLIS + simulator.getNowMillis();
    ActiveFault outage = leaveOnlyCopiesOn(getWorker(4));

    simulator.runFor(20_000);

    assertThat(getLastHeader().getWatermarkMillis()).isLessThanOrEqualTo(faultMillis);
    outage.endFault();
    run.finishRun();
  }

  @SeededTest
  void keepsIsolatedWorkersThatCanAcknowledge(long seed) {
    startSixWorkers(seed);
    List<SimulatedNode> pair = List.of(getWorker(1), getWorker(4));
    ActiveFault isolation = separateFromOtherNodes(pair);

    pair.forEach(this::requestRemoval);
    simulator.runFor(30_000);

    assertThat(removed).isEmpty();
    isolation.endFault();
    run.waitUntil("the removals", () -> removed.size() == 2);
    run.finishRun();
  }

  @SeededTest
  void removesDeadWorkerAfterFailoverAndAddition(long seed) {
    startSixWorkers(seed);
    SimulatedNode dead = getWorker(4);
    faults.killNodes(List.of(dead, getLeader()));
    run.waitForBatches(5);
    faults.getResizer().addWorker("added");
    run.waitUntil("the addition", () -> !faults.getResizer().isResizing());
    long watermarkMillis = getLastHeader().getWatermarkMillis();
    simulator.runFor(10_000);

    assertThat(getLastHeader().getWatermarkMillis()).isGreaterThan(watermarkMillis + 5_000);
    requestRemoval(dead);
    run.waitUntil("the removal", () -> !removed.isEmpty());
  }

  @SeededTest
  void resumesWatermarkOnceLossIsAccepted(long seed) {
    startSixWorkers(seed);
    SimulatedNode dead = getWorker(4);
    faults.killNodes(List.of(dead));
    faults.killNodes(List.of(getWorker(1))).endFault();
    waitForAlarm("may exist only");
    long watermarkMillis = getLastHeader().getWatermarkMillis();

    faults.getResizer().removeLostWorker(dead, () -> removed.add(dead));

    run.waitUntil("fully_replicated", cluster::isFullyReplicated);
    run.waitForBatches(10);
    assertThat(removed).containsExactly(dead);
    assertThat(getLastHeader().getWatermarkMillis()).isGreaterThan(watermarkMillis + 5_000);
  }

  @SeededTest
  void reportsPlannedInputToSendersAfterRestartBesideStoppedWorker(long seed) {
    startSixWorkers(seed);
    ActiveFault outage = faults.killNodes(List.of(getWorker(4)));
    ActiveFault restart = faults.killNodes(List.of(getWorker(1)));
    simulator.runFor(20_000);
    assertThat(getStatusPlanningDelayMillis()).isGreaterThan(15_000);

    restart.endFault();
    waitForAlarm("may exist only");

    run.waitUntil("a short planning delay", () -> getStatusPlanningDelayMillis() < 5_000);
    long sourceDelayMillis =
        getLeader().callCoordinator(role -> role.getTime().getPlanningDelayMillis());
    assertThat(sourceDelayMillis).isGreaterThan(15_000);
    outage.endFault();
    run.finishRun();
  }

  @SeededTest
  void holdsTimeAfterRestartsBesideWorkerThatDiedEarlierUntilItReturns(long seed) {
    startSixWorkers(seed);
    ActiveFault outage = faults.killNodes(List.of(getWorker(4)));
    simulator.runFor(15_000);
    ActiveFault restart = faults.killNodes(List.of(getWorker(1), getLeader()));
    simulator.runFor(simulator.getRandom().nextInt(15_000));
    restart.endFault();
    simulator.runFor(10_000);
    BatchHeader earlier = getLastHeader();

    simulator.runFor(20_000);

    assertThat(run.getPublishedBatch()).isGreaterThan(earlier.getBatch() + 10);
    assertThat(getLastHeader().getWatermarkMillis()).isEqualTo(earlier.getWatermarkMillis());
    assertThat(getLastHeader().getTimes().getExpiryTimeMillis())
        .isEqualTo(earlier.getTimes().getExpiryTimeMillis());
    assertThat(waitForAlarm("may exist only")).contains("[worker-4], because [worker-1]");

    outage.endFault();
    simulator.runFor(20_000);

    assertThat(getLastHeader().getWatermarkMillis())
        .isGreaterThan(earlier.getWatermarkMillis() + 10_000);
    assertThat(getLastHeader().getTimes().getExpiryTimeMillis())
        .isGreaterThan(earlier.getTimes().getExpiryTimeMillis() + 10_000);
    run.finishRun();
  }

  @SeededTest
  void acknowledgesWithLongUnreachableWorkerBeforeTheLeaderReachesIt(long seed) {
    startSixWorkers(seed);
    List<SimulatedNode> pair = List.of(getWorker(1), getWorker(4));
    List<SimulatedNode> others = new ArrayList<>(cluster.listNodes(Role.WORKER));
    others.removeAll(pair);
    ActiveFault firstIsolation = separateFromOtherNodes(List.of(getWorker(4)));
    simulator.runFor(15_000);
    ActiveFault pairIsolation = separateFromOtherNodes(pair);
    ActiveFault outage = faults.killNodes(others);
    simulator.runFor(2_000);
    int acknowledgedCount = getAcknowledgedCount();

    firstIsolation.endFault();
    simulator.runFor(20_000);
    faults.killNodes(List.of(getWorker(1))).endFault();
    simulator.runFor(20_000);

    assertThat(getAcknowledgedCount()).isGreaterThan(acknowledgedCount + 100);
    pairIsolation.endFault();
    outage.endFault();
    run.finishRun();
  }

  @SeededTest
  void keepsDeadWorkerIfAnotherHasLostItsDisk(long seed) {
    startSixWorkers(seed);
    ActiveFault outage = faults.killNodes(List.of(getWorker(4)));
    simulator.runFor(15_000);
    wipeNodes(List.of(getWorker(1)));
    simulator.runFor(10_000);
    faults.killNodes(List.of(getWorker(1))).endFault();

    requestRemoval(getWorker(4));
    simulator.runFor(20_000);

    assertThat(removed).isEmpty();
    assertThat(waitForAlarm("may exist only")).contains("[worker-4], because [worker-1]");
    outage.endFault();
    run.waitUntil("the removal", () -> !removed.isEmpty());
    run.finishRun();
  }

  /** No reachable disk distinguishes this from {@link #leaveOnlyCopiesOnDeadWorker}. */
  @SeededTest
  void keepsDeadWorkerAndAnotherThatHasRestarted(long seed) {
    startSixWorkers(seed);
    ActiveFault outage = faults.killNodes(List.of(getWorker(4)));
    simulator.runFor(15_000);
    faults.killNodes(List.of(getWorker(1))).endFault();

    requestRemoval(getWorker(4));
    simulator.runFor(20_000);
    requestRemoval(getWorker(1));
    faults.killNodes(List.of(getLeader())).endFault();
    simulator.runFor(30_000);

    assertThat(removed).isEmpty();
    assertThat(waitForAlarm("may exist only")).contains("[worker-4], because [worker-1]");
    outage.endFault();
    run.waitUntil("the removals", () -> removed.size() == 2);
    run.finishRun();
  }

  @SeededTest
  void removesDeadWorkerAfterFailoverIfNoOtherHasRestarted(long seed) {
    startSixWorkers(seed);
    ActiveFault firstOutage = faults.killNodes(List.of(getWorker(4)));
    simulator.runFor(15_000);
    faults.killNodes(List.of(getWorker(1))).endFault();
    simulator.runFor(10_000);
    firstOutage.endFault();
    run.waitUntil("fully_replicated", cluster::isFullyReplicated);
    faults.killNodes(List.of(getWorker(4)));
    simulator.runFor(15_000);
    faults.killNodes(List.of(getLeader())).endFault();

    requestRemoval(getWorker(4));

    run.waitUntil("the removal", () -> !removed.isEmpty());
  }

  @SeededTest
  void removesDeadWorkerAfterRestartOfAnotherOnceLossIsAccepted(long seed) {
    startSixWorkers(seed);
    SimulatedNode dead = getWorker(4);
    faults.killNodes(List.of(dead));
    simulator.runFor(15_000);
    faults.killNodes(List.of(getWorker(1))).endFault();

    faults.getResizer().removeLostWorker(dead, () -> removed.add(dead));
    run.waitUntil("fully_replicated", cluster::isFullyReplicated);
    run.waitUntil("the removal", () -> !removed.isEmpty());

    assertThat(cluster.findLeader().orElseThrow().status().alarms())
        .noneMatch(alarm -> alarm.contains("may exist only"));
  }

  @SeededTest
  void holdsWatermarkForDeadWorkerIfAnotherHasSwappedItsDirectory(long seed) {
    startSixWorkers(seed);
    ActiveFault outage = leaveOnlyCopiesOnDeadWorker();

    simulator.runFor(20_000);

    assertThat(waitForAlarm("may exist only")).contains("[worker-4], because [worker-1]");
    outage.endFault();
    run.finishRun();
  }

  @SeededTest
  void keepsExpiryTimeOfIdleClusterThroughRestarts(long seed) {
    startIdleCluster(seed);
    BatchHeader earlier = getLastHeader();
    simulator.runFor(60_000);
    long faultMillis = SimulatedHost.START_WALL_CLOCK_MILLIS + simulator.getNowMillis();
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    run.getWorkload().setProducing(true);
    simulator.runFor(10_000);
    outage.endFault();
    run.waitUntil("a new plan", () -> getLastHeader().getBatch() > earlier.getBatch());

    assertThat(getLastHeader().getTimes().getEarliestArrivalMillis()).isLessThan(faultMillis);
    assertThat(
            getLastHeader().getTimes().getExpiryTimeMillis()
                - earlier.getTimes().getExpiryTimeMillis())
        .isBetween(55_000L, getLastHeader().getCutTimeMillis() - earlier.getCutTimeMillis());
    run.finishRun();
  }

  @SeededTest
  void awaitsNoUnacknowledgedBlockOfWorkerWithBrokenLinks(long seed) {
    startSixWorkers(seed);
    ActiveFault brokenLinks = breakPeerLinksOfReceiver();
    simulator.runFor(30_000);

    assertThat(getStatusPlanningDelayMillis()).isLessThan(20_000);
    brokenLinks.endFault();
    run.finishRun();
  }

  @SeededTest
  void namesWorkerWithBrokenLinksWhoseBlockARestartedWorkerMayHaveLost(long seed) {
    startSixWorkers(seed);
    ActiveFault brokenLinks = breakPeerLinksOfReceiver();
    faults.killNodes(List.of(getWorker(2))).endFault();

    waitForAlarm("No other failure domain has copied input of worker-1");

    brokenLinks.endFault();
    run.finishRun();
  }

  @SeededTest
  void namesNoWorkerWhoseBlocksASlowRepairIsCopying(long seed) {
    shape
        .setWorkerCount(2)
        .putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 3_600_000)
        .putSetting(StorageSettings.REPAIR_BYTES_PER_SECOND, 4_096);
    startCluster(seed);
    simulator.runFor(20_000);
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    simulator.runFor(2_000);
    wipeNodes(List.of(getWorker(0)));
    outage.endFault();
    long startMillis = simulator.getNowMillis();

    run.waitUntil(
        "fully_replicated",
        () -> {
          assertThat(listAlarms("No other failure domain has copied")).isEmpty();
          return cluster.isFullyReplicated();
        });

    assertThat(simulator.getNowMillis() - startMillis).isGreaterThan(2 * Timeouts.LOSS_MILLIS);
    run.finishRun();
  }

  @SeededTest
  void reportsNoMissingLineageWhileTheOnlyWorkerIsDown(long seed) {
    shape.setWorkerCount(1);
    startCluster(seed);

    ActiveFault outage = faults.killNodes(List.of(getWorker(0)));
    faults.killNodes(List.of(getLeader())).endFault();

    assertThat(waitForAlarm("Started nodes refuse")).contains("compared with worker-0");
    outage.endFault();
    run.finishRun();
  }

  /** Leaves worker 1 with blocks that no other worker can copy. */
  private ActiveFault breakPeerLinksOfReceiver() {
    List<SimulatedNode> others = new ArrayList<>(cluster.listNodes(Role.WORKER));
    others.remove(getWorker(1));
    ActiveFault sitesReachOneWorker = separateSitesFrom(others);
    int acknowledgedCount = getAcknowledgedCount();
    run.waitUntil("input on worker 1", () -> getAcknowledgedCount() > acknowledgedCount + 100);
    ActiveFault brokenLinks =
        faults.separateHosts(Faults.listHosts(List.of(getWorker(1))), Faults.listHosts(others));
    simulator.runFor(2_000);
    sitesReachOneWorker.endFault();
    return brokenLinks;
  }

  @SeededTest
  void plansABatchForAWaitingSourceAfterRestartBesideStoppedWorker(long seed) {
    startSixWorkers(seed);
    run.getWorkload().setProducing(false);
    simulator.runFor(15_000);
    ActiveFault outage = faults.killNodes(List.of(getWorker(4)));
    faults.killNodes(List.of(getWorker(1))).endFault();
    simulator.runFor(30_000);
    long batch = getLastHeader().getBatch();

    getLeader()
        .callCoordinator(
            leader -> leader.getTime().recordSourceBacklog("kafka", OptionalLong.of(60_000)));
    simulator.runFor(10_000);

    assertThat(getLastHeader().getBatch()).isGreaterThan(batch);
    outage.endFault();
    run.finishRun();
  }

  @SeededTest
  void stopsExpiryTimeWhileOneOfTwoDomainsIsDown(long seed) {
    startIdleCluster(seed);
    assertExpiryTimeStopsDuring(faults.killNodes(List.of(getWorker(1))));
  }

  @SeededTest
  void stopsExpiryTimeWhileDisksAreFull(long seed) {
    startIdleCluster(seed);
    List<SimulatedDisk> disks =
        faults.listHosts(Role.WORKER).stream().map(SimulatedHost::getDisk).toList();
    disks.forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes()));
    assertExpiryTimeStopsDuring(
        () -> disks.forEach(disk -> disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES)));
  }

  private long getStatusPlanningDelayMillis() {
    return getLeader()
        .callCoordinator(role -> role.getTime().findTimeStatus())
        .map(TimeStatus::planningDelayMillis)
        .orElse(Long.MAX_VALUE);
  }

  /** A block that a fault leaves with one copy would stop expiry time as a backlog. */
  private void startIdleCluster(long seed) {
    shape.setWorkerCount(2);
    startCluster(seed);
    run.getWorkload().setProducing(false);
    simulator.runFor(15_000);
  }

  private void assertExpiryTimeStopsDuring(ActiveFault fault) {
    long expiryTimeMillis = getLastHeader().getTimes().getExpiryTimeMillis();
    simulator.runFor(90_000);
    fault.endFault();
    run.getWorkload().setProducing(true);
    long batch = getLastHeader().getBatch();
    run.waitUntil("a new plan", () -> getLastHeader().getBatch() > batch);

    assertThat(getLastHeader().getTimes().getExpiryTimeMillis() - expiryTimeMillis)
        .isLessThan(20_000);
    run.finishRun();
  }

  /** Workers 1 and 4 are not neighbours on the ring, so no earlier block depends on them alone. */
  private void startSixWorkers(long seed) {
    shape.setWorkerCount(6);
    startCluster(seed);
  }

  /** Lets {@code holder} acknowledge with worker 1, stops it, and empties the disk of worker 1. */
  private ActiveFault leaveOnlyCopiesOn(SimulatedNode holder) {
    List<SimulatedNode> pair = List.of(getWorker(1), holder);
    List<SimulatedNode> others = new ArrayList<>(cluster.listNodes(Role.WORKER));
    others.removeAll(pair);
    ActiveFault isolation = separateFromOtherNodes(pair);
    ActiveFault sitesReachOnlyPair = separateSitesFrom(others);
    int acknowledgedCount = getAcknowledgedCount();
    run.waitUntil("input on the pair", () -> getAcknowledgedCount() > acknowledgedCount + 100);
    ActiveFault outage = faults.killNodes(List.of(holder));
    wipeNodes(List.of(getWorker(1)));
    isolation.endFault();
    sitesReachOnlyPair.endFault();
    return outage;
  }

  /**
   * Lets the long unreachable worker 4 acknowledge with worker 1 on an empty disk, stops it, and
   * restores the former disk of worker 1.
   */
  private ActiveFault leaveOnlyCopiesOnDeadWorker() {
    List<SimulatedNode> pair = List.of(getWorker(1), getWorker(4));
    List<SimulatedNode> others = new ArrayList<>(cluster.listNodes(Role.WORKER));
    others.removeAll(pair);
    ActiveFault firstIsolation = separateFromOtherNodes(List.of(getWorker(4)));
    simulator.runFor(15_000);
    // The followers confirm the membership of the emptied worker, which the leader never sees.
    List<SimulatedNode> reachable = new ArrayList<>(cluster.listNodes(Role.COORDINATOR));
    reachable.remove(getLeader());
    List<SimulatedNode> unreachable = new ArrayList<>(cluster.listNodes());
    unreachable.removeIf(node -> reachable.contains(node) || pair.contains(node));
    ActiveFault confirmation =
        faults.separateHosts(Faults.listHosts(pair), Faults.listHosts(unreachable));
    ActiveFault sitesReachOnlyPair = separateSitesFrom(others);
    SimulatedDisk disk = getWorker(1).getHost().getDisk();
    SimulatedDisk.Image formerImage = disk.copyImage();
    wipeNodes(List.of(getWorker(1)));
    simulator.runFor(1_000);
    ActiveFault pairIsolation = separateFromOtherNodes(pair);
    confirmation.endFault();
    firstIsolation.endFault();
    int acknowledgedCount = getAcknowledgedCount();
    run.waitUntil("input on the pair", () -> getAcknowledgedCount() > acknowledgedCount + 100);
    ActiveFault outage = faults.killNodes(List.of(getWorker(4)));
    ActiveFault restart = faults.killNodes(List.of(getWorker(1)));
    recordDamage(getWorker(1));
    disk.restoreImage(formerImage);
    List.of(restart, pairIsolation, sitesReachOnlyPair).forEach(ActiveFault::endFault);
    return outage;
  }

  private void requestRemoval(SimulatedNode worker) {
    faults
        .getResizer()
        .removeWorker(
            worker,
            () -> {
              worker.retireNode();
              removed.add(worker);
            });
  }
}
