package io.tallystream.simulation;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.metadata.TimelineView;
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
 * cluster, and then puts the right disks back. Or restores only the coordinators, and rolls
 * forward.
 */
record ForkPhase(SimulationRun run) {
  private static final long COPY_TIMEOUT_MILLIS = 60_000;
  private static final long HISTORY_WRITE_MILLIS = 2_000;

  void runPhase() {
    SimulatedCluster cluster = run.getCluster();
    run.waitUntil("the end of the resize", () -> !run.getFaults().getResizer().isResizing());
    Map<SimulatedNode, SimulatedDisk.Image> backup = copyPrefixOfHistory();
    run.getSimulator().runFor(HISTORY_WRITE_MILLIS);
    run.getSimulator().recordFault("fork", backup.keySet());

    Set<String> damagedDomains = new LinkedHashSet<>(cluster.getDamagedDomains());
    cluster.listNodes().forEach(node -> cluster.getDamagedDomains().add(node.getSpec().domain()));
    cluster.setForkInjected(true);
    // Earlier damage may have hit the only log copy.
    if (damagedDomains.isEmpty() && run.getSimulator().drawChance(0.5)) {
      backup.keySet().removeIf(node -> node.hasRole(Role.LEDGER));
      waitForLogCopy();
      replaceDisks(backup);
      resolveFork();
    } else {
      Map<SimulatedNode, SimulatedDisk.Image> original = replaceDisks(backup);
      waitForFork();
      run.getSimulator().runFor(HISTORY_WRITE_MILLIS);
      replaceDisks(original);
    }
    cluster.setForkInjected(false);
    cluster.getDamagedDomains().retainAll(damagedDomains);
  }

  /** Returns at an instant at which the loss of all coordinators would lose no applied entry. */
  void waitForLogCopy() {
    SimulatedCluster cluster = run.getCluster();
    long[] copiedCount = {0};
    cluster
        .getMessageFaults()
        .addSendListener(
            message ->
                copiedCount[0] =
                    Math.max(
                        copiedCount[0],
                        message
                            .envelope()
                            .getLogCopyResponse()
                            .getStatus()
                            .getEnd()
                            .getTotalEntryCount()));
    run.getSimulator()
        .runUntil(
            "a complete log copy",
            COPY_TIMEOUT_MILLIS,
            () ->
                cluster.listNodes(Role.COORDINATOR).stream()
                    .map(SimulatedNode::findCoordinator)
                    .allMatch(
                        role ->
                            role == null
                                || new TimelineView(role.getMetadata())
                                        .getPosition()
                                        .getTotalEntryCount()
                                    <= copiedCount[0]));
  }

  /** Repeats the request as {@code tally cluster resolve-fork} does, until the fork has ended. */
  void resolveFork() {
    waitForFork();
    run.getSimulator().countOccurrence("fork_resolution");
    int historyNumber =
        run.getCluster()
            .findLeader()
            .orElseThrow()
            .node()
            .callCoordinator(ForkPhase::getHistoryNumber);
    run.waitUntil(
        "the next timeline",
        () ->
            run.getCluster()
                .findLeader()
                .filter(
                    leader ->
                        leader
                            .node()
                            .callCoordinator(
                                role -> {
                                  role.getTimelines().resolveFork(historyNumber);
                                  return getHistoryNumber(role) > historyNumber;
                                }))
                .isPresent());
  }

  private static int getHistoryNumber(Coordinator coordinator) {
    return coordinator.getMetadata().getTimeline().getResolution().getHistoryNumber();
  }

  private void waitForFork() {
    run.waitUntil(
        "the alarm history_forked",
        () ->
            run.getCluster()
                .findLeader()
                .filter(
                    leader -> leader.node().callCoordinator(role -> role.getTimelines().isForked()))
                .isPresent());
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
