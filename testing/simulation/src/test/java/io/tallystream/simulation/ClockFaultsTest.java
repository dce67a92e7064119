package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.status.ClusterStatus.AlarmStatus;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.model.WindowedUsageModel;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.workload.TrafficProfile;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plan time, expiry time and the watermark under wrong clocks and stalls, against true time. */
class ClockFaultsTest extends ScenarioTestBase {
  private static final long JUMP_MILLIS = Duration.ofDays(400).toMillis();

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void ignoresAndNamesTheLeadersWrongClock(long seed) {
    startCluster(seed);
    SimulatedNode leader = getLeader();
    leader.getHost().shiftWallClock(JUMP_MILLIS);
    run.waitForBatches(5);

    assertThat(waitForAlarm("but a majority")).contains(leader.getSpec().name());
    assertPlanTimeIsTrueTimePlus(0);
    leader.getHost().shiftWallClock(-JUMP_MILLIS);
    run.finishRun();
    assertThat(listAlarmCodes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void holdsBackAJumpOfAllClocksThroughRestartsUntilItIsAccepted(long seed) {
    startCluster(seed);
    shiftCoordinatorClocks(JUMP_MILLIS);
    waitForAlarm("jumped forward");
    run.waitForBatches(5);
    assertPlanTimeIsTrueTimePlus(0);

    restartNodes(List.of(getLeader()), 0);
    assertPlanTimeIsTrueTimePlus(0);
    restartNodes(cluster.listNodes(Role.COORDINATOR), 0);
    assertPlanTimeIsTrueTimePlus(0);
    assertThat(listAlarmCodes()).containsExactly("clock_jump");

    acceptClocks();
    assertPlanTimeIsTrueTimePlus(JUMP_MILLIS);
    assertThat(listAlarmCodes()).isEmpty();
    run.finishRun();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void followsAnOutageOfDaysAndResetsAPlanTimeInTheFuture(long seed) {
    startCluster(seed);
    restartNodes(cluster.listNodes(Role.COORDINATOR), JUMP_MILLIS);
    assertPlanTimeIsTrueTimePlus(JUMP_MILLIS);
    assertThat(listAlarmCodes()).isEmpty();

    restartNodes(cluster.listNodes(Role.COORDINATOR), -JUMP_MILLIS);
    assertThat(listAlarmCodes()).containsExactly("plan_time_ahead");
    assertThat(getLastHeader().getTimes().getEarliestArrivalMillis()).isLessThan(getTrueMillis());

    acceptClocks();
    assertPlanTimeIsTrueTimePlus(0);
    assertThat(listAlarmCodes()).isEmpty();
    run.finishRun();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void keepsCuttingWhileNoMajorityAgrees(long seed) {
    startCluster(seed);
    long shiftMillis = 0;
    for (SimulatedNode coordinator : cluster.listNodes(Role.COORDINATOR)) {
      shiftMillis += JUMP_MILLIS;
      coordinator.getHost().shiftWallClock(shiftMillis);
    }
    waitForAlarm("No majority");
    run.waitForBatches(20);

    assertPlanTimeIsTrueTimePlus(0);
    run.finishRun();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void backlogAdvancesNeitherTheWatermarkNorExpiry(long seed) {
    shape.putSetting(CoordinatorSettings.MAX_BATCH_RUNS, 20);
    model = new WindowedUsageModel(shape.getPartitionCount());
    startCluster(seed);
    Faults.ActiveFault outage = faults.killNodes(cluster.listNodes(Role.LEDGER));
    simulator.runFor(5_000);
    long expiryTimeMillis = getLastHeader().getTimes().getExpiryTimeMillis();
    simulator.runFor(30_000);
    outage.endFault();
    run.waitForBatches(20);

    assertThat(getLastHeader().getTimes().getExpiryTimeMillis() - expiryTimeMillis)
        .isLessThan(3_000);
    run.finishRun();
    assertThat(getLastHeader().getWatermarkMillis()).isGreaterThan(getTrueMillis() - 20_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void followsAndNamesTheSlowestStreamUntilItIsIdle(long seed) {
    traffic = new TrafficProfile(2, 30, 8, 100, 0, 0, 0, 0, false, 0, 0, 20_000, 0);
    model = new WindowedUsageModel(shape.getPartitionCount());
    startCluster(seed);
    simulator.runFor(25_000);

    assertThat(getTrueMillis() - getLastHeader().getWatermarkMillis()).isBetween(20_000L, 23_000L);
    assertThat(
            getLeader()
                .callCoordinator(role -> role.getTime().findTimeStatus())
                .orElseThrow()
                .watermarkHeldBy())
        .startsWith("site_id=");
    run.getWorkload().setProducing(false);
    long stopMillis = getTrueMillis();
    simulator.runFor(65_000);
    run.finishRun();
    assertThat(getLastHeader().getWatermarkMillis()).isGreaterThan(stopMillis - 2_000);
  }

  @Test
  void followsTheSlowestStreamWithABatchIntervalAboveTheIdleTimeout() {
    shape.setBatchIntervalMillis(61_000);
    traffic = new TrafficProfile(2, 1, 1, 100, 0, 0, 0, 0, false, 0, 0, 600_000, 0);
    createCluster(1);

    simulator.runFor(4 * 61_000);

    assertThat(getLastHeader().getCutTimeMillis() - getLastHeader().getWatermarkMillis())
        .isBetween(600_000L, 800_000L);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 1})
  void defersInputWhileWorkersAndSitesContradictTheClocksOfTheFirstStart(long sign) {
    createCluster(1);
    shiftCoordinatorClocks(sign * JUMP_MILLIS);

    waitForAlarm("Most workers' clocks");

    assertThat(getAcknowledgedCount()).isPositive();
    assertThat(run.getHistory().getPlannedBatch()).isZero();
    shiftCoordinatorClocks(-sign * JUMP_MILLIS);
    run.waitForBatches(10);
    run.finishRun();
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 1})
  void billsWhileOnlyTheWorkersClocksAreWrong(long sign) {
    createCluster(1);
    faults.listHosts(Role.WORKER).forEach(host -> host.shiftWallClock(sign * JUMP_MILLIS));

    waitForAlarm("Most workers' clocks");
    run.waitForBatches(10);

    assertPlanTimeIsTrueTimePlus(0);
    run.finishRun();
  }

  /** No node can distinguish this from senders whose clocks are ahead; see docs/time.md. */
  @Test
  void rejectsCurrentRecordsIfEveryNodeStartsWithTheSameWrongClock() {
    createCluster(1);
    cluster.listNodes().forEach(node -> node.getHost().shiftWallClock(-JUMP_MILLIS));

    simulator.runFor(20_000);

    assertThat(getAcknowledgedCount()).isPositive();
    assertThat(run.getHistory().listRejectReasons())
        .contains("implausible_time: over a day ahead; a wrong clock or unit");

    cluster.listNodes().forEach(node -> node.getHost().shiftWallClock(JUMP_MILLIS));
    waitForAlarm("jumped forward");
    acceptClocks();

    assertPlanTimeIsTrueTimePlus(0);
    run.finishRun();
  }

  /** The bound is far below {@link #JUMP_MILLIS}, and above the duration of a restart. */
  private void assertPlanTimeIsTrueTimePlus(long offsetMillis) {
    assertThat(getLastHeader().getCutTimeMillis() - offsetMillis - getTrueMillis())
        .isBetween(-10_000L, 2_000L);
  }

  private void restartNodes(List<SimulatedNode> nodes, long clockShiftMillis) {
    Faults.ActiveFault outage = faults.killNodes(nodes);
    simulator.runFor(1_000);
    nodes.forEach(node -> node.getHost().shiftWallClock(clockShiftMillis));
    outage.endFault();
    run.waitForBatches(20);
  }

  private void shiftCoordinatorClocks(long shiftMillis) {
    faults.listHosts(Role.COORDINATOR).forEach(host -> host.shiftWallClock(shiftMillis));
  }

  private void acceptClocks() {
    ControlCommand command =
        ControlCommand.newBuilder().setId("accept").setType(JobCommands.ACCEPT_CLOCKS).build();
    getLeader()
        .runOnCoordinator(coordinator -> coordinator.getJobs().submitCommand(command, batch -> {}));
    run.waitForBatches(10);
  }

  private List<String> listAlarmCodes() {
    return cluster.findLeader().orElseThrow().status().alarmDetails().stream()
        .map(AlarmStatus::code)
        .toList();
  }

  private long getTrueMillis() {
    return SimulatedHost.START_WALL_CLOCK_MILLIS + simulator.getNowMillis();
  }
}
