package io.tallystream.simulation;

import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import java.util.ArrayList;
import java.util.List;

/**
 * Destroys a ledger node's machine, and requires publication to continue without it. The machine is
 * replaced only if the other ledger nodes cannot restore the standbys.
 */
record LedgerLossPhase(SimulationRun run) {
  private static final int BATCH_COUNT = 10;

  void runPhase() {
    SimulatedCluster cluster = run.getCluster();
    run.waitUntil("the end of the resize", () -> !run.getFaults().getResizer().isResizing());
    List<SimulatedNode> survivors = new ArrayList<>(cluster.listNodes(Role.LEDGER));
    if (survivors.size() == 1) {
      return;
    }
    SimulatedNode victim =
        survivors.remove(run.getSimulator().getRandom().nextInt(survivors.size()));
    run.getSimulator().recordFault("ledger_node_destroyed", victim);
    ActiveFault outage = run.getFaults().cutPower(List.of(victim));
    run.waitForBatches(BATCH_COUNT);
    if (survivors.stream().map(node -> node.getSpec().domain()).distinct().count() > 1) {
      victim.retireNode();
    } else {
      victim.recordDamage();
      victim.getHost().getDisk().wipeDisk();
      outage.endFault();
    }
  }
}
