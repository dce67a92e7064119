package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.status.TimeStatus;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.model.WindowedUsageModel;
import io.tallystream.simulation.runtime.SimulatedDisk;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Restores of some of the disks stop the cluster, and a missing coordinator has a way out. */
class ForkTest extends ScenarioTestBase {
  private static final String ALARM = "The history has forked";

  @SeededTest
  void stopsWhenCoordinatorsAndLedgerAreRolledBackUnderRunningWorkers(long seed) {
    startCluster(seed);
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks(listCoordinatorsAndShards());
    faults.killNodes(List.of(getLeader())).endFault();
    run.waitForBatches(10);
    restoreDisks(backup, listCoordinatorsAndShards());
    assertStopped("worker-");
  }

  /** No checkpoint is taken, so only the stored marks show what the restarted workers saw. */
  @SeededTest
  void stopsWhenCoordinatorsAndLedgerAreRolledBackAndWorkersRestart(long seed) {
    shape.putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 3_600_000);
    startCluster(seed);
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks(listCoordinatorsAndShards());
    run.waitForBatches(30);
    restoreDisks(backup, cluster.listNodes());
    assertStopped("has seen entries that the log lacks");
  }

  @SeededTest
  void answersNoReadWhileWorkersStartSlowlyAfterRestore(long seed) {
    startCluster(seed);
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks(listCoordinatorsAndShards());
    run.waitForBatches(30);
    ActiveFault slowStart = faults.killNodes(cluster.listNodes(Role.WORKER));
    restoreDisks(backup, listCoordinatorsAndShards());
    long readCount = getCount("ledger_read_status_200");
    simulator.runFor(20_000);
    assertThat(getCount("ledger_read_status_200")).isEqualTo(readCount);
    slowStart.endFault();
    assertStopped("worker-");
  }

  @SeededTest
  void stopsWhenCoordinatorsAndLedgerAreEmptiedAndResumesOnTheirDisks(long seed) {
    startCluster(seed);
    ActiveFault outage = faults.killNodes(cluster.listNodes());
    Map<SimulatedNode, SimulatedDisk.Image> original = copyDisks(listCoordinatorsAndShards());
    wipeNodes(listCoordinatorsAndShards());
    outage.endFault();
    assertStopped("worker-");
    restoreDisks(original, cluster.listNodes());
    run.finishRun();
  }

  @SeededTest
  void resumesAfterUndoneRestoreWhoseLeaderHadHigherEpoch(long seed) {
    startCluster(seed);
    Map<SimulatedNode, SimulatedDisk.Image> original = restoreCoordinatorsUnderRunningWorkers();
    for (int index = 0; index < 3; index++) {
      faults.killNodes(List.of(getLeader())).endFault();
      assertStopped("worker-");
    }

    restoreDisks(original, cluster.listNodes(Role.COORDINATOR));

    run.waitForBatches(10);
    run.finishRun();
  }

  /** Both leaders usually have the same epoch, and the restored one sent far more polls. */
  @SeededTest
  void resumesAfterUndoneRestoreWhoseLeaderHadHigherPollNumbers(long seed) {
    startCluster(seed);
    Map<SimulatedNode, SimulatedDisk.Image> original = restoreCoordinatorsUnderRunningWorkers();
    simulator.runFor(200_000);

    restoreDisks(original, cluster.listNodes(Role.COORDINATOR));

    run.waitForBatches(10);
    run.finishRun();
  }

  @SeededTest
  void callsNoRunningWorkerUnreachableDuringFork(long seed) {
    model = new WindowedUsageModel(shape.getPartitionCount());
    startCluster(seed);
    restoreCoordinatorsUnderRunningWorkers();
    simulator.runFor(120_000);

    TimeStatus time =
        getLeader().callCoordinator(role -> role.getTime().findTimeStatus().orElseThrow());
    assertThat(time.watermarkHeldBy()).isEqualTo("a fork");
    assertThat(cluster.findLeader().orElseThrow().status().alarms())
        .singleElement()
        .asString()
        .startsWith(ALARM);
  }

  /** That worker may have seen entries of the restored log, which only a resolution supersedes. */
  @SeededTest
  void resumesAfterUndoneRestoreThatALaggingWorkerFollowed(long seed) {
    startCluster(seed);
    List<SimulatedNode> coordinators = cluster.listNodes(Role.COORDINATOR);
    ActiveFault workerOutage = faults.killNodes(List.of(getWorker(0)));
    simulator.runFor(10_000);
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks(coordinators);
    run.waitForBatches(20);
    ActiveFault witnessOutage =
        faults.killNodes(
            cluster.listNodes().stream()
                .filter(node -> !coordinators.contains(node) && !node.equals(getWorker(0)))
                .toList());
    ActiveFault coordinatorOutage = faults.killNodes(coordinators);
    Map<SimulatedNode, SimulatedDisk.Image> original = copyDisks(coordinators);
    restoreDisks(backup, List.of());
    coordinatorOutage.endFault();
    workerOutage.endFault();
    simulator.runFor(8_000);
    witnessOutage.endFault();
    waitForAlarm(ALARM);

    restoreDisks(original, coordinators);

    simulator.runFor(30_000);
    boolean remainedForked = getLeader().callCoordinator(role -> role.getTimelines().isForked());
    if (remainedForked) {
      new ForkPhase(run).resolveFork();
    }

    run.waitForBatches(10);
    run.finishRun();
  }

  @SeededTest
  void staysStoppedUnderNewLeaderWhileTheWorkersThatDisagreeAreDown(long seed) {
    startCluster(seed);
    List<SimulatedNode> witnesses = cluster.listNodes(Role.WORKER).subList(0, 1);
    List<SimulatedNode> restored =
        cluster.listNodes().stream().filter(node -> !witnesses.contains(node)).toList();
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks(restored);
    run.waitForBatches(30);
    restoreDisks(backup, cluster.listNodes());
    waitForAlarm(ALARM);
    simulator.runFor(1_000);

    faults.killNodes(witnesses);
    faults.killNodes(restored).endFault();
    assertStopped("worker-0");
  }

  @SeededTest
  void answersNoReadWhileOnlyOneRestoredWorkerRuns(long seed) {
    startCluster(seed);
    assertNoReadUntilOthersStart(List.of(getWorker(0)));
  }

  @SeededTest
  void answersNoReadWhileAllWorkersStayDown(long seed) {
    startCluster(seed);
    assertNoReadUntilOthersStart(List.of());
  }

  @SeededTest
  void answersNoReadBetweenARestartOfAllCoordinatorsAndTheComparisonWithWorkers(long seed) {
    startCluster(seed);
    run.waitForBatches(10);
    ActiveFault workerOutage = faults.killNodes(cluster.listNodes(Role.WORKER));
    ActiveFault coordinatorOutage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    simulator.runFor(3_000);
    long readCount = getCount("ledger_read_status_200");

    coordinatorOutage.endFault();
    simulator.runFor(20_000);
    assertThat(getCount("ledger_read_status_200")).isEqualTo(readCount);

    workerOutage.endFault();
    run.waitUntil("a read", () -> getCount("ledger_read_status_200") > readCount);
    run.finishRun();
  }

  @SeededTest
  void staysStoppedWhenTheOnlyDisagreeingNodeIsEmptied(long seed) {
    startCluster(seed);
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks(listCoordinatorsAndWorkers());
    run.waitForBatches(30);
    restoreDisks(backup, cluster.listNodes());
    waitForAlarm(ALARM);
    simulator.runFor(1_000);

    wipeNodes(cluster.listNodes(Role.LEDGER));
    simulator.runFor(3_000);
    faults.killNodes(List.of(getLeader())).endFault();
    assertStopped("ledger-0 is ahead");
  }

  @SeededTest
  void acknowledgesNothingOnRestoredWorkersBeforeTheLedgerIsCompared(long seed) {
    startCluster(seed);
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks(listCoordinatorsAndWorkers());
    run.waitForBatches(30);
    ActiveFault lateLedger = faults.killNodes(cluster.listNodes(Role.LEDGER));
    ActiveFault outage = faults.killNodes(listCoordinatorsAndWorkers());
    simulator.runFor(1_000);
    int acknowledgedCount = getAcknowledgedCount();
    Map<SimulatedNode, SimulatedDisk.Image> original = copyDisks(listCoordinatorsAndWorkers());
    restoreDisks(backup, List.of());
    outage.endFault();
    simulator.runFor(5_000);
    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
    assertThat(waitForAlarm("Started nodes refuse")).contains("ledger-0");
    lateLedger.endFault();
    assertStopped("ledger-0 is ahead");
    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);

    restoreDisks(original, cluster.listNodes());
    run.finishRun();
  }

  @SeededTest
  void acknowledgesNothingOnRestoredWorkersWithoutLeader(long seed) {
    startCluster(seed);
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks(listCoordinatorsAndWorkers());
    faults.killNodes(cluster.listNodes()).endFault();
    run.waitForBatches(4);
    assertNoAcknowledgementWithoutLeader(backup);
  }

  @SeededTest
  void acknowledgesNothingOnOldSnapshotsOfRunningWorkersWithoutLeader(long seed) {
    startCluster(seed);
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks(listCoordinatorsAndWorkers());
    run.waitForBatches(30);
    assertNoAcknowledgementWithoutLeader(backup);
  }

  @SeededTest
  void stopsLeaderlessInputWhenLateWorkerIsAhead(long seed) {
    shape.setWorkerCount(5);
    startCluster(seed);
    List<SimulatedNode> restored =
        cluster.listNodes().stream().filter(node -> !node.equals(getWorker(2))).toList();
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks(restored);
    run.waitForBatches(30);
    faults.killNodes(cluster.listNodes(Role.COORDINATOR).subList(2, 3));
    ActiveFault lateStart = faults.killNodes(List.of(getWorker(2)));
    restoreDisks(backup, restored);
    waitForInputWithoutLeader();

    // That worker is current, so it accepts input, which its own directory keeps.
    separateSitesFrom(List.of(getWorker(2)));
    lateStart.endFault();
    simulator.runFor(5_000);
    int acknowledgedCount = getAcknowledgedCount();
    simulator.runFor(10_000);

    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
  }

  @SeededTest
  void refusesLeaderlessInputWithoutWorkerAndLedgerNodeOfDifferentDomains(long seed) {
    shape.setShardCount(2).setDomainCount(Integer.MAX_VALUE);
    startCluster(seed);
    List<SimulatedNode> absent =
        List.of(
            cluster.listNodes(Role.COORDINATOR).get(2),
            cluster.listNodes(Role.LEDGER).get(1),
            getWorker(2));
    List<SimulatedNode> restored =
        cluster.listNodes().stream().filter(node -> !absent.contains(node)).toList();
    run.waitForBatches(30);
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks(restored);
    run.waitForBatches(30);
    faults.killNodes(absent);
    ActiveFault outage = faults.killNodes(restored);
    simulator.runFor(1_000);
    int acknowledgedCount = getAcknowledgedCount();
    restoreDisks(backup, List.of());
    outage.endFault();
    simulator.runFor(20_000);

    assertThat(cluster.findLeader()).isEmpty();
    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
  }

  @SeededTest
  void acceptsInputWithoutLeaderAndOneLedgerNode(long seed) {
    shape.setShardCount(2);
    startCluster(seed);
    ActiveFault absence =
        faults.killNodes(List.of(getLeader(), cluster.listNodes(Role.LEDGER).get(1)));
    faults.cutPower(cluster.listNodes()).endFault();

    waitForInputWithoutLeader();

    absence.endFault();
    run.finishRun();
  }

  @SeededTest
  void acknowledgesNothingOnRestoredWorkersBesideCurrentLog(long seed) {
    startCluster(seed);
    List<SimulatedNode> restored =
        cluster.listNodes().stream().filter(node -> !node.hasRole(Role.COORDINATOR)).toList();
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks(restored);
    run.waitForBatches(30);
    ActiveFault outage = faults.killNodes(cluster.listNodes());
    simulator.runFor(1_000);
    int acknowledgedCount = getAcknowledgedCount();
    Map<SimulatedNode, SimulatedDisk.Image> original = copyDisks(restored);
    restoreDisks(backup, List.of());
    outage.endFault();
    simulator.runFor(15_000);
    // The leader has replaced the restored marks, so only the missing data shows the restore now.
    faults.killNodes(cluster.listNodes()).endFault();
    simulator.runFor(15_000);

    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
    assertThat(waitForAlarm("Started workers refuse")).contains("lack blocks or checkpoints");
    restoreDisks(original, cluster.listNodes());
    run.finishRun();
  }

  @SeededTest
  void acknowledgesNothingOnRestoredWorkersBesideCurrentLogWithoutLeader(long seed) {
    startCluster(seed);
    List<SimulatedNode> restored =
        cluster.listNodes().stream().filter(node -> !node.hasRole(Role.COORDINATOR)).toList();
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks(restored);
    run.waitForBatches(30);
    ActiveFault absence = faults.killNodes(List.of(getLeader()));
    ActiveFault outage = faults.killNodes(cluster.listNodes());
    simulator.runFor(1_000);
    int acknowledgedCount = getAcknowledgedCount();
    Map<SimulatedNode, SimulatedDisk.Image> original = copyDisks(restored);
    restoreDisks(backup, List.of());
    outage.endFault();
    simulator.runFor(20_000);

    assertThat(cluster.findLeader()).isEmpty();
    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
    restoreDisks(original, cluster.listNodes());
    absence.endFault();
    run.finishRun();
  }

  @SeededTest
  void namesUnreachableWorkersInsteadOfSuspectingARestore(long seed) {
    startCluster(seed);
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.WORKER));
    faults.killNodes(List.of(getLeader())).endFault();

    assertThat(waitForAlarm("Started ")).contains("compared with worker-0");
    outage.endFault();
    run.finishRun();
  }

  /** Until the two return, the other nodes have the same disks as after an ordinary restart. */
  @SeededTest
  void answersNoReadWithoutTwoWorkersThatWereLostAtTheBackup(long seed) {
    shape.setWorkerCount(5);
    startCluster(seed);
    List<SimulatedNode> witnesses = cluster.listNodes(Role.WORKER).subList(3, 5);
    List<ActiveFault> losses = new ArrayList<>();
    for (SimulatedNode witness : witnesses) {
      losses.add(faults.killNodes(List.of(witness)));
      simulator.runFor(20_000);
    }
    List<SimulatedNode> restored =
        cluster.listNodes().stream().filter(node -> !witnesses.contains(node)).toList();
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks(restored);
    losses.forEach(ActiveFault::endFault);
    run.waitForBatches(30);
    ActiveFault slowStart = faults.killNodes(witnesses);
    restoreDisks(backup, restored);
    simulator.runFor(100);
    long readCount = getCount("ledger_read_status_200");

    assertThat(waitForAlarm("Started nodes refuse")).contains("worker-3, worker-4");
    assertThat(getCount("ledger_read_status_200")).isEqualTo(readCount);
    slowStart.endFault();
    assertStopped("worker-");
  }

  @SeededTest
  void stopsOnCopyOfRunningCluster(long seed) {
    startCluster(seed);
    Map<SimulatedNode, SimulatedDisk.Image> copy = new LinkedHashMap<>();
    for (Role role : List.of(Role.COORDINATOR, Role.LEDGER, Role.WORKER)) {
      copy.putAll(copyDisks(cluster.listNodes(role)));
      run.waitForBatches(3);
    }
    restoreDisks(copy, cluster.listNodes());
    assertStopped("ledger-0 is ahead");
  }

  @SeededTest
  void resumesWithoutOneOfThreeCoordinators(long seed) {
    startCluster(seed);
    ActiveFault absence = restartWithoutLastCoordinator();
    long publishedBatch = run.getPublishedBatch();
    simulator.runFor(10_000);
    assertThat(cluster.findLeader()).isEmpty();
    assertThat(run.getPublishedBatch()).isEqualTo(publishedBatch);
    resumeWithoutLastCoordinator();
    run.waitForBatches(10);
    absence.endFault();
    run.finishRun();
  }

  @SeededTest
  void resumesWithoutTwoOfFiveCoordinators(long seed) {
    shape.setCoordinatorCount(5);
    startCluster(seed);
    List<SimulatedNode> remaining = cluster.listNodes(Role.COORDINATOR).subList(0, 3);
    ActiveFault absence = faults.cutPower(cluster.listNodes(Role.COORDINATOR).subList(3, 5));
    faults.cutPower(remaining).endFault();
    simulator.runFor(10_000);
    assertThat(cluster.findLeader()).isEmpty();
    for (SimulatedNode node : remaining) {
      Optional<String> refusal =
          node.callCoordinator(
              role -> role.resumeWithout(List.of("coordinator-3", "coordinator-4")));
      assertThat(refusal).isEmpty();
    }
    run.waitForBatches(10);
    absence.endFault();
    run.finishRun();
  }

  @SeededTest
  void stopsAfterResumeOnStaleDisks(long seed) {
    startCluster(seed);
    List<SimulatedNode> remaining = cluster.listNodes(Role.COORDINATOR).subList(0, 2);
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks(remaining);
    run.waitForBatches(3);
    restartWithoutLastCoordinator();
    restoreDisks(backup, remaining);
    simulator.runFor(1_000);
    resumeWithoutLastCoordinator();
    assertStopped("ledger-0");
  }

  @SeededTest
  void answersNoReadFromStaleSideThatEmptiedCoordinatorsJoin(long seed) {
    assertNoStaleSideContinues(seed, /* emptied= */ true);
  }

  @SeededTest
  void answersNoReadFromStaleSideThatRolledBackCoordinatorsJoin(long seed) {
    assertNoStaleSideContinues(seed, /* emptied= */ false);
  }

  @SeededTest
  void answersNoReadFromStaleSideWithAllWorkerDomainsButOne(long seed) {
    assertNoStaleSideContinues(
        seed,
        /* emptied= */ false,
        List.of(0, 2, 3),
        () -> simulator.runFor(40_000),
        "worker-1, ledger-1");
  }

  @SeededTest
  void refusesResumeBesideEmptiedCoordinator(long seed) {
    startCluster(seed);
    List<SimulatedNode> coordinators = cluster.listNodes(Role.COORDINATOR);
    ActiveFault isolation = separateFromOtherNodes(coordinators.subList(0, 1));
    run.waitForBatches(10);
    ActiveFault absence = faults.killNodes(coordinators.subList(2, 3));
    wipeNodes(coordinators.subList(1, 2));
    isolation.endFault();
    simulator.runFor(10_000);

    Optional<String> refusal =
        coordinators.get(1).callCoordinator(role -> role.resumeWithout(List.of("coordinator-2")));

    assertThat(refusal).get().asString().contains("coordinator-1 started on an empty or damaged");
    absence.endFault();
    run.finishRun();
  }

  private void assertNoStaleSideContinues(long seed, boolean emptied) {
    assertNoStaleSideContinues(
        seed, emptied, List.of(0, 2), () -> run.waitForBatches(20), "worker-1, worker-3, ledger-1");
  }

  private void assertNoStaleSideContinues(
      long seed,
      boolean emptied,
      List<Integer> staleWorkerIndexes,
      Runnable runOtherSide,
      String awaitedNames) {
    shape.setShardCount(2).setWorkerCount(4);
    startCluster(seed);
    run.waitUntil("full replication", cluster::isFullyReplicated);
    // A leader would keep an uncommitted plan, which the invariants take for a second one.
    List<SimulatedNode> damaged = new ArrayList<>(cluster.listNodes(Role.COORDINATOR));
    SimulatedNode follower = damaged.remove(damaged.get(0).equals(getLeader()) ? 1 : 0);
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks(damaged);
    List<SimulatedNode> staleSide =
        new ArrayList<>(List.of(follower, cluster.listNodes(Role.LEDGER).get(0)));
    staleWorkerIndexes.forEach(index -> staleSide.add(getWorker(index)));
    ActiveFault firstPartition = separateFromOtherNodes(staleSide);
    runOtherSide.run();
    ActiveFault outage = faults.killNodes(damaged);
    staleSide.addAll(damaged);
    ActiveFault secondPartition = separateFromOtherNodes(staleSide);
    firstPartition.endFault();
    simulator.runFor(3_000);
    long readCount = getCount("ledger_read_status_200");

    if (emptied) {
      wipeNodes(damaged);
    } else {
      restoreDisks(backup, List.of());
    }
    outage.endFault();

    assertThat(waitForAlarm("Started nodes refuse")).contains(awaitedNames);
    assertThat(getCount("ledger_read_status_200")).isEqualTo(readCount);
    secondPartition.endFault();
    waitForAlarm(ALARM);
    new ForkPhase(run).resolveFork();
    run.finishRun();
  }

  /** Returns the replaced disks, once the cluster has stopped at the fork. */
  private Map<SimulatedNode, SimulatedDisk.Image> restoreCoordinatorsUnderRunningWorkers() {
    List<SimulatedNode> coordinators = cluster.listNodes(Role.COORDINATOR);
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks(coordinators);
    run.waitForBatches(20);
    ActiveFault outage = faults.killNodes(coordinators);
    Map<SimulatedNode, SimulatedDisk.Image> original = copyDisks(coordinators);
    restoreDisks(backup, List.of());
    outage.endFault();
    assertStopped("worker-");
    return original;
  }

  private void assertNoReadUntilOthersStart(List<SimulatedNode> restoredWorkers) {
    List<SimulatedNode> restored = new ArrayList<>(listCoordinatorsAndShards());
    restored.addAll(restoredWorkers);
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks(restored);
    run.waitForBatches(30);
    ActiveFault slowStart =
        faults.killNodes(
            cluster.listNodes().stream().filter(node -> !restored.contains(node)).toList());
    restoreDisks(backup, restored);
    simulator.runFor(100);
    long readCount = getCount("ledger_read_status_200");
    simulator.runFor(60_000);
    assertThat(getCount("ledger_read_status_200")).isEqualTo(readCount);
    assertThat(waitForAlarm("Started nodes refuse")).contains("worker-1");

    slowStart.endFault();
    assertStopped("worker-");
  }

  private void assertNoAcknowledgementWithoutLeader(
      Map<SimulatedNode, SimulatedDisk.Image> backup) {
    ActiveFault absence = faults.killNodes(cluster.listNodes(Role.COORDINATOR).subList(2, 3));
    ActiveFault outage = faults.killNodes(cluster.listNodes());
    simulator.runFor(1_000);
    int acknowledgedCount = getAcknowledgedCount();
    restoreDisks(backup, List.of());
    outage.endFault();
    simulator.runFor(20_000);

    assertThat(cluster.findLeader()).isEmpty();
    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
    absence.endFault();
    assertStopped("ledger-0 is ahead");
  }

  private void waitForInputWithoutLeader() {
    int acknowledgedCount = getAcknowledgedCount();
    run.waitUntil("input without a leader", () -> getAcknowledgedCount() > acknowledgedCount + 200);
    assertThat(cluster.findLeader()).isEmpty();
  }

  private List<SimulatedNode> listCoordinatorsAndWorkers() {
    return cluster.listNodes().stream().filter(node -> !node.hasRole(Role.LEDGER)).toList();
  }

  private void assertStopped(String witness) {
    waitForAlarm(ALARM);
    simulator.runFor(5_000);
    assertThat(waitForAlarm(ALARM)).contains(witness).contains("tally cluster resolve-fork");
    long plannedBatch = getLeader().callCoordinator(role -> role.getMetadata().getPlannedBatch());
    int acknowledgedCount = getAcknowledgedCount();
    long readCount = getCount("ledger_read_status_200");
    simulator.runFor(10_000);
    assertThat(getLeader().<Long>callCoordinator(role -> role.getMetadata().getPlannedBatch()))
        .isEqualTo(plannedBatch);
    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
    assertThat(getCount("ledger_read_status_200")).isEqualTo(readCount);
  }

  private ActiveFault restartWithoutLastCoordinator() {
    List<SimulatedNode> coordinators = cluster.listNodes(Role.COORDINATOR);
    ActiveFault absence = faults.cutPower(coordinators.subList(2, 3));
    faults.cutPower(coordinators.subList(0, 2)).endFault();
    simulator.runFor(1_000);
    return absence;
  }

  private void resumeWithoutLastCoordinator() {
    for (SimulatedNode node : cluster.listNodes(Role.COORDINATOR).subList(0, 2)) {
      Optional<String> refusal =
          node.callCoordinator(role -> role.resumeWithout(List.of("coordinator-2")));
      assertThat(refusal).isEmpty();
    }
  }

  private List<SimulatedNode> listCoordinatorsAndShards() {
    return cluster.listNodes().stream().filter(node -> !node.hasRole(Role.WORKER)).toList();
  }

  static Map<SimulatedNode, SimulatedDisk.Image> copyDisks(List<SimulatedNode> nodes) {
    Map<SimulatedNode, SimulatedDisk.Image> images = new LinkedHashMap<>();
    nodes.forEach(node -> images.put(node, node.getHost().getDisk().copyImage()));
    return images;
  }

  private void restoreDisks(
      Map<SimulatedNode, SimulatedDisk.Image> images, List<SimulatedNode> restarted) {
    ActiveFault outage = faults.killNodes(restarted);
    images.forEach(
        (node, image) -> {
          recordDamage(node);
          node.getHost().getDisk().restoreImage(image);
        });
    outage.endFault();
  }
}
