package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.workload.TrafficProfile;
import java.util.List;

/** A cluster whose archive a restore has claimed refuses input and reads. */
class ArchiveFenceTest extends ScenarioTestBase {
  private static final String SUCCESSFUL_READS = "ledger_read_status_200";

  private ArchivePhase phase;

  @SeededTest
  void refusesInputAfterARestartWithoutALeader(long seed) {
    startWithArchive(seed);
    phase.fenceCluster();
    int acknowledgedCount = getAcknowledgedCount();
    faults.withholdMessages(message -> message.envelope().hasWorkerPoll());
    faults.cutPower(cluster.listNodes()).endFault();
    simulator.runFor(20_000);

    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
  }

  @SeededTest
  void refusesInputAtWorkersThatMissedTheFence(long seed) {
    startWithArchive(seed);
    Faults.ActiveFault outage = faults.killNodes(List.of(getWorker(0), getWorker(1)));
    phase.fenceCluster();
    int acknowledgedCount = getAcknowledgedCount();
    faults.withholdMessages(message -> message.envelope().hasWorkerPoll());
    outage.endFault();
    simulator.runFor(20_000);

    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
  }

  @SeededTest
  void findsTheClaimWithoutALedger(long seed) {
    startWithArchive(seed);
    faults.killNodes(cluster.listNodes(Role.LEDGER));
    faults.killNodes(List.of(getLeader()));
    getLeader();
    phase.fenceCluster();
    int acknowledgedCount = getAcknowledgedCount();
    simulator.runFor(5_000);

    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
  }

  @SeededTest
  void refusesReadsUntilTheOperatorPausesTheArchive(long seed) {
    startWithArchive(seed);
    phase.fenceCluster();
    long readCount = getCount(SUCCESSFUL_READS);
    simulator.runFor(5_000);
    faults.cutPower(cluster.listNodes()).endFault();
    simulator.runFor(10_000);
    assertThat(getCount(SUCCESSFUL_READS)).isEqualTo(readCount);

    phase.setPaused(true);
    run.waitForBatches(3);
    run.finishRun();
  }

  private void startWithArchive(long seed) {
    traffic = new TrafficProfile(2, 10, 8, 400, 0, 0, 0, 0, false);
    createCluster(seed);
    cluster.getArchive().configureArchive();
    phase = new ArchivePhase(run);
    run.waitForBatches(5);
  }
}
