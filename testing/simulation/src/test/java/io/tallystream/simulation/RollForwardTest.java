package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.log.MetadataLogSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults;
import java.util.List;

/** The coordinators lose their log under load, and the cluster continues with every invariant. */
class RollForwardTest extends ScenarioTestBase {
  @SeededTest
  void continuesAfterAllCoordinatorsAreEmptiedFourTimes(long seed) {
    shape.putSetting(MetadataLogSettings.SNAPSHOT_INTERVAL_BYTES, 1024);
    startCluster(seed);
    for (int index = 0; index < 4; index++) {
      emptyCoordinators();
      new ForkPhase(run).resolveFork();
      run.waitForBatches(20);
    }
    faults.cutPower(cluster.listNodes()).endFault();
    run.finishRun();
  }

  @SeededTest
  void continuesWithASinkThatStoresNoState(long seed) {
    shape.setShardCount(1).useExternalSink();
    startCluster(seed);
    emptyCoordinators();
    new ForkPhase(run).resolveFork();
    run.waitForBatches(20);
    run.finishRun();
  }

  @SeededTest
  void continuesFromALaggingSurvivor(long seed) {
    startCluster(seed);
    List<SimulatedNode> coordinators = cluster.listNodes(Role.COORDINATOR);
    Faults.ActiveFault lag = faults.killNodes(coordinators.subList(0, 1));
    run.waitForBatches(30);
    new ForkPhase(run).waitForLogCopy();
    wipeNodes(coordinators.subList(1, 3));
    lag.endFault();
    new ForkPhase(run).resolveFork();
    run.waitForBatches(20);
    run.finishRun();
  }

  @SeededTest
  void continuesFromACopyThatWasFilledAgain(long seed) {
    shape.setShardCount(1).putSetting(MetadataLogSettings.SNAPSHOT_INTERVAL_BYTES, 1024);
    startCluster(seed);
    wipeNodes(cluster.listNodes(Role.LEDGER));
    run.waitForBatches(10);
    emptyCoordinators();
    new ForkPhase(run).resolveFork();
    run.finishRun();
  }

  @SeededTest
  void publishesNoBatchWhoseIntentIsNotCopied(long seed) {
    startCluster(seed);
    Faults.ActiveFault delay =
        faults.withholdMessages(message -> message.envelope().hasLogCopyRequest());
    long intentBatch = run.getHistory().getIntentBatch();
    simulator.runFor(5_000);
    assertThat(run.getPublishedBatch()).isLessThanOrEqualTo(intentBatch);
    delay.endFault();
    run.finishRun();
  }

  private void emptyCoordinators() {
    new ForkPhase(run).waitForLogCopy();
    wipeNodes(cluster.listNodes(Role.COORDINATOR));
  }
}
