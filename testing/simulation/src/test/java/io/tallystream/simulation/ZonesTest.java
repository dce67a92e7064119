package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Membership.ZoneState;
import io.tallystream.simulation.fault.Faults.ActiveFault;

/** Two zones of workers, and a coordinator in a third. */
class ZonesTest extends ScenarioTestBase {
  @SeededTest
  void survivesDestructionOfEachZoneInTurn(long seed) {
    shape.useZones();
    startCluster(seed);
    run.waitForFullReplication();
    new ZoneLossPhase(run).loseZone("zone-0", /* wipeDisks= */ true);
    new ZoneLossPhase(run).loseZone("zone-1", /* wipeDisks= */ true);
    assertThat(listAlarms("Possible loss")).isEmpty();
    run.finishRun();
  }

  @SeededTest
  void doesNotMarkSurvivingZone(long seed) {
    shape.useZones();
    startCluster(seed);
    run.waitForFullReplication();
    ActiveFault firstOutage = killWorkers("zone-0");
    waitForAlarm("Zone zone-0 is marked lost");
    run.waitForBatches(10);
    ActiveFault secondOutage = killWorkers("zone-1");
    simulator.runFor(1_000);
    int acknowledgedCount = getAcknowledgedCount();
    firstOutage.endFault();
    simulator.runFor(15_000);
    assertThat(cluster.getZoneRule().state()).isEqualTo(ZoneState.LOST);
    assertThat(cluster.getZoneRule().lostZone()).isEqualTo("zone-0");
    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
    secondOutage.endFault();
    run.finishRun();
  }

  private ActiveFault killWorkers(String zone) {
    return faults.killNodes(
        cluster.listZoneNodes(zone).stream().filter(node -> node.hasRole(Role.WORKER)).toList());
  }
}
