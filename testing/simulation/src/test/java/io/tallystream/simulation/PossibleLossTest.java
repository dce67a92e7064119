package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.log.MetadataLogSettings;
import io.tallystream.coordinator.status.MembershipResult;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.runtime.SimulatedDisk;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Disks of two failure domains that lose data together raise an alarm, and others raise none. */
class PossibleLossTest extends ScenarioTestBase {
  private static final String ALARM_TEXT = "Possible loss";

  enum Damage {
    EMPTIED,
    ROLLED_BACK,
    CORRUPTED,
    BLOCK_LOG_DELETED
  }

  static Stream<Arguments> listDamagePairs() {
    return Stream.of(Damage.values())
        .flatMap(
            first ->
                Stream.of(Damage.values())
                    .flatMap(
                        second ->
                            Stream.of(
                                Arguments.of(first, second, false),
                                Arguments.of(first, second, true))));
  }

  @ParameterizedTest
  @MethodSource("listDamagePairs")
  void namesWorkersOfTwoDomainsThatLoseDataTogether(
      Damage first, Damage second, boolean restartsAllNodes) {
    startCluster(1);

    damageWorkers(0, List.of(first, second), restartsAllNodes);

    assertThat(waitForAlarm(ALARM_TEXT)).contains("loss 1: the workers [worker-0, worker-1]");
    run.finishRun();
  }

  @ParameterizedTest
  @EnumSource
  void raisesNoAlarmForOneDomainAtATime(Damage damage) {
    startCluster(1);

    for (int workerIndex = 0; workerIndex < 3; workerIndex++) {
      damageWorkers(workerIndex, List.of(damage), /* restartsAllNodes= */ workerIndex > 0);
      waitForRepair();
      cluster.getDamagedDomains().clear();
    }

    run.finishRun();
    assertThat(listAlarms(ALARM_TEXT)).isEmpty();
  }

  @SeededTest
  void keepsAlarmThroughRestartsUntilItsLatestNumberIsDismissed(long seed) {
    shape.putSetting(MetadataLogSettings.SNAPSHOT_INTERVAL_ENTRIES, 16);
    startCluster(seed);
    assertThat(dismissLoss(1)).isNotEqualTo(MembershipResult.DONE);
    damageWorkers(0, List.of(Damage.EMPTIED, Damage.EMPTIED), /* restartsAllNodes= */ false);
    String alarm = waitForAlarm(ALARM_TEXT);
    run.waitForBatches(30);
    restartAllNodes();
    assertThat(listAlarms(ALARM_TEXT)).containsExactly(alarm);

    damageWorkers(1, List.of(Damage.EMPTIED, Damage.EMPTIED), /* restartsAllNodes= */ false);
    assertThat(waitForAlarm(ALARM_TEXT + " 2")).contains("[worker-0, worker-1, worker-2]");
    assertThat(dismissLoss(1)).isNotEqualTo(MembershipResult.DONE);
    assertThat(listAlarms(ALARM_TEXT)).hasSize(1);

    assertThat(dismissLoss(2)).isEqualTo(MembershipResult.DONE);
    assertThat(listAlarms(ALARM_TEXT)).isEmpty();
    restartAllNodes();
    assertThat(listAlarms(ALARM_TEXT)).isEmpty();
    run.finishRun();
  }

  @SeededTest
  void countsAcceptedLossOfAWorkerAsALostDisk(long seed) {
    startCluster(seed);
    SimulatedNode dead = getWorker(1);
    stopInput();
    faults.killNodes(List.of(dead));
    wipeNodes(List.of(getWorker(0)));
    waitForAlarm("may exist only");
    faults.killNodes(List.of(getWorker(0), getLeader())).endFault();
    simulator.runFor(10_000);
    assertThat(listAlarms(ALARM_TEXT)).isEmpty();

    faults.getResizer().removeLostWorker(dead, dead::retireNode);

    run.waitUntil("the removal", dead::isRetired);
    assertThat(waitForAlarm(ALARM_TEXT)).contains("[worker-0, worker-1]");
  }

  @SeededTest
  void refusesDismissalUntilTheWorkersAreRepaired(long seed) {
    startCluster(seed);
    stopInput();
    ActiveFault outage = faults.killNodes(List.of(getWorker(2)));
    wipeNodes(List.of(getWorker(0), getWorker(1)));
    waitForAlarm(ALARM_TEXT);

    assertThat(dismissLoss(1).refusal()).contains("has not finished");

    outage.endFault();
    waitForRepair();
    assertThat(dismissLoss(1)).isEqualTo(MembershipResult.DONE);
    run.finishRun();
  }

  /** Damages consecutive workers while every block has a third copy, so the invariants hold. */
  private void damageWorkers(int firstIndex, List<Damage> damages, boolean restartsAllNodes) {
    List<SimulatedNode> workers =
        cluster.listNodes(Role.WORKER).subList(firstIndex, firstIndex + damages.size());
    List<SimulatedDisk.Image> images =
        workers.stream().map(worker -> worker.getHost().getDisk().copyImage()).toList();
    run.waitForBatches(30);
    // Without a ledger, the last blocks stay unreleased. Damage to released ones loses no input.
    ActiveFault ledgerOutage = faults.killNodes(cluster.listNodes(Role.LEDGER));
    simulator.runFor(2_000);
    run.getWorkload().setProducing(false);
    simulator.runFor(2_500);
    ActiveFault outage = faults.killNodes(restartsAllNodes ? cluster.listNodes() : workers);
    for (int index = 0; index < workers.size(); index++) {
      recordDamage(workers.get(index));
      SimulatedDisk disk = workers.get(index).getHost().getDisk();
      switch (damages.get(index)) {
        case EMPTIED -> disk.wipeDisk();
        case ROLLED_BACK -> disk.restoreImage(images.get(index));
        case BLOCK_LOG_DELETED -> disk.deleteFiles(name -> name.startsWith("block-"));
        case CORRUPTED -> {
          for (int flipCount = 0; flipCount < 2_000; flipCount++) {
            disk.flipRandomBit(name -> name.startsWith("block-"));
          }
        }
      }
    }
    outage.endFault();
    simulator.runFor(10_000);
    ledgerOutage.endFault();
    run.getWorkload().setProducing(true);
  }

  private void stopInput() {
    run.getWorkload().setProducing(false);
    waitForRepair();
  }

  private void restartAllNodes() {
    faults.killNodes(cluster.listNodes()).endFault();
    waitForRepair();
  }

  private void waitForRepair() {
    simulator.runFor(2_500);
    run.waitUntil("fully_replicated", cluster::isFullyReplicated);
  }

  private MembershipResult dismissLoss(int number) {
    AtomicReference<MembershipResult> result = new AtomicReference<>(MembershipResult.PENDING);
    run.waitUntil(
        "the result of the dismissal",
        () -> {
          getLeader()
              .runOnCoordinator(leader -> leader.getMembers().dismissLoss(number, result::set));
          return !MembershipResult.PENDING.equals(result.get());
        });
    return Objects.requireNonNull(result.get());
  }
}
