package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.model.SessionTotalsModel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A job with three keyed stages, while nodes fail. */
class StagesTest extends ScenarioTestBase {
  @SeededTest
  void matchesModelUnderRandomFaults(long seed) {
    model = new SessionTotalsModel();
    createCluster(seed);
    run.runWithRandomFaults();
  }

  @SeededTest
  void rebuildsLostPartitionsWithoutRestartingSurvivors(long seed) {
    model = new SessionTotalsModel();
    shape.setWorkerCount(4).setPartitionCount(9);
    startCluster(seed);
    SimulatedNode lostWorker = getWorker((int) (seed % 4));
    Set<Long> survivingAttempts = listAttemptsExcept(lostWorker);
    assertThat(survivingAttempts).hasSizeBetween(1, 8);

    Faults.ActiveFault outage = faults.killNodes(List.of(lostWorker));
    run.waitForBatches(10);

    assertThat(listAttemptsExcept(lostWorker)).containsAll(survivingAttempts);
    outage.endFault();
    run.finishRun();
  }

  @SeededTest
  void replaysAllStagesAfterLossOfLedgerAndWorker(long seed) {
    model = new SessionTotalsModel();
    startCluster(seed);
    wipeNodes(cluster.listNodes(Role.LEDGER));
    faults.killNodes(List.of(getWorker(0))).endFault();
    run.finishRun();
  }

  private Set<Long> listAttemptsExcept(SimulatedNode excluded) {
    Set<Long> attemptIds = new HashSet<>();
    for (SimulatedNode worker : cluster.listNodes(Role.WORKER)) {
      if (!worker.equals(excluded)) {
        waitForMessage(
                message ->
                    message.sender().equals(worker.getSpec().name())
                        && message.envelope().getWorkerReport().getAttemptsCount() > 0)
            .envelope()
            .getWorkerReport()
            .getAttemptsList()
            .forEach(attempt -> attemptIds.add(attempt.getAttempt()));
      }
    }
    return attemptIds;
  }
}
