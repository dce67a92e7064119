package io.tallystream.simulation;

import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.runtime.SimulatedDisk;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Restores an earlier copy of the coordinators and the ledger, requires the workers to stop the
 * cluster, and then puts the right disks back.
 */
record ForkPhase(SimulationRun run) {
  private static final long HISTORY_WRITE_MILLIS = 2_000;

  void runPhase() {
    SimulatedCluster cluster = run.getCluster();
    run.waitUntil("the end of the resize", () -> !run.getFaults().getResizer().isResizing());
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyPrefixOfHistory();
    run.getSimulator().runFor(HISTORY_WRITE_MILLIS);
    run.getSimulator().recordFault("fork", backup.keySet());

    Set<String> damagedDomains = new LinkedHashSet<>(cluster.getDamagedDomains());
    cluster.listNodes().forEach(node -> cluster.getDamagedDomains().add(node.getSpec().domain()));
    Map<SimulatedNode, SimulatedDisk.Image> original = replaceDisks(backup);
    run.waitUntil(
        "the alarm history_forked",
        () ->
            cluster
                .findLeader()
                .filter(
                    leader -> leader.node().callCoordinator(role -> role.getTimelines().isForked()))
                .isPresent());
    run.getSimulator().runFor(HISTORY_WRITE_MILLIS);
    replaceDisks(original);
    cluster.getDamagedDomains().retainAll(damagedDomains);
  }

  /**
   * Returns a copy that is five batches old. A copy from just before an election is taken again: it
   * may commit an entry that the next leader overwrote, and the invariants assume one history.
   */
  private Map<SimulatedNode, SimulatedDisk.Image> copyPrefixOfHistory() {
    while (true) {
      run.waitForFullReplication();
      long epoch = getLeaderEpoch();
      Map<SimulatedNode, SimulatedDisk.Image> backup = copyDisks();
      run.waitForBatches(5);
      if (getLeaderEpoch() == epoch) {
        return backup;
      }
    }
  }

  private long getLeaderEpoch() {
    return run.getCluster().findLeader().map(leader -> leader.status().epoch()).orElse(0L);
  }

  /** Restarts every node, and returns the replaced disks. */
  private Map<SimulatedNode, SimulatedDisk.Image> replaceDisks(
      Map<SimulatedNode, SimulatedDisk.Image> images) {
    ActiveFault outage = run.getFaults().killNodes(run.getCluster().listNodes());
    Map<SimulatedNode, SimulatedDisk.Image> replaced = copyDisks();
    images.forEach(
        (node, image) -> {
          node.recordDamage();
          node.getHost().getDisk().restoreImage(image);
        });
    outage.endFault();
    return replaced;
  }

  private Map<SimulatedNode, SimulatedDisk.Image> copyDisks() {
    Map<SimulatedNode, SimulatedDisk.Image> images = new LinkedHashMap<>();
    run.getCluster().listNodes().stream()
        .filter(node -> !node.hasRole(Role.WORKER))
        .forEach(node -> images.put(node, node.getHost().getDisk().copyImage()));
    return images;
  }
}
