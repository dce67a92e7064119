package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.protocol.RejectFilters;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.RejectFilter;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.workload.TrafficProfile;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Sites whose records are often rejected, and a reject budget that they soon fill. */
class RejectBudgetTest extends ScenarioTestBase {
  @SeededTest
  void stopsExpiryTimeWhileASiteIsRefused(long seed) {
    traffic = new TrafficProfile(3, 30, 8, 100, 0, 0, 0, 0.3, false);
    shape.putSetting(LedgerSettings.REJECT_BYTES, 40_000);
    startCluster(seed);
    waitForAlarm("sites is refused");
    long expiryTimeMillis = getLastHeader().getTimes().getExpiryTimeMillis();

    simulator.runFor(90_000);
    dismissAllRejects();

    assertThat(getLastHeader().getTimes().getExpiryTimeMillis() - expiryTimeMillis)
        .isLessThan(10_000);
  }

  @SeededTest
  void refusesInputThroughALeaderChangeUntilRejectsAreDismissed(long seed) {
    traffic = new TrafficProfile(3, 30, 8, 100, 0, 0, 0, 0.3, false);
    shape.putSetting(LedgerSettings.REJECT_BYTES, 40_000);
    startCluster(seed);
    assertThat(waitForAlarm("sites is refused")).containsPattern("Site \\d+ has \\d+ open rejects");
    int acknowledgedCount;
    do { // Each site that is still admitted adds rejects, until it is refused too.
      acknowledgedCount = getAcknowledgedCount();
      simulator.runFor(10_000);
      assertThat(simulator.getNowMillis()).isLessThan(600_000);
    } while (getAcknowledgedCount() > acknowledgedCount);

    faults.killNodes(List.of(getLeader())).endFault();
    waitForAlarm("sites is refused");
    simulator.runFor(10_000);
    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);

    dismissAllRejects();
    int refusedCount = acknowledgedCount;
    run.waitUntil("input to resume", () -> getAcknowledgedCount() > refusedCount);
  }

  @SeededTest
  void resumesExpiryTimeOnceRefusedSitesStopRetrying(long seed) {
    traffic = new TrafficProfile(3, 30, 8, 100, 0, 0, 0, 0.3, false);
    shape.putSetting(LedgerSettings.REJECT_BYTES, 40_000);
    startCluster(seed);
    waitForAlarm("sites is refused");
    simulator.runFor(5_000);
    long expiryTimeMillis = getLastHeader().getTimes().getExpiryTimeMillis();

    separateSitesFrom(cluster.listNodes(Role.WORKER));
    simulator.runFor(60_000);
    dismissRejects(1); // The command's batch logs the expiry time.

    assertThat(getLastHeader().getTimes().getExpiryTimeMillis() - expiryTimeMillis)
        .isGreaterThan(40_000);
  }

  @SeededTest
  void rejectsOfABatchAreGoneOnceDismissedOnesTakeHalfTheBudget(long seed) {
    traffic = new TrafficProfile(3, 30, 8, 100, 0, 0, 0, 0.3, false);
    shape.putSetting(LedgerSettings.REJECT_BYTES, 40_000);
    startCluster(seed);
    waitForAlarm("sites is refused");
    assertThat(getCount("ledger_read_status_410")).isZero();

    dismissAllRejects();

    run.waitUntil("a read with status=410", () -> getCount("ledger_read_status_410") > 0);
  }

  /** The reader checks the order, which only a ledger of one shard shows. */
  @SeededTest
  void deletesRejectsOfTheOldestBatchesFirst(long seed) {
    shape.setShardCount(1);
    rejectsOfABatchAreGoneOnceDismissedOnesTakeHalfTheBudget(seed);

    run.waitUntil("five reads with status=410", () -> getCount("ledger_read_status_410") >= 5);
  }

  @SeededTest
  void keepsRejectsOfAllBatchesWhileFewAreDismissed(long seed) {
    traffic = new TrafficProfile(3, 30, 8, 100, 0, 0, 0, 0.3, false);
    shape.putSetting(LedgerSettings.REJECT_BYTES, 40_000);
    startCluster(seed);
    waitForAlarm("sites is refused");

    dismissRejects(
        LongStream.iterate(1, batch -> batch + 1)
            .filter(run.getHistory()::hasRejects)
            .findFirst()
            .orElseThrow());
    simulator.runFor(20_000);

    assertThat(run.getHistory().computeMaxDismissedBytes()).isBetween(1L, 20_000L);
    assertThat(getCount("ledger_read_status_410")).isZero();
  }

  @Test
  void reportsAlarmsAsUnknownAfterALeaderChangeDuringALedgerOutage() {
    traffic = new TrafficProfile(3, 30, 8, 100, 0, 0, 0, 0.3, false);
    shape.putSetting(LedgerSettings.REJECT_BYTES, 40_000);
    startCluster(1);
    waitForAlarm("sites is refused");

    Faults.ActiveFault outage = faults.killNodes(cluster.listNodes(Role.LEDGER));
    faults.killNodes(List.of(getLeader())).endFault();
    simulator.runFor(10_000);

    assertThat(cluster.findLeader().orElseThrow().status().notes())
        .contains("The alarms of ledger-0 are unknown until it answers.");
    assertThat(waitForAlarm("are unknown")).contains("ledger-0 has not answered");
    outage.endFault();
    waitForAlarm("sites is refused");
    simulator.runFor(2_000);
    assertThat(listAlarms("are unknown")).isEmpty();
  }

  private void dismissAllRejects() {
    dismissRejects(Long.MAX_VALUE);
  }

  private void dismissRejects(long lastBatch) {
    AtomicReference<OptionalLong> batch = new AtomicReference<>(OptionalLong.empty());
    RejectFilter filter = RejectFilter.newBuilder().setLastBatch(lastBatch).build();
    getLeader()
        .runOnCoordinator(
            leader ->
                leader
                    .getJobs()
                    .submitCommand(RejectFilters.createDismissal("id", filter), batch::set));
    run.waitUntil("the dismissal's batch", () -> batch.get().isPresent());
  }
}
