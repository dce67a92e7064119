package io.tallystream.simulation;

import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Membership.ZoneState;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.runtime.SimulatedHost;
import java.util.List;

/** Destroys or isolates one of two zones, and requires billing to continue without it. */
record ZoneLossPhase(SimulationRun run) {
  private static final int BATCH_COUNT = 10;

  void runPhase() {
    run.waitUntil("the end of the resize", () -> !run.getFaults().getResizer().isResizing());
    run.waitForFullReplication();
    List<String> zones =
        run.getCluster().getZoneRule().zones().stream().filter(this::isLossTolerated).toList();
    if (!zones.isEmpty()) {
      loseZone(
          zones.get(run.getSimulator().getRandom().nextInt(zones.size())),
          run.getCluster().getDamagedDomains().isEmpty() && run.getSimulator().drawChance(0.5));
    }
  }

  void loseZone(String zone, boolean wipeDisks) {
    SimulatedCluster cluster = run.getCluster();
    Faults faults = run.getFaults();
    List<SimulatedNode> nodes = cluster.listZoneNodes(zone);
    List<SimulatedHost> hosts = Faults.listHosts(nodes);
    run.getSimulator().recordFault(wipeDisks ? "zone_destroyed" : "zone_isolated", zone);
    ActiveFault outage =
        wipeDisks
            ? faults.cutPower(nodes)
            : faults.separateHosts(hosts, faults.listOtherHosts(hosts));
    if (wipeDisks) {
      for (SimulatedNode node : nodes) {
        node.recordDamage();
        node.getHost().getDisk().wipeDisk();
      }
    }
    run.waitUntil("the mark of " + zone, () -> cluster.getZoneRule().lostZone().equals(zone));
    run.waitForBatches(BATCH_COUNT);
    run.auditDurableState();
    outage.endFault();
    run.waitUntil(
        "the end of the mark", () -> cluster.getZoneRule().state() == ZoneState.REPLICATED);
    run.auditDurableState();
    run.waitForFullReplication();
    if (wipeDisks) {
      cluster.getDamagedDomains().clear();
      run.auditDurableState();
    }
  }

  private boolean isLossTolerated(String zone) {
    return countOtherDomains(Role.WORKER, zone) >= 2 && countOtherDomains(Role.LEDGER, zone) >= 1;
  }

  private long countOtherDomains(Role role, String zone) {
    return run.getCluster().listNodes(role).stream()
        .filter(node -> !node.getSpec().zone().equals(zone))
        .map(node -> node.getSpec().domain())
        .distinct()
        .count();
  }
}
